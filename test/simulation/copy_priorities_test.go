package simulation

import (
	"fmt"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/wire"
)

// A second copy would stay up to capacity.LastResortLimit.
func TestMirrorBesideACompleteWitnessIsAThirdCopy(t *testing.T) {
	runTwoCopyScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.failRegionAndSettle(north)
		mirror := c.findFollower(wire.Role_ROLE_MIRROR)
		c.fillNodeExactly(mirror, capacity.EvictionLimit)
		c.waitUntilTrue("the third copy is evicted", func() bool { return !c.hasWholeLog(mirror) })
		mirror.instance.store.DeleteReplica(fillerGroup)
	})
}

// North is lost. The nodes of west hold both remote copies of one group, and the only copy of another.
func TestSecondRemoteCopyGivesItsSpaceToAnotherGroupsSecondCopy(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.backfillRate, c.callFaultPercent = 256<<20, 0
		c.restartWithCapacity(smallCapacityBytes)
		c.waitUntilRepaired()
		createFilledGroup := func(name string, region, standbyRegion int, remoteCopyCount uint32) *groupModel {
			g := c.createGroup(&epochvolv1.CreateVolumesRequest{
				Group: name, Names: c.listVolumeNames(name, 25), LocalCopies: 1, RemoteCopies: remoteCopyCount,
				Region: regionNames[region], StandbyRegion: regionNames[standbyRegion],
			})
			c.applyToVolumes(g, nbd.CommandWrite, g.record.Volumes)
			return g
		}
		single := createFilledGroup("single", west, north, 1)
		double := createFilledGroup("double", east, west, 2)
		mirror := c.findNode(single.record.FindCountedFollower(wire.Role_ROLE_MIRROR).Member.Node)
		if double.record.FindFollower(mirror.name) != nil {
			// The groups avoid each other's nodes, and the scenario needs the standby beside the owner.
			c.drainNode(mirror)
			c.waitUntilRepaired()
			requireCommand(c, (*coordinator.Coordinator).DrainNode, &epochvolv1.DrainNodeRequest{Name: mirror.name, IsCancelled: true})
		}
		c.cutRegionPower(north, untilEnd)
		c.group = double
		c.waitUntilTrue("the witness's copy is in west", func() bool {
			c.task.SleepFor(200 * time.Millisecond)
			return double.record.FindFullWitness().GetMember().GetNode() == mirror.name && c.getListedVolume().GetIsWitnessComplete()
		})
		c.fillNodeUntil(mirror, 70)

		c.group = single
		requireCommand(c, (*coordinator.Coordinator).UpdateVolume, &epochvolv1.UpdateVolumeRequest{
			RequestId: c.random.Uint64(), Name: single.record.Volumes[0].Name, LocalCopies: 2, IsWholeGroup: true,
		})
		c.requireSuccess(c.pollCheck(30*time.Second, func() error {
			if copyCount := c.getListedVolume().GetFullCopyCount(); copyCount < 2 {
				return fmt.Errorf("full_copy_count=%d beside %s", copyCount, describeRecord(double.record))
			}
			return nil
		}))
		if double.record.FindFullWitness() != nil {
			c.reportFailure("expected the eviction of the witness's copy: %s", describeRecord(double.record))
		}
	})
}
