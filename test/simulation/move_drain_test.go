package simulation

import (
	"testing"
	"time"
)

func TestSwitchoverCompletesAtARoundTripAboveOneSecond(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		for c.quorum.leader.host.region == east {
			c.electLeader(0)
		}
		c.task.SleepFor(2 * time.Second)
		latencies := c.network.latencies
		for _, region := range []int{west, north} {
			c.network.latencies[east][region], c.network.latencies[region][east] = 510*time.Millisecond, 510*time.Millisecond
		}
		c.task.SleepFor(8 * time.Second)
		c.startOwnerChange("switchover")
		c.task.SleepFor(20 * time.Second)
		if owner := c.findNode(c.group.record.Owner.Node); owner.region == east {
			c.reportFailure("the owner is %s after 20 s, expected a node outside east", owner.name)
		}
		c.network.latencies = latencies
	})
}
