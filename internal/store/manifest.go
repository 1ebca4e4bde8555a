package store

import (
	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/store/segment"
)

// manifest is the applied state without the index pages. It is encoded as integers in the order
// of the fields, with the length before each list. The receipts of the replicas follow, and then
// their reclamation state and their bases.
type manifest struct {
	position Position
	// frameNumber and commitNumber are those of the first frame to replay.
	frameNumber, commitNumber uint64
	lastSealNumber            uint64
	segments                  []manifestSegment
	deletedTrees              []*index.Tree
	replicas                  []*replica
	detachedTrees             []*index.Tree
	// legacyZeroRuns is the second result of index.ReadTree. It is never encoded.
	legacyZeroRuns map[*index.Tree][]index.Version
}

type segmentRole uint64

const (
	roleFrames segmentRole = iota
	rolePages
	roleOpenLog
	roleOpenCold
	// roleCold is new in format version 2. Only its segments have the field table.
	roleCold
)

type manifestSegment struct {
	number                             uint64
	role                               segmentRole
	lengthBytes, liveBytes, sealNumber uint64
	summary                            segment.SummaryReference
	table                              segment.TableReference
}

func (m *manifest) encodeManifest() []byte {
	buffer := codec.AppendIntegers(nil, uint64(m.position), m.frameNumber, m.commitNumber, m.lastSealNumber, uint64(len(m.segments)))
	for _, listed := range m.segments {
		buffer = codec.AppendIntegers(buffer, listed.number, uint64(listed.role), listed.lengthBytes, listed.liveBytes, listed.sealNumber,
			uint64(listed.summary.Length), uint64(listed.summary.Checksum))
		if listed.role == roleCold {
			buffer = codec.AppendIntegers(buffer, uint64(listed.table.Slot), uint64(listed.table.Checksum))
		}
	}
	buffer = codec.AppendIntegers(appendTreeList(buffer, m.deletedTrees), uint64(len(m.replicas)))
	for _, r := range m.replicas {
		buffer = appendReplica(buffer, r)
	}
	buffer = appendManifestReclamation(appendManifestReceipts(buffer, m.replicas), m.replicas)
	return appendManifestBases(buffer, m.replicas, m.detachedTrees)
}

func decodeManifest(data []byte) (*manifest, error) {
	d := &codec.Decoder{Data: data}
	m := &manifest{position: Position(d.ReadInteger()), frameNumber: d.ReadInteger(), commitNumber: d.ReadInteger(), lastSealNumber: d.ReadInteger()}
	for range d.ReadCount(7) {
		listed := manifestSegment{
			d.ReadInteger(), segmentRole(d.ReadInteger()), d.ReadInteger(), d.ReadInteger(), d.ReadInteger(),
			segment.SummaryReference{Length: uint32(d.ReadInteger()), Checksum: uint32(d.ReadInteger())},
			segment.TableReference{},
		}
		if listed.role == roleCold {
			listed.table = segment.TableReference{Slot: uint32(d.ReadInteger()), Checksum: uint32(d.ReadInteger())}
		}
		m.segments = append(m.segments, listed)
	}
	m.legacyZeroRuns = map[*index.Tree][]index.Version{}
	m.deletedTrees = m.readTreeList(d)
	for count := d.ReadCount(1); count > 0 && d.Err == nil; count-- {
		m.replicas = append(m.replicas, m.readReplica(d))
	}
	readManifestReceipts(d, m.replicas)
	readManifestReclamation(d, m.replicas)
	m.readBases(d)
	d.RequireCondition(len(d.Data) == 0, "manifest length")
	return m, d.Err
}

func appendReplica(buffer []byte, r *replica) []byte {
	buffer = codec.AppendIntegers(buffer, uint64(r.group), uint64(r.horizon), uint64(r.horizonUnixNanoseconds), uint64(len(r.ranges)))
	for _, covered := range r.ranges {
		buffer = codec.AppendIntegers(buffer, uint64(covered.Start), uint64(covered.End))
	}
	buffer = codec.AppendByteString(codec.AppendIntegerList(codec.AppendIntegerList(buffer, r.pins), r.deletedVolumes), r.metadata)
	buffer = codec.AppendIntegers(appendEntryList(buffer, r.tail, true), uint64(len(r.archives)))
	for _, archive := range r.archives {
		buffer = appendEntryList(codec.AppendIntegers(buffer, uint64(archive.Epoch)), archive.entries, true)
	}
	return appendTreeList(buffer, r.trees)
}

func (m *manifest) readReplica(d *codec.Decoder) *replica {
	r := &replica{group: GroupID(d.ReadInteger()), horizon: Sequence(d.ReadInteger()), horizonUnixNanoseconds: int64(d.ReadInteger())}
	for range d.ReadCount(2) {
		r.ranges = append(r.ranges, Range{Sequence(d.ReadInteger()), Sequence(d.ReadInteger())})
	}
	r.setRanges(r.ranges)
	r.pins, r.deletedVolumes, r.metadata = codec.ReadIntegerList[Sequence](d), codec.ReadIntegerList[VolumeID](d), d.ReadByteString()
	r.tail = readEntryList(d, true)
	d.RequireCondition(len(r.ranges) > 0 && r.ranges[0].Start == 0 && r.getEnd() == r.horizon+Sequence(len(r.tail)), "ranges")
	for index, e := range r.tail {
		d.RequireCondition(e.sequence == r.horizon+Sequence(index+1), "tail sequence")
	}
	for range d.ReadCount(2) {
		epoch, entries := Epoch(d.ReadInteger()), readEntryList(d, true)
		if d.RequireCondition(len(entries) > 0, "archive length"); d.Err == nil {
			r.archives = append(r.archives, newArchive(epoch, entries))
		}
	}
	r.trees = m.readTreeList(d)
	return r
}

func appendTreeList(buffer []byte, trees []*index.Tree) []byte {
	buffer = codec.AppendIntegers(buffer, uint64(len(trees)))
	for _, t := range trees {
		buffer = index.AppendTree(buffer, t)
	}
	return buffer
}

func (m *manifest) readTreeList(d *codec.Decoder) (trees []*index.Tree) {
	for range d.ReadCount(11) {
		t, zeroRuns := index.ReadTree(d)
		trees, m.legacyZeroRuns[t] = append(trees, t), zeroRuns
	}
	return trees
}
