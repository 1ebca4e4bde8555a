package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/clock"
)

const (
	snapshotPollInterval = 50 * time.Millisecond
	// maxSnapshotAttemptCount bounds the snapshots of one backup that failovers may remove.
	maxSnapshotAttemptCount = 3
)

var errSnapshotRemoved = errors.New("the backup's snapshot was deleted, or a failover has removed or changed it")

// CreateOptions configures CreateBackup.
type CreateOptions struct {
	// Name is a volume or a group. The backup has the whole group.
	Name string
	// IsFull reuses no layer of an earlier backup.
	IsFull bool
	// WaitTimeout bounds the wait until another region holds the snapshot. 0 means no bound.
	WaitTimeout time.Duration
}

// creation is one call of CreateBackup.
type creation struct {
	*Target
	*claim
	options CreateOptions
	chain   *chain
}

// CreateBackup stores the present state of a group. It first finishes an interrupted backup of the
// group to this target, which is then the parent. The new snapshot remains as the next backup's base.
func (t *Target) CreateBackup(ctx context.Context, cluster *client.Client, options CreateOptions) (*Summary, error) {
	digest := sha256.Sum256([]byte(t.store.GetLocation()))
	held, group, err := acquireClaim(ctx, cluster, options.Name, fmt.Sprintf("%x", digest[:8]), func() {
		t.ReportNotice("Waiting for another backup of %s to this URL. One that has crashed is replaced within 10 s.",
			options.Name)
	})
	if err != nil {
		return nil, err
	}
	ctx, release := held.holdClaim(ctx)
	defer release()

	c := &creation{Target: t, claim: held, options: options}
	base, interrupted, err := c.inspectChain(ctx, fmt.Sprintf("%s/%016x", group.ClusterId, group.GroupId))
	if err != nil {
		return nil, err
	}
	if interrupted != nil {
		t.ReportNotice("Finishing the interrupted backup %s first.", interrupted.getBackupID())
		if _, err := c.storeSnapshot(ctx, interrupted[0].Id, base, false); err != nil {
			return nil, fmt.Errorf("finish the interrupted backup %s: %w", interrupted.getBackupID(), err)
		}
		base, c.options.IsFull = interrupted, false
	}
	for attemptCount := 1; ; attemptCount++ {
		request := &epochvolv1.CreateBackupSnapshotRequest{
			GroupId: group.GroupId, Destination: held.request.Destination,
		}
		created, err := cluster.CreateBackupSnapshot(ctx, request)
		if err != nil {
			return nil, err
		}
		_, _, err = c.waitUntilReadable(ctx, created.Id)
		if err == nil {
			return c.storeSnapshot(ctx, created.Id, base, true)
		} else if !errors.Is(err, errSnapshotRemoved) || attemptCount == maxSnapshotAttemptCount {
			return nil, err
		}
	}
}

// inspectChain returns the snapshots of the latest backup and of an interrupted one, each of which may
// be nil. It deletes the target's other snapshots, and the objects of backups that cannot continue.
func (c *creation) inspectChain(ctx context.Context, groupPath string) (base, interrupted groupSnapshot, _ error) {
	records, err := c.selectChain(ctx, groupPath)
	if err != nil {
		return nil, nil, err
	}
	// This follows the listing, so it has the snapshot of each pending record that can still continue.
	group, err := c.renewClaim(ctx)
	if err != nil {
		return nil, nil, err
	}
	isContinuable := map[string]bool{}
	for _, snapshot := range slices.Backward(listGroupSnapshots(group)) {
		id, isUsable := snapshot.getBackupID(), snapshot[0].OriginalId == 0 && base == nil
		switch pending := records.findRecord(id, kindPending); {
		case snapshot[0].BackupDestination != c.request.Destination:
			isContinuable[id] = true
		case isUsable && records.findRecord(id, kindManifest) != nil:
			base = snapshot
		case isUsable && interrupted == nil && pending != nil && c.adoptPendingRecord(ctx, *pending):
			interrupted, isContinuable[id] = snapshot, true
		default:
			c.deleteSnapshot(ctx, snapshot)
		}
	}
	if base == nil && slices.ContainsFunc(records, func(r record) bool { return r.kind == kindManifest }) {
		c.ReportNotice("This backup is full, because the cluster has no base snapshot of an earlier one at this URL.")
	}
	if err := c.deleteAbandonedBackups(ctx, records, isContinuable); err != nil {
		c.ReportNotice("The objects of an abandoned backup remain: %v", err)
	}
	return base, interrupted, nil
}

// selectChain sets c.chain, and returns its records.
func (c *creation) selectChain(ctx context.Context, groupPath string) (recordList, error) {
	k := c.getEncryptionKey()
	c.chain = c.createChain(groupPath, k)
	records, err := listRecords(ctx, c.store, groupPath+"/")
	if err != nil && !errors.Is(err, ErrNotFound) { // The first object creates a missing directory.
		return nil, err
	}
	hasOtherKey := func(r record) bool { return r.keyID != k.getID() }
	isEncryptedWithOtherKey := func(r record) bool { return hasOtherKey(r) && r.keyID != plainKeyID }
	if k == nil && slices.ContainsFunc(records, isEncryptedWithOtherKey) {
		return nil, fmt.Errorf("%w: the backups of %s at this URL are encrypted: pass --key-file, or use another URL",
			ErrWrongKey, c.options.Name)
	}
	if len(records) > 0 && !slices.ContainsFunc(records, func(r record) bool { return !hasOtherKey(r) }) {
		c.ReportNotice("This backup is full, because the earlier ones at this URL do not have this key.")
	}
	return slices.DeleteFunc(records, hasOtherKey), nil
}

// adoptPendingRecord reports whether the interrupted backup can continue, and keeps it full if it was.
func (c *creation) adoptPendingRecord(ctx context.Context, r record) bool {
	var pending pendingRecord
	err := c.chain.readValue(ctx, r.object, &pending)
	if errors.Is(err, ErrCorrupt) || c.options.IsFull && pending.ParentID != "" {
		return false
	}
	// After any other error the record may lack the base's layers, but the final check covers them.
	c.options.IsFull = c.options.IsFull || err == nil && pending.ParentID == ""
	return true
}

func (c *creation) deleteAbandonedBackups(
	ctx context.Context, records recordList, isContinuable map[string]bool,
) (err error) {
	hasUnusedLayers := false
	for _, r := range records {
		switch {
		case r.kind != kindPending:
		case records.findRecord(r.backupID, kindManifest) != nil:
			err = errors.Join(err, c.chain.deleteWorkingObjects(ctx, r.backupID))
		case !isContinuable[r.backupID]:
			err, hasUnusedLayers = errors.Join(err, c.store.DeleteObject(ctx, r.object)), true
		}
	}
	if hasUnusedLayers && err == nil {
		_, err = c.chain.deleteUnusedLayers(ctx)
	}
	return err
}

// deleteSnapshot only reports a failure, since the next backup repeats the deletion.
func (c *creation) deleteSnapshot(ctx context.Context, snapshot groupSnapshot) {
	_, err := c.cluster.DeleteSnapshot(ctx, &epochvolv1.DeleteSnapshotRequest{
		Target: epochvolv1.VolumeTargetPrefix + snapshot[0].Volume, Name: snapshot[0].Name, Id: snapshot[0].Id,
	})
	if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
		c.ReportNotice("The deletion of the unneeded snapshot %s is unfinished: %v", snapshot[0].Name, err)
	}
}

// waitUntilReadable waits until another region holds the snapshot, and the owner's copy is compared.
func (c *creation) waitUntilReadable(
	ctx context.Context, snapshotID uint64,
) (*epochvolv1.ClaimBackupResponse, groupSnapshot, error) {
	for startTime := time.Now(); ; {
		group, err := c.renewClaim(ctx)
		if err != nil {
			return nil, nil, err
		}
		snapshot := findGroupSnapshot(group, snapshotID)
		reason := "no other region holds it"
		switch {
		case len(snapshot) == 0:
			return nil, nil, errSnapshotRemoved
		case snapshot[0].IsUncompared:
			reason = "since a failover, the owner's copy has not been compared with the former owner's"
		case snapshot[0].IsReady:
			return group, snapshot, nil
		}
		if timeout := c.options.WaitTimeout; timeout > 0 && time.Since(startTime) > timeout {
			return nil, nil, fmt.Errorf("snapshot %s is not readable after %s: %s; see `epochvol status`",
				snapshot[0].Name, timeout, reason)
		}
		if !clock.SleepFor(ctx, min(snapshotPollInterval+time.Since(startTime)/10, claimRenewalInterval)) {
			return nil, nil, context.Cause(ctx)
		}
	}
}

// storeSnapshot backs the snapshot up, and then deletes base, which may be nil. isNew means
// that no earlier attempt has used the snapshot.
func (c *creation) storeSnapshot(
	ctx context.Context, snapshotID uint64, base groupSnapshot, isNew bool,
) (*Summary, error) {
	group, snapshot, err := c.waitUntilReadable(ctx, snapshotID)
	if err != nil {
		return nil, err
	}
	u := &upload{
		chain: c.chain, reportNotice: c.ReportNotice,
		summary: describeGroup(group, snapshot), readers: map[string]volumeReader{},
	}
	u.checkSource = func(ctx context.Context) error {
		_, _, err := c.waitUntilReadable(ctx, snapshotID)
		return err
	}
	parent, err := c.readParent(ctx, base, u.summary.Tenant)
	if err != nil {
		return nil, err
	}
	checkConnection := func(ctx context.Context) error {
		u.window.clearSamples()
		return u.checkSource(ctx)
	}
	sourceContext, closeSources := context.WithCancel(ctx)
	for index, volume := range u.summary.Volumes {
		source := newSnapshotSource(c.cluster, snapshot[index], base.findVolume(volume.Name), checkConnection)
		u.readers[volume.ID] = source
		context.AfterFunc(sourceContext, source.Close)
	}
	err = u.storeSnapshot(sourceContext, parent)
	closeSources()
	// With an unreadable block, every later backup would fail while it finishes this one.
	if errors.Is(err, client.ErrIO) || isNew && !u.isAnnounced && ctx.Err() == nil {
		c.deleteSnapshot(ctx, snapshot)
	}
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	if base != nil {
		c.deleteSnapshot(ctx, base)
	}
	return &u.summary, nil
}

// readParent returns the manifest of base, or nil if the backup must be full.
func (c *creation) readParent(ctx context.Context, base groupSnapshot, tenant string) (*manifest, error) {
	if base == nil || c.options.IsFull {
		return nil, nil
	}
	records, err := c.chain.listRecords(ctx)
	r := records.findRecord(base.getBackupID(), kindManifest)
	if err != nil || r == nil {
		return nil, err
	}
	parent, err := c.chain.readManifest(ctx, *r)
	switch {
	case errors.Is(err, ErrCorrupt) || errors.Is(err, ErrNotFound):
		c.ReportNotice("This backup is full, because the previous one is unreadable: %v", err)
		return nil, nil
	case err == nil && parent.Tenant != tenant:
		return nil, nil
	}
	return parent, err
}

// describeGroup returns a summary whose volumes have the order of snapshot.
func describeGroup(group *epochvolv1.ClaimBackupResponse, snapshot groupSnapshot) Summary {
	first := group.Volumes[0]
	summary := Summary{
		ID: snapshot.getBackupID(), CreateTime: snapshot[0].CreateTime.AsTime(), Sequence: snapshot[0].Sequence,
		ClusterID: group.ClusterId, Group: first.Group, Tenant: first.Tenant, HomeRegion: first.HomeRegion,
		LocalCopies: first.LocalCopies, RemoteCopies: first.RemoteCopies,
	}
	if tenant := group.Tenant; tenant != nil {
		summary.TenantSettings = &TenantSettings{tenant.QuotaBytes, tenant.MaxIops, tenant.MaxBandwidthBytes}
	}
	for _, entry := range snapshot {
		source := group.Volumes[slices.IndexFunc(group.Volumes, func(v *epochvolv1.Volume) bool {
			return v.Name == entry.Volume
		})]
		volume := Volume{ID: source.Id, Name: source.Name, SizeBytes: int64(entry.SizeBytes), Mode: source.Mode}
		if source.HasOwnMaxIops {
			volume.MaxIOPS = &source.MaxIops
		}
		if source.HasOwnMaxBandwidth {
			volume.MaxBandwidthBytes = &source.MaxBandwidthBytes
		}
		summary.Volumes = append(summary.Volumes, volume)
	}
	return summary
}
