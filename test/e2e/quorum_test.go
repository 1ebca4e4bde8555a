package e2e_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/loadgen"
)

const (
	stallDuration      = 5 * time.Second
	replacedController = "west-controller"
)

func (c *testCluster) buildModerateFleetSets() []loadgen.VolumeSet {
	return c.buildFleetSets(selectSize(12, 24, 120), selectSize(300.0, 600, 6000))
}

func (c *testCluster) startModerateFleetLoad() *testLoad {
	c.t.Helper()
	return c.startLoad(c.buildModerateFleetSets()...)
}

// expectUndisturbed waits out any failover that the faults so far could start, and checks that there was none.
func (l *testLoad) expectUndisturbed() {
	l.t.Helper()
	l.runPastRegionTimeout()
	l.cluster.expectRegionState("active", l.cluster.config.Regions...)
	l.cluster.expectNoFailover()
	if result := l.stopAndCheckLossless(); result.Recovery.Count != 0 || result.RefusalCount != 0 {
		l.t.Errorf("reconnectionCount=%d refusalCount=%d, expected 0", result.Recovery.Count, result.RefusalCount)
	}
}

func TestQuorumOutageNeitherStopsIONorCausesAFailover(t *testing.T) {
	const outageDuration = time.Minute
	c := startCluster(t)
	load := c.startModerateFleetLoad()
	attached := c.createAttachment()
	writer := attached.startWriter()
	// One controller loses its majority, and then the last one dies too.
	load.injectFault("", "kill", "east-controller", "west-controller")
	load.runFor(outageDuration / 2)
	load.waitUntilWritable()
	c.runLocal("kill", "north-controller")
	load.runFor(outageDuration / 2)
	load.waitUntilWritable()
	writer.waitForProgress()
	c.tryCommand("volume", "list", "--retry-timeout", "1s").expectError(t, "east-controller")
	reportDuration(t, "longest asynchronous stall", load.summarizeVolumes("-async-").LongestStall, stallTarget)

	c.runLocal("start", "east-controller", "west-controller", "north-controller")
	c.waitUntilNodesAreUp()
	load.expectUndisturbed()
	writer.stopAndCheckLossless(attached.uri)
}

// stallProcesses pauses targets for stallDuration, and waits until the cluster has recovered.
func (l *testLoad) stallProcesses(targets ...string) {
	l.t.Helper()
	l.cluster.runLocal("pause", targets...)
	l.runFor(stallDuration)
	l.cluster.runLocal("resume", targets...)
	l.waitUntilWritable()
	l.cluster.waitUntilNodesAreUp()
}

func TestStallsCauseNoFailover(t *testing.T) {
	markParallel(t)
	for _, localCopies := range []uint32{1, 2} {
		t.Run(fmt.Sprint("localCopies=", localCopies), func(t *testing.T) {
			c := startCluster(t)
			sets := c.buildModerateFleetSets()
			for index := range sets {
				sets[index].LocalCopies = localCopies
			}
			load := c.startLoad(sets...)
			if localCopies == 1 {
				load.stallProcesses("east-1") // With two copies, the mirrors are promoted.
			}
			load.stallProcesses(c.getStatus().GetActiveController())
			load.stallProcesses("west")
			load.stallProcesses("east", "north")
			load.stallProcesses(c.config.Regions...)
			c.runLocal("partition", "north")
			load.runFor(stallDuration)
			c.runLocal("heal")
			load.expectUndisturbed()
		})
	}
}

func TestStalledNodeDisturbsOnlyItsOwnVolumes(t *testing.T) {
	const nodeName = "east-1"
	c := startCluster(t)
	load := c.startModerateFleetLoad()
	c.waitForVolumes("a complete mirror", (*volume).GetIsMirrorComplete)
	isOwned := map[string]bool{}
	for _, v := range c.listVolumes() {
		isOwned[v.Name] = v.Node == nodeName
	}
	load.stallProcesses(nodeName)
	load.runPastRegionTimeout()
	c.expectRegionState("active", c.config.Regions...)
	c.expectVolumes("its home region, and epoch 1 unless its owner stalled", func(v *volume) bool {
		return v.GetRegion() == v.GetHomeRegion() && (isOwned[v.GetName()] || v.GetEpoch() == 1)
	})
	for _, report := range c.listFailovers() {
		if report.GetIsLossPossible() || report.GetNewRegion() != "east" {
			t.Errorf("the report is {%v}, expected a lossless one with the new region east", report)
		}
	}
	for _, v := range load.GetVolumeStatistics() {
		if !isOwned[v.Name] && v.RefusalCount != 0 {
			t.Errorf("volume %s has refusalCount=%d, expected 0", v.Name, v.RefusalCount)
		}
	}
	load.stopAndCheckLossless()
}

func TestPacketLossAndClockStepsCauseNoFailover(t *testing.T) {
	c := startCluster(t, "--loss", "2")
	load := c.startModerateFleetLoad()
	load.ResetVolumeStatistics()
	for _, offset := range []string{"1h", "-1h", "45s"} {
		for _, region := range c.config.Regions {
			c.runLocal("clock", region, "--offset="+offset)
			load.runFor(2 * time.Second)
		}
	}
	t.Logf("longest asynchronous stall: %.3f s; longest synchronous commit: %.3f s",
		load.summarizeVolumes("-async-").LongestStall.Seconds(), load.summarizeVolumes("-sync-").MaxCommitLatency.Seconds())
	load.expectUndisturbed()
}

// waitForMemberID waits until replacedController is a voter with another ID than oldID, and returns that ID.
func (c *testCluster) waitForMemberID(oldID string) (memberID string) {
	c.t.Helper()
	type member struct {
		Name     string `json:"name"`
		State    string `json:"state"`
		MemberID string `json:"member_id"`
	}
	waitUntil(c.t, replacedController+" is a voter with a new ID", func() error {
		result := c.tryCommand("quorum", "status", "--json")
		if result.err != nil {
			return result.err
		}
		members := decodeJSON[[]member](c.t, result.stdout)
		m := members[slices.IndexFunc(members, func(m member) bool { return m.Name == replacedController })]
		if memberID = m.MemberID; m.State != "voter" && m.State != "leader" || memberID == oldID {
			return fmt.Errorf("the member is %+v", m)
		}
		return nil
	})
	return memberID
}

func TestControllerWithAnEmptyOrOldDiskVotesOnlyAfterItHasRejoined(t *testing.T) {
	const name = replacedController
	c := startCluster(t)
	load := c.startEastLoad()
	restoreBackup := c.backUpProcess(name)
	memberID := c.waitForMemberID("")
	load.runFor(3 * time.Second)
	restoreBackup()
	c.runLocal("start", name)
	memberID = c.waitForMemberID(memberID)

	// If the empty controller voted, it would form a majority with the one that remains.
	c.runLocal("wipe", name)
	c.runLocal("kill", "east-controller")
	c.runLocal("start", name)
	load.runFor(5 * time.Second)
	c.tryCommand("volume", "create", "early", "--size", "1GiB", "--region", "east", "--retry-timeout", "5s").expectError(t, name)
	c.runLocal("start", "east-controller")
	memberID = c.waitForMemberID(memberID)

	c.runCommand("quorum", "replace", name)
	c.waitForMemberID(memberID)
	c.expectNoFailover()
	// This failover needs the vote of the replaced member.
	load.killRegion("east")
	reportDuration(t, "recovery time", load.waitForFailover("east"), recoveryTarget)
	load.stopAndCheck(failoverPromises...)
}
