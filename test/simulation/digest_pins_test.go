package simulation

import (
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/wire"
)

func (c *scenario) isStandbyLog(from *endpoint) bool {
	return from.lane == replication.LaneLog && c.isStandbyOwnerSession(from)
}

// startVerification permits an error. A difference fails the run.
func (c *scenario) startVerification() (waitForEnd func()) {
	isVerifying := true
	c.tasks.SpawnTask(func(task *eventloop.Task) {
		_ = c.verifyVolume(task, "first")
		isVerifying = false
	})
	return func() { c.waitUntilTrue("the verification has ended", func() bool { return !isVerifying }) }
}

// The verification's pin reaches the standby during a relay through the same sequence. The witness
// answers after it has discarded that state, so the standby gets only a later one.
func TestVerificationRefusesStateThatTheRelayOmitted(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		const verifiedSequence, overwriteSequence = 4, 6
		// Without the standby's report, the witness does not keep the offered state.
		isRelay := func(from *endpoint) bool {
			return from.lane == replication.LaneBulk && !c.isOwnerSession(from) && c.pathCounts["relay"] > 0
		}
		c.blockSessions(func(from *endpoint) bool { return c.isStandbyLog(from) || isRelay(from) })
		c.writeBlocks(2, 3)
		waitForVerification := c.startVerification()
		c.waitUntilTrue("the standby fetches", func() bool { return c.pathCounts["relay"] > 0 })
		c.writeBlocks(2, 3)
		c.waitUntilTrue("the witness has discarded the offered state", func() bool {
			return slices.Contains(c.witness.instance.getReplica(c.group).ReplicaState.Pins, overwriteSequence)
		})

		isBackfill := func(from *endpoint) bool {
			return c.isRelayRequest(from) && from.remote.node == c.owner
		}
		c.blockSessions(func(from *endpoint) bool { return isBackfill(from) || isRelay(from) })
		c.waitUntilTrue("the standby has the pin and the overwrites", func() bool {
			return getReplicaEnd(c.standby.instance.getReplica(c.group).ReplicaState) == overwriteSequence
		})
		// The next offer would end the relay.
		isOffer := func(from *endpoint) bool { return isRelay(from) && from.node == c.witness && from.isOpener }
		c.blockSessions(func(from *endpoint) bool { return isBackfill(from) || isOffer(from) })
		c.waitUntilTrue("the relay has closed the hole", func() bool { return c.hasWholeLog(c.standby) })
		waitForVerification()
		c.blockSessions(nil)
		c.waitUntilRepaired()
		c.requireIdenticalCopies()
	})
}

// The witness discards the state of a deleted snapshot before it relays that part of the log.
// The standby has not heard of the deletion, and the owner has already computed its own digest.
func TestVerificationRefusesSnapshotDeletedDuringRelay(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.blockSessions(func(from *endpoint) bool { return c.isStandbyLog(from) || c.isRelayRequest(from) })
		c.writeBlocks(2)
		requireCommand(c, (*coordinator.Coordinator).CreateSnapshot,
			&epochvolv1.CreateSnapshotRequest{Target: "first", Name: "nightly"})
		for _, n := range []*node{c.owner, c.standby} {
			c.waitUntilTrue(n.name+" has the snapshot's sequence", func() bool {
				return n.instance.getReplica(c.group).Record.FindSnapshotByID(1).GetSequence() != 0
			})
		}
		c.writeBlocks(2)
		c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool {
			return to == c.standby && len(c.group.record.Snapshots) == 0
		}
		waitForVerification := c.startVerification()
		c.task.SleepFor(300 * time.Millisecond)
		c.deleteSnapshot("nightly")
		c.waitUntilTrue("the witness has released the snapshot", func() bool {
			return len(c.witness.instance.getReplica(c.group).ReplicaMetadata.Pins) == 0
		})
		previousEnd := c.getRanges(c.standby)[0].End
		c.blockSessions(c.isStandbyLog)
		c.waitUntilTrue("the relay has closed a hole", func() bool { return c.getRanges(c.standby)[0].End > previousEnd })
		c.blockSessions(nil)
		waitForVerification()
		c.network.isCallLost = nil
		c.waitUntilRepaired()
		c.requireIdenticalCopies()
	})
}
