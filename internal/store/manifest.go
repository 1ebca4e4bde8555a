package store

// manifest is the applied state without the index pages. It is encoded as integers in the order
// of the fields, with the length before each list. The receipts of the replicas follow, and then
// their reclamation state.
type manifest struct {
	position Position
	// frameNumber and commitNumber are those of the first frame to replay.
	frameNumber, commitNumber uint64
	lastSealNumber            uint64
	segments                  []manifestSegment
	deletedTrees              []*tree
	replicas                  []*replica
}

type segmentRole uint64

const (
	roleFrames segmentRole = iota
	rolePages
	roleOpenLog
	roleOpenCold
)

type manifestSegment struct {
	number                             uint64
	role                               segmentRole
	lengthBytes, liveBytes, sealNumber uint64
	summary                            summaryReference
}

func (m *manifest) encodeManifest() []byte {
	buffer := appendIntegers(nil, uint64(m.position), m.frameNumber, m.commitNumber, m.lastSealNumber, uint64(len(m.segments)))
	for _, listed := range m.segments {
		buffer = appendIntegers(buffer, listed.number, uint64(listed.role), listed.lengthBytes, listed.liveBytes, listed.sealNumber,
			uint64(listed.summary.length), uint64(listed.summary.checksum))
	}
	buffer = appendIntegers(appendTreeList(buffer, m.deletedTrees), uint64(len(m.replicas)))
	for _, r := range m.replicas {
		buffer = appendReplica(buffer, r)
	}
	return appendManifestReclamation(appendManifestReceipts(buffer, m.replicas), m.replicas)
}

func decodeManifest(data []byte) (*manifest, error) {
	d := &decoder{data: data}
	m := &manifest{position: Position(d.readInteger()), frameNumber: d.readInteger(), commitNumber: d.readInteger(), lastSealNumber: d.readInteger()}
	for range d.readCount(7) {
		m.segments = append(m.segments, manifestSegment{
			d.readInteger(), segmentRole(d.readInteger()), d.readInteger(), d.readInteger(), d.readInteger(),
			summaryReference{uint32(d.readInteger()), uint32(d.readInteger())},
		})
	}
	m.deletedTrees = d.readTreeList()
	for count := d.readCount(1); count > 0 && d.err == nil; count-- {
		m.replicas = append(m.replicas, d.readReplica())
	}
	d.readManifestReceipts(m.replicas)
	d.readManifestReclamation(m.replicas)
	d.requireCondition(len(d.data) == 0, "manifest length")
	return m, d.err
}

func appendReplica(buffer []byte, r *replica) []byte {
	buffer = appendIntegers(buffer, uint64(r.group), uint64(r.horizon), uint64(r.horizonUnixNanoseconds), uint64(len(r.ranges)))
	for _, covered := range r.ranges {
		buffer = appendIntegers(buffer, uint64(covered.Start), uint64(covered.End))
	}
	buffer = appendByteString(appendIntegerList(appendIntegerList(buffer, r.pins), r.deletedVolumes), r.metadata)
	buffer = appendIntegers(appendEntryList(buffer, r.tail, true), uint64(len(r.archives)))
	for _, archive := range r.archives {
		buffer = appendEntryList(appendIntegers(buffer, uint64(archive.Epoch)), archive.entries, true)
	}
	return appendTreeList(buffer, r.trees)
}

func (d *decoder) readReplica() *replica {
	r := &replica{group: GroupID(d.readInteger()), horizon: Sequence(d.readInteger()), horizonUnixNanoseconds: int64(d.readInteger())}
	for range d.readCount(2) {
		r.ranges = append(r.ranges, Range{Sequence(d.readInteger()), Sequence(d.readInteger())})
	}
	r.setRanges(r.ranges)
	r.pins, r.deletedVolumes, r.metadata = readIntegerList[Sequence](d), readIntegerList[VolumeID](d), d.readByteString()
	r.tail = d.readEntryList(true)
	d.requireCondition(len(r.ranges) > 0 && r.ranges[0].Start == 0 && r.getEnd() == r.horizon+Sequence(len(r.tail)), "ranges")
	for index, e := range r.tail {
		d.requireCondition(e.sequence == r.horizon+Sequence(index+1), "tail sequence")
	}
	for range d.readCount(2) {
		epoch, entries := Epoch(d.readInteger()), d.readEntryList(true)
		if d.requireCondition(len(entries) > 0, "archive length"); d.err == nil {
			r.archives = append(r.archives, newArchive(epoch, entries))
		}
	}
	r.trees = d.readTreeList()
	return r
}

func appendTreeList(buffer []byte, trees []*tree) []byte {
	buffer = appendIntegers(buffer, uint64(len(trees)))
	for _, t := range trees {
		root := t.root
		buffer = appendIntegers(buffer, uint64(t.group), uint64(t.volume), convertToInteger(t.needsSweep), t.sweepBlock,
			uint64(root.page.location), uint64(root.page.length), uint64(root.page.checksum),
			uint64(root.maxSequence), root.dataCount, root.shadowedCount, uint64(len(t.pendingZeroRuns)))
		for _, run := range t.pendingZeroRuns {
			buffer = appendIntegers(buffer, run.block, run.getEnd(), uint64(run.sequence))
		}
	}
	return buffer
}

func (d *decoder) readTreeList() (trees []*tree) {
	for range d.readCount(11) {
		t := &tree{group: GroupID(d.readInteger()), volume: VolumeID(d.readInteger()), needsSweep: d.readInteger() != 0, sweepBlock: d.readInteger()}
		t.root = &node{
			page:        pageReference{location(d.readInteger()), uint32(d.readInteger()), uint32(d.readInteger())},
			nodeSummary: nodeSummary{Sequence(d.readInteger()), d.readInteger(), d.readInteger()},
		}
		d.requireCondition(!t.root.isDirty(), "root page")
		for range d.readCount(3) {
			start, end, sequence := d.readInteger(), d.readInteger(), Sequence(d.readInteger())
			d.requireCondition(start < end && end <= maxBlockCount, "zeroed run")
			t.pendingZeroRuns = append(t.pendingZeroRuns, makeZeroRun(start, end, sequence))
		}
		trees = append(trees, t)
	}
	return trees
}
