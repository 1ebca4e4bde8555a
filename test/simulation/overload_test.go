package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/replication"
)

// The first stall is shorter than the window, and must end all exposure before the second, which is longer.
func TestOverloadedLinkThatHasStalledExposesNothing(t *testing.T) {
	t.Parallel()
	t.Run("standby just lost", func(t *testing.T) { checkOverloadedWitnessLink(t, 0) })
	t.Run("standby lost long before", func(t *testing.T) { checkOverloadedWitnessLink(t, 40*time.Second) })
}

func checkOverloadedWitnessLink(t *testing.T, outageTime time.Duration) {
	runScenario(t, 1, 2*time.Minute, func(c *scenario) {
		c.restartWithCapacity(64 << 20)
		c.waitUntilRepaired()
		c.network.wanBytesPerSecond, c.maxDiskLatency = 2*minPairBytesPerSecond, time.Millisecond
		connections := c.connectToVolumes(4)
		isStalled := false
		c.blockSessions(func(from *endpoint) bool {
			return from.node == c.standby || from.remote.node == c.standby || isStalled && from.lane == replication.LaneLog
		})
		c.task.SleepFor(outageTime)
		for index := range 20 * len(connections) {
			c.startWriter(connections[index%len(connections)], time.Millisecond, 25*time.Second)
		}
		for _, stallTime := range []time.Duration{2 * time.Second, lossWindow + time.Second} {
			c.task.SleepFor(5 * time.Second)
			isStalled = true
			c.task.SleepFor(stallTime)
			isStalled = false
		}
		before := c.owner.instance.engine.GetMetrics()
		c.task.SleepFor(5 * time.Second)
		if after := c.owner.instance.engine.GetMetrics(); after.LagBreachCount != 0 || after.WriteCount == before.WriteCount {
			c.reportFailure("lagBreachCount=%d writeCount=%d after %d, expected no breach and further writes", after.LagBreachCount, after.WriteCount, before.WriteCount)
		}
	})
}

// The link is idle between the bursts, so its saturation no longer shows the overload. The witness's link has never seen it.
func TestBurstAfterAnOverloadExposesNothingOnEitherLink(t *testing.T) {
	runScenario(t, 1, 2*time.Minute, func(c *scenario) {
		c.network.slowHost, c.maxDiskLatency = &c.standby.host, time.Millisecond
		writing := c.connectToVolumes(1)[0]
		stalledNodes := map[*node]bool{}
		c.blockSessions(func(from *endpoint) bool { return stalledNodes[from.remote.node] && from.lane == replication.LaneLog })
		startBurst := func(duration time.Duration) {
			for range 20 {
				c.startWriter(writing, 500*time.Millisecond, duration)
			}
		}
		startBurst(6 * time.Second)
		c.task.SleepFor(4 * time.Second)
		stalledNodes[c.standby] = true
		c.task.SleepFor(1500 * time.Millisecond)
		clear(stalledNodes)
		c.network.slowHost = nil
		c.task.SleepFor(5 * time.Second)

		stalledNodes[c.standby], stalledNodes[c.witness] = true, true
		before := c.owner.instance.engine.GetMetrics()
		startBurst(time.Second)
		c.task.SleepFor(lossWindow + 2*time.Second)
		clear(stalledNodes)
		c.task.SleepFor(5 * time.Second)
		if after := c.owner.instance.engine.GetMetrics(); after.LagBreachCount != 0 || after.WriteCount == before.WriteCount {
			c.reportFailure("lagBreachCount=%d writeCount=%d after %d, expected no breach and further writes", after.LagBreachCount, after.WriteCount, before.WriteCount)
		}
	})
}

// The standby answers again and counts as current, but its link needs more than a second for the backlog.
func TestWitnessGetsTheLogUntilTheWritesOnItsBudgetAreConfirmed(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.maxDiskLatency = time.Millisecond
		writing := c.connectToVolumes(1)[0]
		c.startWriter(writing, time.Millisecond, 300*time.Millisecond) // A link that has proven fast takes a large burst.
		c.task.SleepFor(3 * time.Second)
		c.network.slowHost = &c.standby.host
		stalledNodes := map[*node]bool{c.standby: true, c.witness: true}
		c.blockSessions(func(from *endpoint) bool { return stalledNodes[from.remote.node] && from.lane == replication.LaneLog })
		c.writeBlocks(1)
		c.task.SleepFor(700 * time.Millisecond)
		c.startWriter(writing, time.Millisecond, 100*time.Millisecond)
		c.task.SleepFor(100 * time.Millisecond)
		delete(stalledNodes, c.standby)
		c.task.SleepFor(1350 * time.Millisecond)
		if metrics := c.owner.instance.engine.GetMetrics(); metrics.MaxLag < time.Second || metrics.WitnessActiveGroupCount != 1 {
			c.reportFailure("lag=%s witnessActiveCount=%d, expected a lag of at least 1s and an active witness", metrics.MaxLag, metrics.WitnessActiveGroupCount)
		}
		clear(stalledNodes)
	})
}

func TestSlowQuorumGetsOneFloorOfANodeAtATime(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.quorum.commitDelay = 15 * time.Second
		c.startWriter(c.connection, 100*time.Millisecond, c.quorum.commitDelay)
		c.task.SleepFor(c.quorum.commitDelay)
		if count := c.quorum.pendingCommitCount; count == 0 || count > len(c.nodes) {
			c.reportFailure("%d commits are in flight, expected 1 to %d", count, len(c.nodes))
		}
		c.quorum.commitDelay = 0
	})
}

// The standby grants leases but takes no log, as when it is full.
func TestNothingIsAcknowledgedOnTheBudgetOfAnUnreachableWitness(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.isolateRegion(c.witness.region, 10*time.Second)
		c.task.SleepFor(2 * time.Second)
		c.blockRemoteLog()
		c.writeBlocks(1)
		c.task.SleepFor(2400 * time.Millisecond) // The standby's budget ends at 2 s, and the lag alone stops the replies at 3 s.
		write := c.submitWrite(c.connection, 2)
		if c.task.SleepFor(time.Second); write.isCompleted {
			c.reportFailure("a write was answered although no follower could receive it")
		}
	})
}
