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

// A session delivers its messages after a partition, when the standby that they describe may be down.

// blockSessionsAtMessage blocks what sender sends to the witness, from the first message that matches
// isProof. Until then, and for other sessions, isBlocked applies. It returns once that message waits.
func (c *scenario) blockSessionsAtMessage(sender *node, isBlocked func(*endpoint) bool, isProof func(*wire.PeerMessage) bool) {
	hasProof := false
	c.blockSessions(func(from *endpoint) bool {
		if from.node != sender || from.remote.node != c.witness {
			return isBlocked(from)
		}
		data := from.inFlight[0].data
		hasProof = hasProof || data != nil && isProof(c.decodeHeader(data))
		return hasProof || isBlocked(from)
	})
	c.waitUntilTrue("the proof is in flight", func() bool { return hasProof })
}

// deliverAfterStandbyOutage requires that the witness keeps its data until the standby has resumed.
func (c *scenario) deliverAfterStandbyOutage(otherPaused *node, otherPauseDuration time.Duration) {
	const delay = maxProofAge + time.Second
	c.pauseProcess(c.standby.instance.process, 2*delay)
	c.pauseProcess(otherPaused.instance.process, otherPauseDuration)
	c.task.SleepFor(delay)
	c.blockSessions(nil)
	c.task.SleepFor(delay / 2)
	if !c.hasData(c.witness) {
		c.reportFailure("the witness has no data while the standby is paused")
	}
	c.waitUntilTrue("the witness is released", func() bool { return !c.hasData(c.witness) })
}

func TestWitnessIgnoresADelayedRelease(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.blockSessions(func(from *endpoint) bool { return c.isStandbyOwnerSession(from) || c.isRelayRequest(from) })
		c.writeBlocks(2, 3)
		c.task.SleepFor(2 * time.Second)
		isRelayTraffic := func(from *endpoint) bool { return from.lane == replication.LaneBulk && !c.isOwnerSession(from) }
		c.blockSessionsAtMessage(c.owner, isRelayTraffic, func(message *wire.PeerMessage) bool {
			return slices.ContainsFunc(message.GetLogBatch().GetCommands(), func(command *wire.StreamCommand) bool {
				return command.ReleaseThrough != 0
			})
		})
		c.deliverAfterStandbyOutage(c.owner, 2*maxProofAge) // A running owner would close the session.
	})
}

func TestWitnessKeepsRelayedRangesAfterADelayedHeartbeat(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.holdRelay()
		heldEnd := uint64(c.getRanges(c.witness)[1].End)
		c.blockSessionsAtMessage(c.standby, c.isStandbyOwnerSession, func(message *wire.PeerMessage) bool {
			return slices.ContainsFunc(message.GetRelayReport().GetGroups(), func(progress *wire.RelayProgress) bool {
				return progress.CompleteEnd >= heldEnd
			})
		})
		c.task.SleepFor(600 * time.Millisecond) // The standby sends a heartbeat.
		c.deliverAfterStandbyOutage(c.witness, maxProofAge+2*time.Second)
	})
}

// The mirror's last report is from its owner's pause, and the owner's is from the previous version of the record.
func TestFullCopyCountIsUnknownWhileTheMirrorsReportsAreOutdated(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.callFaultPercent = 0
		mirror := c.waitUntilMirrorComplete()
		c.task.SleepFor(2 * time.Second)
		isBlocked := true
		c.blockSessions(func(from *endpoint) bool { return isBlocked && from.node == c.owner && from.remote.node == mirror })
		c.task.SleepFor(4 * time.Second)
		isBlocked = false
		c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool { return to == mirror }
		c.writeBlocks(2)
		c.task.SleepFor(time.Second)
		c.requireFullCopyCount(3)
		c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool { return to == mirror || to == c.owner }
		version := c.group.record.Version
		c.tasks.SpawnTask(func(task *eventloop.Task) {
			request := &epochvolv1.UpdateVolumeRequest{RequestId: 1, Name: "first", MaxIops: new(uint64(100000))}
			_, _ = callAdmin(c.simulation, task, (*coordinator.Coordinator).UpdateVolume, request)
		})
		c.waitUntilTrue("the record changes", func() bool { return c.group.record.Version > version })
		c.task.SleepFor(100 * time.Millisecond)
		metrics := c.getClusterMetrics()
		if metrics.FullCopyCounts["unknown"] != 1 {
			c.reportFailure("FullCopyCounts=%v, expected one unknown volume", metrics.FullCopyCounts)
		}
		c.network.isCallLost = nil
	})
}
