package simulation

import (
	"fmt"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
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
