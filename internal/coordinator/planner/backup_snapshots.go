package planner

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/coordinator/allocation"
	"github.com/epochvol/epochvol/internal/coordinator/clusterstate"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// A backup leaves its snapshot as the base of the next one. That snapshot retains every block that
// is overwritten later, so a node that is short of space causes its deletion, and the next backup
// is full. A claim protects the snapshots of a running backup.

const (
	// BackupClaimLifetime is the time for which a claim outlasts its last renewal.
	BackupClaimLifetime = 10 * time.Second
	// backupSnapshotLimit is the fill above which a node's unclaimed backup snapshots are deleted.
	backupSnapshotLimit capacity.Percent = 85
	// backupEvictionInterval is the time between two searches for such snapshots.
	backupEvictionInterval = time.Second
)

// BackupKey identifies the backups of one group at one destination.
type BackupKey struct {
	GroupID     uint64
	Destination string
}

type backupClaim struct {
	id     uint64
	expiry time.Duration
}

// BackupClaims has the running backups. Its zero value has none.
type BackupClaims struct {
	claims           map[BackupKey]backupClaim
	nextEvictionTime time.Duration
}

// AcquireClaim starts or renews the claim claimID, unless another one is valid.
func (b *BackupClaims) AcquireClaim(key BackupKey, claimID uint64, now time.Duration) (isGranted bool) {
	if b.isClaimed(key, now) && b.claims[key].id != claimID {
		return false
	}
	if b.claims == nil {
		b.claims = map[BackupKey]backupClaim{}
	}
	b.claims[key] = backupClaim{id: claimID, expiry: now + BackupClaimLifetime}
	return true
}

// ReleaseClaim does nothing if key has another claim than claimID.
func (b *BackupClaims) ReleaseClaim(key BackupKey, claimID uint64) {
	if b.claims[key].id == claimID {
		delete(b.claims, key)
	}
}

func (b *BackupClaims) isClaimed(key BackupKey, now time.Duration) bool {
	return now < b.claims[key].expiry
}

// DeleteBackupSnapshots starts the deletion of each backup snapshot of next that isSelected accepts,
// except the source of a pending clone.
func (c *Planner) DeleteBackupSnapshots(next *wire.GroupRecord, isSelected func(*wire.SnapshotRecord) bool) {
	for _, snapshot := range next.Snapshots {
		if isKeptForBackup(snapshot) && isSelected(snapshot) && c.CheckSnapshotUnneeded(next, snapshot.Id) == nil {
			snapshot.IsDeleting = true
		}
	}
}

func isKeptForBackup(snapshot *wire.SnapshotRecord) bool {
	return snapshot.BackupDestination != "" && !snapshot.IsDeleting
}

// evictBackupSnapshots deletes the unclaimed backup snapshots of the nodes above backupSnapshotLimit.
func (c *Planner) evictBackupSnapshots(now time.Duration) {
	claims := &c.BackupClaims
	// A claim of an earlier controller is unknown until its next renewal.
	if now < max(claims.nextEvictionTime, c.ObservationStart+BackupClaimLifetime) {
		return
	}
	claims.nextEvictionTime = now + backupEvictionInterval
	maps.DeleteFunc(claims.claims, func(_ BackupKey, claim backupClaim) bool { return claim.expiry <= now })

	var transactions []quorum.Transaction
	fullNodeNames := c.findBackupSnapshotsOnFullNodes(now)
	for _, groupID := range slices.Sorted(maps.Keys(fullNodeNames)) {
		record := c.Groups[groupID].Record
		next := proto.CloneOf(record)
		c.DeleteBackupSnapshots(next, func(snapshot *wire.SnapshotRecord) bool {
			return !claims.isClaimed(BackupKey{groupID, snapshot.BackupDestination}, now)
		})
		if !proto.Equal(next, record) {
			c.Logger.Warn("deleting backup snapshots to free space, so the next backup is full",
				"volume", record.Volumes[0].Name, "node", fullNodeNames[groupID])
			transactions = append(transactions, clusterstate.CreateGroupPut(next))
		}
	}
	if len(transactions) > 0 {
		c.SpawnTask(func(task *eventloop.Task) { c.CommitTransactions(task, transactions...) })
	}
}

// findBackupSnapshotsOnFullNodes returns the name of one such node, by group ID.
func (c *Planner) findBackupSnapshotsOnFullNodes(now time.Duration) map[uint64]string {
	nodeNames := map[uint64]string{}
	for _, n := range c.NodeList {
		limitBytes := backupSnapshotLimit.GetBytes(n.Status.GetCapacityBytes())
		if !n.IsUp(now) || n.Status.GetLiveBytes() <= limitBytes+n.Status.GetTransientBytes() {
			continue
		}
		for groupID, g := range n.Groups {
			isIdle := !g.IsBusy && !g.IsDeleted
			if isIdle && slices.ContainsFunc(g.Record.Snapshots, isKeptForBackup) && storesSnapshots(n, g.Record) {
				nodeNames[groupID] = n.Record.Name
			}
		}
	}
	return nodeNames
}

func storesSnapshots(n *clusterstate.Node, record *wire.GroupRecord) bool {
	follower := record.FindFollower(n.Record.Name)
	if follower.GetRole() == wire.Role_ROLE_WITNESS {
		return follower == record.FindFullWitness()
	}
	return record.Owner.Node == n.Record.Name || follower != nil && allocation.StoresReplica(follower)
}
