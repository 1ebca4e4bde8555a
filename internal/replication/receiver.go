package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/replication/transfer"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// receiver applies the log batches of one session from an owner, and confirms them once they are durable.
type receiver struct {
	engine *Engine
	link   *link
	// held are the batches that wait for the store or the commit. The sender's window bounds them.
	held          queue[*Message]
	lastBatchTime time.Duration
	// lastApplyTime is when a batch last left held, or arrived in the empty queue.
	lastApplyTime time.Duration
	// appliedBytes is the sent_bytes of the last applied batch.
	appliedBytes uint64
	// The arrival of the last applied batch, and of the last one that reply describes.
	appliedArrivalTime, replyArrivalTime time.Duration
	// savedBytes is the part of appliedBytes that compression has removed on the wire.
	savedBytes uint64
	// assemblingGroups may have a large record in inbound.partial.
	assemblingGroups []*group
	// fetchingGroups delay their confirmations until they have fetched a tail.
	fetchingGroups []*group
	// heldPrefixes are due in the next reply.
	heldPrefixes []*wire.RecordPrefix
	effects      receivedEffects
	// deferredEpochs holds, by group ID, the epoch of each start that awaits an assignment.
	deferredEpochs map[uint64]uint64
	// pendingBytes is what a remote peer has added to the next commit.
	pendingBytes int
	// changedGroups have a confirmation due.
	changedGroups    []*group
	isAwaitingCommit bool
	// reply describes the state that the running commit makes durable.
	reply wire.LogReply
	// message and kind are the storage of the message around reply.
	message wire.PeerMessage
	kind    wire.PeerMessage_LogReply
	// onLoop is replyFromMemory, bound once.
	onLoop func()
	// rangeBounds is the storage of a confirmation with one range.
	rangeBounds [2]uint64
}

// inboundStream is a follower's end of a stream. A new epoch, a seal and a new membership reset it.
type inboundStream struct {
	receiver *receiver
	// isFlowing is false after a probe, and after the follower has stopped the stream.
	isFlowing, isStopped bool
	isConfirmationDue    bool
	// isStandbyComplete is what the owner has told a mirror or a witness.
	isStandbyComplete bool
	// A standby stores the records through requiredThrough beyond its limit.
	requiredThrough store.Sequence
	// A full store still takes the records through overdueThrough.
	overdueThrough store.Sequence
	// partial is a record whose data is still arriving. It has its own buffer.
	partial *store.Record
	// The buffer of partial has prefixBytes of its data from an earlier session.
	prefixBytes int
}

func (r *receiver) receiveBatch(message *Message) {
	r.lastBatchTime = r.engine.getTime()
	message.arrivalTime = r.lastBatchTime
	r.held.pushBack(message)
	if r.held.count == 1 {
		r.lastApplyTime = r.lastBatchTime
		r.applyHeldBatches()
	}
}

func (r *receiver) applyHeldBatches() {
	e := r.engine
	for r.held.count > 0 && !r.link.isClosed {
		if r.pendingBytes >= maxSharedCommitBytes && e.hasWriters() {
			e.callWhenDurable(r.applyHeldBatches)
			return
		}
		if r.link.peer.isRemote() && !e.takeSpace(len((*r.held.getItem(0)).payload)) {
			e.waitForSpace(r.applyHeldBatches)
			return
		}
		if !r.link.peer.isRemote() && r.mustHoldMirrorBatch() {
			e.scheduler.PostAfter(mirrorHoldPollInterval, r.applyHeldBatches)
			return
		}
		if r.startEffectLookup(*r.held.getItem(0)) {
			return
		}
		message := r.held.popFront()
		r.lastApplyTime = e.getTime()
		logBatch := message.header.GetLogBatch()
		for _, command := range logBatch.Commands {
			r.applyCommand(command)
		}
		for index := range message.fragments {
			r.applyFragment(&message.fragments[index])
		}
		if r.link.peer.isRemote() {
			r.pendingBytes += len(message.payload)
			e.commit.follower.pendingBytes += len(message.payload)
		}
		// A batch's weight differs from the size of its message, so the saving is proportional.
		r.savedBytes += (logBatch.SentBytes - r.appliedBytes) * uint64(message.SavedBytes) / uint64(len(message.buffer.Data))
		r.appliedBytes, r.appliedArrivalTime = logBatch.SentBytes, message.arrivalTime
		r.link.peer.notePosition(r.link.incarnation, message.header)
		messages.ReleaseObject(message)
		r.scheduleReply()
	}
}

func (r *receiver) scheduleReply() {
	e := r.engine
	if r.isAwaitingCommit {
		return
	}
	r.isAwaitingCommit = true
	if r.link.peer.isRemote() {
		e.commit.receivers = append(e.commit.receivers, r)
		e.scheduleWork()
		return
	}
	// A peer in the same region sends only to mirrors, which confirm from memory.
	if r.onLoop == nil {
		r.onLoop = r.replyFromMemory
	}
	e.scheduler.PostCallback(r.onLoop)
}

func (r *receiver) replyFromMemory() {
	r.prepareReply()
	r.sendReply()
}

// findGroup returns the group if its stream of epoch belongs to r.
func (r *receiver) findGroup(id store.GroupID, epoch store.Epoch) *group {
	if g := r.engine.groups[id]; g != nil && g.inbound.receiver == r && g.getEpoch() == epoch {
		return g
	}
	return nil
}

func (r *receiver) applyCommand(command *wire.StreamCommand) {
	switch g := r.findGroup(store.GroupID(command.GroupId), store.Epoch(command.Epoch)); {
	case command.Start != nil:
		r.startStream(command)
	case g == nil:
	case command.IsStandbyComplete != nil:
		g.inbound.isStandbyComplete = *command.IsStandbyComplete
	case command.CompleteCopies != nil:
		g.transfer.SetCompleteCopies(command.CompleteCopies)
	case command.SkippedPrefix != nil:
		g.applySkippedPrefix(command.SkippedPrefix)
	case command.Record != nil:
		r.engine.adoptRecord(command.Record)
	case command.ReleaseThrough != 0:
		released := &wire.SequenceRange{Start: command.ReleaseAfter, End: command.ReleaseThrough}
		isRedundant := g.end <= store.Sequence(released.End) && containsRanges(released, transfer.EncodeRanges(g.getRanges()))
		isExpired := command.ReleaseExpiryNanoseconds != nil && int64(r.engine.getTime()) >= *command.ReleaseExpiryNanoseconds
		if permit := g.requestDiscard(discardReleasedLog); isRedundant && !isExpired && permit != nil {
			permit.discardData()
		}
		g.scheduleConfirmation()
	case command.WitnessBackfill != nil:
		if g.membership.GetLoadRole() == wire.Role_ROLE_WITNESS && g.inbound.isFlowing && !g.isReferenceCopy() {
			g.transfer.StartWitnessBackfill(command.WitnessBackfill)
		}
	case command.IsReset:
		g.resetDivergentCopy()
	case command.PinSequence != nil && g.inbound.isFlowing:
		g.transfer.PinForDigest(store.Sequence(*command.PinSequence))
	}
}

func (r *receiver) applyFragment(fragment *receivedFragment) {
	g := r.findGroup(fragment.group, fragment.epoch)
	if g == nil || !g.inbound.isFlowing {
		return
	}
	g.receiveData(&fragment.record)
	if g.mirror != nil {
		g.recordArrival(fragment.horizon, g.mirror.getEnd())
		g.advanceMirror(fragment.horizon)
		return
	}
	g.raiseHorizon(fragment.horizon)
	if g.summary.hasSynchronousVolume {
		r.engine.commit.follower.hasSynchronousRecord = true
	}
}

func (r *receiver) startStream(command *wire.StreamCommand) {
	start, record := command.Start, command.Start.Record
	if len(record.GetHistory()) == 0 || !r.link.isFromOwner(record) {
		return
	}
	g := r.engine.adoptStreamRecord(start)
	if !g.canFollow(record.Epoch, start.FollowerNumber) {
		r.deferStreamStart(start)
		return
	}
	g.keepInterruptedRecord()
	g.inbound = inboundStream{receiver: r, isFlowing: !start.IsProbe, isStandbyComplete: command.GetIsStandbyComplete()}
	g.transfer.SetCompleteCopies(command.CompleteCopies)
	g.endProof.applyStart(start)
	g.inbound.requiredThrough = store.Sequence(start.RequiredThrough)
	g.inbound.overdueThrough = store.Sequence(start.OverdueThrough)
	position := store.Sequence(start.Position)
	switch {
	case start.IsProbe:
		g.dropInterruptedRecords(store.Sequence(start.GetConfirmed()))
	case g.mirror != nil:
		g.startMirror(start)
	default:
		g.beginRange(position)
	}
	g.scheduleConfirmation()
}

func (l *link) isFromOwner(record *wire.GroupRecord) bool {
	// A rebuilt record has incarnation 0. No process starts to serve from it, so its sender is the owner that served before the rebuild.
	return record.GetOwner().GetNode() == l.peer.name && (record.OwnerIncarnation == l.incarnation || record.OwnerIncarnation == 0)
}

// canFollow reports whether the replica, which may be nil, is the counted follower or learner followerNumber of epoch, and has not sealed it.
func (g *group) canFollow(epoch, followerNumber uint64) bool {
	return g != nil && g.getEpoch() == store.Epoch(epoch) && !g.isSealed() && g.membership != nil && g.membership.Number == followerNumber &&
		g.engine.trustsQuorum(g.epochQuorumID)
}

// beginRange adds an empty range at position, which is confirmed, unless the replica reaches it.
func (g *group) beginRange(position store.Sequence) {
	if position > g.end {
		g.addRange(store.Range{Start: position, End: position})
		g.reconcileHoles()
	}
}

// receiveData takes the start or the continuation of a record, and appends the record once it is whole.
func (g *group) receiveData(piece *store.Record) {
	record, data := g.inbound.partial, piece.Data
	switch {
	case piece.Sequence != 0 && len(data) == len(piece.Checksums)*store.BlockSizeBytes:
		g.inbound.partial = nil
		g.receiveRecord(piece)
		return
	case piece.Sequence != 0 && isLargeRecord(piece) && !g.reserveAssemblyMemory(piece):
		g.stopStream()
		return
	case piece.Sequence != 0:
		buffer := pool.AllocateDirtyBuffer(len(piece.Checksums) * store.BlockSizeBytes)
		record = new(*piece)
		record.Data, record.Buffer, g.inbound.partial = buffer.Data[:0], buffer, record
		g.resumeInterruptedRecord()
	case record == nil:
		return
	}
	record.Data = append(record.Data, data...)
	expectedBytes := len(record.Checksums) * store.BlockSizeBytes
	if len(record.Data) < expectedBytes {
		return
	}
	g.inbound.partial = nil
	if len(record.Data) > expectedBytes || verifyChecksums(record.Data, record.Checksums) != nil {
		g.engine.logger.Error("a record arrived corrupt", "group", g.id, "sequence", record.Sequence)
		g.stopStream()
		return
	}
	g.receiveRecord(record)
	record.Buffer.ReleaseBuffer()
}

func (g *group) receiveRecord(record *store.Record) {
	end := g.end
	if g.mirror != nil {
		end = g.mirror.getEnd()
	}
	switch {
	case record.Sequence <= end: // Sent again after a restart of the stream.
	case record.Sequence > end+1:
		g.stopStream()
	case g.mirror != nil:
		g.receiveMirrorRecord(record)
	case !g.canStoreRecord(record):
		g.stopStream()
	default:
		g.appendRecord(record)
	}
	g.scheduleConfirmation()
}

func (g *group) stopStream() {
	g.inbound.isFlowing, g.inbound.isStopped, g.inbound.partial = false, true, nil
	g.scheduleConfirmation()
}

func (g *group) scheduleConfirmation() {
	if r := g.inbound.receiver; r != nil && !g.inbound.isConfirmationDue {
		g.inbound.isConfirmationDue = true
		r.changedGroups = append(r.changedGroups, g)
		r.scheduleReply()
	}
}

// prepareReply describes the changed replicas. It is called just before the commit that makes them durable.
func (r *receiver) prepareReply() {
	r.isAwaitingCommit, r.pendingBytes, r.replyArrivalTime = false, 0, r.appliedArrivalTime
	r.reply = wire.LogReply{
		ReceivedBytes: r.appliedBytes, SavedBytes: r.savedBytes, Space: r.engine.describeSpace(),
		Confirmations: r.reply.Confirmations[:0],
	}
	r.reply.HeldPrefixes, r.heldPrefixes = r.heldPrefixes, nil
	for _, g := range r.changedGroups {
		if g.inbound.receiver != r || !g.inbound.isConfirmationDue {
			continue
		}
		if g.transfer.IsFetchingInheritedLog() { // The new owner would send the same records.
			g.inbound.isConfirmationDue, r.fetchingGroups = false, append(r.fetchingGroups, g)
			continue
		}
		confirmation := wire.Confirmation{
			GroupID: uint64(g.id), Epoch: uint64(g.getEpoch()), FollowerNumber: g.membership.Number, IsStopped: g.inbound.isStopped,
			RangeBounds: r.rangeBounds[:0],
		}
		g.inbound.isConfirmationDue, g.inbound.isStopped = false, false
		switch {
		case g.mirror != nil:
			confirmation.RangeBounds = append(confirmation.RangeBounds, uint64(g.mirror.start), uint64(g.mirror.getEnd()))
			confirmation.IsMirrorSynchronized = g.isMirrorSynchronized()
			confirmation.IsMirrorComplete, confirmation.Backfill = g.isMirrorComplete(), g.getMirrorProgress()
		case g.holdsRemoteCopy() && len(g.metadata.Holes) == 0:
			confirmation.RangeBounds, confirmation.Backfill = append(confirmation.RangeBounds, 0, uint64(g.end)), g.getRemoteProgress()
		default:
			for _, held := range g.getRanges() {
				confirmation.RangeBounds = append(confirmation.RangeBounds, uint64(held.Start), uint64(held.End))
			}
			confirmation.Backfill = g.getRemoteProgress()
		}
		r.reply.AppendConfirmation(&confirmation)
	}
	r.fetchingGroups = slices.DeleteFunc(r.fetchingGroups, func(g *group) bool { return !g.transfer.IsFetchingInheritedLog() })
	r.reply.IsFetchingTail = len(r.fetchingGroups) > 0
	clear(r.changedGroups)
	r.changedGroups = r.changedGroups[:0]
}

func (r *receiver) sendReply() {
	if r.link.peer.isRemote() {
		r.reply.HoldNanoseconds = int64(r.engine.getTime() - r.replyArrivalTime)
	}
	r.message.Kind, r.kind.LogReply = &r.kind, &r.reply
	r.link.sendMessage(&r.message, nil)
}
