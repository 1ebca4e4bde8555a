package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// Only the standby learns that the quorum lacks the group, so the owner keeps its epoch and its stream.
func TestStreamStartsAgainOnceFollowerRelistsItsGroup(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
			return to != c.standby && request.GetSynchronize().GetAssignment() != nil
		}
		key := quorum.GetGroupKey(uint64(c.group.id))
		record := c.quorum.values[key]
		delete(c.quorum.values, key)
		c.electLeader(0)
		c.restartNode(c.standby)
		isUnlisted := func() bool {
			return c.standby.instance != nil && c.standby.instance.getReplica(c.group).UnlistedRecord != nil
		}
		c.waitUntilTrue("the standby has unlisted the group", isUnlisted)
		c.task.SleepFor(2 * time.Second)
		c.quorum.values[key] = record
		c.electLeader(0)
		c.network.isCallLost = nil
		c.waitUntilTrue("the standby has relisted the group", func() bool { return !isUnlisted() })
		c.task.SleepFor(time.Second)
		c.writeBlocks(0)
		c.task.SleepFor(2 * time.Second)
		if c.group.record.Epoch != 1 || !c.hasWholeLog(c.standby) || c.pathCounts["relay"] > 0 {
			c.reportFailure("expected the standby to get the write from the owner in epoch 1: %s", describeRecord(c.group.record))
		}
	})
}
