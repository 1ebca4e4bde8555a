package simulation

import (
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/knownissue"
)

// clearFormerTenantMarks leaves the record that a controller of format version 2 would have stored.
func (c *scenario) clearFormerTenantMarks() {
	next := proto.CloneOf(c.group.record)
	next.Version++
	next.Revision, next.LastFormerTenantSequence = 0, 0
	next.FindReport(2).HasFormerTenantWrites, next.FindReport(2).Tenant = false, nil
	change := quorum.Change{Key: quorum.GetGroupKey(next.Id), Value: wire.MarshalMessage(next)}
	c.applyTransaction(c.quorum.leader, quorum.Transaction{Changes: []quorum.Change{change}})
	c.task.SleepFor(time.Second)
}

func TestTenantsAccessToReportOfFormatVersion2(t *testing.T) {
	for _, changeTime := range []string{"never", "before the failover", "after the failover"} {
		t.Run(changeTime, func(t *testing.T) {
			runScenario(t, 1, 3*time.Second, func(c *scenario) {
				changeTenant := func(step string) {
					if step == changeTime {
						c.updateVolume(&epochvolv1.UpdateVolumeRequest{Tenant: new("globex")})
					}
				}
				checkAccess := func() {
					if err := c.listLostWritesAsTenant(); changeTime == "never" {
						c.requireSuccess(err)
					} else {
						c.requireCode(err, connect.CodePermissionDenied)
					}
				}
				c.blockRemoteLog()
				c.writeBlocks(2, 3)
				changeTenant("before the failover")
				c.failHomeRegion()
				c.endAllFaults()
				c.task.SleepFor(time.Minute)
				changeTenant("after the failover")
				c.clearFormerTenantMarks()
				checkAccess()
				c.task.SleepFor(10 * time.Second)
				checkAccess()
				c.checkQuorumRebuild(c.task)
				c.repairCluster()
				checkAccess()
			})
		})
	}
}

func TestRebuildKeepsTheTenantOfAnIncidentsLoss(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{Tenant: new("acme")})
		c.connectToOwner()
		c.loseTwoWrites()
		c.repairCluster()
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{Tenant: new("globex")})
		c.checkQuorumRebuild(c.task)
		c.task.SleepFor(5 * time.Second)
		if losses := c.listIncidents()[0].Losses; len(losses) != 1 || losses[0].Tenant != "acme" {
			c.reportFailure("the losses are %v, expected only those of tenant acme", losses)
		}
	})
}

func TestIncidentCountsLostWritesOfDeletedVolume(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.loseTwoWrites()
		c.task.SleepFor(5 * time.Second)
		c.deleteVolume("first")
		c.endAllFaults()
		c.task.SleepFor(time.Minute)
		var err error
		if loss := c.listIncidents()[0].Losses[0]; loss.LostWriteCount == nil {
			err = errors.New("lost_write_count is absent after the old owner's return")
		} else if *loss.LostWriteCount != 2 {
			c.reportFailure("lost_write_count=%d, expected 2", *loss.LostWriteCount)
		}
		knownissue.ExpectFailure(t, "An incident's loss stays unknown if a volume is deleted while its report is open", err,
			"lost_write_count is absent")
	})
}
