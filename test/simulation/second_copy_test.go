package simulation

import (
	"fmt"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
)

// runIdleOutage loses east at the documented size, after the last write. The remaining link is so
// slow that the rebuild takes far longer than an eviction. script runs after the failover.
func runIdleOutage(seed uint64, nodesPerRegion int, script func(*scenario)) error {
	const dataBytesPerNode = 6 * volumesPerNodeAndPair * maxVolumeBytes
	s := newSimulation(seed, getTraceWriter())
	s.nodesPerRegion, s.hasMirror, s.maxDiskLatency = nodesPerRegion, true, 10*time.Millisecond
	s.timeouts.RegionTimeout, s.timeouts.NodeTimeout = 3*time.Second, 5*time.Second
	s.timeouts.RebuildDelay = 20 * time.Second
	s.capacityBytes, s.backfillRate = dataBytesPerNode*capacityPercentOfData/100, 256<<20
	s.scrubRate, s.callFaultPercent, s.tailCacheBytes = 0, 0, 0
	return s.runScript(func(task *eventloop.Task) {
		c := &scenario{simulation: s, task: task}
		hasUnevenGroups := seed%2 == 0
		for _, home := range regionNames {
			for _, standby := range regionNames {
				if standby != home {
					c.createGroupsOfPair(home, standby, hasUnevenGroups)
				}
			}
		}
		c.waitUntilRepaired()
		c.writeEveryGroup(1)
		c.waitUntilRepaired()
		c.loseEastOnSlowDisks([]time.Duration{0})
		c.network.wanBytesPerSecond = 600 << 10
		script(c)
		c.waitUntilRebuiltOutsideEast()
	})
}

func TestRebuildEvictsNoSecondCopyWhileOthersRun(t *testing.T) {
	t.Parallel()
	for index := range getScenarioSeedCount() {
		seed, nodesPerRegion := *firstSeed+index, 2+int(index/2)
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := runIdleOutage(seed, nodesPerRegion, func(*scenario) {}); err != nil {
				t.Fatalf("seed %d failed %v", seed, err)
			}
		})
	}
}

func (c *scenario) countGroupsWithoutRemoteCopy() (groupCount int) {
	for _, g := range c.groups {
		if standby := g.record.FindCompleteStandby(); standby == nil || standby.Member.Region == regionNames[east] {
			groupCount++
		}
	}
	return groupCount
}

// The second copies leave no node room for a remote copy, so each region waits for the other.
func TestRebuildFinishesOnNodesThatAreFullOfSecondCopies(t *testing.T) {
	t.Parallel()
	err := runIdleOutage(*firstSeed, 2, func(c *scenario) {
		c.task.SleepFor(5 * time.Second)
		survivors := append(c.listNodesOfRegion(north), c.listNodesOfRegion(west)...)
		for _, n := range survivors {
			for range 3 { // The filler first takes the space of the third copies.
				c.fillNodeExactly(n, capacity.CopyLimit)
				c.task.SleepFor(time.Second / 2)
			}
		}
		c.network.wanBytesPerSecond = 0
		c.waitUntilTrue("nine tenths of the groups have a remote copy", func() bool {
			return 10*c.countGroupsWithoutRemoteCopy() <= len(c.groups)
		})
		c.requirePath(secondCopyPath)
		for _, n := range survivors { // The filler exceeds the documented size, so the last copies may not fit.
			n.instance.store.DeleteReplica(fillerGroup)
		}
	})
	if err != nil {
		t.Fatalf("seed %d failed %v", *firstSeed, err)
	}
}

// The mirror's node is the full witness of another group. Without that copy it would be 80% full.
func TestWitnessCopyIsEvictedBeforeASecondCopy(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.callFaultPercent = 0
		c.applyToVolumes(c.group, nbd.CommandWrite, c.useLargeGroup(10))
		mirror := c.waitUntilMirrorComplete()
		var other *groupModel
		for index := 0; other == nil || other.record.FindFullWitness().GetMember().GetNode() != mirror.name; index++ {
			name := fmt.Sprint("other-", index)
			other = c.createGroup(&epochvolv1.CreateVolumesRequest{
				Group: name, Names: c.listVolumeNames(name, 10), RemoteCopies: 2,
				Region: regionNames[west], StandbyRegion: regionNames[north],
			})
			c.waitUntilRepaired()
		}
		c.applyToVolumes(other, nbd.CommandWrite, other.record.Volumes)
		c.waitUntilRepaired()
		standby := c.findNode(c.group.record.FindCompleteStandby().Member.Node)
		if other.record.FindCompleteStandby().Member.Node == standby.name {
			c.reportFailure("the scenario needs two standby nodes")
		}
		c.stopNode(standby)
		c.task.SleepFor(2 * maxProofAge)
		c.fillNodeExactly(mirror, capacity.LastResortLimit+1)
		c.waitUntilTrue("the witness's copy is evicted", func() bool { return !mirror.hasFullCopy(other) })
		c.task.SleepFor(lossWindow)
		c.requireMirrorCopy(mirror)
		mirror.instance.store.DeleteReplica(fillerGroup)
	})
}
