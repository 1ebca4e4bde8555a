package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
)

// restartEachSurvivor overwrites an eighth of each group while each node is down, and again during its catch-up.
func restartEachSurvivor(c *scenario) {
	c.waitUntilRebuiltOutsideEast()
	for _, n := range c.nodes {
		if n.region == east {
			continue
		}
		n.killProcess()
		c.beginOutage(n, 12*time.Second)
		c.task.SleepFor(time.Second)
		c.writeGroupsOutside(n)
		c.waitUntilTrue("node "+n.name+" runs", func() bool { return n.instance != nil && n.instance.engine.IsReady() })
		c.writeGroupsOutside(n)
		c.waitUntilRebuiltOutsideEast()
	}
}

// writeGroupsOutside overwrites the first volume of each group that n does not own.
func (c *scenario) writeGroupsOutside(n *node) {
	groups := c.groups
	c.task.RunParallel(len(groups), len(groups), func(task *eventloop.Task, index int) {
		if writer, g := (&scenario{simulation: c.simulation, task: task}), groups[index]; g.record.Owner.Node != n.name {
			request := nbd.Request{Command: nbd.CommandWrite, Length: maxVolumeBytes / 2}
			writer.requireSuccess(writer.writeAtOwner(g, g.record.Volumes[0], request))
		}
	})
}

func TestSurvivorsRestartAtTheDocumentedSize(t *testing.T) {
	t.Parallel()
	loss := regionLoss{
		nodesPerRegion: 2, nodeTimeout: time.Minute, diskDelays: []time.Duration{0}, overwrite: restartEachSurvivor,
	}
	if err := loss.runSeed(*firstSeed); err != nil {
		t.Fatalf("seed %d failed %v", *firstSeed, err)
	}
}
