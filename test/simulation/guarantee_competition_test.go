package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/wire"
)

// A node's share of the guarantee counts only its own log. Other traffic on its link must give way.

// The witnesses in east relay the log of west's volumes to north, and could fill the link with it.
func TestLossWindowHoldsAtTheGuaranteeBesideARelay(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.backfillRate = 256 << 20
		c.restartWithGuarantee()
		connections := c.connectToNewVolumes(slices.Repeat([]int{north}, 16)...)
		var relayed []*connection
		for index := range 24 {
			c.group = c.createGroup(&epochvolv1.CreateVolumesRequest{
				Names: []string{fmt.Sprint("relayed-", index)}, Region: regionNames[west], StandbyRegion: regionNames[north], RemoteCopies: 1,
			})
			c.connectToOwner()
			c.writeBlocks(0) // A witness that has the whole log relays nothing.
			relayed = append(relayed, c.connection)
		}
		c.task.SleepFor(lossWindow)
		c.network.wanBytesPerSecond = guaranteedBytesPerSecond
		c.network.isSessionBlocked = func(from *endpoint) bool { // West reaches only its witnesses, and east only its standbys.
			to := from.remote.node.region
			isEastsLog := from.node.region == east && to == west && from.lane == replication.LaneLog && from.isOpener
			return isEastsLog || from.node.region == west && to == north || from.node.region == north && to == west
		}
		for _, writing := range relayed {
			c.startWholeVolumeWriter(writing, 3*lossWindow)
		}
		c.task.SleepFor(lossWindow + 2*time.Second)
		c.requirePath("relay")
		c.submitBurst(connections, 2*lossWindow)
		t.Logf("worstLag=%s", c.measureWorstLag(connections, 3*lossWindow))
	})
}

// A learner in the standby's region receives each write too.
func TestLossWindowHoldsAtTheGuaranteeBesideLearners(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.restartWithGuarantee()
		connections := c.connectToNewVolumes(slices.Repeat([]int{north}, 16)...)
		c.submitBurst(connections, 200*time.Millisecond)
		c.task.SleepFor(lossWindow)
		c.network.isSessionBlocked = func(from *endpoint) bool { // No backfill ends, and no witness helps.
			return from.lane == replication.LaneBulk || from.lane == replication.LaneLog && from.remote.node.region == west
		}
		c.drainNode(c.standby)
		c.task.SleepFor(lossWindow)
		if !slices.ContainsFunc(c.groups, func(g *groupModel) bool { return g.record.FindLearner(wire.Role_ROLE_STANDBY) != nil }) {
			c.reportFailure("no group has a learner")
		}
		c.network.wanBytesPerSecond = guaranteedBytesPerSecond
		c.submitBurst(connections, 2*lossWindow)
		t.Logf("worstLag=%s", c.measureWorstLag(connections, 3*lossWindow))
	})
}

func (c *scenario) startWholeVolumeWriter(writing *connection, duration time.Duration) {
	endTime := c.now + duration
	c.tasks.SpawnTask(func(task *eventloop.Task) {
		for ; c.now < endTime; task.SleepFor(10 * time.Millisecond) {
			if writing.pendingCount == 0 {
				c.submitRequest(writing, nbd.Request{Command: nbd.CommandWrite, Length: maxVolumeBytes})
			}
		}
	})
}
