package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/knownissue"
)

// checkTakeoverTime cuts the owner's power, and stalls the disk of the follower with role at the first seal.
// It expects the next epoch within worstPromotionTime.
func (c *scenario) checkTakeoverTime(role wire.Role, stallTime time.Duration) error {
	c.callFaultPercent = 0
	c.waitUntilMirrorComplete()
	stalled, isStalled := c.findFollower(role), false
	c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool {
		if isSealCall(request) && !isStalled {
			isStalled = true
			c.incrementFor(&stalled.instance.diskStallCount, stallTime)
		}
		return false
	}
	c.writeBlocks(2)
	c.owner.cutPower()
	c.beginOutage(c.owner, untilEnd)
	startTime := c.now
	c.waitUntilEpoch(c.group.record.Epoch + 1)
	if elapsed := c.now - startTime; elapsed > worstPromotionTime {
		return fmt.Errorf("the takeover took %s, expected at most %s", elapsed, worstPromotionTime)
	}
	return nil
}

func TestTakeoverIsTimelyAfterAShortStallOfAFollower(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.requireSuccess(c.checkTakeoverTime(wire.Role_ROLE_MIRROR, 100*time.Millisecond))
	})
}

// The error's pattern requires a delay of about the stall's 15 s.
func TestTakeoverDoesNotWaitForAStalledFollower(t *testing.T) {
	t.Parallel()
	for _, role := range []wire.Role{wire.Role_ROLE_MIRROR, wire.Role_ROLE_STANDBY, wire.Role_ROLE_WITNESS} {
		t.Run(role.String(), func(t *testing.T) {
			runScenario(t, 2, time.Minute, func(c *scenario) {
				knownissue.ExpectFailure(t, "A takeover waits for a follower whose disk stalls",
					c.checkTakeoverTime(role, 15*time.Second), `^the takeover took (1[5-9]|2\d)\.`)
			})
		})
	}
}
