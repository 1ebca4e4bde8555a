package replication

import (
	"math"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// mirrorTail is a mirror's volatile part: the records that no remote follower is known to hold, and
// those that wait for its copy. Together with the owner's disk it survives the loss of either node.
type mirrorTail struct {
	start store.Sequence
	// Each record has its own reference to its buffer.
	records            queue[store.Record]
	endUnixNanoseconds int64
	target             mirrorTarget
	// largeRecordEpoch is an epoch whose owner answers no large record before its confirmation.
	largeRecordEpoch store.Epoch
	// horizon is the highest that the owner has sent. It is at most `confirmed`.
	horizon store.Sequence
	// weight is that of records, and nodeBytes that of all tails of the node.
	weight    uint64
	nodeBytes *uint64
}

// mirrorTarget is the owner's end when it first started the stream for one epoch and membership. From then on
// the owner acknowledges only what this mirror or a remote follower holds, so a mirror that has reached
// the target holds every acknowledged write beyond `confirmed`. The owner waits for a learner too,
// so the target stays valid when the record counts that.
type mirrorTarget struct {
	epoch          store.Epoch
	followerNumber uint64
	ownerEnd       store.Sequence
}

func (m *mirrorTail) getEnd() store.Sequence { return m.start + store.Sequence(m.records.count) }

func (g *group) isMirrorSynchronized() bool {
	target := g.mirror.target
	return target.epoch == g.getEpoch() && target.followerNumber == g.membership.Number &&
		max(g.end, g.mirror.getEnd()) >= target.ownerEnd
}

// synchronizeFormerOwner sets the target of a mirror whose process was the owner in previous, if
// its record is the first of the next epoch. Every acknowledgement of that epoch then waits for
// this process or a remote follower, so it can take over even if the new owner never starts.
func (g *group) synchronizeFormerOwner(previous *wire.GroupRecord) {
	record := g.metadata.Record
	if g.mirror != nil && g.engine.isOwnerIn(previous) && record.Version == previous.Version+1 {
		g.mirror.target = mirrorTarget{
			epoch: g.getEpoch(), followerNumber: g.membership.Number, ownerEnd: store.Sequence(record.GetFork()),
		}
	}
}

// synchronizeAtEpochStart sets the target of a counted mirror that adopts an epoch's first record, so
// that the owner may fail before it starts the stream. A process that is ready has run since before
// that record, and so has all that the mirror confirmed in the epoch.
func (g *group) synchronizeAtEpochStart(previous *wire.GroupRecord) {
	record := g.metadata.Record
	isFirstRecord := record.Epoch > previous.GetEpoch() && record.Version == record.EpochStartVersion
	if g.mirror == nil || !isFirstRecord || !g.engine.IsReady() || g.membership.State != wire.FollowerState_FOLLOWER_STATE_COUNTED {
		return
	}
	target := mirrorTarget{epoch: g.getEpoch(), followerNumber: g.membership.Number, ownerEnd: store.Sequence(record.GetFork())}
	var position store.Sequence
	if earlier := g.mirror.target; earlier.epoch != 0 && earlier.followerNumber == target.followerNumber {
		// What a restarted owner inherits beyond this mirror's end is unacknowledged or confirmed.
		target.ownerEnd = min(target.ownerEnd, earlier.ownerEnd)
	} else if record.Floor >= record.GetFork() {
		position = target.ownerEnd
	}
	g.mirror.startAt(position, target)
}

// startAt prepares for the record after position, which is at most the owner's `confirmed`.
func (m *mirrorTail) startAt(position store.Sequence, target mirrorTarget) {
	if target.epoch != m.target.epoch || target.followerNumber != m.target.followerNumber {
		m.target = target
	}
	if position > m.getEnd() {
		m.dropThrough(position)
		m.start, m.endUnixNanoseconds = position, 0
	}
}

func (m *mirrorTail) appendRecord(record *store.Record) {
	m.records.pushBack(record.RetainRecord())
	weight := getMemoryBytes(record)
	m.weight += weight
	*m.nodeBytes += weight
	m.endUnixNanoseconds = record.UnixNanoseconds
}

func (m *mirrorTail) dropThrough(horizon store.Sequence) {
	for ; m.start < horizon && m.records.count > 0; m.start++ {
		record := m.records.popFront()
		weight := getMemoryBytes(&record)
		m.weight -= weight
		*m.nodeBytes -= weight
		record.Buffer.ReleaseBuffer()
	}
	m.records.releaseMemory()
}

func (m *mirrorTail) cutAfter(fork store.Sequence) {
	m.horizon = min(m.horizon, fork)
	if fork >= m.getEnd() {
		return
	}
	kept := m.getRecords(m.start, fork, math.MaxInt)
	start := min(m.start, fork)
	m.dropThrough(m.getEnd())
	*m = mirrorTail{start: start, horizon: m.horizon, nodeBytes: m.nodeBytes}
	for _, record := range kept {
		m.appendRecord(record)
	}
}

// getRecords returns the records of (after, through] from the start, up to about maxBytes; none if the first is not held.
func (m *mirrorTail) getRecords(after, through store.Sequence, maxBytes int) []*store.Record {
	var records []*store.Record
	for sequence := after; sequence >= m.start && sequence < min(through, m.getEnd()) && maxBytes > 0; sequence++ {
		record := m.getRecord(sequence + 1).DetachRecord()
		records = append(records, record)
		maxBytes -= len(record.Data) + entryOverheadBytes
	}
	return records
}

// getRecord requires that the tail holds sequence. The result is valid until the tail changes.
func (m *mirrorTail) getRecord(sequence store.Sequence) *store.Record {
	return m.records.getItem(int(sequence - m.start - 1))
}

// getDataBytes returns 0 if the tail has dropped sequence, which must not exceed its end.
func (m *mirrorTail) getDataBytes(sequence store.Sequence) int {
	if sequence <= m.start {
		return 0
	}
	return len(m.getRecord(sequence).Data)
}

func (g *group) startMirror(start *wire.StreamStart) {
	g.mirror.startAt(store.Sequence(start.Position), mirrorTarget{
		epoch: g.getEpoch(), followerNumber: g.membership.Number,
		ownerEnd: store.Sequence(start.OwnerEnd),
	})
	if start.Confirmed != nil { // The release that omits it also answers large records early.
		g.mirror.largeRecordEpoch = g.getEpoch()
	}
	g.advanceMirror(store.Sequence(start.Position))
}

// receiveMirrorRecord stops the stream if the node's tails are at their limit. The owner's writes
// then wait for a remote follower. A tail within its guaranteed bytes takes the record.
func (g *group) receiveMirrorRecord(record *store.Record) {
	e := g.engine
	isLight := g.mirror.weight+uint64(len(record.Data)) <= e.getGuaranteedLogBytes()
	if e.mirrors.tailBytes >= e.options.MaxRetainedBytes && !isLight {
		g.stopStream()
		return
	}
	g.mirror.appendRecord(record)
}

func (g *group) releaseMirrorTail() {
	if g.mirror != nil {
		g.mirror.dropThrough(g.mirror.getEnd())
		g.mirror = nil
		g.mirrorCopy.flow.closeFlow()
	}
}
