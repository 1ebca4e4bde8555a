package simulation

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// getListedVolume returns the scenario's volume as the leader lists it, or nil if no leader answers.
func (c *scenario) getListedVolume() *epochvolv1.Volume {
	request := &epochvolv1.ListVolumesRequest{Names: []string{c.group.record.Volumes[0].Name}}
	response, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListVolumes, request)
	if err != nil {
		return nil
	}
	return response.Volumes[0]
}

func (c *scenario) waitUntilBlockedReason(expectedText string) {
	c.waitUntilTrue("the blocked reason contains "+expectedText, func() bool {
		c.task.SleepFor(100 * time.Millisecond)
		return strings.Contains(c.getListedVolume().GetBlockedReason(), expectedText)
	})
}

// requireNoPromotionAdvice waits until the recovery is blocked, and then checks its reason for duration.
func (c *scenario) requireNoPromotionAdvice(duration time.Duration) {
	c.waitUntilBlockedReason("recovery waits")
	c.requireNoPromotionAdviceFor(duration)
}

func (c *scenario) requireNoPromotionAdviceFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.task.SleepFor(100 * time.Millisecond) {
		if reason := c.getListedVolume().GetBlockedReason(); strings.Contains(reason, "promote") {
			c.reportFailure("the blocked reason is %q, expected no advice to promote", reason)
		}
	}
}

func (c *scenario) loseSealsTo(n *node) {
	c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
		return to == n && request.GetSeal() != nil
	}
}

func TestSealTimeoutOfWitnessDoesNotAdviseForcedPromotion(t *testing.T) {
	runScenario(t, 1, 10*time.Second, func(c *scenario) {
		epoch := c.group.record.Epoch
		c.loseSealsTo(c.witness)
		c.cutRegionPower(east, untilEnd)
		c.requireNoPromotionAdvice(c.timeouts.NodeTimeout + 10*time.Second)
		if err := c.promoteGroup(c.task, c.group, false); err == nil || strings.Contains(err.Error(), "--force") {
			c.reportFailure("promote returned %v, expected a refusal without the advice to force it", err)
		}
		c.network.isCallLost = nil
		c.waitUntilEpoch(epoch + 1)
	})
}

func TestSealTimeoutOfMirrorDoesNotAdviseLossyPromotion(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		epoch := c.group.record.Epoch
		c.loseSealsTo(c.findFollower(wire.Role_ROLE_MIRROR))
		c.owner.killProcess()
		c.beginOutage(c.owner, untilEnd)
		c.requireNoPromotionAdvice(10 * time.Second)
		c.network.isCallLost = nil
		c.waitUntilEpoch(epoch + 1)
		c.requireLostWriteCount(epoch, 0)
	})
}

func TestForcedPromotionIsAdvisedOnlyWhileWitnessIsTimedOut(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		epoch := c.group.record.Epoch
		c.cutRegionPower(east, untilEnd)
		c.witness.killProcess()
		c.beginOutage(c.witness, c.timeouts.NodeTimeout+30*time.Second)
		c.requireNoPromotionAdvice(c.timeouts.NodeTimeout / 2)
		c.waitUntilBlockedReason("promote --force")

		// The restarted witness reports an unexpired lease, so the recovery takes several seconds more.
		c.waitUntilTrue("the witness is ready", func() bool {
			return c.witness.instance != nil && c.witness.instance.engine.IsReady()
		})
		c.task.SleepFor(1500 * time.Millisecond)
		if volume := c.getListedVolume(); volume.GetEpoch() != epoch || strings.Contains(volume.GetBlockedReason(), "promote") {
			c.reportFailure("the volume is {%v}, expected epoch %d and no advice to promote", volume, epoch)
		}
	})
}

// The standby has the only full remote copy, and the witness has only the later writes.
func TestForcedPromotionIsNotAdvisedIfItWouldEmptyTheVolume(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		c.commitLocalCopies(1)
		c.connectToOwner()
		c.stopNode(c.standby)
		c.writeBlocks(2, 3)
		c.task.SleepFor(lossWindow)
		c.cutRegionPower(east, untilEnd)
		c.requireNoPromotionAdvice(2 * c.timeouts.NodeTimeout)
		c.waitUntilBlockedReason("would serve an empty volume")
		if epoch := c.witness.instance.getReplica(c.group).SealedEpoch; epoch != 0 {
			c.reportFailure("the witness has sealed epoch %d, expected only a preview", epoch)
		}
	})
}

// A controller whose disk hangs receives no update, and does not learn that it has a successor.
func TestStaleCoordinatorDoesNotAdviseQuorumRebuild(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		stale := c.quorum.leader
		stale.watchStallCount++
		c.electLeader(time.Minute)
		c.waitUntil(c.task, recoveryTimeout, func() error { return c.createVolume("second") })
		c.task.SleepFor(15 * time.Second)

		var err error
		stale.PostCallback(func() {
			stale.coordinator.SpawnTask(func(task *eventloop.Task) {
				_, err = stale.coordinator.GetStatus(task, &epochvolv1.GetStatusRequest{})
			})
		})
		c.task.SleepFor(time.Second)
		if connect.CodeOf(err) != connect.CodeUnavailable || strings.Contains(err.Error(), "rebuild") {
			c.reportFailure("the stale coordinator returned %v, expected unavailable and no advice to rebuild", err)
		}
	})
}

func TestVolumeIsListedAsServingWhileItsFollowersChange(t *testing.T) {
	runScenario(t, 2, 10*time.Second, func(c *scenario) {
		c.cutRegionPower(west, 30*time.Second)
		c.task.SleepFor(20 * time.Second)
		version := c.group.record.Version
		// Overlapping listings observe every state between a commit and the owner's next report.
		c.task.RunParallel(4, 4, func(task *eventloop.Task, _ int) {
			observer := *c
			observer.task = task
			for end := c.now + 20*time.Second; c.now < end; task.SleepFor(time.Millisecond) {
				if volume := observer.getListedVolume(); volume != nil && !volume.IsServing {
					c.reportFailure("the volume is {%v}, expected is_serving", volume)
				}
			}
		})
		if c.group.record.Version == version {
			c.reportFailure("the record still has version %d, expected a new witness", version)
		}
	})
}

func TestResizedVolumeIsListedAsServingOnlyOnceItsOwnerHasTheSize(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
			return to == c.owner && request.GetSynchronize().GetAssignment() != nil
		}
		request := &epochvolv1.ResizeVolumeRequest{Name: "first", SizeBytes: 9 * store.BlockSizeBytes}
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ResizeVolume, request)
		c.requireSuccess(err)
		if volume := c.getListedVolume(); volume.GetIsServing() || volume.GetProtection() != "protected" {
			c.reportFailure("the volume is {%v}, expected a recent report without is_serving", volume)
		}
		c.network.isCallLost = nil
	})
}

func TestQuorumBelowItsNodesAdvisesQuorumRebuild(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		values, changes := maps.Clone(c.quorum.values), slices.Clone(c.quorum.changes)
		for range 20 {
			c.writeBlocks(0)
			c.task.SleepFor(time.Second)
		}
		c.requireSuccess(c.createVolume("second"))
		c.waitUntilRepaired()
		c.stopQuorum()
		c.quorum.values, c.quorum.changes = values, changes
		c.resumeQuorum()
		c.task.SleepFor(5 * time.Second)
		if err := c.createVolume("third"); err == nil || !strings.Contains(err.Error(), "quorum rebuild") {
			c.reportFailure("the restored quorum returned %v, expected the advice to rebuild it", err)
		}
		c.loseQuorum()
		c.rebuildQuorum(c.task)
	})
}

func TestNewLeaderListsWorkingVolumeAsServing(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.electLeader(0)
		if volume := c.getListedVolume(); !volume.GetIsServing() {
			c.reportFailure("the volume is {%v}, expected is_serving", volume)
		}
	})
}
