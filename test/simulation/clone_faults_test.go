package simulation

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/wire"
)

// checkClonesEnded returns an error unless each of clones is served or deleted within the command's default timeout.
func (c *scenario) checkClonesEnded(clones ...*groupModel) error {
	return c.pollCheck(time.Minute, func() error {
		for _, clone := range clones {
			if !clone.isDeleted && clone.record.PendingClone != nil {
				return fmt.Errorf("the clone is pending: %s", describeRecord(clone.record))
			}
		}
		return nil
	})
}

// selectSourceWithoutChosenRegion writes to a new volume whose standby may move to either region.
func (c *scenario) selectSourceWithoutChosenRegion() {
	c.group = c.createGroup(&epochvolv1.CreateVolumesRequest{Names: []string{"source"}, Region: regionNames[east]})
	c.applyToVolumes(c.group, nbd.CommandWrite, c.group.record.Volumes)
	c.standby = c.findFollower(wire.Role_ROLE_STANDBY)
	c.task.SleepFor(lossWindow)
}

func (c *scenario) startCloneOf(source string, names ...string) *groupModel {
	request := c.newCloneRequest(names...)
	request.Clone.Source = source
	return c.startClone(request)
}

// The clone's fill has ended on the owner, and waits for space on the standby. The witness has no room for the source.
func TestUnfilledCloneLeavesRoomForOtherVolumesOfStandbyNode(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.backfillRate, c.faults.allowsFullDisk = 32<<10, true
		c.restartWithCapacity(smallCapacityBytes)
		c.task.SleepFor(2 * time.Second)
		c.waitUntilRepaired()
		idle := c.createGroup(&epochvolv1.CreateVolumesRequest{
			Names: []string{"idle"}, Tenant: "idle", Region: regionNames[north], StandbyRegion: regionNames[east],
		})
		volumes := c.useLargeGroup(20)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
		c.task.SleepFor(lossWindow)
		clone := c.startCloneOf("large", "copy")
		c.requireSuccess(c.checkClonesEnded(clone))
		c.fillNodeExactly(c.standby, 91)
		c.fillNodeExactly(c.witness, 85)
		c.waitUntil(c.task, recoveryTimeout, func() error { return c.owner.instance.checkBaseReleased(clone) })
		c.requireBase(c.standby, clone)
		c.task.SleepFor(lossWindow)
		c.requireSuccess(c.checkWritable(c.task, idle))
		for _, volume := range volumes {
			err := c.writeAtOwner(c.group, volume, nbd.Request{Command: nbd.CommandWrite, Length: maxVolumeBytes})
			if !errors.Is(err, nbd.ErrNoSpace) {
				c.requireSuccess(err)
			}
			c.task.SleepFor(300 * time.Millisecond)
		}
		c.task.SleepFor(10 * time.Second)
		err := c.writeAtOwner(idle, idle.record.Volumes[0], nbd.Request{Command: nbd.CommandWrite, Offset: 4096, Length: 4096})
		if fillPercent := c.standby.getFillPercent(); err != nil || fillPercent >= capacity.OwnerLimit {
			c.reportFailure("the idle tenant's write has err=%v on a node that is %d%% full", err, fillPercent)
		}
	})
}

// requireServedWithin requires that each of clones is served within timeout, and then writable.
func (c *scenario) requireServedWithin(timeout time.Duration, clones ...*groupModel) {
	startTime := c.now
	c.requireSuccess(c.checkClonesEnded(clones...))
	for _, clone := range clones {
		if clone.isDeleted || c.now-startTime > timeout {
			c.reportFailure("after %s the clone has isDeleted=%t, expected it served within %s", c.now-startTime, clone.isDeleted, timeout)
		}
	}
	for _, clone := range clones {
		c.requireUsable(clone)
	}
}

func getStandbyRegion(g *groupModel) string {
	return g.record.FindCountedFollower(wire.Role_ROLE_STANDBY).GetMember().GetRegion()
}

func TestCloneIsServedAfterLossOfStandbyRegion(t *testing.T) {
	for _, nodeCount := range []int{1, 2} {
		for _, source := range []string{"source", "first"} { // Only the second has a chosen standby region.
			t.Run(fmt.Sprint(nodeCount, "/", source), func(t *testing.T) {
				runScenario(t, nodeCount, defaultRegionTimeout, func(c *scenario) {
					if source == "source" {
						c.selectSourceWithoutChosenRegion()
					}
					for _, n := range c.listNodesOfRegion(c.standby.region) {
						c.stopNode(n)
					}
					clone := c.startCloneOf(source, "copy")
					if actual, expected := getStandbyRegion(clone), regionNames[c.standby.region]; actual != expected {
						c.reportFailure("the first standby is in %s, expected %s", actual, expected)
					}
					c.requireServedWithin(8*time.Second, clone)
				})
			})
		}
	}
}

// The clone's standby receives a slow copy, and its region is failed before the next plan can move it.
func TestPendingCloneLeavesFailedStandbyRegion(t *testing.T) {
	runScenario(t, 2, 2*time.Second, func(c *scenario) {
		c.prepareSlowFills()
		request := c.newCloneRequest("copy")
		request.StandbyRegion = regionNames[west]
		clone := c.startClone(request)
		c.task.SleepFor(time.Second)
		c.cutRegionPower(west, untilEnd)
		c.requireServedWithin(time.Minute, clone)
	})
}

// Each later command changes the source's record before the standby has the earlier snapshot.
func TestSuccessiveClonesAreServedBehindCutLink(t *testing.T) {
	runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
		c.selectSourceWithoutChosenRegion()
		c.cutLink(east, c.standby.region, untilEnd)
		c.task.SleepFor(15 * time.Second)
		var clones []*groupModel
		for index := range 8 {
			clones = append(clones, c.startCloneOf("source", fmt.Sprint("copy-", index)))
		}
		c.requireServedWithin(8*time.Second, clones...)
		for _, clone := range clones {
			if getStandbyRegion(clone) != regionNames[c.standby.region] {
				c.reportFailure("the standby has left the source's copy: %s", describeRecord(clone.record))
			}
		}
	})
}

// The requested region has no copy of the source, and a relay supplies no backfill.
func TestCloneIsServedIfItsRequestedRegionIsCutOff(t *testing.T) {
	for _, request := range []*epochvolv1.CreateVolumesRequest{{StandbyRegion: regionNames[west]}, {Region: regionNames[west]}} {
		t.Run("region="+request.Region, func(t *testing.T) {
			runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
				c.cutLink(east, west, untilEnd)
				c.task.SleepFor(15 * time.Second)
				next := c.newCloneRequest("copy")
				next.Region, next.StandbyRegion = request.Region, request.StandbyRegion
				c.requireServedWithin(8*time.Second, c.startClone(next))
			})
		})
	}
}

// The witness has the source's copy, so the remote prefix is whole long before the standby is complete.
func TestSynchronousCloneAwaitsItsChosenStandbyRegion(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.prepareSlowFills()
		request := c.newCloneRequest("copy")
		request.Mode, request.RemoteCopies, request.StandbyRegion = "sync", 2, regionNames[c.witness.region]
		clone := c.startClone(request)
		c.requireSuccess(c.checkClonesEnded(clone))
		if ranges := c.witness.instance.getReplica(clone).Ranges; ranges[0].End == 0 {
			c.reportFailure("the clone is served while its standby has ranges=%v", ranges)
		}
	})
}

// The witness has no copy of the source, and needs 30 s for one.
func TestSynchronousCloneOfAsynchronousSourceAwaitsNoCopy(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.prepareSlowFills()
		request := c.newCloneRequest("copy")
		request.Mode, request.RemoteCopies = "sync", 2
		c.requireServedWithin(5*time.Second, c.startClone(request))
	})
}

func TestClonesAreFilledAfterNodeFailureDuringTheirSpreading(t *testing.T) {
	for _, test := range []struct {
		role       string
		cloneCount int
	}{{"owner", 6}, {"owner", 26}, {"mirror", 26}, {"standby", 26}} {
		t.Run(fmt.Sprint(test.role, "/", test.cloneCount), func(t *testing.T) {
			runScenario(t, 3, defaultRegionTimeout, func(c *scenario) {
				c.backfillRate = 256 << 20
				for _, n := range c.nodes {
					c.restartNode(n)
				}
				c.task.SleepFor(c.timeouts.NodeTimeout + 10*time.Second) // A node receives moved roles only after node_timeout.
				c.waitUntilRepaired()
				c.startClone(c.newCloneRequest(strings.Split("abcdefghijklmnopqrstuvwxyz", "")[:test.cloneCount]...))
				c.requireSuccess(c.checkClonesEnded(c.groups[1:]...))
				c.stopNode(map[string]*node{
					"owner":   c.findNode(c.group.record.Owner.Node),
					"mirror":  c.findFollower(wire.Role_ROLE_MIRROR),
					"standby": c.findFollower(wire.Role_ROLE_STANDBY),
				}[test.role])
				c.requireSuccess(c.pollCheck(time.Minute, c.checkBasesReleased))
			})
		})
	}
}

// checkBasesReleased returns an error if a running node has not filled a clone.
func (c *scenario) checkBasesReleased() error {
	for _, g := range c.groups {
		for _, n := range c.nodes {
			if n.instance != nil && n.instance.store.HasBase(g.id) {
				return fmt.Errorf("%w: %s", n.instance.checkBaseReleased(g), describeRecord(g.record))
			}
		}
	}
	return nil
}
