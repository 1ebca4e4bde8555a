package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/coordinator/placement"
	"github.com/epochvol/epochvol/internal/wire"
)

// leaveRoomOnlyForSuccessor fills the mirror's node, and the third node of east so far that it can
// take an owner's copy but no mirror's. The successor in a drain is then a learner on that node.
func (c *scenario) leaveRoomOnlyForSuccessor() {
	for _, n := range c.listNodesOfRegion(east) {
		if n != c.owner {
			c.fillNodeExactly(n, placement.MirrorCopyLimit)
		}
	}
	c.fillNodeExactly(c.findFollower(wire.Role_ROLE_MIRROR), capacity.LastResortLimit)
	c.waitUntilMirrorCompleteIs(false)
}

func TestSuccessorThatTheOwnerDoesNotReachIsRetired(t *testing.T) {
	runScenario(t, 3, time.Minute, func(c *scenario) {
		c.callFaultPercent, c.preemptionPercent = 0, 0
		c.waitForMirrorCopy()
		c.leaveRoomOnlyForSuccessor()
		usual := c.measureCommits(5 * time.Second)
		c.blockBackfills()
		c.drainNode(c.owner)
		c.waitUntilTrue("the successor is a learner", func() bool {
			return c.group.record.FindLearner(wire.Role_ROLE_MIRROR).GetIsSuccessor()
		})
		successor := c.findNode(c.group.record.FindSuccessor().Member.Node)
		c.blockSessions(func(from *endpoint) bool {
			return c.isOwnerSession(from) && (from.node == successor || from.remote.node == successor)
		})
		c.measureCommits(5 * time.Second)
		c.requireCommitsWithin(2 * usual)
		for range 90 {
			if c.task.SleepFor(time.Second); c.group.record.FindLearner(wire.Role_ROLE_MIRROR) != nil {
				c.reportFailure("the record has a learner: %s", describeRecord(c.group.record))
			}
		}
		c.blockSessions(nil)
		c.waitUntilTrue("the successor is the owner", func() bool {
			return c.group.record.Owner.Node == successor.name
		})
	})
}
