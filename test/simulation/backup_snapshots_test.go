package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/coordinator/planner"
	"github.com/epochvol/epochvol/internal/wire"
)

func (c *scenario) tryBackupSnapshot(destination string) error {
	return retryCommand(c, (*coordinator.Coordinator).CreateBackupSnapshot, &epochvolv1.CreateBackupSnapshotRequest{
		RequestId: c.random.Uint64(), GroupId: c.group.record.Id, Destination: destination,
	})
}

func (c *scenario) requireBackupClaim(destination string, claimID uint64, isExpected bool) {
	request := &epochvolv1.ClaimBackupRequest{Target: "first", Destination: destination, ClaimId: claimID}
	response, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ClaimBackup, request)
	c.requireSuccess(err)
	if response.IsGranted != isExpected {
		c.reportFailure("claim %d for %s has is_granted=%t", claimID, destination, response.IsGranted)
	}
}

// holdBackupClaim renews a claim for longer than its lifetime.
func (c *scenario) holdBackupClaim(destination string) {
	for range 2 * planner.BackupClaimLifetime / time.Second {
		c.requireBackupClaim(destination, 1, true)
		c.task.SleepFor(time.Second)
	}
}

// requireSnapshotDestinations takes an empty destination for each manual snapshot.
func (c *scenario) requireSnapshotDestinations(expected ...string) {
	var actual []string
	for _, snapshot := range c.group.record.Snapshots {
		actual = append(actual, snapshot.BackupDestination)
	}
	if !slices.Equal(actual, expected) {
		c.reportFailure("the snapshots have the destinations %q, expected %q", actual, expected)
	}
}

func TestUnclaimedBackupSnapshotsYieldToAFullNode(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.callFaultPercent = 0
		c.requestSnapshot("first")
		c.requireSuccess(c.tryBackupSnapshot("a"))
		c.requireSuccess(c.tryBackupSnapshot("b"))
		c.fillNodeExactly(c.standby, 80)
		c.holdBackupClaim("b")
		c.requireSnapshotDestinations("", "a", "b")

		c.requireBackupClaim("b", 1, true)
		c.fillNodeExactly(c.standby, 86)
		c.holdBackupClaim("b")
		c.requireSnapshotDestinations("", "b")

		c.electLeader(0) // The new controller learns of the claim at its next renewal.
		c.task.SleepFor(planner.BackupClaimLifetime / 2)
		c.holdBackupClaim("b")
		c.requireSnapshotDestinations("", "b")

		c.task.SleepFor(2 * planner.BackupClaimLifetime)
		c.requireSnapshotDestinations("")
		c.standby.instance.store.DeleteReplica(fillerGroup)
	})
}

func TestBackupClaimExcludesOthersUntilItExpires(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.requireBackupClaim("a", 1, true)
		c.requireBackupClaim("a", 2, false)
		c.requireBackupClaim("b", 2, true)
		release := &epochvolv1.ClaimBackupRequest{Target: "first", Destination: "a", ClaimId: 2, IsRelease: true}
		requireCommand(c, (*coordinator.Coordinator).ClaimBackup, release)
		c.requireBackupClaim("a", 3, false)
		c.task.SleepFor(planner.BackupClaimLifetime + 2*time.Second)
		c.requireBackupClaim("a", 2, true)
		requireCommand(c, (*coordinator.Coordinator).ClaimBackup, release)
		c.requireBackupClaim("a", 3, true)
	})
}

func TestBackupSnapshotsHaveTheirOwnLimits(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		for index := range 8 {
			c.requireSuccess(c.tryBackupSnapshot(fmt.Sprint(index)))
		}
		c.requireCode(c.tryBackupSnapshot("8"), connect.CodeResourceExhausted)
		c.requireSuccess(c.tryBackupSnapshot("0"))
		c.requireCode(c.tryBackupSnapshot("0"), connect.CodeResourceExhausted)
		c.requireCode(c.tryBackupSnapshot("vault"), connect.CodeInvalidArgument)
		for index := range 32 {
			requireCommand(c, (*coordinator.Coordinator).CreateSnapshot,
				&epochvolv1.CreateSnapshotRequest{RequestId: c.random.Uint64(), Target: "first",
					Name: fmt.Sprint("manual-", index)})
		}
	})
}

func TestTenantChangeDeletesBackupSnapshots(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.requestSnapshot("first")
		c.requireSuccess(c.tryBackupSnapshot("a"))
		requireCommand(c, (*coordinator.Coordinator).UpdateVolume, &epochvolv1.UpdateVolumeRequest{
			RequestId: c.random.Uint64(), Name: "first", IsWholeGroup: true, Tenant: new("successor"),
		})
		c.task.SleepFor(10 * time.Second)
		c.requireSnapshotDestinations("")
	})
}

func TestBackupSnapshotNeedsFormatVersion5(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.startUpgradeFrom(4)
		c.requireCode(c.tryBackupSnapshot("a"), connect.CodeFailedPrecondition)
		c.quorum.outdatedControllers = nil
		c.waitUntilTrue("the format version rises", func() bool {
			return c.readClusterRecord().FormatVersion == wire.FormatVersion
		})
		c.requireSuccess(c.tryBackupSnapshot("a"))
	})
}
