package simulation

import (
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator/health"
	"github.com/epochvol/epochvol/internal/replication"
)

// startBlockedMove requests a move to west, which receives no backfill.
func (c *scenario) startBlockedMove() {
	c.blockSessions(func(from *endpoint) bool {
		return from.lane == replication.LaneBulk && (from.node.region == west || from.remote.node.region == west)
	})
	c.moveToWitness()
	c.requireEpochAfter(3*time.Second, 1)
}

func TestPendingMoveDoesNotBlockHandover(t *testing.T) {
	t.Parallel()
	for name, startHandover := range map[string]func(*scenario){
		"drain": func(c *scenario) { c.drainNode(c.owner) },
		"space": func(c *scenario) { c.fillNode(c.owner, urgentFillPercent) },
		"slow owner": func(c *scenario) {
			slowFaults[health.NetworkSlow](c, c.owner)
			c.measureCommits(maxSlowNodeTime)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, time.Minute, func(c *scenario) {
				c.commitLocalCopies(1)
				c.waitUntilMirrorCompleteIs(false)
				c.startBlockedMove()
				startHandover(c)
				c.waitUntilTrue("the group has another owner", func() bool { return !c.isOwnedBy(c.owner) })
				c.requireOwnerRegionAfter(time.Second, east)
				c.blockSessions(nil)
				c.requireOwnerRegionAfter(30*time.Second, west)
				c.requireLostWriteCount(1, 0)
			})
		})
	}
}

func TestMoveThatAwaitsReferenceCopyDoesNotBlockDrain(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.requestFailbackWithoutFormerOwner()
		c.drainNode(c.standby)
		c.waitUntilTrue("the group has another owner", func() bool { return !c.isOwnedBy(c.standby) })
		c.endAllFaults()
		c.task.SleepFor(20 * time.Second)
		c.requireReferenceCopyKept()
		c.requireSuccess(c.promoteGroup(c.task, c.group, true))
		c.requireCorrectCopies()
	})
}

func TestIncompleteSuccessorDoesNotBlockMove(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.commitLocalCopies(1)
		c.waitUntilMirrorCompleteIs(false)
		c.blockBackfills()
		c.drainNode(c.owner)
		c.waitUntilTrue("the mirror is to hold a copy", c.hasMirrorCopy)
		c.requireSuccess(c.moveVolumes(c.task, &epochvolv1.MoveVolumesRequest{EvacuateRegion: regionNames[east]}))
		c.blockSessions(func(from *endpoint) bool {
			return from.lane == replication.LaneBulk && from.node.region == from.remote.node.region
		})
		c.requireOwnerRegionAfter(5*time.Second, north)
	})
}
