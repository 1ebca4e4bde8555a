package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication/transfer"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// reconcileHoles follows a change of the replica's ranges or role.
func (g *group) reconcileHoles() {
	g.transfer.ReconcileHoles(g.holdsRemoteCopy() || g.holdsMirrorCopy())
	g.reconcileOptionalCopy()
}

// transferReplica implements transfer.Replica.
type transferReplica struct{ *group }

func (r transferReplica) GetMetadata() *wire.ReplicaMetadata      { return r.metadata }
func (r transferReplica) IsVolumeDeleted(id store.VolumeID) bool  { return r.isVolumeDeleted(id) }
func (r transferReplica) SaveMetadata()                           { r.saveMetadata() }
func (r transferReplica) AppendRecord(record *store.Record)       { r.appendRecord(record) }
func (r transferReplica) BeginRange(position store.Sequence)      { r.beginRange(position) }
func (r transferReplica) AddRange(added store.Range)              { r.addRange(added) }
func (r transferReplica) RaiseHorizon(horizon store.Sequence)     { r.raiseHorizon(horizon) }
func (r transferReplica) ReconcileHoles()                         { r.reconcileHoles() }
func (r transferReplica) ScheduleConfirmation()                   { r.scheduleConfirmation() }
func (r transferReplica) ScheduleMirrorCommit()                   { r.engine.scheduleMirrorCommit() }
func (r transferReplica) StoreMirrorTail()                        { r.storeMirrorTail() }
func (r transferReplica) GetMaxPieceBytes() int                   { return r.getMaxPieceBytes() }
func (r transferReplica) IsOwnerSuspected(now time.Duration) bool { return r.isOwnerSuspected(now) }
func (r transferReplica) ListPins() []store.Sequence              { return r.listPins() }
func (r transferReplica) CanUnpinRanges() bool                    { return r.canDiscard(discardRangeStates) }

func (r transferReplica) GetState() transfer.ReplicaState {
	hasOwnerSession := r.inbound.receiver != nil && !r.inbound.receiver.link.isClosed
	return transfer.ReplicaState{
		End: r.end, Horizon: r.horizon, ChangeCount: r.changeCount, IsSealed: r.isSealed(),
		IsOwner: r.owner != nil, IsStandby: r.isStandby(), IsMirror: r.mirror != nil,
		HasOwnerSession: hasOwnerSession, IsReceivingLog: hasOwnerSession && r.inbound.isFlowing,
	}
}

func (r transferReplica) GetKnownProtection() wire.Protection {
	if standby := r.owner.standby; standby == nil || !standby.hasConfirmation {
		return wire.Protection_PROTECTION_UNKNOWN
	}
	now := r.engine.getTime()
	if !r.owner.areStandbyHolesReachable(now) {
		return wire.Protection_PROTECTION_EXPOSED
	}
	return r.owner.getProtection(now)
}

func (r transferReplica) CanStoreRecord(record *store.Record) bool {
	return r.canStoreRecord(record)
}

func (r transferReplica) GetScanHorizon(end store.Sequence) store.Sequence {
	return r.getScanHorizon(end)
}

func (r transferReplica) GetTailRecords(span store.Range, maxBytes int) []*store.Record {
	return r.mirror.getRecords(span.Start, span.End, maxBytes)
}

func (r transferReplica) FindTailBlock(block store.Cursor, sequence store.Sequence) ([]byte, bool) {
	if r.mirror == nil || sequence <= r.mirror.start || sequence > r.mirror.getEnd() {
		return nil, false
	}
	for _, record := range r.mirror.getRecords(sequence-1, sequence, 1) {
		data := findBlockData(record, blockAddress{block.Volume, block.Block})
		// A placeholder does not have a checksum of the record.
		if data != nil && slices.Contains(record.Checksums, store.ComputeChecksum(data)) {
			return data, true
		}
	}
	return nil, true
}

func (r transferReplica) ReadArchive(
	task *eventloop.Task, newEpoch uint64, after store.Sequence, maxBytes int,
) ([]*store.Record, error) {
	return r.readArchive(task, newEpoch, after, maxBytes)
}

func (r transferReplica) PinSnapshot(snapshotID uint64, sequence store.Sequence) {
	r.pinSnapshot(snapshotID, sequence)
}

func (r transferReplica) AddPin(sequence store.Sequence, expiry time.Duration) (*transfer.Pin, error) {
	pin := newTemporaryPin(sequence, expiry)
	return &pin.Pin, r.addTemporaryPin(pin)
}

func (r transferReplica) FindPin(isMatch func(*transfer.Pin) bool) *transfer.Pin {
	for _, pin := range r.temporaryPins {
		if pin.drillID == 0 && isMatch(&pin.Pin) {
			return &pin.Pin
		}
	}
	return nil
}

func (r transferReplica) RemovePin(pin *transfer.Pin) {
	r.removeTemporaryPin(r.findTemporaryPin(func(held *temporaryPin) bool { return &held.Pin == pin }))
}

func (r transferReplica) RemovePinsInside(span store.Range) {
	r.temporaryPins = slices.DeleteFunc(r.temporaryPins, func(pin *temporaryPin) bool {
		return span.Start < pin.Sequence && pin.Sequence < span.End
	})
	r.applyPins()
	r.closeInvalidHandles()
}

func (r transferReplica) PlanVerification(task *eventloop.Task, coversAllCopies bool) *transfer.VerificationPlan {
	e := r.engine
	// A standby that answers and is behind, as after a burst, needs a moment to catch up.
	isBehind := func(now time.Duration) bool {
		return r.owner != nil && r.owner.standby.isResponsive(now) && !r.owner.standby.isCurrent(now)
	}
	for deadline := e.getTime() + LossWindow; isBehind(e.getTime()) && e.getTime() < deadline; {
		task.SleepFor(tickInterval)
	}
	o, now := r.owner, e.getTime()
	if o == nil || o.isLoading {
		return nil
	}
	// The loss window bounds the standby's delay only up to the last acknowledged write.
	plan := &transfer.VerificationPlan{Sequence: max(o.acknowledged, o.confirmed)}
	plan.IsStandbyOmitted = !o.standby.isComplete() || !o.standby.isFlowing() || !o.standby.isCurrent(now)
	if !plan.IsStandbyOmitted {
		plan.Followers = append(plan.Followers, transferFollower{o.standby})
	}
	if s := o.witness; coversAllCopies && s.isFullWitness() && s.hasCopy() && s.isFlowing() && s.isCurrent(now) {
		plan.Followers, plan.WitnessNode = append(plan.Followers, transferFollower{s}), s.peer.name
	}
	if coversAllCopies && o.mirror.isCurrent(now) && o.mirror.isFlowing() && o.mirror.isMirrorComplete {
		plan.Followers, plan.MirrorNode = append(plan.Followers, transferFollower{o.mirror}), o.mirror.peer.name
	}
	// A learner at the destination of a move becomes the mirror there.
	isMoving := r.metadata.Record.TargetRegion != ""
	if s := o.findCopyingLearner(); coversAllCopies && isMoving && s.isCurrent(now) && s.hasCopy() && s.isFlowing() {
		plan.Followers, plan.LearnerNode = append(plan.Followers, transferFollower{s}), s.peer.name
	}
	return plan
}

// transferFollower implements transfer.Follower.
type transferFollower struct{ *stream }

func (f transferFollower) GetNodeName() string                     { return f.peer.name }
func (f transferFollower) SendCommand(command *wire.StreamCommand) { f.sendCommand(command) }
func (f transferFollower) IsClosed() bool                          { return f.isClosed }

func (f transferFollower) ResetReplica() {
	if !f.isAwaitedForRepair() {
		f.requestReset()
	}
}
