package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/knownissue"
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

func TestCloneIsServedAfterLossOfStandbyRegion(t *testing.T) {
	runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
		c.selectSourceWithoutChosenRegion()
		for _, n := range c.listNodesOfRegion(c.standby.region) {
			c.stopNode(n)
		}
		knownissue.ExpectFailure(t, "A clone stays unserved if its standby's region is lost or cut off",
			c.checkClonesEnded(c.startCloneOf("source", "copy")), `the clone is pending`)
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
		knownissue.ExpectFailure(t, "A clone stays unserved if its standby's region is lost or cut off",
			c.checkClonesEnded(clones...), `the clone is pending`)
	})
}

func TestClonesAreFilledAfterFailureOfTheirOwner(t *testing.T) {
	runScenario(t, 3, defaultRegionTimeout, func(c *scenario) {
		c.backfillRate = 256 << 20
		for _, n := range c.nodes {
			c.restartNode(n)
		}
		c.task.SleepFor(c.timeouts.NodeTimeout + 10*time.Second) // A node receives moved roles only after node_timeout.
		c.waitUntilRepaired()
		c.startClone(c.newCloneRequest("a", "b", "c", "d", "e", "f"))
		clones := c.groups[1:]
		c.requireSuccess(c.checkClonesEnded(clones...))
		c.stopNode(c.findNode(c.group.record.Owner.Node))
		err := c.pollCheck(time.Minute, func() error {
			for _, clone := range clones {
				for _, n := range c.nodes {
					if n.instance != nil && n.instance.store.HasBase(clone.id) {
						return n.instance.checkBaseReleased(clone)
					}
				}
			}
			return nil
		})
		knownissue.ExpectFailure(t, "No node fills a clone whose owner fails just after its creation", err, `still has the base of`)
	})
}
