package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/replication/flow/fairqueue"
	"github.com/epochvol/epochvol/internal/store"
)

// Two gates slow a writer, and neither fails a request. A write gets its sequence when the node's
// disk, memory and link have room, in turn with other groups. It is acknowledged within the link's budget (budget.go).

type admissionState struct {
	// owners have a waiting write. Those of ownersAwaitingMemory return once the node has memory.
	owners               fairqueue.Queue[*owner]
	ownersAwaitingMemory queue[*owner]
	// holdingOwners have left owners, and hold a bulk write back (overtaking.go).
	holdingOwners     []*owner
	pacer             bulkPacer
	retainedBytes     uint64
	flow              flow.Node
	isWaitingForSpace bool
	// hasDeferredFlow means that a flow of owners is suspended because of mustFollowSmallWrites.
	hasDeferredFlow bool
	overdraft       spaceOverdraft
	// withheldDuplicates are the streams that resumeDuplicates reconsiders.
	withheldDuplicates []*stream
}

func (o *owner) enqueueWrite(w *write) {
	o.activateOwner()
	o.group.recordWrite()
	o.classifyWrite(w)
	o.waitingWrites.pushBack(w)
	w.handle.waitingWriteCount++
	o.loadEdges(o.waitingWrites.count - 1)
	o.scheduleAdmission()
}

func (o *owner) scheduleAdmission() {
	if o.waitingWrites.count > 0 {
		o.admissionFlow.scheduleItem(&o.engine.admission.owners, o.group, o)
		o.announceNextWrite()
		o.engine.scheduleWork()
	}
}

// announceNextWrite requires that o is in admissionState.owners, and removes it if it has no write.
func (o *owner) announceNextWrite() {
	if turn := o.admissionFlow.flow; o.waitingWrites.count == 0 {
		turn.PopItem(0)
	} else {
		turn.SetNextCost(int64(len((*o.waitingWrites.getItem(0)).record.Data)))
	}
}

// admitWrites gives sequences to waiting writes in fair order, until the next commit is full.
func (e *Engine) admitWrites(now time.Duration) {
	a := &e.admission
	for a.ownersAwaitingMemory.count > 0 && a.retainedBytes <= e.options.MaxRetainedBytes {
		o := a.ownersAwaitingMemory.popFront()
		o.isAwaitingMemory = false
		o.scheduleAdmission()
	}
	if a.owners.GetItemCount() == 0 || e.isShuttingDown {
		return
	}
	for turn := e.selectAdmissionTurn(); turn != nil; turn = e.selectAdmissionTurn() {
		o := turn.PeekItem()
		if o.reorderWaitingWrites(now) {
			turn.PopItem(0)
			o.holdWrite(now)
			continue
		}
		if !o.hasWriteReady(now) {
			turn.PopItem(0) // A lease, a read, a confirmation or a tick schedules it again.
			continue
		}
		w := *o.waitingWrites.getItem(0)
		dataBytes := len(w.record.Data)
		hasSpaceTurn := e.spaceQueue.turnBytes > 0 // It would be lost by waiting for the commit.
		isLight := o.getRetainedBytes()+uint64(dataBytes) <= e.getGuaranteedLogBytes()
		switch {
		case a.retainedBytes > e.options.MaxRetainedBytes && !isLight:
			turn.PopItem(0)
			o.awaitMemory()
		case !o.hasLinkRoom(dataBytes):
			o.recordLinkWait(w, now)
			turn.SuspendFlow() // Until resumeWaitingWrites.
		case e.mustAwaitBulkTurn(w) && !hasSpaceTurn:
			turn.SuspendFlow()
		case !e.hasCommitRoom(w) && !hasSpaceTurn:
			return
		case o.mustFollowSmallWrites(dataBytes) && !hasSpaceTurn:
			e.commit.hasDeferredWrite, a.hasDeferredFlow = true, true
			turn.SuspendFlow()
		case !o.takeStoreSpace(dataBytes):
			turn.SuspendFlow()
		case !o.takeBacklogBytes(w, now):
			turn.PopItem(0) // A confirmation or a tick schedules it again.
		default:
			turn.ChargeCost(int64(dataBytes + entryOverheadBytes))
			e.chargeBulkWrite(w)
			o.waitingWrites.popFront()
			o.announceNextWrite()
			o.admitWrite(w, now)
			writes.ReleaseObject(w)
			o.loadEdges(maxPreparedWriteCount - 1)
		}
	}
}

// selectAdmissionTurn returns a deferred flow's turn to it once the commit has started, or has grown anyway.
func (e *Engine) selectAdmissionTurn() *fairqueue.Flow[*owner] {
	a := &e.admission
	if a.hasDeferredFlow && !e.commit.hasOnlySmallWrites() {
		a.hasDeferredFlow = false
		a.owners.ResumeAll()
	}
	return a.owners.GetNextFlow()
}

// hasWriteReady reports whether the first waiting write needs only the node's shared resources.
func (o *owner) hasWriteReady(now time.Duration) bool {
	if o.waitingWrites.count == 0 || o.isCancellationScheduled || !o.canServe(now) {
		return false
	}
	w := *o.waitingWrites.getItem(0)
	if o.exceedsMovedLog(o.appended, len(w.record.Data)+entryOverheadBytes, now) {
		return false
	}
	return w.hasEdgesLoaded() && (w.record.Kind == store.KindWrite || o.reduceZeroing(w)) && o.decideSpace(w, now)
}

// takeStoreSpace returns false if the write must wait for resumeAdmission.
func (o *owner) takeStoreSpace(dataBytes int) bool {
	e, a := o.engine, &o.engine.admission
	if !a.isWaitingForSpace && !e.takeSpace(dataBytes) {
		a.isWaitingForSpace = true
		e.waitForSpace(e.resumeAdmission)
	}
	return !a.isWaitingForSpace || a.overdraft.takeBytes(o.group, dataBytes)
}

func (o *owner) awaitMemory() {
	if !o.isAwaitingMemory {
		o.isAwaitingMemory = true
		o.engine.admission.ownersAwaitingMemory.pushBack(o)
	}
}

// hasCommitRoom reports whether the next commit takes w. Half of it stays free
// until it starts, for the writes that arrive meanwhile and are ahead in the fair order.
// If less than half is used by then, it takes a write of any size.
func (e *Engine) hasCommitRoom(w *write) bool {
	limitBytes, pendingBytes, dataBytes := maxCommitBytes, e.commit.pendingBytes, len(w.record.Data)
	if e.isShared() {
		limitBytes = maxSharedCommitBytes
	}
	// A bulk load would fill any limit, and then queue at later stages, which share less evenly.
	if !w.isBulkLoad {
		limitBytes = max(limitBytes, int(e.commit.rate.ScaleLimit(maxSharedCommitBytes)))
	}
	if e.commit.isRunning {
		return pendingBytes+dataBytes <= limitBytes/2
	}
	return pendingBytes+dataBytes <= limitBytes || pendingBytes < limitBytes/2
}

// mustFollowSmallWrites reports whether a large write leaves the next commit to the few small writes
// of other groups that it holds. That applies to at most every second commit.
func (o *owner) mustFollowSmallWrites(dataBytes int) bool {
	c := &o.engine.commit
	return dataBytes > idleCreditBytes && c.hasOnlySmallWrites() && !o.isAwaitingCommit && !c.takesDeferredWrite
}

func (c *commitState) hasOnlySmallWrites() bool {
	return c.pendingBytes > 0 && c.pendingBytes <= idleCreditBytes
}

func (e *Engine) resumeAdmission() {
	e.admission.isWaitingForSpace, e.admission.overdraft = false, spaceOverdraft{}
	e.admission.owners.ResumeAll()
	e.admitWrites(e.getTime())
	e.scheduleWork()
}

func (o *owner) admitWrite(w *write, now time.Duration) {
	defer o.releaseEdges(w)
	w.handle.waitingWriteCount--
	if w.growth.isRefused {
		w.request.CompleteRequest(blockio.ErrNoSpace)
		return
	}
	if err := w.mergeEdges(o.group.metadata.Record); err != nil {
		w.request.CompleteRequest(err)
		return
	}
	o.noteWitnessOnlyWrite(w, now)
	needsConfirmation := w.request.IsFUA && w.handle.isSynchronous
	o.appendRecord(logEntry{
		record: w.record.RetainRecord(), request: w.request, needsConfirmation: needsConfirmation, wasHeld: w.wasHeld,
		times: writeTimes{arrivalTime: w.request.StartTime, appendTime: now},

		isOverwriteOnStandby: o.standby != nil && o.standby.takesOverwrite(w),
	})
	o.updateExposure()
	o.updateEdgeBlocks(&w.record)
	o.engine.metrics.WriteCount++
	o.engine.metrics.WrittenBlockCount += uint64(len(w.record.Checksums))
}
