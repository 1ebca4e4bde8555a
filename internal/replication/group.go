package replication

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/replication/transfer"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// group is a node's replica of one group, in any role.
type group struct {
	engine *Engine
	id     store.GroupID
	// metadata.Record is nil if the group remains only to deliver its seals.
	metadata *wire.ReplicaMetadata
	summary  recordSummary
	// end and horizon repeat the store's values, for the hot path.
	end, horizon store.Sequence
	// changeCount is incremented whenever work in progress on the replica becomes invalid.
	changeCount uint64
	// leaseExpiry is when every lease that this node granted without the seal has expired.
	leaseExpiry time.Duration
	// sealedVersion is that of the last record whose deletions this process has sealed.
	sealedVersion uint64
	endProof      endProof
	// epochQuorumID is the last rebuilt quorum that is known to have the record's epoch, or 0.
	epochQuorumID uint64

	// owner is not nil while this process serves the group.
	owner *owner
	// replyMark is that of the last owner in this process, or of the last whose mirror it was.
	replyMark replyMark
	arrivals  []arrival
	tail      groupTail
	// membership is the record's entry for this store, if it is a counted follower or a learner.
	membership   *wire.Follower
	inbound      inboundStream
	mirror       *mirrorTail
	mirrorCopy   mirrorCopy
	transfer     *transfer.Group
	witnessRelay witnessRelay
	size         sizeEstimate
	growth       groupGrowth

	isCopyingArchive bool

	temporaryPins []*temporaryPin
	handles       handleSet
	limiters      []*volumeLimiter
	readFlow      groupFlow[queuedRead]
	// publishedTenant is summary.tenant, for other goroutines.
	publishedTenant atomic.Pointer[string]
}

func (e *Engine) newGroup(id store.GroupID) *group {
	g := &group{engine: e, id: id, metadata: &wire.ReplicaMetadata{}}
	g.transfer = e.transfers.NewGroup(id, transferReplica{g})
	return g
}

func (e *Engine) loadGroup(id store.GroupID) error {
	g := e.newGroup(id)
	g.leaseExpiry = e.startTime + leaseWait
	if err := proto.Unmarshal(e.store.GetReplica(id).Metadata, g.metadata); err != nil {
		return fmt.Errorf("decode metadata of group %x: %w: %w", id, store.ErrInconsistent, err)
	}
	e.groups[id] = g
	g.setRecord(g.metadata.Record)
	if record := g.metadata.Record; record != nil {
		record.Revision = 0 // The first assignment decides whether the record still names this node.
	}
	for _, seal := range g.metadata.PendingSeals {
		e.getPeer(seal.OwnerNode).addSeal(g, seal)
	}
	g.reloadRanges()
	g.loadGrowth()
	g.offerStoredTail()
	g.transfer.ResumeRepairs()
	g.transfer.ResumeBaseFill()
	return nil // A start mutates nothing, or it could advance the position of a restored store until that looks current.
}

func (g *group) getEpoch() store.Epoch { return g.summary.epoch }

func (g *group) isSealed() bool { return store.Epoch(g.metadata.SealedEpoch) >= g.getEpoch() }

func (g *group) isStandby() bool {
	return g.membership != nil && g.membership.Role == wire.Role_ROLE_STANDBY
}

// maxSavedHoleCount keeps the metadata within the store's limit. After a restart, reconcileHoles
// finds the other holes between the ranges, and they are scanned again.
const maxSavedHoleCount = 1024

func (g *group) saveMetadata() {
	holes := g.metadata.Holes
	g.metadata.Holes = holes[:min(len(holes), maxSavedHoleCount)]
	g.engine.store.SetMetadata(g.id, wire.MarshalMessage(g.metadata))
	g.metadata.Holes = holes
}

func (g *group) getRanges() []store.Range { return g.engine.store.GetReplica(g.id).Ranges }

// getCompleteEnd returns the end of the range that starts at 0.
func (g *group) getCompleteEnd() store.Sequence { return g.getRanges()[0].End }

func (g *group) reloadRanges() {
	replica := g.engine.store.GetReplica(g.id)
	g.end = replica.Ranges[len(replica.Ranges)-1].End
	g.horizon = replica.Horizon
	g.activateMirror()
}

func (g *group) raiseHorizon(horizon store.Sequence) {
	if horizon = min(horizon, g.end); horizon > g.horizon {
		g.horizon = horizon
		g.engine.store.SetHorizon(g.id, horizon)
	}
}

func (g *group) addRange(r store.Range) {
	g.engine.store.AddRange(g.id, r)
	g.reloadRanges()
}

func (g *group) isVolumeDeleted(volume store.VolumeID) bool {
	if !g.summary.hasDeletedVolume {
		return false
	}
	record := g.metadata.Record
	return uint32(volume) <= record.LastVolumeId && record.FindVolumeByID(uint32(volume)) == nil
}

// appendRecord adds the next record to the replica.
func (g *group) appendRecord(record *store.Record) {
	if record.Kind == store.KindMarker {
		g.pinSnapshot(record.Offset, record.Sequence)
	} else if g.isVolumeDeleted(record.Volume) {
		record = &store.Record{Sequence: record.Sequence, Epoch: record.Epoch, Kind: store.KindMarker, UnixNanoseconds: record.UnixNanoseconds}
	}
	g.transfer.NotePlaceholders(record)
	g.engine.store.AppendRecord(g.id, record)
	g.countLoggedBytes(len(record.Data))
	g.engine.recordClientActivity()
	g.end = record.Sequence
}

// adoptRecord applies a committed record, from any source. It returns the group, or nil if
// the node knows that the record no longer names it, or a rebuild has fenced its epoch.
func (e *Engine) adoptRecord(record *wire.GroupRecord) *group {
	if e.isEpochFenced(record) {
		return nil
	}
	id := store.GroupID(record.Id)
	g := e.groups[id]
	if g == nil || g.metadata.Record == nil {
		if record.Revision <= e.revision {
			return nil
		}
		g.relistGroup(record)
		if g.isUnlisted() {
			return nil
		}
		if g == nil {
			g = e.newGroup(id)
			e.groups[id] = g
		}
	}
	previous := g.metadata.Record
	if record.Epoch < previous.GetEpoch() || record.Version < previous.GetVersion() ||
		record.Version == previous.GetVersion() && record.Revision <= previous.GetRevision() {
		return g
	}
	if record.Epoch > previous.GetEpoch() {
		g.stopOwner()
		g.inbound, g.epochQuorumID = inboundStream{}, 0
		g.changeCount++
		g.endProof = endProof{isProven: e.IsReady()}
		g.retainMirrorTail(record)
		g.cutToHistory(store.Epoch(previous.GetEpoch()), record)
	}
	g.applyUndoneDeletions(record)
	g.updateUsedIDs(record)
	g.setRecord(record)
	g.applyCatalog(previous)
	g.applyRole()
	if record.Epoch > previous.GetEpoch() {
		g.dropAbandonedFetch()
	}
	g.synchronizeFormerOwner(previous)
	g.synchronizeAtEpochStart(previous)
	g.activateMirror()
	e.roleIndex = nil
	g.saveMetadata()
	g.applySettings()
	e.stateChanged.NotifyWaiters()
	return g
}

// cutToHistory removes every write that an epoch after adoptedEpoch did not inherit. Forks can
// decrease, so each one counts. The old owner of a failover and its mirror save what they cut for the report.
func (g *group) cutToHistory(adoptedEpoch store.Epoch, record *wire.GroupRecord) {
	if store.Epoch(record.History[0].Epoch) > adoptedEpoch+1 {
		g.cutAfter(0, 0) // The forks in between are no longer known.
	}
	for _, entry := range record.History {
		if store.Epoch(entry.Epoch) <= adoptedEpoch {
			continue
		}
		var archive store.Epoch
		if report := record.FindReport(entry.Epoch); report.GetIsLossPossible() && report.OldOwner.Node == g.engine.options.NodeName {
			archive = store.Epoch(entry.Epoch)
			g.recordOwnerCut(report, findForgottenFork(g.metadata.Record, record))
		} else if g.engine.holdsMirrorArchive(report) {
			archive = store.Epoch(entry.Epoch)
		}
		g.cutAfter(store.Sequence(entry.Fork), archive)
	}
	// This cut archives nothing, so it must follow those that do.
	isAdopted := func(entry *wire.EpochEntry) bool { return store.Epoch(entry.Epoch) == adoptedEpoch }
	if store.Epoch(record.History[0].Epoch) < adoptedEpoch && !slices.ContainsFunc(record.History, isAdopted) {
		g.cutAfter(0, 0) // A forced rebuild has forgotten adoptedEpoch, whose sequences now belong to other writes.
	}
}

func (g *group) cutAfter(fork store.Sequence, archive store.Epoch) {
	g.metadata.Pins = slices.DeleteFunc(g.metadata.Pins, func(pin *wire.SnapshotPin) bool { return store.Sequence(pin.Sequence) > fork })
	g.temporaryPins = slices.DeleteFunc(g.temporaryPins, func(pin *temporaryPin) bool { return pin.Sequence > fork })
	if fork < g.horizon && archive != 0 {
		if g.metadata.CutHorizons == nil {
			g.metadata.CutHorizons = map[uint64]uint64{}
		}
		g.metadata.CutHorizons[uint64(archive)] = uint64(g.horizon)
	}
	if fork < g.horizon || slices.ContainsFunc(g.metadata.Holes, func(hole *wire.Hole) bool { return store.Sequence(hole.RequiredEnd) > fork }) {
		// Only a forced promotion goes below `confirmed`. What was scanned may then lack versions that are needed again.
		g.metadata.Holes, g.temporaryPins = nil, nil
		g.saveMetadata()
	}
	if g.mirror != nil {
		g.mirror.cutAfter(fork)
	}
	if fork < g.end {
		g.engine.store.CutReplica(g.id, fork, archive)
		g.reloadRanges()
	}
}

// applyCatalog applies the record's volumes, snapshots and reports.
func (g *group) applyCatalog(previous *wire.GroupRecord) {
	e, record := g.engine, g.metadata.Record
	g.unregisterVolumes(previous)
	for _, volume := range record.Volumes {
		e.store.RestoreVolume(g.id, store.VolumeID(volume.Id)) // A forced rebuild can undo a deletion.
		// A name that was deleted and created again belongs to the later generation.
		if other := e.groupsByVolume[volume.Name]; other == nil || other.metadata.Record.FindVolume(volume.Name).Generation < volume.Generation {
			e.groupsByVolume[volume.Name] = g
		}
	}
	// The store can hold volumes that `previous` did not list yet, since the log may outrun the records.
	for id := uint32(1); id <= record.LastVolumeId; id++ {
		if record.FindVolumeByID(id) == nil && (id > previous.GetLastVolumeId() || previous.FindVolumeByID(id) != nil) {
			e.store.DeleteVolume(g.id, store.VolumeID(id))
		}
	}
	for _, report := range previous.GetReports() {
		current := record.FindReport(report.NewEpoch)
		if current == nil {
			g.deleteArchive(report)
		} else if e.isArchiveCopyObsolete(report, current) {
			g.deleteArchiveCopy(report.NewEpoch)
		}
		if e.holdsMirrorArchive(report) && !e.holdsMirrorArchive(current) {
			e.store.DeleteArchive(g.id, store.Epoch(report.NewEpoch))
		}
	}
	g.applySnapshots()
}

func (g *group) unregisterVolumes(record *wire.GroupRecord) {
	for _, volume := range record.GetVolumes() {
		if g.engine.groupsByVolume[volume.Name] == g {
			delete(g.engine.groupsByVolume, volume.Name)
		}
	}
}

// isNamedOwner reports whether the record's epoch belongs to this process.
func (g *group) isNamedOwner() bool { return g.engine.isOwnerIn(g.metadata.Record) }

// isOwnerIn accepts a nil record.
func (e *Engine) isOwnerIn(record *wire.GroupRecord) bool {
	identity := e.identity
	return record.GetOwner().GetNode() == identity.NodeName && record.Owner.StoreId == identity.StoreId &&
		record.OwnerIncarnation == identity.Incarnation
}

// applyRole starts, changes or ends the node's role in the group, as the record says.
func (g *group) applyRole() {
	e, record := g.engine, g.metadata.Record
	entry := record.FindFollower(e.options.NodeName)
	membership := entry
	if entry.GetState() != wire.FollowerState_FOLLOWER_STATE_COUNTED && entry != record.FindLearner(entry.GetRole()) || entry.GetMember().GetStoreId() != e.identity.StoreId {
		membership = nil
	}
	if membership.GetNumber() != g.membership.GetNumber() {
		g.inbound = inboundStream{}
	}
	if membership.GetNumber() != g.membership.GetNumber() || membership.GetRole() != g.membership.GetRole() {
		g.changeCount++
	}
	g.membership = membership
	switch {
	case membership.GetRole() != wire.Role_ROLE_MIRROR:
		g.releaseMirrorTail()
	case g.mirror == nil:
		// The owner's gate for an earlier membership no longer applies.
		g.mirror, g.tail.heldReport = &mirrorTail{nodeBytes: &e.mirrors.tailBytes}, nil
	default:
		g.scheduleConfirmation() // The record decides whether the mirror holds a copy.
	}
	if permit := g.findOrderedDiscard(); permit != nil && g.end > 0 {
		permit.discardData()
	}
	g.attachBase()
	g.reconcileHoles()

	if e.sealedOwnerEpochs[g.id] < g.getEpoch() {
		delete(e.sealedOwnerEpochs, g.id)
	}
	switch {
	case g.owner != nil:
		g.owner.applyRecord()
	case !g.isNamedOwner() || g.isSealed() || e.sealedOwnerEpochs[g.id] != 0 || e.isStopped:
	case g.getCompleteEnd() != store.Sequence(record.GetFork()) || g.end != store.Sequence(record.GetFork()):
		e.logger.Error("the replica does not end at the fork; the group needs another recovery",
			"group", g.id, "epoch", record.Epoch, "fork", record.GetFork(), "ranges", g.getRanges())
	default:
		g.startOwner()
	}
}

// dropRecord ends the node's role in the group, and closes its handles.
func (g *group) dropRecord() {
	g.engine.roleIndex = nil
	g.stopOwner()
	g.unregisterVolumes(g.metadata.Record)
	g.setRecord(nil)
	g.closeUnusedReadFlow()
	g.releaseMirrorTail()
	g.membership, g.inbound, g.temporaryPins = nil, inboundStream{}, nil
	g.changeCount++
	g.closeInvalidHandles()
}

// removeGroup deletes the replica of a group whose record no longer names this node. Its seals remain.
func (e *Engine) removeGroup(g *group) {
	g.dropRecord()
	for _, newEpoch := range slices.Sorted(maps.Keys(g.metadata.ArchiveCopies)) {
		g.deleteArchiveCopy(newEpoch)
	}
	g.metadata = &wire.ReplicaMetadata{SealedEpoch: g.metadata.SealedEpoch, PendingSeals: g.metadata.PendingSeals}
	g.horizon = 0
	g.end = 0
	delete(e.sealedOwnerEpochs, g.id)
	delete(e.sealedCatalogs, g.id)
	if len(g.metadata.PendingSeals) == 0 {
		e.store.DeleteReplica(g.id)
		delete(e.groups, g.id)
		return
	}
	// The seals must survive a crash between any two mutations, which rules out DeleteReplica.
	e.store.CutReplica(g.id, 0, 0)
	for _, archive := range e.store.GetReplica(g.id).Archives {
		e.store.DeleteArchive(g.id, archive.Epoch)
	}
	g.applyPins()
	g.saveMetadata()
}
