package replication

import (
	"slices"

	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/store"
)

// A follower allocates a whole record at its first fragment, and the fair order interleaves the
// records of all groups. Three rules bound that memory:
//
//  1. A session starts no large record while its partly sent ones have maxSessionPartialBytes.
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

func (s *stream) mustAwaitLargeRecords() bool {
	return s.peer.sender.partialBytes >= maxSessionPartialBytes && s.fragmentBytes == 0 && s.getLargeRecordBytes() > 0
}

// updatePartialBytes runs after a turn, so a stream that ends a record leaves the next start to the others.
func (s *stream) updatePartialBytes() {
	partialBytes := 0
	if s.fragmentBytes > 0 {
		partialBytes = s.getLargeRecordBytes()
	}
	s.peer.sender.partialBytes += partialBytes - s.partialBytes
	s.partialBytes = partialBytes
}

// reserveAssemblyMemory reports whether the group may begin to receive a large record.
// The mirrors have a limit of their own, so that slow links between regions stop none of them.
func (g *group) reserveAssemblyMemory() bool {
	e, r, assemblyBytes := g.engine, g.inbound.receiver, 0
	g.inbound.partial = nil
	for _, p := range e.peerList {
		if l := p.accepted[LaneLog]; l != nil && p.isRemote() == r.link.peer.isRemote() {
			assemblyBytes += l.receiver.updateAssemblyBytes()
		}
	}
	if uint64(assemblyBytes) >= e.options.MaxRetainedBytes/2 {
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

// dropLargeRecords frees the incomplete records of a session that has ended.
func (r *receiver) dropLargeRecords() {
	r.updateAssemblyBytes()
	for _, g := range r.assemblingGroups {
		g.inbound.partial = nil
	}
}
