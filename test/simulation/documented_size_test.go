package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/wire"
)

// Scenarios in which east is lost, and each region has the capacity that docs/how-to/size.md requires.

const (
	// The simulated stores have small segments, so that 76% of their capacity is usable instead of 85%.
	// The data takes the same 84% of it as with the documented factor of 1.4.
	capacityPercentOfData = 156
	// A group of maxGroupVolumeCount takes 1.8% of a node, just below the documented 2%.
	volumesPerNodeAndPair, maxGroupVolumeCount = 32, 4
)

// regionLoss is one run of TestRegionLossAtTheDocumentedSize.
type regionLoss struct {
	nodesPerRegion int
	// nodeTimeout is below the rebuild_delay by default, and above it in the end-to-end test.
	nodeTimeout time.Duration
	// hasUnevenGroups gives the groups random sizes, so that the witnesses' logs differ between nodes.
	hasUnevenGroups bool
	// diskDelays slows each blocking step of the surviving nodes in turn: commits, merges and collection.
	diskDelays []time.Duration
	// overwrite runs between the failover and the end of the rebuild.
	overwrite func(*scenario)
}

func overwriteOnce(c *scenario) { c.writeEveryGroup(1) }

func overwriteHalf(c *scenario) { c.writeEveryGroup(2) }

func overwriteThroughRebuild(c *scenario) {
	for end := c.now + 2*c.cluster.Timeouts.RebuildDelay; c.now < end; c.task.SleepFor(time.Second) {
		c.writeEveryGroup(1)
	}
}

func (loss regionLoss) runSeed(seed uint64) error {
	const dataBytesPerNode = 6 * volumesPerNodeAndPair * maxVolumeBytes
	s := newSimulation(seed, getTraceWriter())
	s.nodesPerRegion, s.hasMirror, s.maxDiskLatency = loss.nodesPerRegion, true, 10*time.Millisecond
	s.timeouts.RegionTimeout, s.timeouts.NodeTimeout = 3*time.Second, loss.nodeTimeout
	s.timeouts.RebuildDelay = 20 * time.Second
	s.capacityBytes, s.backfillRate = dataBytesPerNode*capacityPercentOfData/100, 256<<20
	s.scrubRate, s.callFaultPercent, s.tailCacheBytes = 0, 0, 0
	return s.runScript(func(task *eventloop.Task) {
		c := &scenario{simulation: s, task: task}
		for _, home := range regionNames {
			for _, standby := range regionNames {
				if standby != home {
					c.createGroupsOfPair(home, standby, loss.hasUnevenGroups)
				}
			}
		}
		c.waitUntilRepaired()
		c.writeEveryGroup(1)
		c.waitUntilRepaired()
		c.loseEastOnSlowDisks(loss.diskDelays)
		loss.overwrite(c)
		c.waitUntilRebuiltOutsideEast()
		c.writeEveryGroup(1)
		c.waitUntilRebuiltOutsideEast()
	})
}

func (c *scenario) createGroupsOfPair(home, standby string, hasUnevenGroups bool) {
	for remainingCount := volumesPerNodeAndPair * c.nodesPerRegion; remainingCount > 0; {
		volumeCount := maxGroupVolumeCount
		if hasUnevenGroups {
			volumeCount = min(remainingCount, 1+c.random.IntN(maxGroupVolumeCount))
		}
		remainingCount -= volumeCount
		request := &epochvolv1.CreateVolumesRequest{
			RequestId: uint64(len(c.groups) + 1), Group: fmt.Sprint(home, "-", standby, "-", len(c.groups)),
			SizeBytes: maxVolumeBytes, Region: home, StandbyRegion: standby,
		}
		for index := range volumeCount {
			request.Names = append(request.Names, fmt.Sprint(request.Group, "-", index))
		}
		c.waitUntil(c.task, recoveryTimeout, func() error {
			_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).CreateVolumes, request)
			return err
		})
	}
}

// writeEveryGroup writes every stride-th volume of all groups at once, with one request in flight
// for each group. A write may be slow, but it may not fail.
func (c *scenario) writeEveryGroup(stride int) {
	c.task.RunParallel(len(c.groups), len(c.groups), func(task *eventloop.Task, index int) {
		writer, g := &scenario{simulation: c.simulation, task: task}, c.groups[index]
		for volumes := range slices.Chunk(g.record.Volumes, stride) {
			request := nbd.Request{Command: nbd.CommandWrite, Length: maxVolumeBytes}
			writer.requireSuccess(writer.writeAtOwner(g, volumes[0], request))
		}
	})
}

// writeAtOwner repeats request after a change of the owner, and returns its first reply.
func (c *scenario) writeAtOwner(g *groupModel, volume *wire.VolumeRecord, request nbd.Request) (err error) {
	c.waitUntilTrue("a write to volume "+volume.Name+" has a reply", func() bool {
		connection := c.openVolume(c.findNode(g.record.Owner.Node), g, volume)
		defer connection.closeConnection()
		if c.awaitConnection(c.task, connection) != nil {
			return false
		}
		write := c.submitRequest(connection, request)
		c.waitUntilTrue(fmt.Sprint(write, " has a reply"), func() bool { return write.isCompleted })
		err = write.request.Err
		return err == nil || connection.isUsable()
	})
	return err
}

// waitUntilEveryVolume waits until isExpected accepts the listing of each volume.
func (c *scenario) waitUntilEveryVolume(description string, isExpected func(*epochvolv1.Volume) bool) {
	c.waitUntil(c.task, recoveryTimeout, func() error {
		listing, err := c.listVolumesAs("", &epochvolv1.ListVolumesRequest{})
		volumes := slices.DeleteFunc(listing.GetVolumes(), isExpected)
		if len(volumes) > 0 {
			err = fmt.Errorf("%d volumes lack %s, such as %v", len(volumes), description, volumes[0])
		}
		return err
	})
}

func (c *scenario) loseEastOnSlowDisks(diskDelays []time.Duration) {
	c.cutRegionPower(east, untilEnd)
	c.waitUntilEveryVolume("an owner outside east", func(v *epochvolv1.Volume) bool {
		return v.IsServing && v.Region != regionNames[east]
	})
	survivors := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.region == east })
	for index, n := range survivors {
		c.addDelayFor(&n.instance.diskDelay, diskDelays[index%len(diskDelays)], untilEnd)
	}
}

func (c *scenario) waitUntilRebuiltOutsideEast() {
	c.waitUntilEveryVolume("a remote copy", func(v *epochvolv1.Volume) bool {
		return v.IsServing && v.Protection == "protected" && v.Backfill == nil && v.StandbyRegion != regionNames[east]
	})
}

func TestRegionLossAtTheDocumentedSize(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for name, loss := range map[string]regionLoss{
		"slow disks":       {2, time.Minute, false, []time.Duration{100 * ms}, overwriteOnce},
		"very slow disks":  {2, time.Minute, false, []time.Duration{400 * ms}, overwriteHalf},
		"slow nodes":       {2, 5 * time.Second, false, []time.Duration{30 * ms, 200 * ms}, overwriteOnce},
		"continuous load":  {2, 5 * time.Second, false, []time.Duration{100 * ms}, overwriteThroughRebuild},
		"uneven groups":    {2, 5 * time.Second, true, []time.Duration{100 * ms}, overwriteOnce},
		"three nodes each": {3, 5 * time.Second, false, []time.Duration{100 * ms}, overwriteOnce},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := loss.runSeed(*firstSeed); err != nil {
				t.Fatalf("seed %d failed %v", *firstSeed, err)
			}
		})
	}
}
