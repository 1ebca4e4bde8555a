package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// saturateAndReduceBandwidth returns 0.3 s after the links of 16 busy volumes have fallen to a sixteenth.
func (c *scenario) saturateAndReduceBandwidth() {
	const warmUpTime = 2 * time.Second
	for _, writing := range c.prepareMirroredLinks(12_000_000, 16) {
		c.startClosedLoop(writing, 8, warmUpTime+300*time.Millisecond)
	}
	c.task.SleepFor(warmUpTime)
	c.reduceBandwidthToASixteenth()
	c.task.SleepFor(300 * time.Millisecond)
}

// hasDataInFlight reports whether a session of lane carries at least a block from source to destination.
func hasDataInFlight(source, destination *node, lane replication.Lane) bool {
	return slices.ContainsFunc(source.instance.endpoints, func(e *endpoint) bool {
		return e.remote.node == destination && e.lane == lane &&
			slices.ContainsFunc(e.inFlight, func(p packet) bool { return len(p.data) >= store.BlockSizeBytes })
	})
}

// The owner's kernel still sends its buffers. A fetch from the mirror would carry the same records, and take half of the link.
func TestFollowerFetchesNoTailWhileASilentOwnersStripesDeliverIt(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.saturateAndReduceBandwidth()
		mirror, startTime := c.findFollower(wire.Role_ROLE_MIRROR), c.now
		c.network.isLogReordered = true
		ownerInterruptions["pause"](c)
		isReceivingLog := func(n *node) bool { return hasDataInFlight(c.owner, n, replication.LaneLog) }
		isFetchingToo := func(n *node) bool { return isReceivingLog(n) && hasDataInFlight(mirror, n, replication.LaneBulk) }
		for standbys := c.listNodesOfRegion(north); slices.ContainsFunc(standbys, isReceivingLog); c.task.SleepFor(10 * time.Millisecond) {
			if slices.ContainsFunc(standbys, isFetchingToo) {
				c.reportFailure("a standby fetches from the mirror %s after the pause, while the owner's log is arriving", c.now-startTime)
			}
		}
		if duration := c.now - startTime; duration < time.Second {
			c.reportFailure("the log has arrived after %s, and the scenario needs at least 1 s", duration)
		}
		c.task.SleepFor(lossWindow)
		c.network.wanBytesPerSecond, c.network.isLogReordered = 0, false
	})
}
