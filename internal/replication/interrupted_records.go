package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A record can take seconds of a slow link, and a large one a minute. So a follower keeps its part when the
// stream ends. The next stream begins the record again. The follower then reports its prefix, and the owner
// skips it. The follower verifies the checksums of the whole record as usual. A tail's fetch uses the prefix too.

const (
	interruptedRecordLifetime = time.Minute
	// The owner sends a window before the report of a prefix arrives, so a shorter prefix saves nothing.
	minKeptPrefixBytes = flow.MinWindowBytes
)

type interruptedRecord struct {
	group  *group
	epoch  store.Epoch
	record *store.Record
	// region is that of the sender.
	region string
	expiry time.Duration
}

// keepInterruptedRecord takes inbound.partial, which may be nil. Its memory stays reserved (reserveAssemblyMemory).
func (g *group) keepInterruptedRecord() {
	e, record := g.engine, g.inbound.partial
	if record == nil {
		return
	}
	g.inbound.partial = nil
	record.Data = record.Data[:max(len(record.Data), g.inbound.prefixBytes)]
	if len(record.Data) < minKeptPrefixBytes && !isLargeRecord(record) {
		return
	}
	e.interruptedRecords = append(e.interruptedRecords, interruptedRecord{
		group: g, epoch: g.getEpoch(), record: record,
		region: g.inbound.receiver.link.peer.record.GetRegion(), expiry: e.getTime() + interruptedRecordLifetime,
	})
}

// dropExpiredRecords also drops the records that no session can continue.
func (e *Engine) dropExpiredRecords(now time.Duration) {
	e.interruptedRecords = slices.DeleteFunc(e.interruptedRecords, func(kept interruptedRecord) bool {
		g, sequence := kept.group, kept.record.Sequence
		isPassed := sequence <= g.end || g.mirror != nil && sequence <= g.mirror.getEnd()
		// The next epoch inherits every small record that has a reply, and usually omits a large one.
		isOmitted := isLargeRecord(kept.record) && !g.canFollow(uint64(kept.epoch), g.membership.GetNumber())
		return now >= kept.expiry || isPassed || isOmitted || g.membership == nil
	})
}

// dropInterruptedRecords drops those through confirmed, which the owner need not send again.
func (g *group) dropInterruptedRecords(confirmed store.Sequence) {
	e := g.engine
	e.interruptedRecords = slices.DeleteFunc(e.interruptedRecords, func(kept interruptedRecord) bool {
		return kept.group == g && kept.record.Sequence <= confirmed
	})
}

func (e *Engine) countInterruptedBytes(region string) (byteCount int) {
	for _, kept := range e.interruptedRecords {
		if kept.region == region {
			byteCount += getWholeBytes(kept.record)
		}
	}
	return byteCount
}

// findInterruptedRecord returns the index of a prefix of record in Engine.interruptedRecords, or -1.
func (g *group) findInterruptedRecord(record *store.Record) int {
	return slices.IndexFunc(g.engine.interruptedRecords, func(kept interruptedRecord) bool {
		return kept.group == g && kept.record.Epoch == record.Epoch && kept.record.Sequence == record.Sequence &&
			slices.Equal(kept.record.Checksums, record.Checksums)
	})
}

// resumeInterruptedRecord gives inbound.partial, which has no data yet, the buffer of an earlier session.
func (g *group) resumeInterruptedRecord() {
	e, record := g.engine, g.inbound.partial
	g.inbound.prefixBytes = 0
	index := g.findInterruptedRecord(record)
	if index < 0 {
		return
	}
	kept := e.interruptedRecords[index].record
	e.interruptedRecords = slices.Delete(e.interruptedRecords, index, index+1)
	record.Buffer.ReleaseBuffer()
	record.Data, record.Buffer, g.inbound.prefixBytes = kept.Data[:0], kept.Buffer, len(kept.Data)
	r := g.inbound.receiver
	r.heldPrefixes = append(r.heldPrefixes, &wire.RecordPrefix{
		GroupId: uint64(g.id), Epoch: uint64(g.getEpoch()), FollowerNumber: g.membership.Number,
		Sequence: uint64(record.Sequence), ByteCount: uint32(len(kept.Data)),
	})
}

func (p *peer) applyHeldPrefixes(prefixes []*wire.RecordPrefix) {
	for _, prefix := range prefixes {
		if s := p.engine.findStream(p, prefix.GroupId, prefix.Epoch, prefix.FollowerNumber); s != nil {
			s.sendCommand(&wire.StreamCommand{SkippedPrefix: prefix})
		}
	}
}

// skipPrefix advances the stream to the end of prefix. It returns false if the stream is not inside it.
func (s *stream) skipPrefix(prefix *wire.RecordPrefix) bool {
	byteCount := int(prefix.ByteCount)
	isInRecord := store.Sequence(prefix.Sequence) == s.position+1 && s.fragmentBytes > 0
	if !isInRecord || byteCount <= s.fragmentBytes || byteCount >= getWholeBytes(&s.owner.getEntry(s.position+1).record) {
		return false
	}
	s.fragmentBytes = byteCount
	return true
}

// applySkippedPrefix stops the stream if a restart of it has discarded the prefix since its report.
func (g *group) applySkippedPrefix(prefix *wire.RecordPrefix) {
	record := g.inbound.partial
	if record == nil || record.Sequence != store.Sequence(prefix.Sequence) || int(prefix.ByteCount) > g.inbound.prefixBytes {
		g.stopStream()
		return
	}
	record.Data = record.Data[:prefix.ByteCount]
}
