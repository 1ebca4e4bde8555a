package transfer

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/receipt"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	// A reply to a controller waits fetchReplyDelay for all of its groups, so that they share a commit,
	// and then up to maxFetchReplyDelay for any.
	fetchReplyDelay    = 250 * time.Millisecond
	maxFetchReplyDelay = 10 * time.Second
	// A prefetch answers sooner, since its groups can have no other recovery meanwhile.
	maxPrefetchReplyDelay = 750 * time.Millisecond
	// A prefetch ends prefetchLifetime after its last request, so that it does not compete with the
	// paced backfill of an owner that has resumed.
	prefetchLifetime = 5 * time.Second
)

// groupFetch is the state of a replica's fetches: for a recovery, before one, and for the relay.
type groupFetch struct {
	recoveryJob, prefetchJob, relayJob *fetchJob
	prefetchExpiry                     time.Duration
	// isRunning means that one of them is changing the replica.
	isRunning bool
	// isStopping means that it ends before its next request.
	isStopping bool
	// backfillPauseDeadline applies while relayJob is pending.
	backfillPauseDeadline time.Duration
	// backfillEnded is notified when a run of the group's backfill ends.
	backfillEnded eventloop.Signal
	// isAwaitingRecords means that it waits for a reply, which the source times out if it makes no progress.
	isAwaitingRecords bool
	// growth is the measurement of a recovery's fetch that was refused.
	growth fetchGrowth
	// reservation is at most remainingBytes, which the running fetch has yet to transfer.
	reservation    *capacity.Reservation
	remainingBytes uint64
	// hedge is set while the fetch reads from an optional source.
	hedge *readHedge
}

// FetchGroups completes each candidate replica through its fork, from sealed replicas. It keeps every
// state that another recovery may commit as its fork. Unfinished fetches continue after it returns.
func (m *Manager) FetchGroups(task *eventloop.Task, request *wire.FetchRequest) *wire.NodeResponse {
	task.SetUrgent(true)
	jobs := make([]*fetchJob, len(request.Groups))
	for index, fetch := range request.Groups {
		jobs[index] = m.startRecoveryFetch(fetch)
	}
	task.WaitUntil(m.options.StateChanged, fetchReplyDelay, func() bool {
		return !slices.ContainsFunc(jobs, (*fetchJob).isPending)
	})
	maxDelay := maxFetchReplyDelay
	if slices.ContainsFunc(request.Groups, (*wire.GroupFetch).GetIsPrefetch) {
		maxDelay = maxPrefetchReplyDelay
	}
	task.WaitUntil(m.options.StateChanged, maxDelay, func() bool {
		return slices.ContainsFunc(jobs, func(job *fetchJob) bool { return !job.isPending() })
	})
	results := make([]*wire.GroupResult, len(jobs))
	for index, fetch := range request.Groups {
		results[index] = m.describeFetch(fetch, jobs[index])
	}
	m.node.AwaitDurable(task)
	return &wire.NodeResponse{Results: results}
}

// findCandidate returns the replica that fetch refers to, or nil. Only a prefetch needs no seal.
func (m *Manager) findCandidate(fetch *wire.GroupFetch) *Group {
	g := m.node.FindGroup(store.GroupID(fetch.GroupId))
	if g == nil || g.getEpoch() != store.Epoch(fetch.Epoch) || !g.replica.GetState().IsSealed && !fetch.IsPrefetch {
		return nil
	}
	return g
}

// startRecoveryFetch returns the group's job, which an earlier request may have started.
// It returns nil if there is nothing to fetch.
func (m *Manager) startRecoveryFetch(fetch *wire.GroupFetch) *fetchJob {
	g := m.findCandidate(fetch)
	if g != nil {
		g.replica.StoreMirrorTail()
	}
	if g == nil || g.hasOverwrittenFork(fetch) || g.getCompleteEnd() >= store.Sequence(fetch.Fork) {
		return nil
	}
	currentJob := &g.fetch.recoveryJob
	if fetch.IsPrefetch { // A seal ends it, so the recovery must not share its job.
		currentJob, g.fetch.prefetchExpiry = &g.fetch.prefetchJob, m.getTime()+prefetchLifetime
	}
	if (*currentJob).isPending() {
		return *currentJob
	}
	source, _, err := selectSource(fetch, g.getCompleteEnd())
	if err != nil {
		return &fetchJob{isDone: true, err: err}
	}
	// The group that lacks the fewest sequences starts first.
	job := &fetchJob{rank: fetch.Fork - uint64(g.getCompleteEnd()), epoch: g.getEpoch()}
	job.runFetch = func(task *eventloop.Task, queue *FetchQueue) error {
		isIdle := func() bool { return !g.fetch.isRunning }
		defer func() { job.relayedRecords = nil }()
		for !task.WaitUntil(m.options.StateChanged, SourceTimeout, isIdle) {
			if !g.fetch.isAwaitingRecords {
				return fmt.Errorf("an earlier fetch on node %s has not ended within %s", m.options.NodeName, SourceTimeout)
			}
		}
		if m.findCandidate(fetch) != g {
			return ErrReplicaChanged
		}
		defer func() { g.fetch.reservation.ReleaseBytes() }()
		err := g.reserveFetchSpace(task, fetch)
		if err == nil {
			err = g.fetchThroughFork(task, fetch, queue)
		}
		if findUnreadableNode(err) == source.Node {
			queue.failWaitingJobs(err) // Each would wait for its own timeout.
		}
		return err
	}
	*currentJob = job
	m.node.GetSource(source.Node).recoveryFetches.addJob(job)
	return job
}

// describeFetch judges by the replica, since job may have been started for another fork.
func (m *Manager) describeFetch(fetch *wire.GroupFetch, job *fetchJob) *wire.GroupResult {
	switch g := m.findCandidate(fetch); {
	case g != nil && g.hasOverwrittenFork(fetch):
		return &wire.GroupResult{Error: fmt.Sprintf("node %s has overwritten the state at sequence %d", m.options.NodeName, fetch.Fork)}
	case g != nil && g.getCompleteEnd() >= store.Sequence(fetch.Fork):
		return &wire.GroupResult{}
	case g == nil || job == nil:
		return &wire.GroupResult{Error: wire.DescribeError(ErrReplicaChanged)}
	case job.err != nil:
		return &wire.GroupResult{
			Error: wire.DescribeError(job.err), UnreadableNode: findUnreadableNode(job.err), IsOutOfSpace: errors.Is(job.err, errStoreFull),
		}
	}
	text := fmt.Sprintf("node %s is still fetching the writes through sequence %d", m.options.NodeName, fetch.Fork)
	return &wire.GroupResult{Error: text, IsPending: true}
}

// IsFetching reports whether a relay or a recovery's fetch is changing the replica.
func (g *Group) IsFetching() bool { return g.fetch.isRunning }

// mustStopFetch reports whether the running fetch is to end before its next request.
func (g *Group) mustStopFetch() bool {
	isPrefetching := g.fetch.prefetchJob.isPending() && !g.fetch.recoveryJob.isPending()
	return g.fetch.isStopping || isPrefetching && g.manager.getTime() >= g.fetch.prefetchExpiry
}

// fetchThroughFork ends when ReplicaState.ChangeCount changes. A stream and a backfill may run beside it.
func (g *Group) fetchThroughFork(task *eventloop.Task, fetch *wire.GroupFetch, queue *FetchQueue) error {
	g.fetch.isRunning = true
	defer func() { g.fetch.isRunning, g.fetch.isStopping = false, false }()
	if interim := g.findInterimSource(fetch); interim != nil && !g.manager.node.GetSource(interim.Node).isBypassed() {
		// After any other error, the witness still has the same writes.
		if err := g.fetchInterimRanges(task, fetch, interim, queue); errors.Is(err, ErrReplicaChanged) {
			return err
		}
	}
	for g.getCompleteEnd() < store.Sequence(fetch.Fork) {
		if g.mustStopFetch() {
			return ErrReplicaChanged
		}
		err := g.fetchNextRange(task, fetch, queue)
		g.replica.ReconcileHoles()
		g.replica.ScheduleConfirmation()
		if err != nil {
			return err
		}
	}
	return nil
}

// fetchNextRange extends the chain of ranges that starts at 0.
func (g *Group) fetchNextRange(task *eventloop.Task, fetch *wire.GroupFetch, queue *FetchQueue) error {
	start := g.getFetchStart(fetch)
	if start >= store.Sequence(fetch.Fork) {
		return g.fetchUnpinnedRange(task, fetch, queue)
	}
	start = g.skipResumableHoles(fetch, start)
	g.replica.BeginRange(start)
	source, end, err := g.selectRequiredSource(fetch, start)
	if err != nil {
		return err
	}
	return g.fetchSpan(task, fetch, source, store.Range{Start: start, End: end}, queue)
}

// fetchSpan adds span, or its first part, from source.
func (g *Group) fetchSpan(task *eventloop.Task, fetch *wire.GroupFetch, source *wire.FetchSource, span store.Range, queue *FetchQueue) error {
	start, end := span.Start, span.End
	if indexedEnd := min(end, store.Sequence(source.Horizon)); start < indexedEnd {
		// The source has these only as versions. They are all confirmed, so no fork lies among them.
		span.End = indexedEnd
		if hole := g.findHoleBelowInterimRange(fetch, source, span); hole != nil {
			g.adoptSourceHorizon(hole, store.Sequence(source.Horizon))
			return g.fillHole(task, source, hole, source.Horizon, queue)
		}
		return g.fetchVersions(task, source, store.Range{Start: start, End: end}, queue)
	}
	for _, held := range g.getRanges() {
		if held.Start > start {
			end = min(end, held.Start)
		}
	}
	records, err := g.fetchRecords(task, source.Node, store.Range{Start: start, End: end}, queue)
	if err != nil {
		return err
	}
	return g.addFetchedRecords(task, start, records)
}

// fetchRecords returns the first records of span. One record can take a minute, so a relay that a seal
// has ended passes its last reply to the recovery. Within an epoch, a sequence has only one record.
func (g *Group) fetchRecords(task *eventloop.Task, node string, span store.Range, queue *FetchQueue) ([]*store.Record, error) {
	epoch, changeCount := g.getEpoch(), g.getChangeCount()
	if job := g.fetch.recoveryJob; job.isPending() && job.epoch == epoch {
		if records := job.relayedRecords; len(records) > 0 && records[0].Sequence == span.Start+1 {
			job.relayedRecords = nil
			return records[:min(len(records), int(span.End-span.Start))], nil
		}
	}
	if g.fetch.isStopping {
		return nil, ErrReplicaChanged
	}
	g.fetch.isAwaitingRecords = true
	result, err := g.awaitWholeReply(task, node, &wire.SourceRequest{
		Operation: wire.SourceOperation_SOURCE_OPERATION_RECORDS, After: uint64(span.Start), Through: uint64(span.End),
		MaxBytes: uint32(queue.getRequestBytesFrom(g.manager.node.GetSource(node))),
	})
	g.fetch.isAwaitingRecords = false
	if err == nil {
		err = checkRecordsFollow(span.Start, result.DecodedRecords)
	}
	if g.getChangeCount() != changeCount {
		if job := g.fetch.recoveryJob; err == nil && job.isPending() && job.epoch == epoch {
			job.relayedRecords = result.DecodedRecords
		}
		return nil, ErrReplicaChanged
	}
	if err != nil {
		return nil, err
	}
	return result.DecodedRecords, nil
}

// checkRecordsFollow requires at least one record, and consecutive sequences after start.
func checkRecordsFollow(start store.Sequence, records []*store.Record) error {
	if len(records) == 0 {
		return fmt.Errorf("fetched no record after sequence %d", start)
	}
	for index, record := range records {
		if record.Sequence != start+store.Sequence(index)+1 {
			return fmt.Errorf("fetched sequence %d at index %d after sequence %d", record.Sequence, index, start)
		}
	}
	return nil
}

// selectSource returns the source that reaches furthest from start, and how far, up to the fork.
func selectSource(fetch *wire.GroupFetch, start store.Sequence) (*wire.FetchSource, store.Sequence, error) {
	var source *wire.FetchSource
	end := start
	for _, candidate := range fetch.Sources {
		for _, held := range candidate.Ranges {
			heldEnd := store.Sequence(min(held.End, fetch.Fork))
			if store.Sequence(held.Start) <= start && heldEnd > end {
				source, end = candidate, heldEnd
			}
		}
	}
	if source == nil {
		return nil, 0, fmt.Errorf("no sealed replica holds sequence %d", start+1)
	}
	return source, end, nil
}

// addFetchedRecords appends the records after start, or inserts them as versions if they lie in a hole.
func (g *Group) addFetchedRecords(task *eventloop.Task, start store.Sequence, records []*store.Record) error {
	end := start + store.Sequence(len(records))
	changeCount := g.getChangeCount()
	g.replica.AwaitSpace(task)
	switch {
	case g.getChangeCount() != changeCount:
		return ErrReplicaChanged
	case start == g.replica.GetState().End:
		for _, record := range records {
			ignoresClassLimits := g.replica.GetState().IsSealed && g.manager.store.IsWithinHardLimit()
			if !ignoresClassLimits && !g.replica.CanStoreRecord(record) {
				return errStoreFull
			}
			g.replica.AppendRecord(record)
		}
		return nil
	case end > g.replica.GetState().Horizon:
		return nil // A stream or a tail has moved the replica's end, and the fetch continues from there.
	}
	pin, err := g.pinRangeEnd(end)
	if err != nil {
		return err
	}
	defer g.replica.RemovePin(pin)
	if err := g.insertRecords(task, records); err != nil {
		return err
	}
	g.replica.AddRange(store.Range{Start: start, End: end})
	return nil
}

// insertRecords stores records, which lie in a hole, as versions.
func (g *Group) insertRecords(task *eventloop.Task, records []*store.Record) error {
	var versions []store.Version
	var receipts receipt.Table
	for _, record := range records {
		if record.Kind == store.KindMarker {
			g.replica.PinSnapshot(record.Offset, record.Sequence)
		}
		versions = record.AppendVersions(versions)
		receipts.AddWrite(record.Origin, uint64(record.Epoch), uint64(record.Sequence))
	}
	if err := g.insertVersions(task, versions); err != nil {
		return err
	}
	g.manager.store.MergeReceipts(g.id, &receipts)
	return nil
}

// pinRangeEnd keeps the state at end while the range that will end there is filled. Otherwise the store may discard
// a version as it arrives, because a later one overwrites it. The pin is nil if a range with data
// contains end. An empty range does not suffice, since the start of a stream replaces it.
func (g *Group) pinRangeEnd(end store.Sequence) (*Pin, error) {
	if held := g.findRange(end); held.Start < held.End {
		return nil, nil
	}
	return g.replica.AddPin(end, math.MaxInt64)
}
