package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// checkListings lists c.group for duration, and returns the first error of check.
func (c *scenario) checkListings(duration time.Duration, check func(*epochvolv1.Volume) error) error {
	for deadline := c.now + duration; c.now < deadline; c.task.SleepFor(20 * time.Millisecond) {
		if volume := c.getListedVolume(); volume != nil {
			if err := check(volume); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkMinFullCopyCount allows an unknown count only until the nodes' next reports, with at least minCount known copies.
func (c *scenario) checkMinFullCopyCount(duration time.Duration, minCount uint32) error {
	const maxUnknownTime = 2 * time.Second
	knownTime := c.now
	return c.checkListings(duration, func(volume *epochvolv1.Volume) error {
		if volume.FullCopyCount != nil {
			knownTime = c.now
		}
		if volume.MinFullCopyCount < minCount || c.now-knownTime > maxUnknownTime {
			return fmt.Errorf("expected a full_copy_count of at least %d: %v", minCount, volume)
		}
		return nil
	})
}

// The active controller is lost together with the owner's region. The standby is complete and stays up.
func TestFullCopyCountIncludesStandbyAfterElection(t *testing.T) {
	runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
		c.startStatusChecks()
		for c.quorum.leader.host.region != east {
			c.electLeader(0)
		}
		c.task.SleepFor(lossWindow)
		c.requireFullCopyCount(3)
		c.cutRegionPower(east, untilEnd)
		c.task.SleepFor(lossWindow) // The new controller has heard every running node.
		c.requireSuccess(c.checkMinFullCopyCount(2*defaultRegionTimeout, 1))
	})
}

// The first listings precede the timeout of the new controller's calls to the lost region.
func TestFullCopyCountIsUnknownUntilEachNodeIsJudged(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.startStatusChecks()
		c.callFaultPercent = 0
		c.waitUntilMirrorComplete()
		c.isolateRegion(north, untilEnd)
		c.electLeader(0)
		var volume *epochvolv1.Volume
		c.waitUntilTrue("the new controller lists the volume", func() bool {
			volume = c.getListedVolume()
			return volume != nil
		})
		if volume.FullCopyCount != nil || volume.MinFullCopyCount == 0 {
			c.reportFailure("expected only min_full_copy_count: %v", volume)
		}
		if counts := c.getClusterMetrics().FullCopyCounts; counts["unknown"] != 1 || counts["0"]+counts["1"]+counts["2"] != 0 {
			c.reportFailure("FullCopyCounts=%v, expected one unknown", counts)
		}
		c.task.SleepFor(lossWindow)
		c.requireFullCopyCount(2)
	})
}

func TestSumsOverASilentOwnerAreUnknownAfterAnElection(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.callFaultPercent = 0
		c.createGroup(&epochvolv1.CreateVolumesRequest{Names: []string{"rented"}, Region: regionNames[east], Tenant: "acme"})
		getSums := func() (breachCount, usedBytes *uint64) {
			status, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).GetStatus, &epochvolv1.GetStatusRequest{})
			c.requireSuccess(err)
			listing, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListTenants, &epochvolv1.ListTenantsRequest{})
			c.requireSuccess(err)
			index := slices.IndexFunc(listing.Tenants, func(tenant *epochvolv1.Tenant) bool { return tenant.Name == "acme" })
			return status.LagBreachCount, listing.Tenants[index].UsedBytes
		}
		c.waitUntilTrue("both sums are known", func() bool {
			breachCount, usedBytes := getSums()
			return breachCount != nil && usedBytes != nil
		})
		c.stopNode(c.owner)
		c.electLeader(0)
		c.waitUntilTrue("the new controller lists the volume", func() bool { return c.getListedVolume() != nil })
		if breachCount, usedBytes := getSums(); breachCount != nil || usedBytes != nil {
			c.reportFailure("hasLagBreachCount=%t hasUsedBytes=%t, expected neither", breachCount != nil, usedBytes != nil)
		}
	})
}

// The former and the new owner are complete throughout.
func TestFullCopyCountIncludesFormerOwnerDuringFailback(t *testing.T) {
	runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
		c.startStatusChecks()
		c.failOverAndWrite()
		c.repairCluster()
		c.task.SleepFor(3 * time.Second)
		c.requestFailback()
		c.requireSuccess(c.checkMinFullCopyCount(15*time.Second, 2))
	})
}

// The witness is replaced while the standby's region is down, and keeps the writes that the standby lacks.
func TestVolumeIsNotExposedAfterHandoverDuringCatchUp(t *testing.T) {
	runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
		c.startStatusChecks()
		c.selectLargeVolume(0)
		c.failRegionAndSettle(north)
		for offset := uint64(0); offset < 4<<20; offset += 1 << 20 {
			request := nbd.Request{Command: nbd.CommandWrite, Offset: offset, Length: 1 << 20}
			c.requireSuccess(c.awaitOperation(c.task, c.submitRequest(c.connection, request)))
		}
		c.task.SleepFor(lossWindow)
		witness := c.findFollower(wire.Role_ROLE_WITNESS)
		c.stopNode(witness)
		c.waitUntilTrue("the witness is replaced", func() bool {
			follower := c.group.record.FindCountedFollower(wire.Role_ROLE_WITNESS)
			return follower != nil && follower.Member.Node != witness.name
		})
		c.task.SleepFor(2 * time.Second)
		c.writeBlocks(0, 1)
		c.network.slowHost = &c.standby.host // The catch-up takes 20 s.
		c.endAllFaults()
		c.task.SleepFor(6 * time.Second)
		c.terminateNode(c.owner, 0)
		err := c.checkListings(10*time.Second, func(volume *epochvolv1.Volume) error {
			if volume.Protection == "exposed" {
				return fmt.Errorf("the volume is exposed at epoch=%d", volume.Epoch)
			}
			return nil
		})
		c.network.slowHost = nil
		c.requireSuccess(err)
	})
}

// The commit of the new epoch times out, and then succeeds.
func TestMoveCountIncludesFailoverWhoseCommitTimesOut(t *testing.T) {
	runScenario(t, 1, defaultRegionTimeout, func(c *scenario) {
		c.startStatusChecks()
		for c.quorum.leader.host.region == east {
			c.electLeader(0)
		}
		c.task.SleepFor(lossWindow)
		c.quorum.lateCommitDelay = 100 * time.Millisecond
		c.failHomeRegion()
		c.quorum.lateCommitDelay = 0
		c.task.SleepFor(lossWindow)
		if metrics := c.getClusterMetrics(); metrics.MoveCounts["region_loss"] != 1 || metrics.RecoveryCount != 1 {
			c.reportFailure("MoveCounts=%v RecoveryCount=%d, expected one region_loss", metrics.MoveCounts, metrics.RecoveryCount)
		}
	})
}

// The standby returns after the owner's region is lost, and cannot fetch the writes that it has missed.
func TestFullCopyCountOmitsOutdatedStandby(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.startStatusChecks()
		c.callFaultPercent = 0
		c.stopNode(c.standby)
		c.writeBlocks(2, 3)
		c.task.SleepFor(lossWindow)
		c.cutRegionPower(east, untilEnd)
		c.startDuringOutage(c.standby)
		c.blockSessions(func(*endpoint) bool { return true })
		c.task.SleepFor(2 * lossWindow)
		c.requireFullCopyCount(0)
		status, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).GetStatus, &epochvolv1.GetStatusRequest{})
		c.requireSuccess(err)
		if status.GetUnservedVolumeCount() != 1 || status.Regions[east].UnservedHomeVolumeCount != 1 || status.MaxLagSeconds != nil {
			c.reportFailure("expected one unserved volume in east, and no max_lag_seconds: %v", status)
		}
	})
}

// The home region returns without the former owner's disk. Only the former mirror then has a copy outside the new owner's region.
func TestFormerMirrorKeepsVolumeDegraded(t *testing.T) {
	runScenario(t, 2, defaultRegionTimeout, func(c *scenario) {
		c.startStatusChecks()
		c.callFaultPercent = 0
		mirror := c.waitUntilMirrorComplete()
		c.failHomeRegion()
		c.drainNode(mirror) // It would otherwise become the standby.
		c.owner.replaceDisk(vfs.NewMemory())
		c.countDiskLoss(c.owner)
		c.endAllFaults()
		c.blockBackfills()
		c.task.SleepFor(3 * lossWindow)
		if c.group.record.IsRemotePrefixWhole {
			c.reportFailure("expected a record without is_remote_prefix_whole: %s", describeRecord(c.group.record))
		}
		c.requireProtection("degraded")
	})
}

// getClusterMetrics returns what a scrape of the active controller would.
func (c *scenario) getClusterMetrics() (metrics coordinator.Metrics) {
	active := c.quorum.leader.coordinator
	c.task.AwaitCallback(func(wake func()) {
		active.SpawnTask(func(task *eventloop.Task) {
			metrics = active.GetMetrics(task)
			wake()
		})
	})
	return metrics
}
