package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/knownissue"
)

func TestRegionDoesNotFailWhileABrokenAssignmentIsRepeated(t *testing.T) {
	runScenario(t, 1, 10*time.Second, func(c *scenario) {
		c.callFaultPercent, c.network.assignmentTime = 0, 20*time.Second
		assignmentCount := 0
		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
			if to != c.owner || c.getTransferTime(request) == 0 {
				return false
			}
			assignmentCount++
			return assignmentCount == 1
		}
		c.restartNode(c.owner)
		c.waitUntilEpoch(2)
		var err error
		if owner := c.group.record.Owner.Node; owner != c.owner.name {
			err = fmt.Errorf("the owner is %s, expected %s", owner, c.owner.name)
		}
		knownissue.ExpectFailure(t, "A region fails over if its starting nodes get their records too slowly", err)
		c.network.assignmentTime, c.network.isCallLost = 0, nil
	})
}
