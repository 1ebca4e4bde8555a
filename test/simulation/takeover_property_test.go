package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/coordinator/health"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/knownissue"
)

// The property: if the reachable replicas prove that a takeover is safe, it happens within its promised time.

// settlingTime is how long an owner gets to stop counting a follower that has just failed.
const settlingTime = 6 * time.Second

// takeoverCase is the state of a volume when its owner's node fails.
type takeoverCase struct {
	localCopyCount, remoteCopyCount uint32
	isAwayFromHome                  bool
	outage                          string
}

// outages are the faults that precede the owner's.
var outages = map[string]func(*scenario){
	"none":           func(*scenario) {},
	"standby node":   func(c *scenario) { c.stopNode(c.findFollower(wire.Role_ROLE_STANDBY)) },
	"witness node":   func(c *scenario) { c.stopNode(c.findFollower(wire.Role_ROLE_WITNESS)) },
	"standby region": func(c *scenario) { c.cutRegionPower(c.findFollower(wire.Role_ROLE_STANDBY).region, untilEnd) },
	"witness region": func(c *scenario) { c.cutRegionPower(c.findFollower(wire.Role_ROLE_WITNESS).region, untilEnd) },
	"standby disk": func(c *scenario) {
		c.incrementFor(&c.findFollower(wire.Role_ROLE_STANDBY).instance.diskStallCount, untilEnd)
	},
	"witness disk": func(c *scenario) {
		c.incrementFor(&c.findFollower(wire.Role_ROLE_WITNESS).instance.diskStallCount, untilEnd)
	},
	"owner region": (*scenario).failOverFromOwnerRegion,
}

// getPromisedTime returns false if no reachable node has a full copy.
func (k takeoverCase) getPromisedTime(nodeTimeout time.Duration) (promised time.Duration, isPromised bool) {
	if k.outage == "owner region" || k.localCopyCount == 2 {
		return promisedTakeoverTime, true
	}
	isStandbyLost := k.outage == "standby node" || k.outage == "standby region" || k.outage == "standby disk"
	return nodeTimeout*10/9 + promisedTakeoverTime, k.remoteCopyCount == 2 || !isStandbyLost // A clock may be 10% slow.
}

func (k takeoverCase) checkTakeover(c *scenario) {
	c.callFaultPercent = 0
	c.updateVolume(&epochvolv1.UpdateVolumeRequest{LocalCopies: k.localCopyCount, RemoteCopies: k.remoteCopyCount})
	if k.isAwayFromHome {
		c.switchOverToRegion(north)
	}
	c.task.SleepFor(settlingTime)
	c.waitUntilRepaired()
	outages[k.outage](c)
	c.task.SleepFor(settlingTime)
	generation := c.group.record.Volumes[0].Generation
	promised, isPromised := k.getPromisedTime(c.timeouts.NodeTimeout)
	if err := c.checkOwnerCrash(promised); isPromised {
		c.requireSuccess(err)
	}
	if actual := c.group.record.Volumes[0].Generation; actual != generation {
		c.reportFailure("the takeover has changed the generation from %d to %d", generation, actual)
	}
}

func TestProvenTakeoverIsTimely(t *testing.T) {
	t.Parallel()
	for outage := range outages {
		for index := range uint32(8) {
			k := takeoverCase{1 + index&1, 1 + index>>1&1, index>>2 == 1, outage}
			name := fmt.Sprintf("%s/local=%d,remote=%d,away=%t", outage, k.localCopyCount, k.remoteCopyCount, k.isAwayFromHome)
			t.Run(name, func(t *testing.T) { runScenario(t, 2, defaultRegionTimeout, k.checkTakeover) })
		}
	}
}

// The standby is compared, but another volume keeps its region resyncing, so only the witness may take over.
func TestTakeoverDoesNotWaitForTheStandbysResyncingRegion(t *testing.T) {
	t.Parallel()
	for remoteCopyCount := uint32(1); remoteCopyCount <= 2; remoteCopyCount++ {
		t.Run(fmt.Sprint("remote=", remoteCopyCount), func(t *testing.T) {
			runScenario(t, 2, 3*time.Second, func(c *scenario) {
				c.callFaultPercent = 0
				c.updateVolume(&epochvolv1.UpdateVolumeRequest{LocalCopies: 1, RemoteCopies: remoteCopyCount})
				requireCommand(c, (*coordinator.Coordinator).CreateVolumes, &epochvolv1.CreateVolumesRequest{
					RequestId: 2, Names: []string{"second"}, SizeBytes: store.BlockSizeBytes, Region: regionNames[west], StandbyRegion: regionNames[north],
				})
				c.waitUntilRepaired()
				c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool { return to.region == west && request.GetVerify() != nil }
				c.isolateRegion(north, 8*time.Second)
				c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_RESYNCING)
				c.waitUntilTrue("the volume is protected", func() bool { return c.getListedVolume().GetProtection() == "protected" })
				c.requireSuccess(c.checkOwnerCrash(c.timeouts.NodeTimeout*10/9 + promisedTakeoverTime))
				c.requireSameGeneration()
			})
		})
	}
}

// The mirror lacks a confirmed write, which both remote copies have. The first one stalls as the fetch begins.
func TestFetchLeavesAStalledSource(t *testing.T) {
	runTwoCopyScenario(t, 2, time.Minute, func(c *scenario) {
		c.callFaultPercent = 0
		mirror := c.waitUntilMirrorComplete()
		c.blockBackfills()
		mirror.killProcess()
		c.beginOutage(mirror, settlingTime)
		c.writeBlocks(2)
		c.task.SleepFor(2 * settlingTime)
		if ranges := mirror.instance.getReplica(c.group).Ranges; ranges[0].End != 2 {
			c.reportFailure("the mirror has the ranges %v, expected a copy through sequence 2", ranges)
		}
		var stalled *node
		var lastSources []*wire.FetchSource
		c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool {
			fetches := request.GetFetch().GetGroups()
			if len(fetches) > 0 {
				lastSources = fetches[0].Sources
			}
			if len(fetches) > 0 && stalled == nil {
				stalled = c.findNode(fetches[0].Sources[0].Node)
				c.incrementFor(&stalled.instance.diskStallCount, untilEnd)
				c.blockSessions(nil)
			}
			return false
		}
		c.requireSuccess(c.checkOwnerCrash(2 * promisedTakeoverTime))
		if stalled == nil || !c.isOwnedBy(mirror) {
			c.reportFailure("expected the mirror %s as the owner after a stalled fetch: %s", mirror.name, describeRecord(c.group.record))
		} else if slices.ContainsFunc(lastSources, func(source *wire.FetchSource) bool { return source.Node == stalled.name }) {
			c.reportFailure("the last fetch has the sources %v, expected none on the stalled node %s", lastSources, stalled.name)
		}
	})
}

// The owner crashes at each phase of the replacement of a mirror whose disk has stalled, as that stall ends.
func TestOwnerCrashDuringReplacementOfMirrorIsTakenOver(t *testing.T) {
	t.Parallel()
	crashAfter := func(name string, wait func(c *scenario, mirror *node)) {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, defaultRegionTimeout, func(c *scenario) {
				c.preemptionPercent, c.callFaultPercent = 0, 0
				mirror := c.waitUntilMirrorComplete()
				c.incrementFor(&mirror.instance.diskStallCount, untilEnd)
				wait(c, mirror)
				c.endAllFaults()
				c.requireSuccess(c.checkOwnerCrash(c.timeouts.NodeTimeout*10/9 + promisedTakeoverTime))
				c.requireSameGeneration()
			})
		})
	}
	for stallTime := 3 * time.Second; stallTime <= 7*time.Second; stallTime += 500 * time.Millisecond {
		crashAfter(stallTime.String(), func(c *scenario, _ *node) { c.task.SleepFor(stallTime) })
	}
	crashAfter("first change", func(c *scenario, _ *node) {
		version := c.group.record.Version
		c.waitUntilTrue("the record changes", func() bool { return c.group.record.Version > version })
	})
	crashAfter("retirement", func(c *scenario, mirror *node) {
		c.waitUntilTrue("the mirror is retired", func() bool {
			return c.group.record.FindFollower(mirror.name).GetState() == wire.FollowerState_FOLLOWER_STATE_RETIRED
		})
	})
}

// The region has two nodes, so no other node can replace the slow mirror.
func TestVolumeSurvivesOwnerCrashAfterSlowMirror(t *testing.T) {
	runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
		c.preemptionPercent = 0
		mirror := c.waitUntilMirrorComplete()
		slowFaults[health.DiskSlow](c, mirror)
		c.requireCause(mirror, health.DiskSlow)
		c.endAllFaults()
		c.task.SleepFor(2 * time.Second)
		c.requireProtection("protected")
		c.requireSuccess(c.checkOwnerCrash(promisedTakeoverTime))
	})
}

// runWithSlowCauses runs script in a region of two nodes, once for each of causes.
func runWithSlowCauses(t *testing.T, script func(*scenario, health.Cause), causes ...health.Cause) {
	t.Parallel()
	for _, cause := range causes {
		t.Run(string(cause), func(t *testing.T) {
			runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
				c.preemptionPercent, c.callFaultPercent = 0, 0
				script(c, cause)
			})
		})
	}
}

// The volume gets one write a second, and the owner crashes just after the last reply.
func TestVolumeSurvivesOwnerCrashAfterDelayedMirror(t *testing.T) {
	runWithSlowCauses(t, func(c *scenario, cause health.Cause) {
		mirror := c.waitUntilMirrorComplete()
		slowFaults[cause](c, mirror)
		c.requireCause(mirror, cause)
		version := c.group.record.Version
		for range 30 {
			c.task.SleepFor(time.Second)
			c.writeBlocks(2)
		}
		if actual := c.group.record.Version; actual != version {
			c.reportFailure("the record has version %d, expected %d", actual, version)
		}
		c.requireSuccess(c.checkOwnerCrash(promisedTakeoverTime))
		c.requireSameGeneration()
	}, health.NetworkSlow, health.CPUStarved)
}

// The owner crashes 2 s after the verdict, while calls fail at random.
func TestIdleVolumeSurvivesOwnerCrashJustAfterVerdictOfDelayedMirror(t *testing.T) {
	runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
		c.preemptionPercent = 0
		mirror := c.waitUntilMirrorComplete()
		slowFaults[health.NetworkSlow](c, mirror)
		c.requireCause(mirror, health.NetworkSlow)
		c.task.SleepFor(2 * time.Second)
		c.requireSuccess(c.checkOwnerCrash(promisedRecoveryTime))
		c.requireSameGeneration()
	})
}

// slowMirrorOfBusyVolume returns once the volume has dropped its mirror, and commits at its usual latency.
func (c *scenario) slowMirrorOfBusyVolume(cause health.Cause) {
	mirror := c.waitUntilMirrorComplete()
	usual := c.measureCommits(5 * time.Second)
	slowFaults[cause](c, mirror)
	c.requireCause(mirror, cause)
	c.task.SleepFor(15 * time.Second)
	c.measureCommits(5 * time.Second)
	c.requireCommitsWithin(2 * usual)
}

func TestVolumeRegainsDelayedMirrorAfterItsBurst(t *testing.T) {
	runWithSlowCauses(t, func(c *scenario, cause health.Cause) {
		c.slowMirrorOfBusyVolume(cause)
		c.task.SleepFor(15 * time.Second)
		c.requireSuccess(c.checkOwnerCrash(promisedTakeoverTime))
		c.requireSameGeneration()
	}, health.NetworkSlow, health.CPUStarved)
}

// A reply that waits for no second node leaves the write on the owner's disk alone.
func TestBusyVolumeSurvivesOwnerCrashAfterDelayedMirror(t *testing.T) {
	runWithSlowCauses(t, func(c *scenario, cause health.Cause) {
		c.slowMirrorOfBusyVolume(cause)
		knownissue.ExpectFailure(t, "An owner's crash blocks a busy volume whose only mirror has a slow network or CPU",
			c.checkOwnerCrash(promisedRecoveryTime), `no synchronized mirror holds its last writes`)
	}, health.NetworkSlow)
}

// The slow owner hands the volume to the region's only other node, which then fails.
func TestSlowFormerOwnerTakesOverAgain(t *testing.T) {
	runWithSlowCauses(t, func(c *scenario, cause health.Cause) {
		c.waitUntilMirrorComplete()
		slowFaults[cause](c, c.owner)
		c.requireCause(c.owner, cause)
		c.waitUntilEpoch(2)
		c.task.SleepFor(2 * time.Second)
		c.requireSuccess(c.checkOwnerCrash(2 * promisedTakeoverTime))
		c.requireSameGeneration()
	}, health.DiskSlow, health.NetworkSlow, health.CPUStarved)
}

// Each backfill of the missed writes takes some seconds.
func TestMirrorTakesOverJustAfterFailback(t *testing.T) {
	runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
		c.backfillRate = 128 << 10
		c.selectLargeVolume(0)
		c.failOverAndWrite()
		c.requireSuccess(c.awaitOperation(c.task, c.submitRequest(c.connection, nbd.Request{Command: nbd.CommandWrite, Length: 1 << 20})))
		c.repairCluster()
		c.task.SleepFor(5 * time.Second)
		c.requestFailback()
		c.waitUntilTrue("east serves the volume", func() bool {
			volume := c.getListedVolume()
			return volume.GetIsServing() && volume.Region == regionNames[east]
		})
		c.requireSuccess(c.checkOwnerCrash(promisedTakeoverTime))
		if region := c.group.record.Owner.Region; region != regionNames[east] {
			c.reportFailure("the volume has moved to %s", region)
		}
	})
}
