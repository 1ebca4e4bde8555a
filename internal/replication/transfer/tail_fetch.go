package transfer

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// tailFetch is the state of a remote follower that fetches the unconfirmed log of a stopped owner.
// It runs beside a recovery's fetch, which reaches those records last.
type tailFetch struct {
	// jobs has at most one pending job for each source.
	jobs   []*fetchJob
	buffer tailBuffer
	// The records through timelyEnd have arrived within the loss window, in timelyEpoch.
	timelyEpoch store.Epoch
	timelyEnd   store.Sequence
}

// StartTailFetch fetches the records of tail from node, unless another source is delivering them.
func (g *Group) StartTailFetch(node string, tail *wire.GroupTail) {
	m := g.manager
	now, source := m.getTime(), m.node.GetSource(node)
	g.tail.buffer.offerTime = now
	isSupplying := func(job *fetchJob) bool {
		return job.isPending() && (job.source == source || !job.source.isStalled(now))
	}
	lacksOnlyTail := g.getCompleteEnd() >= store.Sequence(tail.Start)
	g.tail.jobs = slices.DeleteFunc(g.tail.jobs, func(job *fetchJob) bool { return job.isDone })
	if slices.ContainsFunc(g.tail.jobs, isSupplying) || lacksOnlyTail && isSupplying(g.fetch.recoveryJob) {
		return
	}
	changeCount, deadline := g.getChangeCount(), time.Duration(tail.DeadlineNanoseconds)
	// The rank of 0 precedes every recovery's fetch.
	job := &fetchJob{runFetch: func(task *eventloop.Task, queue *FetchQueue) error {
		for g.getChangeCount() == changeCount && uint64(g.getTailEnd()) < tail.End {
			if err := g.appendTailRecords(task, node, tail, queue); err != nil {
				m.options.Logger.Debug("the fetch of a tail ended early", "group", g.id, "error", err)
				return err
			}
			if m.getTime() < deadline {
				g.tail.timelyEpoch, g.tail.timelyEnd = g.getEpoch(), g.getTailEnd()
			}
		}
		return nil
	}}
	g.tail.jobs = append(g.tail.jobs, job)
	source.recoveryFetches.addJob(job)
}

// GetTimelyTailEnd returns the value of SealResult.TimelyTailEnd.
func (g *Group) GetTimelyTailEnd() store.Sequence {
	if g.tail.timelyEpoch != g.getEpoch() {
		return 0
	}
	return min(g.tail.timelyEnd, g.replica.GetState().End)
}

// appendTailRecords stores one reply. The replica changes only once that has arrived.
func (g *Group) appendTailRecords(task *eventloop.Task, node string, tail *wire.GroupTail, queue *FetchQueue) error {
	changeCount := g.getChangeCount()
	start := max(g.getTailEnd(), store.Sequence(tail.Start))
	result, err := g.CallSource(task, node, &wire.SourceRequest{
		Operation: wire.SourceOperation_SOURCE_OPERATION_RECORDS, Epoch: tail.Epoch,
		After: uint64(start), Through: tail.End, MaxBytes: uint32(queue.GetRequestBytes()),
	})
	if err != nil {
		return err
	}
	if err := checkRecordsFollow(start, result.DecodedRecords); err != nil {
		return err
	}
	if g.manager.node.AwaitLogSpace(task); g.getChangeCount() != changeCount {
		return ErrReplicaChanged
	}
	if start > max(g.getTailEnd(), store.Sequence(tail.Start)) {
		return ErrReplicaChanged // The buffer was dropped, and start is not confirmed.
	}
	if !g.replica.GetState().IsSealed && store.Epoch(tail.Epoch) == g.getEpoch() {
		return g.bufferTailRecords(result.DecodedRecords)
	}
	return g.storeTailRecords(result.DecodedRecords)
}

// storeTailRecords requires consecutive records that follow the replica's end or a confirmed sequence.
func (g *Group) storeTailRecords(records []*store.Record) error {
	replicaStore := g.manager.store
	for _, record := range records {
		if record.Sequence <= g.replica.GetState().End {
			continue // Another fetch has stored it meanwhile.
		}
		// The owner has acknowledged the record on the strength of this node's reserve.
		if !replicaStore.IsWithinHardLimit() || !replicaStore.CanFit(uint64(len(record.Data))) {
			return errStoreFull
		}
		g.replica.BeginRange(record.Sequence - 1)
		g.replica.AppendRecord(record)
	}
	return nil
}
