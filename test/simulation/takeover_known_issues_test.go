package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/coordinator/health"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/test/knownissue"
)

const (
	defaultRegionTimeout = 10 * time.Second
	// promisedTakeoverTime is the documented pause of a volume whose owner's node fails.
	promisedTakeoverTime = 6 * time.Second
)

// pollCheck returns nil as soon as check does, or the last error of check after timeout.
func (c *scenario) pollCheck(timeout time.Duration, check func() error) error {
	deadline := c.now + timeout
	for err := check(); err != nil; err = check() {
		if c.now >= deadline {
			return fmt.Errorf("after %s: %w", timeout, err)
		}
		c.task.SleepFor(200 * time.Millisecond)
	}
	return nil
}

// checkWritableWithin returns an error, with the blocked reason, unless c.group is writable within timeout.
func (c *scenario) checkWritableWithin(timeout time.Duration) error {
	return c.pollCheck(timeout, func() error {
		if volume := c.getListedVolume(); !volume.GetIsServing() || c.findNode(volume.Node).instance == nil {
			return fmt.Errorf("the volume is not served, with blocked_reason=%q", volume.GetBlockedReason())
		}
		return c.checkWritable(c.task, c.group)
	})
}

// checkOwnerCrash stops the present owner, and returns an error unless c.group is writable within timeout.
func (c *scenario) checkOwnerCrash(timeout time.Duration) error {
	c.stopNode(c.findNode(c.group.record.Owner.Node))
	return c.checkWritableWithin(timeout)
}

// failOverFromOwnerRegion returns once another region serves c.group.
func (c *scenario) failOverFromOwnerRegion() {
	epoch := c.group.record.Epoch
	c.cutRegionPower(c.findNode(c.group.record.Owner.Node).region, untilEnd)
	c.waitUntilEpoch(epoch + 1)
	c.requireSuccess(c.checkWritableWithin(promisedRecoveryTime))
}

func (c *scenario) requestFailback() {
	requireCommand(c, (*coordinator.Coordinator).MoveVolumes, &epochvolv1.MoveVolumesRequest{FailbackRegion: regionNames[east]})
}

// The region has two nodes, so no other node can replace the slow mirror.
func TestVolumeSurvivesOwnerCrashAfterSlowMirror(t *testing.T) {
	runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
		c.preemptionPercent = 0
		mirror := c.waitUntilMirrorComplete()
		slowFaults[health.DiskSlow](c, mirror)
		c.requireCause(mirror, health.DiskSlow)
		c.endAllFaults()
		c.task.SleepFor(2 * time.Second)
		c.requireProtection("protected")
		knownissue.ExpectFailure(t, "An owner's crash blocks a volume whose only mirror was slow",
			c.checkOwnerCrash(promisedRecoveryTime), `no synchronized mirror holds its last writes`)
	})
}

// Each backfill of the missed writes takes some seconds.
func TestMirrorTakesOverJustAfterFailback(t *testing.T) {
	runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
		c.backfillRate = 128 << 10
		c.selectLargeVolume(0)
		c.failOverAndWrite()
		c.requireSuccess(c.awaitOperation(c.task, c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Length: 1 << 20})))
		c.repairCluster()
		c.task.SleepFor(5 * time.Second)
		c.requestFailback()
		c.waitUntilTrue("east serves the volume", func() bool {
			volume := c.getListedVolume()
			return volume.GetIsServing() && volume.Region == regionNames[east]
		})
		err := c.checkOwnerCrash(promisedTakeoverTime)
		c.requireSuccess(c.checkWritableWithin(promisedRecoveryTime))
		if region := c.group.record.Owner.Region; region != regionNames[east] {
			err = errors.Join(err, fmt.Errorf("the volume has moved to %s", region))
		}
		knownissue.ExpectFailure(t, "An owner's crash just after a failback moves the volume out of its region", err,
			`(?s)not served.*has moved to north`)
	})
}
