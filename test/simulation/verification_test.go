package simulation

import (
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/wire"
)

// verifyFirstGroupOnly fails the standby's region, and keeps it resyncing for a second group.
// It returns the number of verifications of the first group, which it continues to count.
func (c *scenario) verifyFirstGroupOnly() (verificationCount *int) {
	verificationCount = new(int)
	c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool {
		if slices.Contains(request.GetVerify().GetGroupIds(), c.group.record.Id) {
			*verificationCount++
			return false
		}
		return request.GetVerify() != nil
	}
	c.isolateRegion(north, 8*time.Second)
	c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_FAILED)
	c.waitUntilRegionState(north, wire.RegionState_REGION_STATE_RESYNCING)
	c.waitUntilTrue("the first group is verified", func() bool { return *verificationCount > 0 })
	c.requireResyncingAfter(5 * time.Second)
	return verificationCount
}

func TestVerificationSurvivesElectionButNotRegionFailure(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.createGroup(&epochvolv1.CreateVolumesRequest{
			Names: []string{"second"}, Region: regionNames[west], StandbyRegion: regionNames[north],
		})
		verificationCount := c.verifyFirstGroupOnly()
		expected := *verificationCount
		c.electLeader(0)
		c.requireResyncingAfter(10 * time.Second)
		if *verificationCount != expected {
			c.reportFailure("verificationCount=%d after an election, expected %d", *verificationCount, expected)
		}
		c.verifyFirstGroupOnly()
		c.network.isCallLost = nil
	})
}

func (c *scenario) verifyFirstVolume() (response *epochvolv1.VerifyVolumeResponse) {
	request := &epochvolv1.VerifyVolumeRequest{Name: "first"}
	response, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).VerifyVolume, request)
	c.requireSuccess(err)
	return response
}

func TestVerifyRepairsSnapshotOnEveryCopy(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.scrubRate = 0
		data := c.writeVictim()
		c.connectToNewSnapshot()
		c.writeBlocks(corruptBlock) // Only the snapshot retains data now.
		for _, n := range []*node{c.standby, c.waitUntilMirrorComplete(), c.owner} {
			c.restartWithCorruptData(n, data)
			c.task.SleepFor(5 * time.Second)
			c.waitUntilRepaired()
			c.waitUntilMirrorComplete()
			response := c.verifyFirstVolume()
			repairedCount := n.instance.engine.GetMetrics().RepairedBlockCount
			if repairedCount != 1 || !response.GetIsIdentical() {
				c.reportFailure("node %s has repairedCount=%d after %v, expected 1", n.name, repairedCount, response)
			}
		}
	})
}

// Each process lives too briefly for a pass.
func TestScrubFinishesAcrossRestarts(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		volumes := c.useLargeGroup(40)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
		c.scrubRate = 64 << 10
		liveBytes := c.owner.instance.store.GetUsage().LiveBytes
		for range 20 {
			c.restartNode(c.owner)
			c.task.SleepFor(lossWindow + 3*time.Second)
			metrics := c.owner.instance.engine.GetMetrics()
			if metrics.ScrubbedBytes > liveBytes*3/4 {
				c.reportFailure("one process scrubbed %d of liveBytes=%d", metrics.ScrubbedBytes, liveBytes)
			}
			if metrics.ScrubbedBytes > 0 && metrics.ScrubCompletedRatio == 1 {
				return
			}
		}
		c.reportFailure("no process finished a pass over liveBytes=%d", liveBytes)
	})
}
