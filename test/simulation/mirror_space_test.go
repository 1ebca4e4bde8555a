package simulation

import (
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/coordinator/placement"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// realSizePercent is the part of the usable bytes that exceeds 70% of the capacity.
const realSizePercent = 70*100/capacity.Usable + 1

// exactFillerVolume differs from the volume of fillNode, so that one filler overwrites no block of the other.
const exactFillerVolume = 2

// fillNodeExactly fills percent of the store of n, and exceeds that by a few blocks at most.
func (c *scenario) fillNodeExactly(n *node, percent capacity.Percent) {
	c.fillNode(n, 0) // The end of this fault deletes the filler.
	s := n.instance.store
	data := fillerData[:store.BlockSizeBytes]
	targetBytes := percent.GetBytes(s.GetUsage().UsableBytes)
	for s.GetUsage().LiveBytes <= targetBytes {
		missingBlockCount := (targetBytes - s.GetUsage().LiveBytes) / store.BlockSizeBytes
		for range min(missingBlockCount/2+4, 64) {
			end := getReplicaEnd(s.GetReplica(fillerGroup))
			s.AppendRecord(fillerGroup, &store.Record{
				Sequence: store.Sequence(end + 1), Kind: store.KindWrite, Volume: exactFillerVolume,
				Offset: end * store.BlockSizeBytes, Length: store.BlockSizeBytes,
				Data: data, Checksums: store.ComputeBlockChecksums(data),
			})
			s.SetHorizon(fillerGroup, store.Sequence(end+1))
		}
		n.instance.RunBlocking(func() { _, _ = s.CommitMutations() }, func() {})
		c.waitUntilTrue("the filler is applied", func() bool { return s.GetUsage().UnappliedBytes == 0 })
	}
}

func (c *scenario) listNodesOfRegion(region int) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.region != region })
}

func TestMirrorKeepsItsCopyWhileTheOwnerIsSilent(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.callFaultPercent = 0 // A lost call adds its timeout to the promotion time.
		mirror := c.waitUntilMirrorComplete()
		c.fillNodeExactly(mirror, capacity.EvictionLimit-1)
		c.stopNode(c.owner)
		c.task.SleepFor(200 * time.Millisecond)
		c.fillNodeExactly(mirror, capacity.EvictionLimit)
		c.requireWritableOn(mirror, maxPromotionTime)
	})
}

func TestLostCopyIsRebuiltAtSeventyPercentOfTheCapacity(t *testing.T) {
	t.Parallel()
	for _, role := range []wire.Role{wire.Role_ROLE_MIRROR, wire.Role_ROLE_STANDBY} {
		t.Run(role.String(), func(t *testing.T) {
			runScenario(t, 3, time.Minute, func(c *scenario) {
				c.cluster.Timeouts.NodeTimeout = 5 * time.Second
				c.cluster.Timeouts.RebuildDelay = 10 * time.Second
				c.waitUntilMirrorComplete()
				lost := c.findFollower(role)
				for _, n := range c.listNodesOfRegion(lost.region) {
					if n != lost {
						c.fillNodeExactly(n, realSizePercent)
					}
				}
				c.stopNode(lost)
				c.waitUntilTrue("another node of the region has the copy", func() bool {
					return slices.ContainsFunc(c.listNodesOfRegion(lost.region), func(n *node) bool {
						return n != lost && n != c.owner && c.hasWholeLog(n)
					})
				})
				c.writeBlocks(2)
			})
		})
	}
}

func TestExistingVolumeGetsMirrorCopyWhereThereIsRoom(t *testing.T) {
	t.Parallel()
	for name, mirrorPercent := range map[string]capacity.Percent{
		"on its mirror": realSizePercent, "on another node": capacity.WarningAlert,
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, time.Minute, func(c *scenario) {
				previous := c.waitForMirrorCopy()
				c.commitLocalCopies(1)
				c.waitUntilMirrorCompleteIs(false)
				c.fillNodeExactly(previous, mirrorPercent)
				for _, n := range c.listNodesOfRegion(east) {
					c.fillNodeExactly(n, realSizePercent)
				}
				c.task.SleepFor(3 * time.Second)
				c.commitLocalCopies(0) // As in a record of the first release.
				mirror := c.waitForMirrorCopy()
				if hasRoom := mirrorPercent == realSizePercent; hasRoom != (mirror == previous) {
					c.reportFailure("the mirror was on %s and is on %s", previous.name, mirror.name)
				}
				c.waitUntilTrue("the move has ended", func() bool { return c.group.record.VacatedNode == "" })
				c.requireStableRecord()
			})
		})
	}
}

// The copy takes its node nearly to capacity.FurtherCopyLimit. The same node is the only
// remote follower of another group, whose log fits only without that copy.
func TestMirrorCopyGivesItsSpaceToWrites(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		volumes := c.useLargeGroup(20)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
		mirror := c.waitUntilMirrorComplete()
		c.fillNodeExactly(mirror, capacity.FurtherCopyLimit-1)
		c.fillNodeExactly(c.findOtherNodeInRegion(mirror), realSizePercent)
		c.task.SleepFor(2 * time.Second)
		growing := c.createGroup(&epochvolv1.CreateVolumesRequest{
			Group: "growing", Names: c.listVolumeNames("growing", 20),
			Region: regionNames[north], StandbyRegion: regionNames[west],
		})
		if growing.record.FindCountedFollower(wire.Role_ROLE_WITNESS).Member.Node != mirror.name {
			c.reportFailure("the scenario needs the witness on %s", mirror.name)
		}
		c.cutRegionPower(west, untilEnd)
		c.waitUntilRegionState(west, wire.RegionState_REGION_STATE_FAILED)
		c.applyToVolumes(growing, nbd.CommandWrite, growing.record.Volumes)
		c.requirePath("log: dropped a mirror's full copy, because other data needs the space")
	})
}

func TestEvictedMirrorCopyReturnsOnceItFitsWithAMargin(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		c.fillNodeExactly(mirror, capacity.EvictionLimit)
		c.waitUntilTrue("the record has no mirror copy", func() bool { return !c.hasMirrorCopy() })
		c.task.SleepFor(5 * time.Second)
		c.trimFillerBelow(mirror, 0, placement.MirrorCopyLimit+1)
		if c.task.SleepFor(20 * time.Second); c.hasMirrorCopy() {
			c.reportFailure("the copy was rebuilt above %d%%", placement.MirrorCopyLimit)
		}
		c.trimFillerBelow(mirror, 1<<20, placement.MirrorCopyLimit)
		c.waitUntilMirrorComplete()
	})
}

// trimFillerBelow trims the filler of fillNodeExactly from offset on, until the store is half a
// point below percent.
func (c *scenario) trimFillerBelow(n *node, offset uint64, percent capacity.Percent) {
	s := n.instance.store
	excessBytes := s.GetUsage().LiveBytes - (2*percent-1).GetBytes(s.GetUsableBytes())/2
	sequence := store.Sequence(getReplicaEnd(s.GetReplica(fillerGroup)) + 1)
	s.AppendRecord(fillerGroup, &store.Record{
		Sequence: sequence, Kind: store.KindZero, Volume: exactFillerVolume,
		Offset: offset, Length: excessBytes - excessBytes%store.BlockSizeBytes,
	})
	s.SetHorizon(fillerGroup, sequence)
	n.instance.RunBlocking(func() { _, _ = s.CommitMutations() }, func() {})
}

// The returned standby counts again at once, long before it has caught up and has been compared.
func TestMirrorKeepsItsCopyUntilTheReturnedStandbyIsComplete(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.callFaultPercent = 0
		mirror := c.waitUntilMirrorComplete()
		c.cutRegionPower(north, 30*time.Second)
		c.task.SleepFor(10 * time.Second)
		c.writeBlocks(2, 3)
		c.fillNodeExactly(mirror, capacity.EvictionLimit)
		c.blockBackfills()
		c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_RESYNCING)
		c.task.SleepFor(10 * time.Second)
		c.requireFullCopyCount(2)
		c.blockSessions(nil)
		c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_ACTIVE)
		c.waitUntilTrue("the third copy is evicted", func() bool { return !c.hasWholeLog(mirror) })
		mirror.instance.store.DeleteReplica(fillerGroup)
	})
}
