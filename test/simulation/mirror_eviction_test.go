package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

func (c *scenario) requireMirrorCopy(mirror *node) {
	if !c.hasWholeLog(mirror) {
		c.reportFailure("the mirror on %s has ranges=%v, expected a whole copy", mirror.name, c.getRanges(mirror))
	}
}

// freezeRecords keeps the nodes running without a recovery.
func (c *scenario) freezeRecords() {
	c.incrementFor(&c.quorum.outageCount, untilEnd)
	c.network.isCallLost = func(*node, *wire.NodeRequest) bool { return true }
}

func TestMirrorKeepsItsCopyWhileTheStandbyIsDown(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.callFaultPercent = 0
		mirror := c.waitUntilMirrorComplete()
		c.stopNode(c.standby)
		c.task.SleepFor(10 * time.Second)
		c.fillNodeExactly(mirror, capacity.EvictionLimit)
		c.task.SleepFor(10 * time.Second)
		c.requireMirrorCopy(mirror)
		mirror.instance.store.DeleteReplica(fillerGroup)
	})
}

// The standby answers and its region has not failed, so only the owner knows of the hole.
func TestMirrorKeepsItsCopyWhileTheStandbyCatchesUp(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.callFaultPercent = 0
		mirror := c.waitUntilMirrorComplete()
		c.blockSessions(func(from *endpoint) bool { return from.lane == replication.LaneBulk || c.isStandbyOwnerSession(from) })
		c.writeBlocks(2, 3)
		c.task.SleepFor(2 * lossWindow)
		c.blockBackfills()
		c.waitUntilTrue("the standby has a hole", func() bool { return len(c.getRanges(c.standby)) > 1 })
		c.task.SleepFor(time.Second)
		c.fillNodeExactly(mirror, capacity.EvictionLimit)
		c.task.SleepFor(10 * time.Second)
		c.requireMirrorCopy(mirror)
		c.blockSessions(nil)
		c.waitUntilTrue("the third copy is evicted", func() bool { return !c.hasWholeLog(mirror) })
		mirror.instance.store.DeleteReplica(fillerGroup)
	})
}

func TestMirrorKeepsItsCopyAtAnyFillWithoutAProvenOwner(t *testing.T) {
	t.Parallel()
	for name, failOwner := range map[string]func(*scenario){
		"stopped":    func(c *scenario) { c.stopNode(c.owner) },
		"empty disk": func(c *scenario) { c.restoreBackup(c.owner, vfs.NewMemory()) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, time.Minute, func(c *scenario) {
				mirror := c.waitUntilMirrorComplete()
				c.freezeRecords()
				failOwner(c)
				c.task.SleepFor(200 * time.Millisecond)
				c.fillNodeExactly(mirror, capacity.FollowerLimit)
				c.task.SleepFor(lossWindow)
				c.requireMirrorCopy(mirror)
				mirror.instance.store.DeleteReplica(fillerGroup)
				c.network.isCallLost = nil
			})
		})
	}
}

// The copy would free enough for the growth, which would otherwise wait for its eviction.
func TestGrowthIsRefusedAtOnceBesideACopyThatMustStay(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.faults.allowsFullDisk = true
		c.applyToVolumes(c.group, nbd.CommandWrite, c.useLargeGroup(20))
		mirror, owner := c.waitUntilMirrorComplete(), c.findNode(c.group.record.Owner.Node)
		var local *groupModel
		for index := 0; local == nil || local.record.Owner.Node != mirror.name; index++ {
			name := fmt.Sprintf("local%d", index)
			local = c.createGroup(&epochvolv1.CreateVolumesRequest{Names: []string{name}, SizeBytes: maxVolumeBytes, Region: regionNames[east]})
		}
		connection := c.openVolume(mirror, local, local.record.Volumes[0])
		c.requireSuccess(c.awaitConnection(c.task, connection))
		c.requireSuccess(c.awaitOperation(c.task, c.submitWrite(connection, 0)))
		c.freezeRecords()
		c.stopNode(owner)
		c.task.SleepFor(200 * time.Millisecond)
		c.fillNodeExactly(mirror, capacity.OwnerLimit)
		c.task.SleepFor(2 * time.Second)

		startTime := c.now
		if err := c.awaitOperation(c.task, c.submitWrite(connection, 1)); !errors.Is(err, nbd.ErrNoSpace) || c.now-startTime > time.Second {
			c.reportFailure("a new block got the error %v after %s, expected %v at once", err, c.now-startTime, nbd.ErrNoSpace)
		}
		c.requireSuccess(c.awaitOperation(c.task, c.submitWrite(connection, 0)))
		c.requireMirrorCopy(mirror)
		mirror.instance.store.DeleteReplica(fillerGroup)
		c.network.isCallLost = nil
	})
}

// Each copy takes 5% of the node, which starts 2 points above capacity.EvictionLimit.
func TestRestartedNodeEvictsOnlyItsExcess(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.callFaultPercent = 0
		mirror := c.waitUntilMirrorComplete()
		var groups []*groupModel
		for index := 0; len(groups) < 3; index++ {
			name := fmt.Sprintf("copy%d", index)
			c.group = c.createGroup(&epochvolv1.CreateVolumesRequest{
				Group: name, Names: c.listVolumeNames(name, 5), Region: regionNames[east], StandbyRegion: regionNames[north],
			})
			if c.group.record.Owner.Node != mirror.name {
				c.applyToVolumes(c.group, nbd.CommandWrite, c.group.record.Volumes)
				c.waitUntilMirrorComplete()
				groups = append(groups, c.group)
			}
		}
		c.task.SleepFor(lossWindow)
		c.blockSessions(func(from *endpoint) bool { return from.node == mirror || from.remote.node == mirror })
		c.task.SleepFor(200 * time.Millisecond)
		c.fillNodeExactly(mirror, capacity.LastResortLimit)
		c.restartNode(mirror)
		c.blockSessions(nil)
		c.task.SleepFor(2 * lossWindow)
		copyCount := 0
		for _, c.group = range groups {
			if c.hasWholeLog(mirror) {
				copyCount++
			}
		}
		if copyCount != len(groups)-1 {
			c.reportFailure("the node has %d of %d copies, expected one eviction", copyCount, len(groups))
		}
		mirror.instance.store.DeleteReplica(fillerGroup)
	})
}

func TestBriefAbsenceOfAStandbyEvictsNoMirrorCopy(t *testing.T) {
	t.Parallel()
	// The mirror's node is in that role for another group, whose standby misses overwrites of 3% of a node.
	for name, standbyRegion := range map[string]int{"standby": east, "witness": west} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, time.Minute, func(c *scenario) {
				c.callFaultPercent = 0
				c.applyToVolumes(c.group, nbd.CommandWrite, c.useLargeGroup(20))
				mirror := c.waitUntilMirrorComplete()
				var other *groupModel
				for index := 0; other == nil || other.record.FindFollower(mirror.name) == nil; index++ {
					otherName := fmt.Sprint("other-", index)
					other = c.createGroup(&epochvolv1.CreateVolumesRequest{
						Group: otherName, Names: c.listVolumeNames(otherName, 4),
						Region: regionNames[north], StandbyRegion: regionNames[standbyRegion],
					})
				}
				c.applyToVolumes(other, nbd.CommandWrite, other.record.Volumes)
				c.task.SleepFor(lossWindow)
				c.fillNodeExactly(mirror, capacity.EvictionLimit-2)
				standby := c.findNode(other.record.FindCountedFollower(wire.Role_ROLE_STANDBY).Member.Node)
				c.freezeRecords()
				c.blockSessions(func(from *endpoint) bool {
					return (from.node == standby || from.remote.node == standby) && from.node.region != from.remote.node.region
				})
				c.applyToVolumes(other, nbd.CommandWrite, other.record.Volumes)
				c.task.SleepFor(2 * lossWindow)
				c.blockBackfills()
				c.task.SleepFor(lossWindow)
				c.applyToVolumes(other, nbd.CommandWrite, other.record.Volumes)
				c.task.SleepFor(lossWindow)
				peakPercent := mirror.getFillPercent()
				c.blockSessions(nil)
				c.task.SleepFor(2 * lossWindow)
				c.network.isCallLost = nil
				if c.requireMirrorCopy(mirror); peakPercent < capacity.EvictionLimit {
					c.reportFailure("the node was %d%% full, and the scenario needs %d%%", peakPercent, capacity.EvictionLimit)
				}
			})
		})
	}
}

// The standby's region is fed slowly, so the overwritten versions stay live until their confirmation.
func TestOverwritesEvictNoMirrorCopy(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.callFaultPercent = 0
		volumes := c.useLargeGroup(20)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
		mirror := c.waitUntilMirrorComplete()
		c.task.SleepFor(lossWindow)
		c.fillNodeExactly(mirror, capacity.EvictionLimit-1)
		var requests []*operation
		for _, volume := range volumes {
			connection := c.openVolume(c.findNode(c.group.record.Owner.Node), c.group, volume)
			c.requireSuccess(c.awaitConnection(c.task, connection))
			requests = append(requests, c.submitRequest(connection, nbd.Request{Command: nbd.CommandWrite, Length: maxVolumeBytes}))
		}
		for _, request := range requests {
			c.requireSuccess(c.awaitOperation(c.task, request))
		}
		c.task.SleepFor(lossWindow)
		c.requireMirrorCopy(mirror)
	})
}
