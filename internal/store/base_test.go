package store

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/index"
	"github.com/epochvol/epochvol/internal/vfs"
)

const baseTestBlockCount = 60

// blockState is the value that makeData repeats in a block, and the sequence that wrote it. Value 0
// means zeros.
type blockState struct {
	value    uint64
	sequence Sequence
}

type volumeContent [baseTestBlockCount]blockState

// baseModelReplica is a complete replica of volume 1.
type baseModelReplica struct {
	content volumeContent
	pins    map[Sequence]volumeContent
	cursor  Cursor
}

// baseHistory runs random operations on sources and clones, and compares them with their models.
type baseHistory struct {
	*testing.T
	random    *rand.Rand
	store     *Store
	replicas  map[GroupID]*baseModelReplica
	lastValue uint64
}

func (h *baseHistory) writeRandomly(group GroupID, r *baseModelReplica) {
	block := h.random.Uint64N(baseTestBlockCount)
	blockCount := min(1+h.random.Uint64N(12), baseTestBlockCount-block)
	record := Record{
		Sequence: getEnd(h.store, group) + 1, Epoch: 1, Kind: KindWrite, Volume: 1,
		Offset: block * BlockSizeBytes, Length: blockCount * BlockSizeBytes,
	}
	if h.random.IntN(4) == 0 {
		record.Kind = KindZero
	}
	h.store.AppendRecord(group, fillRecord(record, h.lastValue+1))
	for offset := range blockCount {
		r.content[block+offset] = blockState{sequence: record.Sequence}
		if record.Kind == KindWrite {
			h.lastValue++
			r.content[block+offset].value = h.lastValue
		}
	}
	if h.random.IntN(3) > 0 {
		h.store.SetHorizon(group, record.Sequence)
	}
}

func (h *baseHistory) choosePin(r *baseModelReplica) Sequence {
	pins := slices.Sorted(maps.Keys(r.pins))
	if len(pins) == 0 {
		return 0
	}
	return pins[h.random.IntN(len(pins))]
}

func (h *baseHistory) attachClone(source GroupID, r *baseModelReplica) {
	group, pin := GroupID(1+h.random.IntN(6)), h.choosePin(r)
	if pin == 0 || group == source {
		return
	}
	h.store.DeleteReplica(group)
	h.store.SetHorizon(source, pin)
	requireNoError(h, h.store.AttachBase(group, source, pin, []VolumeID{1}))
	clone := &baseModelReplica{content: r.pins[pin], pins: map[Sequence]volumeContent{}}
	if h.random.IntN(3) == 0 { // As after the clone of a live volume, only the base needs the state.
		delete(r.pins, pin)
		h.store.SetPins(source, slices.Collect(maps.Keys(r.pins)))
	}
	for block := range clone.content {
		clone.content[block].sequence = BaseSequence
	}
	h.replicas[group] = clone
}

func (h *baseHistory) copyBaseChunk(group GroupID, r *baseModelReplica) {
	if !h.store.HasBase(group) {
		return
	}
	for cursor, isDone := r.cursor, h.random.IntN(2) == 0; !isDone; {
		var err error
		cursor, isDone, err = h.store.FreeOverwrittenBase(group, cursor)
		requireNoError(h, err)
		if h.random.IntN(8) == 0 {
			return
		}
	}
	versions, next, isDone, err := h.store.ScanVersions(group, Range{End: BaseSequence}, r.cursor, 8*BlockSizeBytes)
	requireNoError(h, err)
	h.store.InsertVersions(group, versions)
	if r.cursor = next; isDone {
		h.store.ReleaseBase(group)
		return
	}
	h.store.NoteBaseProgress(group, next)
	for isDone = h.random.IntN(4) == 0; !isDone; {
		isDone, err = h.store.FreeCopiedBase(group)
		requireNoError(h, err)
		isDone = isDone || h.random.IntN(4) == 0
	}
}

// discardReplica removes the data of group in one of the ways that a base must survive.
func (h *baseHistory) discardReplica(group GroupID, r *baseModelReplica) {
	switch pin, end := h.choosePin(r), getEnd(h.store, group); h.random.IntN(5) {
	case 0:
		h.store.DeleteReplica(group)
	case 1:
		h.store.DeleteVolume(group, 1)
	case 2:
		h.store.SetHorizon(group, end)
		h.store.SetPins(group, nil)
		h.store.DropPrefix(group, end)
	case 3:
		h.store.CutReplica(group, 0, 0)
	default:
		h.store.SetHorizon(group, end)
		h.store.CutReplica(group, pin, 0)
		if pin > 0 && getEnd(h.store, group) == pin {
			r.content = r.pins[pin]
			maps.DeleteFunc(r.pins, func(other Sequence, _ volumeContent) bool { return other > pin })
			h.store.SetPins(group, slices.Collect(maps.Keys(r.pins)))
			return
		}
	}
	delete(h.replicas, group)
}

func (h *baseHistory) runStep() {
	group := GroupID(1 + h.random.IntN(6))
	r := h.replicas[group]
	switch choice := h.random.IntN(100); {
	case r == nil:
		if choice < 10 {
			h.store.DeleteReplica(group)
			h.replicas[group] = &baseModelReplica{pins: map[Sequence]volumeContent{}}
		}
	case choice < 50:
		h.writeRandomly(group, r)
	case choice < 60:
		if end := getEnd(h.store, group); end > 0 && len(r.pins) < 3 {
			r.pins[end] = r.content
		} else {
			delete(r.pins, h.choosePin(r))
		}
		h.store.SetPins(group, slices.Collect(maps.Keys(r.pins)))
	case choice < 64:
		h.attachClone(group, r)
	case choice < 74:
		h.copyBaseChunk(group, r)
	case choice < 77:
		h.discardReplica(group, r)
	case choice < 85:
		settleStore(h, h.store)
		checkAccounting(h, h.store)
	case choice < 87:
		commitStore(h, h.store)
		options := h.store.options
		options.Filesystem = options.Filesystem.(*vfs.Memory).CloneAfterCrash(0, 0)
		h.store = openStore(h, options)
	case choice < 88:
		h.store = reopenStore(h, h.store)
	default:
		h.checkReplica(group, r)
	}
}

func (h *baseHistory) checkReplica(group GroupID, r *baseModelReplica) {
	end := getEnd(h.store, group)
	states := maps.Clone(r.pins)
	states[end] = r.content
	for _, at := range slices.Sorted(maps.Keys(states)) {
		h.checkState(group, at, states[at])
	}
	if end > 0 && h.random.IntN(3) == 0 {
		h.store.SetHorizon(group, end)
		h.checkScan(group, end, states)
	}
}

func (h *baseHistory) checkState(group GroupID, at Sequence, content volumeContent) {
	data, err := h.store.ReadBlocks(group, 1, 0, baseTestBlockCount, at)
	requireNoError(h, err)
	var expected, actual Digest
	for block, state := range content {
		blockData := getBlockData(data, block)
		if value := codec.ByteOrder.Uint64(blockData); value != state.value {
			h.Fatalf("group=%d at=%d block=%d has value=%d, expected %d", group, at, block, value, state.value)
		}
		runs, err := h.store.GetAllocation(group, 1, uint64(block), baseTestBlockCount, at)
		requireNoError(h, err)
		last := min(block+int(runs[0].BlockCount), baseTestBlockCount)
		if slices.ContainsFunc(
			content[block:last],
			func(other blockState) bool { return runs[0].HasData != (other.value != 0) },
		) {
			h.Fatalf("group=%d at=%d block=%d has runs=%v, and the content is %v", group, at, block, runs, content)
		}
		if state.value != 0 {
			expected.Sum += index.HashBlock(1, uint64(block), state.sequence, ComputeChecksum(blockData))
		}
	}
	for step := (Digest{Next: Cursor{Volume: 1}}); !step.IsDone; actual.Sum += step.Sum {
		step, err = h.store.ComputeDigest(group, at, step.Next, h.random.IntN(2) == 0)
		requireNoError(h, err)
	}
	if actual.Sum != expected.Sum {
		h.Fatalf("group=%d at=%d has digest=%x, expected %x", group, at, actual.Sum, expected.Sum)
	}
}

// checkScan requires the scanned versions to give each of states.
func (h *baseHistory) checkScan(group GroupID, end Sequence, states map[Sequence]volumeContent) {
	var scanned []Version
	for cursor, isDone := (Cursor{}), false; !isDone; {
		var versions []Version
		var err error
		versions, cursor, isDone, err = h.store.ScanVersions(
			group,
			Range{End: end},
			cursor,
			1+h.random.IntN(20*BlockSizeBytes),
		)
		requireNoError(h, err)
		scanned = append(scanned, versions...)
	}
	for at, expected := range states {
		var actual volumeContent
		for _, version := range scanned {
			for offset := range version.BlockCount {
				if state := &actual[version.Block+offset]; version.Sequence > state.sequence && version.Sequence <= at {
					if *state = (blockState{sequence: version.Sequence}); version.Data != nil {
						state.value = codec.ByteOrder.Uint64(getBlockData(version.Data, int(offset)))
					}
				}
			}
		}
		if !slices.EqualFunc(actual[:], expected[:], func(a, b blockState) bool { return a.value == b.value }) {
			h.Fatalf("the scan of group=%d gives %v at=%d, expected %v", group, actual, at, expected)
		}
	}
}

func TestBasesMatchModel(t *testing.T) {
	runSeeds(t, 2*getSeedCount(), func(t *testing.T, seed uint64) {
		options := newHistory(seed).options
		h := &baseHistory{T: t, random: rand.New(rand.NewPCG(seed, 2)), store: openStore(t, options)}
		h.replicas = map[GroupID]*baseModelReplica{}
		for range 4000 {
			h.runStep()
		}
		for group := range GroupID(6) {
			h.store.DeleteReplica(group + 1)
		}
		requireIndexedBlockCount(t, h.store, 0)
	})
}

// openClonedStore returns a store in which group 1 has the 8 blocks of group 2 as its base.
func openClonedStore(t *testing.T) (*Store, *Record) {
	s := openStore(t, makeTestOptions(vfs.NewMemory()))
	record := appendRecord(s, 2, KindWrite, 0, 8)
	s.SetPins(2, []Sequence{1})
	s.SetHorizon(2, 1)
	requireNoError(t, s.AttachBase(1, 2, 1, []VolumeID{1}))
	return s, record
}

func TestAttachBaseRequiresPinnedState(t *testing.T) {
	s, _ := openClonedStore(t)
	appendRecord(s, 2, KindWrite, 0, 1)
	s.SetPins(2, []Sequence{2})
	s.DeleteVolume(2, 7)
	for name, err := range map[string]error{
		"an unknown source":       s.AttachBase(3, 9, 1, []VolumeID{1}),
		"a released pin":          s.AttachBase(3, 2, 1, []VolumeID{1}),
		"a pin above the horizon": s.AttachBase(3, 2, 2, []VolumeID{1}),
	} {
		if !errors.Is(err, ErrNotRetained) {
			t.Errorf("%s gives %v, expected ErrNotRetained", name, err)
		}
	}
	s.SetHorizon(2, 2)
	if err := s.AttachBase(3, 2, 2, []VolumeID{7}); !errors.Is(err, ErrNotRetained) || s.HasBase(3) {
		t.Errorf("a deleted volume gives %v, expected ErrNotRetained", err)
	}
}

func TestDroppedPrefixIsFreedAfterItsLastBase(t *testing.T) {
	s, record := openClonedStore(t)
	s.DropPrefix(2, 1)
	requireIndexedBlockCount(t, s, 8)
	s = reopenStore(t, s)
	requireBlocks(t, s, 0, record.Data)
	s.DeleteReplica(1)
	requireIndexedBlockCount(t, s, 0)
}

func TestCorruptBaseBlockIsRepairedInTheClone(t *testing.T) {
	s, record := openClonedStore(t)
	settleStore(t, s)
	window := blockWindow{volume: 1, blocks: index.MakeRange(3, 4), sources: make([]blockSource, 1)}
	requireNoError(t, window.mergeIndex(s.index.NewReader(), s.applied.replicas[2].findTree(1), maxSequence))
	flipBit(t, s, window.sources[0].Location)
	s.DeleteReplica(2)

	_, err := s.ReadBlocks(1, 1, 0, 8, BaseSequence)
	expected := CorruptionError{Group: 1, Volume: 1, Block: 3, Sequence: BaseSequence, Checksum: record.Checksums[3]}
	if corruptions := ListCorruptions(err); len(corruptions) != 1 || *corruptions[0] != expected {
		t.Fatalf("the read gives %v, expected %v", err, &expected)
	}
	data := getBlockData(record.Data, 3)
	s.RepairBlock(
		1,
		Version{
			Volume:     1,
			Block:      3,
			BlockCount: 1,
			Sequence:   BaseSequence,
			Data:       data,
			Checksums:  record.Checksums[3:4],
		},
	)
	requireBlocks(t, s, 0, record.Data)
	for _, block := range []int{3, 4} {
		version, err := s.ReadVersion(1, 1, uint64(block), BaseSequence)
		if err != nil || !bytes.Equal(version.Data, getBlockData(record.Data, block)) {
			t.Fatalf("the version of block=%d differs from the base's: %v", block, err)
		}
	}
}

func TestOverwriteOfBaseBlockIsGrowthInItsSource(t *testing.T) {
	s, _ := openClonedStore(t)
	s.SetPins(2, nil)
	settleStore(t, s)
	overwrite := Record{Kind: KindWrite, Volume: 1, Length: BlockSizeBytes}
	for _, expected := range []struct {
		growthBytes int64
		oldest      Sequence
	}{{BlockSizeBytes, 0}, {0, 1}} {
		growthBytes, growthErr := s.EstimateGrowthBytes(2, overwrite, nil, 1)
		oldest, err := s.FindOldestSequence(2, 1, 0, 1, 1)
		requireNoError(t, errors.Join(growthErr, err))
		if growthBytes != expected.growthBytes || oldest != expected.oldest {
			t.Fatalf("growthBytes=%d oldest=%d, expected %+v", growthBytes, oldest, expected)
		}
		s.DeleteReplica(1)
		settleStore(t, s)
	}
}

func TestCountOfBaseOmitsReplacedBlocks(t *testing.T) {
	s, _ := openClonedStore(t)
	foldRecord(s, KindZero, 0, 3)
	s.SetPins(1, []Sequence{foldRecord(s, KindWrite, 7, 2).Sequence})
	foldRecord(s, KindZero, 3, 1) // The pin retains this block.
	settleStore(t, s)
	for cursor, expectedCount := range map[Cursor]uint64{{}: 4, {Volume: 1, Block: 5}: 2, {Volume: 2}: 0} {
		if actual, err := s.CountBaseBytes(1, cursor); err != nil || actual != expectedCount*BlockSizeBytes {
			t.Errorf("from %+v the base has %d bytes (err=%v), expected %d blocks", cursor, actual, err, expectedCount)
		}
	}
}
