package simulation

import (
	"errors"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/quorum"
)

// addClientList adds one client's lost sequences to the report of the volume's first failover.
func (c *scenario) addClientList(clientID uint64, sequences ...uint64) {
	request := &epochvolv1.AddLostWritesRequest{Name: "first", NewEpoch: 2, ClientId: clientID, LostWriteCount: uint64(len(sequences))}
	for _, sequence := range sequences {
		request.LostWrites = append(request.LostWrites, &epochvolv1.LostWrite{Sequence: sequence, Epoch: 1})
		request.LastSequence = sequence
	}
	c.waitUntil(c.task, recoveryTimeout, func() error {
		listing, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListVolumes, &epochvolv1.ListVolumesRequest{})
		if err != nil {
			return err
		}
		request.VolumeId = listing.Volumes[0].Id
		response, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).AddLostWrites, request)
		if err == nil && !response.IsStored {
			return errors.New("the list is not stored")
		}
		return err
	})
}

func (c *scenario) hasClientLists() bool {
	for key := range c.quorum.values {
		if table, _ := quorum.ParseKey(key); table == quorum.TableClientLosses {
			return true
		}
	}
	return false
}

func TestOpenReportHasClientListsUntilOwnerReturns(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.loseTwoWrites()
		c.addClientList(1, 4)
		c.addClientList(2, 3)
		c.addClientList(1, 4)
		c.electLeader(0)
		report := c.getFailover("first")
		if report.State != "open" || report.GetMinLostWriteCount() != 2 || report.ReportingClientCount != 2 {
			c.reportFailure("the report is {%v}, expected an open one with 2 writes from 2 clients", report)
		}
		c.requireListedSequences(3, 4)
		c.repairCluster()
		if source := c.requireListedSequences(3, 4)[0].Source; source != "old_owner" {
			c.reportFailure("source=%q, expected old_owner", source)
		}
		c.waitUntilTrue("the clients' lists are deleted", func() bool { return !c.hasClientLists() })
	})
}

// Without a mirror, only the client knows of the write after the backup.
func TestClientListExposesRestoredOwner(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.restoreOwnerBehindPartition()
		c.addClientList(1, 3, 4)
		c.repairCluster()
		c.requireOpenReportWithNote()
		if writes := c.requireListedSequences(3, 4); writes[0].Source != "old_owner" || writes[1].Source != "client" {
			c.reportFailure("the writes are %v, expected one from the old owner and one from the client", writes)
		}
	})
}
