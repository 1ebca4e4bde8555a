package replication

import (
	"slices"

	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A follower allocates a whole record at its first fragment, and the fair order interleaves the
// records of all groups. Three rules bound that memory:
//
//  1. A session starts no large record while its partly sent ones have maxSessionPartialBytes,
//     unless all of those are in higher size classes.
//  2. A follower stops a stream whose large record exceeds the node's limit. The owner sends it again later.
//  3. A large record is therefore acknowledged only once it is confirmed.
//
// Smaller records are bounded by the unconfirmed log that the owners' links permit.

const (
	// A record with more than maxSmallRecordBytes is large. An unaligned write of 2 MiB is not.
	maxSmallRecordBytes    = 2<<20 + store.BlockSizeBytes
	maxSessionPartialBytes = blockio.MaxPayloadBytes
)

// getWholeBytes returns the size of the record's data, even if only a part has arrived.
func getWholeBytes(record *store.Record) int { return len(record.Checksums) * store.BlockSizeBytes }

func isLargeRecord(record *store.Record) bool { return getWholeBytes(record) > maxSmallRecordBytes }

// listLargeTailRecords returns the large records of this epoch in a mirror's tail. A promotion may omit one that is not confirmed.
func (g *group) listLargeTailRecords() (sequences []uint64) {
	m := g.mirror
	if m.largeRecordEpoch != g.getEpoch() {
		return nil
	}
	fork := store.Sequence(g.metadata.Record.GetFork())
	for sequence := max(m.start, m.horizon, fork) + 1; sequence <= m.getEnd(); sequence++ {
		if isLargeRecord(m.getRecord(sequence)) {
			sequences = append(sequences, uint64(sequence))
		}
	}
	return sequences
}

// listOwnedLargeRecords returns the result of noteUnansweredLargeRecords. An owner that crashed has left none.
func (g *group) listOwnedLargeRecords() []uint64 {
	saved := g.metadata.LargeRecords
	if store.Epoch(saved.GetEpoch()) != g.getEpoch() {
		return nil
	}
	return saved.GetSequences()
}

// isOwnedLargeRecord is false for a record of an earlier release, which answers large records early.
func (g *group) isOwnedLargeRecord(record *store.Record) bool {
	return isLargeRecord(record) && record.Epoch == store.Epoch(g.metadata.LargeRecords.GetEpoch())
}

// saveLargeRecordEpoch follows the owner's append of a large record.
func (g *group) saveLargeRecordEpoch() {
	if epoch := uint64(g.getEpoch()); g.metadata.LargeRecords.GetEpoch() != epoch {
		g.metadata.LargeRecords = &wire.LargeRecords{Epoch: epoch}
		g.saveMetadata()
	}
}

// noteUnansweredLargeRecords requires a fenced owner, so that the list stays true. The seal saves it.
func (o *owner) noteUnansweredLargeRecords() {
	var sequences []uint64
	for sequence := max(o.fork, o.acknowledged, o.confirmed) + 1; sequence <= o.appended; sequence++ {
		if isLargeRecord(&o.getEntry(sequence).record) {
			sequences = append(sequences, uint64(sequence))
		}
	}
	if sequences != nil {
		o.group.metadata.LargeRecords = &wire.LargeRecords{Epoch: uint64(o.epoch), Sequences: sequences}
	}
}

// getLargeRecordBytes returns the size of the stream's next record if that is large, and otherwise 0.
func (s *stream) getLargeRecordBytes() int {
	o := s.owner
	if !s.isActive || s.isStopped || s.position < o.logStart || s.position >= o.appended {
		return 0
	}
	if record := &o.getEntry(s.position + 1).record; isLargeRecord(record) {
		return getWholeBytes(record)
	}
	return 0
}

// hasBegunNextRecord includes earlier sessions, so that a new one continues their records before it begins others.
func (s *stream) hasBegunNextRecord() bool {
	return s.fragmentBytes > 0 || s.partialBytes > 0 && s.partialSequence == s.position+1
}

func (s *stream) mustAwaitLargeRecords() bool {
	classBytes, totalBytes := &s.peer.sender.partialBytes, 0
	for _, byteCount := range classBytes {
		totalBytes += byteCount
	}
	if totalBytes < maxSessionPartialBytes || s.hasBegunNextRecord() {
		return false
	}
	recordBytes := s.getLargeRecordBytes()
	return recordBytes > 0 && slices.Max(classBytes[:flow.GetSizeClass(uint64(recordBytes))+1]) > 0
}

// updatePartialBytes runs after a turn, so a stream that ends a record leaves the next start to the others.
func (s *stream) updatePartialBytes() {
	partialBytes := 0
	if s.hasBegunNextRecord() {
		partialBytes = s.getLargeRecordBytes()
	}
	classBytes := &s.peer.sender.partialBytes
	classBytes[flow.GetSizeClass(uint64(s.partialBytes))] -= s.partialBytes
	classBytes[flow.GetSizeClass(uint64(partialBytes))] += partialBytes
	s.partialBytes, s.partialSequence = partialBytes, s.position+1
}

// reserveAssemblyMemory reports whether the group may begin to receive a large record.
// The mirrors have a limit of their own, so that slow links between regions stop none of them.
// An interrupted record keeps its reservation, but only against its own region, whose link may stay cut.
func (g *group) reserveAssemblyMemory(record *store.Record) bool {
	e, r := g.engine, g.inbound.receiver
	assemblyBytes := e.countInterruptedBytes(r.link.peer.record.GetRegion())
	g.inbound.partial = nil
	for _, p := range e.peerList {
		if l := p.accepted[LaneLog]; l != nil && p.isRemote() == r.link.peer.isRemote() {
			assemblyBytes += l.receiver.updateAssemblyBytes()
		}
	}
	if uint64(assemblyBytes) >= e.options.MaxRetainedBytes/2 && g.findInterruptedRecord(record) < 0 {
		return false
	}
	r.assemblingGroups = append(r.assemblingGroups, g)
	return true
}

// updateAssemblyBytes forgets the groups whose large record has ended, and returns the size of the others.
func (r *receiver) updateAssemblyBytes() (assemblyBytes int) {
	r.assemblingGroups = slices.DeleteFunc(r.assemblingGroups, func(g *group) bool {
		return g.inbound.receiver != r || g.inbound.partial == nil || !isLargeRecord(g.inbound.partial)
	})
	for _, g := range r.assemblingGroups {
		assemblyBytes += getWholeBytes(g.inbound.partial)
	}
	return assemblyBytes
}

// dropLargeRecords takes the incomplete records from the streams of a session that has ended.
func (r *receiver) dropLargeRecords() {
	r.updateAssemblyBytes()
	for _, g := range r.assemblingGroups {
		g.keepInterruptedRecord()
	}
}
