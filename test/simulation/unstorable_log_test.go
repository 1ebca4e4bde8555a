package simulation

import (
	"fmt"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/test/knownissue"
)

// submitBurstBeforeDelivery writes each volume of the group whole, while no record reaches another region.
func (c *scenario) submitBurstBeforeDelivery() {
	var connections []*connection
	for _, volume := range c.group.record.Volumes {
		connections = append(connections, c.requireAnswer(c.openVolume(c.owner, c.group, volume)))
	}
	c.blockRemoteLog()
	for _, connection := range connections {
		c.submitRequest(connection, nbd.Request{Command: nbd.CommandWrite, Length: maxVolumeBytes})
	}
	c.task.SleepFor(300 * time.Millisecond)
}

// The large group's log exceeds the limit of its link, and no follower can store it.
func TestUnstorableLogDelaysNoRefusalAndNoOtherGroup(t *testing.T) {
	runScenario(t, 1, 10*time.Minute, func(c *scenario) {
		c.faults.allowsFullDisk = true
		c.restartWithCapacity(3 * c.capacityBytes)
		c.task.SleepFor(lossWindow)
		other := c.createGroup(&epochvolv1.CreateVolumesRequest{
			Names: []string{"other"}, Region: regionNames[east], StandbyRegion: regionNames[north],
		})
		c.applyToVolumes(other, nbd.CommandWrite, other.record.Volumes)
		c.connection = c.requireAnswer(c.openVolume(c.owner, other, other.record.Volumes[0]))
		c.useLargeGroup(15)
		c.submitBurstBeforeDelivery()
		c.exceedHardLimit(c.standby)
		c.exceedHardLimit(c.witness)
		c.blockSessions(nil)
		c.task.SleepFor(2 * lossWindow)
		for _, command := range []nbd.Command{nbd.CommandWrite, nbd.CommandTrim} {
			request := c.submitRequest(c.connection, nbd.Request{Command: command, Length: maxVolumeBytes})
			if c.task.SleepFor(lossWindow); !request.isCompleted || request.isAcknowledged != (command == nbd.CommandTrim) {
				c.reportFailure("%s has isCompleted=%t and isAcknowledged=%t", request, request.isCompleted, request.isAcknowledged)
			}
		}
		connection := c.requireAnswer(c.openVolume(c.owner, c.group, c.group.record.Volumes[0]))
		write := c.submitWrite(connection, 0)
		if c.task.SleepFor(lossWindow); !write.isCompleted || write.isAcknowledged {
			c.reportFailure("%s has isCompleted=%t, expected a refusal", write, write.isCompleted)
		}
		c.endAllFaults()
		c.task.SleepFor(lossWindow)
	})
}

func TestTrimIsAnsweredBehindAnUnstorableWriteOfItsGroup(t *testing.T) {
	runScenario(t, 1, 10*time.Minute, func(c *scenario) {
		c.fillFollowersAfterAdmission(107, 107)
		c.task.SleepFor(lossWindow)
		connection := c.requireAnswer(c.openVolume(c.owner, c.group, c.group.record.Volumes[0]))
		trim := c.submitRequest(connection, nbd.Request{Command: nbd.CommandTrim, Length: uint32(c.group.record.Volumes[0].SizeBytes)})
		var err error
		if c.task.SleepFor(2 * lossWindow); !trim.isAcknowledged {
			err = fmt.Errorf("%s has isCompleted=%t, expected an acknowledgement", trim, trim.isCompleted)
		}
		knownissue.ExpectFailure(t, "A resent write waits while no follower can store it", err,
			"has no reply after three attempts|has isCompleted=false")
		c.endAllFaults()
		c.task.SleepFor(lossWindow)
	})
}
