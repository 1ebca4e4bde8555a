package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/allocation"
	"github.com/epochvol/epochvol/internal/coordinator/health"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/knownissue"
)

// delayController makes each pass through the leader's queue take up to maxPassTime, and ends a slice
// at every step. So any state can change within a plan, a round or a listing.
func (s *simulation) delayController(maxPassTime, duration time.Duration) {
	t, isActive := s.quorum.leader, true
	t.coordinator.Slicer.YieldsAlways = true
	s.scheduleFaultEnd(duration, func() { isActive, t.coordinator.Slicer.YieldsAlways = false, false })
	var runPass func()
	runPass = func() {
		if isActive {
			if s.hasQuorum(t.host.region) {
				t.lastQuorumTime = s.now // The process itself runs, so its heartbeats continue.
			}
			s.pauseProcess(t.process, s.chooseDuration(maxPassTime/10, maxPassTime))
			t.PostCallback(runPass)
		}
	}
	t.PostCallback(runPass)
}

func TestLateControllerChangesNoRecordOfAHealthyCluster(t *testing.T) {
	runScenario(t, 2, 5*time.Second, func(c *scenario) {
		c.waitUntilMirrorComplete()
		c.task.SleepFor(5 * time.Second)
		version, termCount := c.group.record.Version, c.quorum.termCount
		c.delayController(900*time.Millisecond, untilEnd)
		for deadline := c.now + time.Minute; c.now < deadline; c.task.SleepFor(100 * time.Millisecond) {
			active := c.quorum.leader.coordinator
			for _, n := range active.NodeList {
				if !n.IsUp(active.GetTime()) {
					c.reportFailure("node %s counts as down", n.Record.Name)
				}
			}
		}
		if c.group.record.Version != version || c.quorum.termCount != termCount {
			c.reportFailure("version=%d termCount=%d, expected %d and %d", c.group.record.Version, c.quorum.termCount, version, termCount)
		}
	})
}

// The simulation's own checks fail if the old owner serves a request after the new epoch has begun.
func TestLateControllerFailsOverAnIsolatedRegionAtItsFirstAttempt(t *testing.T) {
	runScenario(t, 2, time.Second, func(c *scenario) {
		for c.quorum.leader.host.region == east {
			c.electLeader(0)
		}
		c.task.SleepFor(2 * time.Second)
		c.writeBlocks(0)
		c.startReads()
		c.delayController(400*time.Millisecond, untilEnd)
		c.isolateRegion(east, untilEnd)
		c.requireUnblockedFailover()
	})
}

// requireUnblockedFailover waits until the group has left east, and requires that no attempt fails.
func (c *scenario) requireUnblockedFailover() {
	c.waitUntilTrue("the group has left its region", func() bool {
		if c.group.record.Detection != nil {
			c.reportFailure("the record has a detection, which only a failed attempt stores")
		}
		return c.group.record.Owner.Region != regionNames[east]
	})
}

func TestNewControllerPollsTheFollowersBeforeItsFirstAttempt(t *testing.T) {
	runScenario(t, 2, 5*time.Second, func(c *scenario) {
		c.writeBlocks(0)
		isSealed := false
		c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool {
			isSeal := request.GetSeal() != nil && !request.GetSeal().IsPreview
			isSealed = isSealed || isSeal
			return isSeal
		}
		c.cutRegionPower(east, untilEnd)
		c.waitUntilTrue("the controller sends a seal", func() bool { return isSealed })
		c.network.isCallLost = nil
		c.electLeader(0)
		c.requireUnblockedFailover()
	})
}

// Only a counted mirror permits a takeover, so a slow one stays counted until its learner has started.
func TestLateControllerKeepsASlowMirrorUntilItsReplacement(t *testing.T) {
	runScenario(t, 3, 10*time.Second, func(c *scenario) {
		c.preemptionPercent, c.callFaultPercent = 0, 0
		mirror := c.waitUntilMirrorComplete()
		c.measureCommits(5 * time.Second)
		slowFaults[health.DiskSlow](c, mirror)
		c.startWriter(c.connection, 20*time.Millisecond, time.Minute)
		active := c.quorum.leader.coordinator
		c.waitUntilTrue("the mirror's node is slow", active.Nodes[mirror.name].IsSlow)
		c.delayController(900*time.Millisecond, 20*time.Second)
		c.waitUntilTrue("another node is the counted mirror", func() bool {
			counted := c.group.record.FindCountedFollower(wire.Role_ROLE_MIRROR)
			if counted == nil {
				c.reportFailure("the record has no counted mirror: %s", describeRecord(c.group.record))
			}
			return counted.GetMember().GetNode() != mirror.name
		})
	})
}

// The poll of a healthy node takes several passes through the queue, and each counts as observed in part.
func TestHealthyNodeStaysEligibleAsAMirrorWhileTheControllerIsLate(t *testing.T) {
	runScenario(t, 2, 5*time.Second, func(c *scenario) {
		c.callFaultPercent = 0
		active := c.quorum.leader.coordinator
		mirror := active.Nodes[c.waitUntilMirrorComplete().name]
		c.delayController(900*time.Millisecond, untilEnd)
		var err error
		for deadline := c.now + time.Minute; err == nil && c.now < deadline; c.task.SleepFor(100 * time.Millisecond) {
			if age := mirror.GetReplyAge(active.GetTime()); age >= allocation.MirrorSilenceTimeout {
				err = fmt.Errorf("the mirror counts as silent: replyAge=%s", age)
			}
		}
		knownissue.ExpectFailure(t, "A controller that stays late can discard a mirror's replacement", err,
			"the mirror counts as silent")
	})
}
