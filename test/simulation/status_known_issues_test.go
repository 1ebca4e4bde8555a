package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/knownissue"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// checkListings lists c.group for duration, and returns the first error of check.
func (c *scenario) checkListings(duration time.Duration, check func(*epochvolv1.Volume) error) error {
	for deadline := c.now + duration; c.now < deadline; c.task.SleepFor(20 * time.Millisecond) {
		if volume := c.getListedVolume(); volume != nil {
			if err := check(volume); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *scenario) checkMinFullCopyCount(duration time.Duration, minCount uint32) error {
	return c.checkListings(duration, func(volume *epochvolv1.Volume) error {
		if actual := volume.GetFullCopyCount(); actual < minCount {
			return fmt.Errorf("full_copy_count=%d, expected at least %d", actual, minCount)
		}
		return nil
	})
}

// The active controller is lost together with the owner's region. The standby is complete and stays up.
func TestFullCopyCountIncludesStandbyAfterElection(t *testing.T) {
	runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
		for c.quorum.leader.host.region != east {
			c.electLeader(0)
		}
		c.task.SleepFor(lossWindow)
		c.requireFullCopyCount(3)
		c.cutRegionPower(east, untilEnd)
		c.task.SleepFor(lossWindow) // The new controller has heard every running node.
		knownissue.ExpectFailure(t, "`full_copy_count` is too low after an election and during a failback",
			c.checkMinFullCopyCount(2*defaultRegionTimeout, 1), `full_copy_count=0,`)
	})
}

// The former and the new owner are complete throughout.
func TestFullCopyCountIncludesFormerOwnerDuringFailback(t *testing.T) {
	runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
		c.failOverAndWrite()
		c.repairCluster()
		c.task.SleepFor(3 * time.Second)
		c.requestFailback()
		knownissue.ExpectFailure(t, "`full_copy_count` is too low after an election and during a failback",
			c.checkMinFullCopyCount(15*time.Second, 2), `full_copy_count=1,`)
	})
}

// The witness is replaced while the standby's region is down, and keeps the writes that the standby lacks.
func TestVolumeIsNotExposedAfterHandoverDuringCatchUp(t *testing.T) {
	runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
		c.selectLargeVolume(0)
		c.failRegionAndSettle(north)
		for offset := uint64(0); offset < 4<<20; offset += 1 << 20 {
			request := nbd.Request{Command: nbd.CommandWrite, Offset: offset, Length: 1 << 20}
			c.requireSuccess(c.awaitOperation(c.task, c.submitRequest(c.connection, request)))
		}
		c.task.SleepFor(lossWindow)
		witness := c.findFollower(wire.Role_ROLE_WITNESS)
		c.stopNode(witness)
		c.waitUntilTrue("the witness is replaced", func() bool {
			follower := c.group.record.FindCountedFollower(wire.Role_ROLE_WITNESS)
			return follower != nil && follower.Member.Node != witness.name
		})
		c.task.SleepFor(2 * time.Second)
		c.writeBlocks(0, 1)
		c.network.slowHost = &c.standby.host // The catch-up takes 20 s.
		c.endAllFaults()
		c.task.SleepFor(6 * time.Second)
		c.terminateNode(c.owner, 0)
		err := c.checkListings(10*time.Second, func(volume *epochvolv1.Volume) error {
			if volume.Protection == "exposed" {
				return fmt.Errorf("the volume is exposed at epoch=%d", volume.Epoch)
			}
			return nil
		})
		c.network.slowHost = nil
		knownissue.ExpectFailure(t, "A volume can be shown as `exposed` after a change of owner", err, `exposed at epoch=[23]$`)
	})
}

// The commit of the new epoch times out, and then succeeds.
func TestMoveCountIncludesFailoverWhoseCommitTimesOut(t *testing.T) {
	runScenario(t, 1, defaultRegionTimeout, func(c *scenario) {
		for c.quorum.leader.host.region == east {
			c.electLeader(0)
		}
		c.task.SleepFor(lossWindow)
		c.quorum.lateCommitDelay = 100 * time.Millisecond
		c.failHomeRegion()
		c.quorum.lateCommitDelay = 0
		c.task.SleepFor(lossWindow)
		var err error
		if actual := c.quorum.leader.coordinator.GetMetrics().MoveCounts["region_loss"]; actual != 1 {
			err = fmt.Errorf("the count of moves with cause=region_loss is %d, expected 1", actual)
		}
		knownissue.ExpectFailure(t, "`epochvol_moves_total` omits moves whose commit was slow", err, `region_loss is 0,`)
	})
}
