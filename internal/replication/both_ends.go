package replication

import (
	"maps"
	"slices"

	"github.com/epochvol/epochvol/internal/store"
)

// This prototype sends the witness a fixed tail newest first. It measures the design's best case:
// the witness keeps those records in memory, and no recovery uses them.

// reversedTail is the log (start, end] that a witness's stream sends in descending order.
type reversedTail struct{ start, end store.Sequence }

// fixTail precedes the start of a witness's stream. Only acknowledged records are in the tail.
func (s *stream) fixTail() {
	o := s.owner
	s.reversed = reversedTail{}
	if s == o.witness && s.isActive && !s.isFullWitness() && o.standby != nil && o.standby.isFlowing() &&
		o.standby.hasConfirmation && s.position >= o.logStart {
		s.reversed = reversedTail{start: s.position, end: min(o.getExposedEnd(), o.durable)}
	}
}

// getNextSequence returns the record that the stream sends at its position.
func (s *stream) getNextSequence() store.Sequence {
	if r := s.reversed; s.position >= r.start && s.position < r.end && r.start >= s.owner.logStart {
		return r.end - (s.position - r.start)
	}
	return s.position + 1
}

// isTailFixed reports whether the two ranges of any group have yet to meet.
func (e *Engine) isTailFixed() bool {
	return slices.ContainsFunc(e.activeOwners, func(o *owner) bool {
		return o.witness != nil && o.witness.isActive && o.confirmed < o.witness.reversed.end
	})
}

func (g *group) keepDetachedRecord(record *store.Record) {
	if g.detachedRecords == nil {
		g.detachedRecords = map[store.Sequence]*store.Record{}
	}
	kept := *record
	kept.Data, kept.Checksums, kept.Buffer = slices.Clone(record.Data), slices.Clone(record.Checksums), nil
	g.detachedRecords[record.Sequence] = &kept
}

func (g *group) joinDetachedRecords() {
	for record := g.detachedRecords[g.end+1]; record != nil; record = g.detachedRecords[g.end+1] {
		g.appendRecord(record)
	}
	maps.DeleteFunc(g.detachedRecords, func(sequence store.Sequence, _ *store.Record) bool { return sequence <= g.end })
}

// HasDetachedRecord reports whether the replica of id keeps sequence apart from its ranges.
func (e *Engine) HasDetachedRecord(id store.GroupID, sequence store.Sequence) bool {
	g := e.groups[id]
	return g != nil && g.detachedRecords[sequence] != nil
}
