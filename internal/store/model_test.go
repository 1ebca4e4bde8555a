package store

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/index"
)

const (
	modelGroupCount  = 3
	modelVolumeCount = 2
	modelBlockCount  = 120
)

// modelReplica is the reference for one replica. It discards no version.
type modelReplica struct {
	ranges         []Range
	horizon        Sequence
	times          map[Sequence]int64
	tail           []*Record
	versions       []Version
	pins           []Sequence
	deletedVolumes map[VolumeID]bool
	archives       map[Epoch][]*Record
	metadata       []byte
}

type model map[GroupID]*modelReplica

func newModelReplica() *modelReplica {
	return &modelReplica{ranges: []Range{{}}, times: map[Sequence]int64{}, deletedVolumes: map[VolumeID]bool{}, archives: map[Epoch][]*Record{}}
}

func (r *modelReplica) getEnd() Sequence { return r.ranges[len(r.ranges)-1].End }

func (r *modelReplica) raiseHorizon(horizon Sequence) {
	r.horizon = max(r.horizon, horizon)
	r.tail = slices.DeleteFunc(r.tail, func(record *Record) bool { return record.Sequence <= r.horizon })
}

// listPins includes the implicit pins.
func (r *modelReplica) listPins() []Sequence {
	pins := slices.Clone(r.pins)
	for _, covered := range r.ranges[:len(r.ranges)-1] {
		pins = append(pins, covered.End)
	}
	return pins
}

func (r *modelReplica) cutReplica(sequence Sequence, archive Epoch) {
	if sequence < r.horizon {
		requested := sequence
		sequence = 0
		for _, pin := range r.listPins() {
			if pin <= requested && slices.ContainsFunc(r.ranges, func(covered Range) bool { return pin > covered.Start && pin <= covered.End }) {
				sequence = max(sequence, pin)
			}
		}
		for len(r.ranges) > 1 && r.ranges[len(r.ranges)-1].Start >= sequence {
			r.ranges = r.ranges[:len(r.ranges)-1]
		}
		r.horizon, r.times = sequence, map[Sequence]int64{}
	}
	r.ranges[len(r.ranges)-1].End = min(r.getEnd(), sequence)
	r.versions = slices.DeleteFunc(r.versions, func(version Version) bool { return version.Sequence > sequence })
	r.tail = slices.DeleteFunc(r.tail, func(record *Record) bool {
		isArchived := slices.ContainsFunc(r.archives[archive], func(other *Record) bool { return other.Sequence == record.Sequence })
		if record.Sequence > sequence && archive != 0 && !isArchived {
			r.archives[archive] = append(r.archives[archive], record)
			slices.SortFunc(r.archives[archive], func(a, b *Record) int { return int(a.Sequence) - int(b.Sequence) })
		}
		return record.Sequence > sequence
	})
}

// blockVersion is one block of a version. value is 0 for a zeroed block.
type blockVersion struct {
	volume   VolumeID
	block    uint64
	sequence Sequence
	value    uint64
	checksum uint32
}

func splitVersion(version Version) (blocks []blockVersion) {
	for index := range min(version.BlockCount, modelBlockCount-min(version.Block, modelBlockCount)) {
		block := blockVersion{volume: version.Volume, block: version.Block + index, sequence: version.Sequence}
		if version.Data != nil {
			block.value, block.checksum = codec.ByteOrder.Uint64(version.Data[index*BlockSizeBytes:]), version.Checksums[index]
		}
		blocks = append(blocks, block)
	}
	return blocks
}

func (r *modelReplica) readVolume(volume VolumeID, at Sequence) (blocks [modelBlockCount]blockVersion) {
	for _, version := range r.versions {
		if version.Volume == volume && version.Sequence <= at && !r.deletedVolumes[volume] {
			for _, block := range splitVersion(version) {
				if block.sequence > blocks[block.block].sequence {
					blocks[block.block] = block
				}
			}
		}
	}
	return blocks
}

// listRetainedVersions returns the versions that the index must hold, and no others.
func (r *modelReplica) listRetainedVersions() map[blockVersion]bool {
	retained := map[blockVersion]bool{}
	for _, at := range append(r.listPins(), r.horizon) {
		for volume := range VolumeID(modelVolumeCount) {
			for _, block := range r.readVolume(volume, min(at, r.horizon)) {
				if block.sequence != 0 {
					retained[block] = true
				}
			}
		}
	}
	return retained
}

// operation is one mutation, of a store and of a model.
type operation struct {
	group       GroupID
	mutateStore func(*Store)
	// mutateModel is nil for DeleteReplica.
	mutateModel func(*modelReplica)
}

func (m model) applyOperation(o operation) {
	if m[o.group] == nil {
		m[o.group] = newModelReplica()
	}
	if o.mutateModel == nil {
		delete(m, o.group)
	} else {
		o.mutateModel(m[o.group])
	}
}

func generateRecord(random *rand.Rand, sequence Sequence) *Record {
	const volumeBytes = modelBlockCount * BlockSizeBytes
	record := Record{Sequence: sequence, Epoch: Epoch(random.IntN(3)), Kind: KindWrite, Volume: VolumeID(random.IntN(modelVolumeCount)), UnixNanoseconds: random.Int64()}
	record.Offset, record.Length = random.Uint64N(volumeBytes/512)*512, 512+random.Uint64N(16)*512
	switch choice := random.IntN(40); {
	case choice < 1:
		record.Length *= 12
	case choice < 3:
		record.Kind, record.Length = KindZero, 512+random.Uint64N(volumeBytes/512)*512
	case choice < 7:
		record.Kind, record.Length = KindZero, record.Length*3
	case choice < 9:
		record.Kind, record.Length = KindMarker, 0
	case choice < 16:
		record.Offset %= 4 * BlockSizeBytes
	}
	record.Length = min(record.Length, volumeBytes-record.Offset)
	return fillRecord(record, random.Uint64()|1<<20)
}

func (m model) generateOperation(random *rand.Rand) operation {
	group := GroupID(1 + random.IntN(modelGroupCount))
	r := m[group]
	if r == nil {
		r = newModelReplica()
	}
	choice, end := random.IntN(1000), r.getEnd()
	pickBetween := func(low, high Sequence) Sequence { return low + Sequence(random.Uint64N(uint64(high-low+1))) }
	switch {
	// The last group keeps a long tail, which needs an overlay.
	case choice < 120 && (group < modelGroupCount || choice < 8):
		horizon := pickBetween(r.horizon, end+2)
		return operation{group, func(s *Store) { s.SetHorizon(group, horizon) }, func(r *modelReplica) { r.raiseHorizon(min(horizon, r.getEnd())) }}
	case choice >= 120 && choice < 145:
		pins := slices.DeleteFunc(slices.Clone(r.pins), func(Sequence) bool { return random.IntN(3) == 0 })
		pins = slices.Compact(slices.Sorted(slices.Values(append(pins, pickBetween(r.horizon, end+20)))))
		return operation{group, func(s *Store) { s.SetPins(group, pins) }, func(r *modelReplica) { r.pins = pins }}
	case choice >= 145 && choice < 160:
		sequence, archive := pickBetween(r.horizon, end+1), Epoch(random.IntN(3))
		if choice < 149 {
			sequence = pickBetween(0, end) * Sequence(min(choice-145, 1))
		}
		return operation{group, func(s *Store) { s.CutReplica(group, sequence, archive) }, func(r *modelReplica) { r.cutReplica(sequence, archive) }}
	case choice >= 160 && choice < 166:
		archive := Epoch(1 + random.IntN(2))
		return operation{group, func(s *Store) { s.DeleteArchive(group, archive) }, func(r *modelReplica) { delete(r.archives, archive) }}
	case choice == 166:
		return operation{group, func(s *Store) { s.DeleteVolume(group, 1) }, func(r *modelReplica) { r.deletedVolumes[1] = true }}
	case choice == 167 || choice == 168:
		return operation{group, func(s *Store) { s.DeleteReplica(group) }, nil}
	case choice >= 170 && choice < 180:
		metadata := makeData(random.Uint64(), 20)[:1+random.IntN(1<<random.IntN(17))]
		return operation{group, func(s *Store) { s.SetMetadata(group, metadata) }, func(r *modelReplica) { r.metadata = metadata }}
	case choice >= 180 && choice < 186:
		start := pickBetween(end+1, end+40)
		return operation{group, func(s *Store) { s.AddRange(group, Range{start, start}) }, func(r *modelReplica) {
			if last := r.ranges[len(r.ranges)-1]; last.Start == last.End && last.Start != 0 {
				r.ranges = r.ranges[:len(r.ranges)-1]
			}
			r.ranges, r.times = append(r.ranges, Range{start, start}), map[Sequence]int64{}
			r.raiseHorizon(start)
		}}
	case choice >= 186 && choice < 196 && len(r.ranges) > 1:
		index := random.IntN(len(r.ranges) - 1)
		hole := Range{r.ranges[index].End, r.ranges[index+1].Start}
		return operation{group, func(s *Store) { s.AddRange(group, hole) }, func(r *modelReplica) {
			r.ranges[index].End = r.ranges[index+1].End
			r.ranges = slices.Delete(r.ranges, index+1, index+2)
		}}
	case choice >= 200 && choice < 280 && len(r.ranges) > 1:
		index := random.IntN(len(r.ranges) - 1)
		return r.generateInsertion(random, group, pickBetween(r.ranges[index].End+1, r.ranges[index+1].Start))
	case choice >= 280 && choice < 300 && len(r.versions) > 0:
		if version := r.versions[random.IntN(len(r.versions))]; version.Data != nil {
			version.BlockCount, version.Data, version.Checksums = 1, version.Data[:BlockSizeBytes], version.Checksums[:1]
			return operation{group, func(s *Store) { s.RepairBlock(group, version) }, func(*modelReplica) {}}
		}
	}
	record := generateRecord(random, end+1)
	return operation{group, func(s *Store) { s.AppendRecord(group, record) }, func(r *modelReplica) {
		r.tail, r.versions = append(r.tail, record), record.AppendVersions(r.versions)
		r.ranges[len(r.ranges)-1].End++
		r.times[record.Sequence] = record.UnixNanoseconds
	}}
}

// generateInsertion repeats the versions of a sequence in a hole, or creates them. It adds some
// of a covered sequence, which the store must ignore.
func (r *modelReplica) generateInsertion(random *rand.Rand, group GroupID, sequence Sequence) operation {
	var added []Version
	inserted := slices.DeleteFunc(slices.Clone(r.versions), func(version Version) bool { return version.Sequence != sequence })
	if len(inserted) == 0 {
		added = generateRecord(random, sequence).AppendVersions(nil)
		inserted = slices.Clone(added)
	}
	if covered := r.ranges[0].End; covered > 0 {
		inserted = generateRecord(random, covered).AppendVersions(inserted)
	}
	return operation{group, func(s *Store) { s.InsertVersions(group, inserted) }, func(r *modelReplica) { r.versions = append(r.versions, added...) }}
}

func (m model) checkStore(t testing.TB, s *Store, random *rand.Rand) {
	t.Helper()
	if actual, expected := s.ListGroups(), slices.Sorted(maps.Keys(m)); !slices.Equal(actual, expected) {
		t.Fatalf("groups are %v, expected %v", actual, expected)
	}
	for _, group := range s.ListGroups() {
		m[group].checkReads(t, s, group, random)
		m[group].checkScan(t, s, group, random)
	}
}

func (r *modelReplica) checkReads(t testing.TB, s *Store, group GroupID, random *rand.Rand) {
	t.Helper()
	expected := ReplicaState{Ranges: r.ranges, Horizon: r.horizon, EndUnixNanoseconds: r.times[r.getEnd()], Metadata: r.metadata, Pins: r.pins}
	for _, epoch := range slices.Sorted(maps.Keys(r.archives)) {
		records := r.archives[epoch]
		state := ArchiveState{Epoch: epoch, Range: Range{records[0].Sequence - 1, records[len(records)-1].Sequence}}
		for _, record := range records {
			state.WriteCount += codec.ConvertToInteger(record.Kind != KindMarker)
			state.ByteCount += record.Length
		}
		expected.Archives = append(expected.Archives, state)
		checkRecords(t, records, 0, nil, func(after Sequence) ([]*Record, error) { return s.ReadArchive(group, epoch, after, 30000) })
	}
	if actual := s.GetReplica(group); !reflect.DeepEqual(actual, expected) {
		actual.Metadata, expected.Metadata = nil, nil
		t.Fatalf("group=%d: state is %+v, expected %+v, or the metadata differs", group, actual, expected)
	}
	checkRecords(t, r.tail, r.horizon, r.deletedVolumes, func(after Sequence) ([]*Record, error) {
		records, err := s.ReadRecords(group, after, maxSequence, 30000)
		if after == r.getEnd() && errors.Is(err, ErrNotRetained) {
			return nil, nil
		}
		return records, err
	})
	sequences := append(r.listPins(), r.horizon, r.horizon+Sequence(random.IntN(len(r.tail)+1)))
	for _, at := range []Sequence{r.getEnd(), sequences[random.IntN(len(sequences))]} {
		r.checkVolume(t, s, group, VolumeID(random.IntN(modelVolumeCount)), at, random)
	}
	// Below the horizon and without a pin, any later state is permitted, and no earlier one.
	at, block := Sequence(random.Uint64N(uint64(r.horizon+1))), random.Uint64N(modelBlockCount)
	readBlocks := s.ReadBlocks
	if at > r.ranges[0].End {
		readBlocks = s.InspectBlocks // ReadBlocks refuses a sequence after the first range.
	}
	data, err := readBlocks(group, 0, block, 1, at)
	requireNoError(t, err)
	isPermitted := r.readVolume(0, at)[block].value == codec.ByteOrder.Uint64(data)
	for _, version := range r.versions {
		if version.Volume == 0 && version.Sequence > at && version.Sequence <= r.horizon && block >= version.Block && block < version.Block+version.BlockCount {
			isPermitted = isPermitted || splitVersion(version)[block-version.Block].value == codec.ByteOrder.Uint64(data)
		}
	}
	if !isPermitted {
		t.Fatalf("group=%d block=%d at=%d: data is not a state between at and horizon=%d", group, block, at, r.horizon)
	}
}

func checkRecords(t testing.TB, expected []*Record, after Sequence, deletedVolumes map[VolumeID]bool, readRecords func(after Sequence) ([]*Record, error)) {
	t.Helper()
	var actual []*Record
	for {
		records, err := readRecords(after)
		requireNoError(t, err)
		if len(records) == 0 {
			break
		}
		actual, after = append(actual, records...), records[len(records)-1].Sequence
	}
	if !slices.EqualFunc(actual, expected, func(a, b *Record) bool {
		if deletedVolumes[b.Volume] {
			b = &Record{Sequence: b.Sequence, Epoch: b.Epoch, Kind: KindMarker, Volume: b.Volume, UnixNanoseconds: b.UnixNanoseconds}
		}
		return reflect.DeepEqual(a, b)
	}) {
		t.Fatalf("the %d records differ from the expected %d", len(actual), len(expected))
	}
}

func (r *modelReplica) checkVolume(t testing.TB, s *Store, group GroupID, volume VolumeID, at Sequence, random *rand.Rand) {
	t.Helper()
	expected, start := r.readVolume(volume, at), random.Uint64N(modelBlockCount/2)*random.Uint64N(2)
	if at > r.ranges[0].End {
		requireStateRefused(t, s, group, volume, at)
		stored, err := s.InspectBlocks(group, volume, 0, modelBlockCount, at)
		requireNoError(t, err)
		for index, block := range expected {
			if actual := getBlockData(stored, index); !bytes.Equal(actual, makeData(block.value, 1)) {
				t.Fatalf("group=%d volume=%d block=%d at=%d: value=%x, expected %+v", group, volume, index, at, actual[:8], block)
			}
		}
		checkVersion(t, s, group, expected[start])
		return
	}
	var data []byte
	var err error
	if start%2 == 0 { // The in-memory filesystem completes the read before StartRead returns.
		s.StartRead(group, volume, start, modelBlockCount-start, at, func(result *pool.Buffer) { data = takeData(result) })
	}
	if data == nil {
		data, err = s.ReadBlocks(group, volume, start, modelBlockCount-start, at)
	}
	requireNoError(t, err)
	var hasData []bool
	for block := start; block < modelBlockCount; block = start + uint64(len(hasData)) {
		runs, err := s.GetAllocation(group, volume, block, modelBlockCount-block, at)
		requireNoError(t, err)
		for _, run := range runs {
			hasData = append(hasData, slices.Repeat([]bool{run.HasData}, int(run.BlockCount))...)
		}
	}
	for index, block := range expected[start:] {
		actual := getBlockData(data, index)
		if codec.ByteOrder.Uint64(actual) != block.value || !bytes.Equal(actual[8:], actual[:BlockSizeBytes-8]) || hasData[index] != (block.value != 0) {
			t.Fatalf("group=%d volume=%d block=%d at=%d: value=%x hasData=%t, expected %+v", group, volume, start+uint64(index), at, actual[:8], hasData[index], block)
		}
	}
	var actualSum, expectedSum uint64
	for _, block := range expected {
		if block.value != 0 {
			expectedSum += index.HashBlock(volume, block.block, block.sequence, block.checksum)
		}
	}
	for digest := (Digest{Next: Cursor{Volume: volume}}); !digest.IsDone; actualSum += digest.Sum {
		digest, err = s.ComputeDigest(group, at, digest.Next, random.IntN(2) == 0)
		requireNoError(t, err)
	}
	if actualSum != expectedSum {
		t.Fatalf("group=%d volume=%d at=%d: digest is %x, expected %x", group, volume, at, actualSum, expectedSum)
	}
	checkVersion(t, s, group, expected[start])
}

func checkVersion(t testing.TB, s *Store, group GroupID, block blockVersion) {
	t.Helper()
	if block.sequence != 0 {
		version, err := s.ReadVersion(group, block.volume, block.block, block.sequence)
		requireNoError(t, err)
		if actual := splitVersion(version); !slices.Equal(actual, []blockVersion{block}) {
			t.Fatalf("group=%d: version is %+v, expected %+v", group, actual, block)
		}
	}
}

func (r *modelReplica) checkScan(t testing.TB, s *Store, group GroupID, random *rand.Rand) {
	t.Helper()
	sequences := Range{Sequence(random.Uint64N(uint64(r.horizon+1)) * random.Uint64N(2)), r.horizon}
	sequences.End -= Sequence(random.Uint64N(uint64(sequences.End-sequences.Start+1)) * random.Uint64N(2))
	expected := r.listRetainedVersions()
	maps.DeleteFunc(expected, func(block blockVersion, _ bool) bool {
		return block.sequence <= sequences.Start || block.sequence > sequences.End
	})
	commitStore(t, s) // Otherwise the scan can return versions that pending mutations make discardable.
	requireNoError(t, s.waitUntilApplied(s.GetPosition()))
	for cursor, isDone := (Cursor{}), false; !isDone; {
		var versions []Version
		var err error
		versions, cursor, isDone, err = s.ScanVersions(group, sequences, cursor, random.IntN(200000))
		requireNoError(t, err)
		for _, version := range versions {
			if version.BlockCount == 0 {
				t.Fatalf("group=%d range=%v: scan returned the empty version %+v", group, sequences, version)
			}
			for _, block := range splitVersion(version) {
				if !expected[block] {
					t.Fatalf("group=%d range=%v: scan returned %+v, which is discardable, repeated or wrong", group, sequences, block)
				}
				delete(expected, block)
			}
		}
	}
	if len(expected) > 0 {
		t.Fatalf("group=%d range=%v: scan omitted %v", group, sequences, expected)
	}
}

// checkRetention settles the store, and checks that its index holds exactly the retained blocks.
func (m model) checkRetention(t testing.TB, s *Store) {
	t.Helper()
	settleStore(t, s)
	expected := uint64(0)
	for _, r := range m {
		for block := range r.listRetainedVersions() {
			expected += codec.ConvertToInteger(block.value != 0)
		}
	}
	if actual := countMergedBlocks(t, s); actual != expected {
		t.Fatalf("the index holds %d blocks, expected %d", actual, expected)
	}
}
