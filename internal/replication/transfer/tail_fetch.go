package transfer

import (
	"errors"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A remote follower fetches the unconfirmed log of a stopped owner beside a recovery's fetch, which
// reaches those records last. The loss window leaves time to carry each byte once, so:
//
//   - The fetch waits while the owner's stream still delivers, and continues its partly sent record.
//   - The records whose replies the owner held back wait until the answered ones must have left.
//   - Neither a seal nor the next epoch ends the fetch. The new owner's stream continues after it.

const (
	// A fetch keeps between minTailReadCount and maxTailReadCount reads in flight, so that its link is never idle.
	minTailReadCount, maxTailReadCount = 2, 3
	// initialRecordBytes is the assumed size of a record until the first reply.
	initialRecordBytes = 32 << 10
	// A fetch waits for the owner's stream while the tail's last offer is younger than offerLifetime.
	offerLifetime   = time.Second
	logPollInterval = 20 * time.Millisecond
	// The replies of a reachable source can queue behind the windows of other followers for maxTailStallTime.
	maxTailStallTime = 3 * fetchWindowTime
	// The held records leave the link to the answered ones of all groups and followers, for at most
	// maxHeldDelay. On a healthy link, a record whose reply was not reported then still arrives in time.
	maxHeldDelay = 4 * time.Second
)

var (
	errOwnerResumed  = errors.New("the owner's stream has resumed")
	errSourceStalled = errors.New("the source has stalled, and the next epoch has begun")
)

// TailReceiver is the replica that fetches a tail.
type TailReceiver interface {
	// GetValidEnd returns the last record of tail that the replica may hold now, or 0.
	GetValidEnd(tail *wire.GroupTail) store.Sequence
	// IsLogArriving reports whether the session of the owner's stream is still receiving bytes.
	IsLogArriving() bool
	// CopyRecordPrefix returns the whole blocks that a stream of epoch has delivered of a small record.
	CopyRecordPrefix(epoch store.Epoch, sequence store.Sequence) []byte
}

// tailFetch is the state of a remote follower that fetches a tail.
type tailFetch struct {
	// jobs has at most one pending job for each source.
	jobs   []*fetchJob
	buffer tailBuffer
	// deferred is a duplicate that has no job yet, or nil.
	deferred *tailReader
	// held has the last report of each source, for one epoch.
	held []heldRecords
	// The records through timelyEnd have arrived within the loss window, in timelyEpoch.
	timelyEpoch store.Epoch
	timelyEnd   store.Sequence
}

// heldRecords are those from firstSequence of epoch on, which had no reply according to node.
type heldRecords struct {
	node          string
	epoch         store.Epoch
	firstSequence uint64
	// They are not fetched before fetchTime.
	fetchTime time.Duration
	offerTime time.Duration
}

// tailReader fetches the records of offer from node.
type tailReader struct {
	*Group
	receiver TailReceiver
	node     string
	source   *Source
	offer    *wire.GroupTail
	job      *fetchJob
	// endedSessionCount is that of source when the reader was last deferred.
	endedSessionCount uint64
	// recordBytes is the mean size of the last reply's records.
	recordBytes int
	// isAbandoned means that the fetch has ended, and each remaining read stores its own records.
	isAbandoned bool
}

// tailRead is one request of a tailReader.
type tailRead struct {
	span    store.Range
	isDone  bool
	records []*store.Record
	err     error
}

// StartTailFetch fetches the records of tail from node, unless another source is delivering them.
func (g *Group) StartTailFetch(node string, tail *wire.GroupTail, receiver TailReceiver) {
	m := g.manager
	now := m.getTime()
	g.tail.buffer.offerTime = now
	g.tail.updateHeldRecords(node, tail, now)
	tail.End = g.tail.getAnsweredEnd(node, tail, now)
	r := &tailReader{Group: g, receiver: receiver, node: node, source: m.node.GetSource(node), offer: tail, recordBytes: initialRecordBytes}
	r.startJob(now)
}

func (r *tailReader) startJob(now time.Duration) {
	g, m, source := r.Group, r.manager, r.source
	isSupplying := func(job *fetchJob) bool {
		return job.isPending() && (job.source == source || !job.source.needsReplacement(now))
	}
	g.tail.jobs = slices.DeleteFunc(g.tail.jobs, func(job *fetchJob) bool { return job.isDone })
	switch index := slices.IndexFunc(g.tail.jobs, isSupplying); {
	case r.getStart() >= store.Sequence(r.offer.End):
		return
	case index >= 0:
		r.applyPriority(g.tail.jobs[index])
		return
	case g.getCompleteEnd() >= store.Sequence(r.offer.Start) && isSupplying(g.fetch.recoveryJob):
		r.applyPriority(g.fetch.recoveryJob)
		return
	case r.offer.IsDuplicate && m.mustDeferDuplicates():
		r.deferDuplicate()
		return
	}
	// The rank of 0 precedes every recovery's fetch.
	job := &fetchJob{epoch: store.Epoch(r.offer.Epoch), isDuplicate: r.offer.IsDuplicate}
	r.job = job
	r.applyPriority(job)
	job.runFetch = func(task *eventloop.Task, queue *FetchQueue) error {
		err := r.fetchTail(task, queue)
		if err != nil {
			m.options.Logger.Debug("the fetch of a tail ended early", "group", g.id, "error", err)
		}
		if job.isDone = true; r.hasEpochEnded() {
			g.replica.ScheduleConfirmation()
		}
		return err
	}
	g.tail.jobs = append(g.tail.jobs, job)
	source.recoveryFetches.addJob(job)
}

// HasTailFetchFailed reports whether a fetch has failed since the last call of StartTailFetch.
func (g *Group) HasTailFetchFailed() bool {
	return slices.ContainsFunc(g.tail.jobs, func(job *fetchJob) bool { return job.err != nil })
}

// needsReplacement reports whether another sender should deliver the source's tails. Both would then share the link.
func (c *Source) needsReplacement(now time.Duration) bool {
	return c.isLost(now) || c.getStallTime(now) > maxTailStallTime
}

func (c *Source) isLost(now time.Duration) bool { return c.isStalled(now) && c.peer.IsUnreachable(now) }

// updateHeldRecords stores the report in an offer of node. An offer without one leaves the last report valid.
func (t *tailFetch) updateHeldRecords(node string, offer *wire.GroupTail, now time.Duration) {
	t.held = slices.DeleteFunc(t.held, func(held heldRecords) bool { return held.epoch != store.Epoch(offer.Epoch) })
	next := heldRecords{
		node: node, epoch: store.Epoch(offer.Epoch), firstSequence: offer.FirstHeldSequence,
		fetchTime: now + min(time.Duration(offer.HeldDelayNanoseconds), maxHeldDelay), offerTime: now,
	}
	switch index, hasReport := t.findHeldRecords(node), offer.HeldDelayNanoseconds != 0; {
	case index < 0 && hasReport:
		t.held = append(t.held, next)
	case index < 0:
	case hasReport && t.held[index].firstSequence != next.firstSequence:
		t.held[index] = next
	case now < t.held[index].fetchTime:
		held := &t.held[index]
		if interval := now - held.offerTime; interval > offerLifetime {
			held.fetchTime = min(held.fetchTime+interval, now+maxHeldDelay) // The source's restart has delayed the answered records.
		}
		held.offerTime = now
	}
}

func (t *tailFetch) findHeldRecords(node string) int {
	return slices.IndexFunc(t.held, func(held heldRecords) bool { return held.node == node })
}

// findApplicableReport returns the held records of an offer of node, or nil. A restarted mirror
// does not know which records have a reply, so the owner's report applies to its offer too.
func (t *tailFetch) findApplicableReport(node string, offer *wire.GroupTail) *heldRecords {
	if len(t.held) == 0 {
		return nil
	}
	held := &t.held[max(0, t.findHeldRecords(node))]
	if held.epoch != store.Epoch(offer.Epoch) || held.firstSequence <= offer.Start {
		return nil
	}
	return held
}

// getAnsweredEnd returns the end of what may be fetched now of an offer of node.
func (t *tailFetch) getAnsweredEnd(node string, offer *wire.GroupTail, now time.Duration) uint64 {
	held := t.findApplicableReport(node, offer)
	if held == nil || now >= held.fetchTime {
		return offer.End
	}
	return min(offer.End, held.firstSequence-1)
}

// IsFetchingInheritedLog reports whether a tail of the previous epoch is still to arrive. The end of
// that fetch calls ScheduleConfirmation.
func (g *Group) IsFetchingInheritedLog() bool {
	return g.getRecord() != nil && slices.ContainsFunc(g.tail.jobs, func(job *fetchJob) bool {
		return job.isPending() && job.epoch != g.getEpoch() && uint64(g.replica.GetState().End) < g.getRecord().GetFork()
	})
}

// LimitToInheritedLog returns the last sequence through end whose record in epoch belongs to the
// replica's epoch. That is 0 unless epoch is the replica's or the previous one.
func (g *Group) LimitToInheritedLog(epoch store.Epoch, end store.Sequence) store.Sequence {
	record := g.getRecord()
	switch history := record.GetHistory(); {
	case epoch == g.getEpoch():
		return end
	case len(history) > 1 && store.Epoch(history[len(history)-2].Epoch) == epoch:
		return min(end, store.Sequence(record.GetFork()))
	}
	return 0
}

func (r *tailReader) hasEpochEnded() bool { return r.getEpoch() != store.Epoch(r.offer.Epoch) }

// getStart returns the sequence after which the replica can take records.
func (r *tailReader) getStart() store.Sequence {
	return max(r.GetTailEnd(), store.Sequence(r.offer.Start))
}

// fetchTail stores the replies in the order of their records.
func (r *tailReader) fetchTail(task *eventloop.Task, queue *FetchQueue) error {
	m := r.manager
	var reads []*tailRead
	for hasFailed := false; ; {
		start, end := r.getStart(), r.receiver.GetValidEnd(r.offer)
		end = min(end, store.Sequence(r.tail.getAnsweredEnd(r.node, r.offer, m.getTime()))) // A report can follow the offer.
		isYielding := r.job.isDuplicate && m.mustDeferDuplicates()
		switch isLogArriving := !r.hasEpochEnded() && r.receiver.IsLogArriving(); {
		case len(reads) == 0 && start >= end:
			return nil
		case len(reads) == 0 && isYielding:
			r.deferDuplicate()
			return nil
		case len(reads) == 0 && isLogArriving && m.getTime()-r.tail.buffer.offerTime > offerLifetime:
			return errOwnerResumed
		case len(reads) == 0 && isLogArriving:
			task.SleepFor(logPollInterval)
			continue
		case len(reads) > 0 && reads[0].span.Start > start && start < end: // The last reply was incomplete.
			reads = slices.Insert(reads, 0, r.startRead(store.Range{Start: start, End: min(reads[0].span.Start, end)}))
		case !isLogArriving && !isYielding:
			reads = r.addReads(reads, store.Range{Start: start, End: end}, queue.GetRequestBytes())
		}
		read := reads[0]
		// The new owner's stream waits for this fetch, and replaces a stalled one.
		canProceed := func() bool { return read.isDone || r.hasEpochEnded() && r.source.needsReplacement(m.getTime()) }
		for !canProceed() {
			task.WaitUntil(m.options.StateChanged, SourceTimeout, canProceed)
		}
		if r.isAbandoned = !read.isDone; r.isAbandoned {
			return errSourceStalled
		}
		reads = reads[1:]
		// The source's seal or change of epoch fails the read that it interrupts.
		if read.err != nil && (hasFailed || findUnreadableNode(read.err) != "") {
			return read.err
		}
		if hasFailed = read.err != nil; hasFailed {
			continue
		}
		if err := r.appendRecords(task, read.records); err != nil {
			return err
		}
	}
}

// addReads continues reads within span, until they have about requestBytes in flight.
func (r *tailReader) addReads(reads []*tailRead, span store.Range, requestBytes int) []*tailRead {
	recordCount := max(requestBytes/maxTailReadCount/r.recordBytes, 1)
	readCount := min(max(requestBytes/r.recordBytes, minTailReadCount), maxTailReadCount)
	for len(reads) < readCount {
		if len(reads) > 0 {
			span.Start = max(span.Start, reads[len(reads)-1].span.End)
		}
		if span.Start >= span.End {
			break
		}
		reads = append(reads, r.startRead(store.Range{Start: span.Start, End: min(span.Start+store.Sequence(recordCount), span.End)}))
	}
	return reads
}

func (r *tailReader) startRead(span store.Range) *tailRead {
	options, read := &r.manager.options, &tailRead{span: span}
	options.Scheduler.SpawnTask(func(task *eventloop.Task) {
		read.records, read.err = r.readRecords(task, span)
		read.isDone = true
		options.StateChanged.NotifyWaiters()
		if r.isAbandoned && read.err == nil && r.appendRecords(task, read.records) == nil {
			r.replica.ScheduleConfirmation()
		}
	})
	return read
}

// readRecords returns the first records of span. Within an epoch a sequence has only one record, so
// a change of the replica does not invalidate them.
func (r *tailReader) readRecords(task *eventloop.Task, span store.Range) ([]*store.Record, error) {
	request := &wire.SourceRequest{
		Operation: wire.SourceOperation_SOURCE_OPERATION_RECORDS, Epoch: r.offer.Epoch, AcceptsNextEpoch: true,
		After: uint64(span.Start), Through: uint64(span.End), MaxBytes: MaxSourceBytes,
	}
	awaitReply := r.awaitWholeReply
	prefix := r.receiver.CopyRecordPrefix(store.Epoch(r.offer.Epoch), span.Start+1)
	if len(prefix) > 0 { // The rest of a small record is one piece.
		awaitReply, request.RecordOffset = r.awaitReply, new(uint32(len(prefix)))
	}
	result, err := awaitReply(task, r.node, request)
	if err != nil {
		return nil, err
	}
	if err := checkRecordsFollow(span.Start, result.DecodedRecords); err != nil {
		return nil, err
	}
	if len(result.RecordPiece) > 0 {
		err = (&partialRecord{pieces: [][]byte{prefix, result.RecordPiece}}).joinPieces(result)
	}
	return result.DecodedRecords, err
}

// appendRecords stores or buffers as many of records as the replica's present state permits.
func (r *tailReader) appendRecords(task *eventloop.Task, records []*store.Record) error {
	dataBytes := 0
	for _, record := range records {
		dataBytes += len(record.Data) + versionOverheadBytes
	}
	r.recordBytes = dataBytes / len(records)
	r.manager.node.AwaitLogSpace(task)
	validEnd := r.receiver.GetValidEnd(r.offer)
	records = slices.DeleteFunc(records, func(record *store.Record) bool { return record.Sequence > validEnd })
	switch {
	case len(records) == 0:
		return nil
	case records[0].Sequence > r.getStart()+1:
		return ErrReplicaChanged // The replica or its buffer was discarded, and the gap is not confirmed.
	}
	storeRecords := r.storeTailRecords
	if !r.hasEpochEnded() && !r.replica.GetState().IsSealed {
		storeRecords = r.bufferTailRecords
	}
	err := storeRecords(records)
	if r.manager.getTime() < time.Duration(r.offer.DeadlineNanoseconds) {
		r.tail.timelyEpoch, r.tail.timelyEnd = store.Epoch(r.offer.Epoch), r.GetTailEnd()
	}
	return err
}

// GetTimelyTailEnd returns the value of SealResult.TimelyTailEnd.
func (g *Group) GetTimelyTailEnd() store.Sequence {
	if g.tail.timelyEpoch != g.getEpoch() {
		return 0
	}
	return min(g.tail.timelyEnd, g.replica.GetState().End)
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
