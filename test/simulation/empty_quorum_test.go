package simulation

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/vfs"
)

func (c *scenario) requireVolumesUnknown() {
	for _, names := range [][]string{nil, {"first"}} {
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListVolumes, &epochvolv1.ListVolumesRequest{Names: names})
		c.requireCode(err, connect.CodeUnavailable)
	}
	for _, request := range []*epochvolv1.MoveVolumesRequest{{Names: []string{"first"}}, {EvacuateRegion: regionNames[east]}} {
		c.requireCode(c.moveVolumes(c.task, request), connect.CodeUnavailable)
	}
}

// The controllers start before the nodes, and the first node that answers has an empty disk.
func TestEmptyQuorumReportsNoVolumeAsAbsent(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		for _, n := range []*node{c.owner, c.standby} {
			n.killProcess()
			c.beginOutage(n, untilEnd)
		}
		c.loseQuorum()
		c.restoreBackup(c.witness, vfs.NewMemory())
		c.beginOutage(c.witness, 10*time.Second)
		c.waitUntilTrue("the quorum is initialized", func() bool { return len(c.quorum.values) > 0 })
		for deadline := c.now + 20*time.Second; c.now < deadline; {
			c.requireVolumesUnknown()
		}
		c.endAllFaults()
		c.witness.needsNewStoreID = true // The rebuild ends the incarnation that the empty quorum registered.
		c.rebuildQuorum(c.task)
	})
}
