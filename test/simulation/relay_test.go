package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/wire"
)

// observeRelayReport requires that a power loss would keep what the standby reports, since the
// witness discards it. report may be nil.
func (i *instance) observeRelayReport(report *wire.RelayReport) {
	s := i.simulation
	progress := chooseItem(s, report.GetGroups()...)
	// The probe reopens the store, which is slow with many groups.
	if !progress.GetIsRelayed() || !s.hasChance(100/len(report.Groups)) {
		return
	}
	g := s.findGroup(progress.GroupId)
	current := i.getReplica(g)
	if current.Record.GetVersion() != progress.Version || uint64(current.Ranges[0].End) < progress.CompleteEnd {
		return
	}
	durable, isValid := i.readDurableReplica(s.findEpoch(g, current.Record.Epoch))
	if isValid && uint64(durable.Ranges[0].End) < progress.CompleteEnd {
		s.reportFailure("node %s has reported (0, %d] to its witness, and a power loss would leave it with %v",
			i.name, progress.CompleteEnd, durable.Ranges)
	}
}

func (c *scenario) isRelayRequest(from *endpoint) bool {
	return from.lane == replication.LaneBulk && from.node == c.standby && from.isOpener
}

func (c *scenario) isRelayReply(from *endpoint) bool { return c.isRelayRequest(from.remote) }

// holdRelay writes blocks 2 and 3 to the witness only, and returns once the standby has sent a request
// for them. The request does not arrive until the next call of blockSessions.
func (c *scenario) holdRelay() {
	c.blockSessions(func(from *endpoint) bool { return c.isStandbyOwnerSession(from) || c.isRelayRequest(from) })
	c.writeBlocks(2, 3)
	c.waitUntilTrue("the standby fetches", func() bool { return c.pathCounts["relay"] > 0 })
}

// checkStandbyFor compares the standby's replica with the model continuously, for duration.
func (c *scenario) checkStandbyFor(duration time.Duration) {
	for endTime := c.now + duration; c.now < endTime; c.task.SleepFor(10 * time.Millisecond) {
		c.standby.instance.checkReplica(c.group)
	}
}

func TestWitnessRelaysTheLogAndDiscardsIt(t *testing.T) {
	runScenario(t, 1, 10*time.Second, func(c *scenario) {
		expectedEnd := c.writeToWitnessOnly()
		c.task.SleepFor(5 * time.Second)
		if ranges := c.getRanges(c.standby); ranges[0].End != expectedEnd || c.hasData(c.witness) {
			c.reportFailure("the standby holds %v and the witness %v, expected (0, %d] and nothing",
				ranges, c.getRanges(c.witness), expectedEnd)
		}
		c.requireProtection("degraded")
		c.isolateRegion(east, untilEnd)
		c.waitUntilEpoch(2)
		if fork, fetchCount := c.group.record.GetFork(), c.pathCounts["fetch"]; fork != uint64(expectedEnd) || fetchCount != 0 {
			c.reportFailure("fork=%d fetchCount=%d, expected fork %d without a fetch", fork, fetchCount, expectedEnd)
		}
	})
}

func TestWitnessKeepsWhatTheStandbyHasNotReported(t *testing.T) {
	runScenario(t, 1, 10*time.Second, func(c *scenario) {
		c.holdRelay()
		c.task.SleepFor(5 * time.Second)
		c.isolateRegion(east, untilEnd)
		c.blockSessions(nil)
		c.waitUntilEpoch(2)
		c.requireLostWriteCount(1, 0)
	})
}

// The witness answers a scan after the owner has overwritten its blocks, and has raised the horizon.
func TestRelayReadsTheOfferedStateWhileItIsOverwritten(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.holdRelay()
		expectedEnd := c.getRanges(c.standby)[1].End
		c.startWriter(c.connection, 50*time.Millisecond, 4*time.Second)
		c.task.SleepFor(time.Second)
		c.blockSessions(c.isStandbyOwnerSession)
		c.checkStandbyFor(2 * time.Second)
		if ranges := c.getRanges(c.standby); ranges[0].End < expectedEnd {
			c.reportFailure("the standby holds %v, expected at least (0, %d]", ranges, expectedEnd)
		}
	})
}

// The witness restarts, and so loses the offered state, before the standby's request arrives.
func TestRelayRefusesWitnessThatHasLostTheOfferedState(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.holdRelay()
		c.restartNode(c.witness)
		c.writeBlocks(2, 3)
		c.task.SleepFor(3 * time.Second)
		c.blockSessions(c.isStandbyOwnerSession)
		c.checkStandbyFor(3 * time.Second)
	})
}

// With slow disks, offers arrive while relayed data is not durable. observeRelayReport checks the answers.
func TestRelayReportWaitsForTheStandbysDisk(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.maxDiskLatency = 400 * time.Millisecond
		c.blockSessions(c.isStandbyOwnerSession)
		c.startWriter(c.connection, 200*time.Millisecond, time.Minute)
		c.task.SleepFor(time.Minute)
		c.maxDiskLatency = time.Millisecond
		c.requirePath("relay")
	})
}

// The witness's reply arrives after the owner's stream has delivered the same record. No confirmation
// raises the horizon.
func TestRelayedRecordArrivesAfterTheOwnersStream(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		isConfirmation := func(from *endpoint) bool { return from.lane == replication.LaneLog && !from.isOpener }
		isReply := func(from *endpoint) bool { return isConfirmation(from) || c.isRelayReply(from) }
		c.blockSessions(func(from *endpoint) bool { return c.isStandbyOwnerSession(from) || isConfirmation(from) })
		expectedEnd := c.getRanges(c.standby)[0].End + 1
		c.submitWrite(c.connection, 2)
		c.task.SleepFor(2 * time.Second)
		c.blockSessions(func(from *endpoint) bool { return c.isOwnerSession(from) || isReply(from) })
		c.waitUntilTrue("the standby fetches", func() bool { return c.pathCounts["relay"] > 0 })
		c.blockSessions(isReply)
		c.waitUntilTrue("the stream delivers the record", func() bool { return c.getRanges(c.standby)[0].End == expectedEnd })
		c.blockSessions(isConfirmation)
		c.checkStandbyFor(time.Second)
	})
}

// The new witness's log continues that of the retired one, so the standby needs both.
func TestRetiredWitnessRelaysItsRanges(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneBulk })
		c.cutLink(east, north, untilEnd)
		c.writeBlocks(2, 3)
		c.drainNode(c.witness)
		c.waitUntilTrue("the witness is retired", func() bool {
			return c.group.record.FindFollower(c.witness.name).GetState() == wire.FollowerState_FOLLOWER_STATE_RETIRED
		})
		c.writeBlocks(3, 4)
		c.blockSessions(nil)
		c.waitUntilTrue("the standby has every write", func() bool { return c.getRanges(c.standby)[0].End == 6 })
	})
}
