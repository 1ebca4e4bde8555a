package replication

import (
	"slices"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// Sequence 1 of a clone writes a snapshot of its source. A node that holds that snapshot attaches
// it as the base of its replica, which is then complete at once. Any other follower has an ordinary
// hole. The store keeps the base until transfer/base_fill.go has copied it, whatever happens to the
// source.

// attachBase gives a replica that lacks sequence 1 of a pending clone its base, if the node has
// that. It reports whether it has. The caller must reconcile the holes.
func (g *group) attachBase() bool {
	e, record := g.engine, g.metadata.Record
	if !g.needsBase() {
		return false
	}
	if !slices.Contains(e.pendingClones, g) {
		e.pendingClones = append(e.pendingClones, g)
	}
	clone := record.PendingClone
	source, sequence := e.groups[store.GroupID(clone.SourceGroupId)], store.Sequence(clone.SnapshotSequence)
	if !source.holdsCloneBase(clone) || g.isSealed() || g.transfer.IsFetching() {
		return false
	}
	if !g.isRecordedOwner() && source.transfer.GetDamage() != nil {
		return false // A backfill reads and repairs each block. A base would inherit the placeholders unlisted.
	}
	if source.owner == nil && !source.isSealed() {
		source.raiseHorizon(sequence) // A recorded snapshot is confirmed.
	}
	if source.horizon < sequence {
		return false
	}
	var volumes []store.VolumeID
	for _, volume := range record.Volumes {
		volumes = append(volumes, store.VolumeID(volume.Id))
	}
	g.metadata.BaseFill = nil
	g.saveMetadata() // No crash may leave the base without a record, or with the progress of an earlier one.
	if err := e.store.AttachBase(g.id, source.id, sequence, volumes); err != nil {
		e.logger.Debug("the node cannot attach the base of a clone", "group", g.id, "error", err)
		return false
	}
	g.changeCount++
	g.reloadRanges()
	g.transfer.ResumeBaseFill()
	g.scheduleConfirmation()
	if g.mirror != nil {
		e.scheduleMirrorCommit() // Its confirmation starts no commit.
	}
	return true
}

// needsBase reports whether the replica is to hold a full copy of a pending clone, and lacks its
// first sequence.
func (g *group) needsBase() bool {
	record := g.metadata.Record
	if record.GetPendingClone() == nil || g.metadata.OptionalCopy != nil {
		return false
	}
	return (g.isRecordedOwner() || g.holdsRemoteCopy() || g.holdsMirrorCopy()) && g.getCompleteEnd() < store.BaseSequence
}

func (g *group) isRecordedOwner() bool {
	owner := g.metadata.Record.Owner
	return owner.Node == g.engine.options.NodeName && owner.StoreId == g.engine.identity.StoreId
}

// holdsCloneBase reports whether the replica, which may be nil, has every block of the snapshot of
// clone.
func (g *group) holdsCloneBase(clone *wire.PendingClone) bool {
	switch sequence := store.Sequence(clone.SnapshotSequence); {
	case g == nil || g.metadata.Record == nil || g.metadata.UndoneDeletions != nil:
		return false
	case g.metadata.Record.Epoch < clone.SourceEpoch:
		return false // A later epoch may have cut the marker, and logged it again with the same sequence.
	case g.metadata.CopiedRecordVersion > g.getLastVersionWithSnapshot(clone):
		return false // The node that supplied the replica may have deleted the snapshot.
	case slices.Contains(clone.ExcludedNodes, g.engine.options.NodeName):
		return false
	default:
		return g.findSnapshotPin(clone.SnapshotId) == sequence && g.getCompleteEnd() >= sequence
	}
}

// getLastVersionWithSnapshot returns the highest version of the source's record that is known to
// list the snapshot of clone.
func (g *group) getLastVersionWithSnapshot(clone *wire.PendingClone) uint64 {
	if record := g.metadata.Record; record.FindSnapshotByID(clone.SnapshotId) != nil {
		return max(record.Version, clone.SourceVersion)
	}
	return clone.SourceVersion
}

// attachLateBases ends the backfill of each pending clone whose source has caught up on this node.
func (e *Engine) attachLateBases() {
	e.pendingClones = slices.DeleteFunc(e.pendingClones, func(g *group) bool { return !g.needsBase() })
	for _, g := range e.pendingClones {
		if g.membership != nil && g.attachBase() {
			g.reconcileHoles()
			g.saveMetadata()
		}
	}
}

// sortClonesFirst returns records with the pending clones first. The later record of a source may
// have deleted the snapshot.
func sortClonesFirst(records []*wire.GroupRecord) []*wire.GroupRecord {
	var clones, others []*wire.GroupRecord
	for _, record := range records {
		if record.PendingClone != nil {
			clones = append(clones, record)
		} else {
			others = append(others, record)
		}
	}
	return append(clones, others...)
}

// addBaseBytes raises the size of each volume to that of its base, and returns the sum of all
// sizes. It runs outside the loop.
func (e *Engine) addBaseBytes(id store.GroupID, volumeBytes map[store.VolumeID]uint64) (totalBytes uint64, err error) {
	baseBytes, err := e.store.EstimateBaseVolumeBytes(id)
	for volume, sizeBytes := range baseBytes {
		volumeBytes[volume] = max(volumeBytes[volume], sizeBytes)
	}
	for _, sizeBytes := range volumeBytes {
		totalBytes += sizeBytes
	}
	return totalBytes, err
}
