package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/test/knownissue"
)

func TestMirrorTakesOverJustAfterSwitchover(t *testing.T) {
	runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
		c.callFaultPercent, c.backfillRate = 0, 128<<10
		c.selectLargeVolume(0)
		c.requireSuccess(c.awaitOperation(c.task, c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Length: 1 << 20})))
		c.waitUntilRepaired()
		c.requireSuccess(c.moveVolumes(c.task, &epochvolv1.MoveVolumesRequest{Names: []string{c.group.record.Volumes[0].Name}}))
		c.waitUntilTrue("another region serves the volume", func() bool {
			volume := c.getListedVolume()
			return volume.GetIsServing() && volume.Region != regionNames[east]
		})
		knownissue.ExpectFailure(t, "A takeover just after a switchover waits for the new mirror",
			c.checkOwnerCrash(promisedTakeoverTime), "the volume is not served")
		c.requireSuccess(c.checkWritableWithin(promisedRecoveryTime))
	})
}

// Only a controller evicts the witness's copy, whose space the other volumes need.
func TestNewDataDoesNotAwaitAnEvictionWithoutAController(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.callFaultPercent, c.faults.allowsFullDisk = 0, true
		copied := c.createGroup(&epochvolv1.CreateVolumesRequest{
			Group: "copied", Names: c.listVolumeNames("copied", 45), RemoteCopies: 2,
			Region: regionNames[east], StandbyRegion: regionNames[north],
		})
		c.applyToVolumes(copied, nbd.CommandWrite, copied.record.Volumes)
		growing := c.createGroup(&epochvolv1.CreateVolumesRequest{
			Group: "growing", Names: c.listVolumeNames("growing", 60), RemoteCopies: 1,
			Region: regionNames[west], StandbyRegion: regionNames[north],
		})
		c.waitUntilRepaired()
		c.stopQuorum()
		var worstDelay time.Duration
		var err error
		for index := 0; index < len(growing.record.Volumes) && !errors.Is(err, nbd.ErrNoSpace); index++ {
			c.requireSuccess(err)
			startTime := c.now
			err = c.writeAtOwner(growing, growing.record.Volumes[index], nbd.Request{Command: nbd.CommandWrite, Length: maxVolumeBytes})
			worstDelay = max(worstDelay, c.now-startTime)
		}
		c.resumeQuorum()
		var delayError error
		if worstDelay > maxGrowthDelay {
			delayError = fmt.Errorf("new data has waited for %s, expected at most %s", worstDelay, maxGrowthDelay)
		}
		knownissue.ExpectFailure(t, "New data on a full node waits for an eviction that no controller makes", delayError, `waited for 1\d\.`)
		for _, volume := range growing.record.Volumes {
			c.requireSuccess(c.writeAtOwner(growing, volume, nbd.Request{Command: nbd.CommandTrim, Length: maxVolumeBytes}))
		}
	})
}

// A waiting `node drain` detects its cancellation by the node's state.
func TestStateOfADownNodeShowsTheCancellationOfItsDrain(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.callFaultPercent = 0
		c.stopNode(c.witness)
		c.task.SleepFor(10 * time.Second)
		var states []string
		for _, isCancelled := range []bool{false, true} {
			requireCommand(c, (*coordinator.Coordinator).DrainNode, &epochvolv1.DrainNodeRequest{Name: c.witness.name, IsCancelled: isCancelled})
			states = append(states, c.fetchNodeStatus(c.witness).State)
		}
		var err error
		if states[0] == states[1] {
			err = fmt.Errorf("the node is %s before and after the cancellation", states[0])
		}
		knownissue.ExpectFailure(t, "The drain of a node that is down waits after its cancellation", err, "is down before and after")
	})
}
