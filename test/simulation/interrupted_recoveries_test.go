package simulation

import (
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestRestartedOwnerThatDiesAtEpochStartIsReplaced(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		c.restartNode(c.owner)
		c.waitUntilEpoch(2)
		c.stopNode(c.owner)
		c.requireWritableOn(mirror, 15*time.Second)
	})
}

func TestDestinationThatDiesAtEpochStartIsReplaced(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.callFaultPercent = 0
		c.requireSuccess(c.moveVolumes(c.task, &epochvolv1.MoveVolumesRequest{Names: []string{"first"}, TargetRegion: regionNames[north]}))
		c.waitUntilEpoch(2)
		c.stopNode(c.standby)
		c.requireOwnerRegionAfter(90*time.Second, east)
		c.requireWritableOn(c.owner, time.Second)
	})
}

func TestFailoverOutlastsReturnOfUnrelatedNodeAndElection(t *testing.T) {
	runScenario(t, 3, 10*time.Second, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool { return request.GetSeal() != nil }
		for _, n := range c.listNodesOfRegion(east) {
			if n.killProcess(); n == c.owner || n == mirror {
				c.beginOutage(n, untilEnd)
			} else {
				c.beginOutage(n, 20*time.Second)
			}
		}
		c.requireEpochAfter(30*time.Second, 1)
		c.electLeader(0)
		c.network.isCallLost = nil
		c.requireOwnerRegionAfter(30*time.Second, north)
	})
}
