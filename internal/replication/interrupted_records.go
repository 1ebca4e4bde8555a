package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A large record can take a minute of a slow link, so a follower keeps its part when the session ends.
// The next session begins the record again. The follower then reports its prefix, and the owner skips it.
// The follower verifies the checksums of the whole record as usual.

const (
	maxInterruptedRecordCount = 4
	interruptedRecordLifetime = time.Minute
)

type interruptedRecord struct {
	group  *group
	epoch  store.Epoch
	record *store.Record
	expiry time.Duration
}

// keepInterruptedRecord saves inbound.partial, unless the node keeps too many. Those complete first.
func (g *group) keepInterruptedRecord() {
	e, record := g.engine, g.inbound.partial
	if len(e.interruptedRecords) < maxInterruptedRecordCount {
		record.Data = record.Data[:max(len(record.Data), g.inbound.prefixBytes)]
		e.interruptedRecords = append(e.interruptedRecords, interruptedRecord{g, g.getEpoch(), record, e.getTime() + interruptedRecordLifetime})
	}
}

func (e *Engine) dropExpiredRecords(now time.Duration) {
	e.interruptedRecords = slices.DeleteFunc(e.interruptedRecords, func(kept interruptedRecord) bool { return now >= kept.expiry })
}

// resumeInterruptedRecord gives inbound.partial, which has no data yet, the buffer of an earlier session.
func (g *group) resumeInterruptedRecord() {
	e, record := g.engine, g.inbound.partial
	g.inbound.prefixBytes = 0
	index := slices.IndexFunc(e.interruptedRecords, func(kept interruptedRecord) bool {
		return kept.group == g && kept.epoch == g.getEpoch() && kept.record.Sequence == record.Sequence
	})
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
	if !isInRecord || byteCount <= s.fragmentBytes || byteCount >= s.getLargeRecordBytes() {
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
