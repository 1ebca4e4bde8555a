package store

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// fillerGroup is not in the model, and ListGroups omits it.
const fillerGroup GroupID = 0

// fillerLoad keeps a store nearly full, so that garbage collection mixes the model's blocks with
// its own in cold segments, and reuses their slots. Block i always has the value i+1.
type fillerLoad struct {
	random     *rand.Rand
	blockCount uint64
}

// startHighFillHistory fills 70 to 88% of the usable bytes.
func startHighFillHistory(t *testing.T, seed uint64) (*history, *fillerLoad) {
	h := newHistory(seed)
	h.options.CapacityBytes, h.options.MaxDescriptorCount = 32<<20, 4<<(seed%3*4)
	h.store = openStore(t, h.options)
	filler := &fillerLoad{random: rand.New(rand.NewPCG(seed, 2))}
	filler.blockCount = h.store.limits.usableBytes / BlockSizeBytes * (70 + seed%4*6) / 100
	for block := range filler.blockCount {
		filler.writeBlock(t, h.store, block)
	}
	filler.overwriteBlocks(t, h.store, filler.blockCount/2)
	return h, filler
}

func (f *fillerLoad) writeBlock(t *testing.T, s *Store, block uint64) {
	if !waitForSpace(t, s) {
		return
	}
	record := Record{
		Sequence: getEnd(s, fillerGroup) + 1, Kind: KindWrite, Volume: 1,
		Offset: block * BlockSizeBytes, Length: BlockSizeBytes,
	}
	s.AppendRecord(fillerGroup, fillRecord(record, block+1))
	s.SetHorizon(fillerGroup, record.Sequence)
}

func (f *fillerLoad) overwriteBlocks(t *testing.T, s *Store, count uint64) {
	for range count {
		f.writeBlock(t, s, f.random.Uint64N(f.blockCount))
	}
}

func (f *fillerLoad) checkBlocks(t *testing.T, s *Store) {
	t.Helper()
	data, err := s.ReadBlocks(fillerGroup, 1, 0, f.blockCount, maxSequence)
	requireNoError(t, err)
	if !bytes.Equal(data, makeData(1, f.blockCount)) {
		t.Fatal("the blocks of fillerGroup differ from the written ones")
	}
}

// waitForSpace returns false if the live bytes fill the store. Any other lasting refusal fails the test.
func waitForSpace(t *testing.T, s *Store) bool {
	t.Helper()
	for stepCount := 0; s.GetSpaceState() != SpaceAvailable; stepCount++ {
		usage := s.GetUsage()
		if s.GetSpaceState() == SpaceFull && usage.LiveBytes >= usage.UsableBytes {
			return false
		}
		if stepCount == 10000 {
			t.Fatalf("spaceState=%d after stepCount=%d: freeCount=%d usage=%+v",
				s.GetSpaceState(), stepCount, s.pool.GetFreeCount(), usage)
		}
		commitStore(t, s)
		_, err := s.RunIndexStep()
		requireNoError(t, err)
		if s.GetPosition()%3 == 0 {
			_, err = s.RunGarbageCollectionStep()
		} else { // The next step then reads its blocks before this one's are installed.
			_, err = s.startCollectionStep()
		}
		requireNoError(t, err)
	}
	return true
}

// runHighFillStep deletes a replica of the model instead of a random operation if the store is full.
func (h *history) runHighFillStep(t *testing.T, filler *fillerLoad) {
	filler.overwriteBlocks(t, h.store, 3)
	if waitForSpace(t, h.store) {
		requireNoError(t, h.runStep())
		return
	}
	group := GroupID(1 + h.random.IntN(modelGroupCount))
	h.performOperation(operation{group, func(s *Store) { s.DeleteReplica(group) }, nil})
}

func (h *history) checkHighFillSteps(t *testing.T, filler *fillerLoad, stepCount int) (hasReusedSlots bool) {
	for range stepCount {
		h.runHighFillStep(t, filler)
		writer := h.store.collection.slotWriter // Its segment has a table once copies are installed in it.
		hasReusedSlots = hasReusedSlots || writer != nil && writer.Segment.HasTable()
		switch choice := h.random.IntN(1000); {
		case choice < 8:
			h.model.checkStore(t, h.store, h.random)
			checkAccounting(t, h.store)
		case choice < 9:
			pollUntilIdle(t, h.store)
		case choice < 19:
			crashed := h.filesystem.CloneAfterCrash(h.random.Uint64(), 50*h.random.IntN(3))
			recovered := h.checkRecovery(t, crashed, h.committedPosition)
			filler.checkBlocks(t, recovered.store)
			if choice < 12 {
				h = recovered
			}
		}
	}
	h.model.checkStore(t, h.store, h.random)
	filler.checkBlocks(t, h.store)
	return hasReusedSlots
}

func TestNearlyFullStoreMatchesModel(t *testing.T) {
	t.Parallel()
	runSeeds(t, getSeedCount(), func(t *testing.T, seed uint64) {
		h, filler := startHighFillHistory(t, seed)
		hasMemoryForBitmaps := h.options.IndexMemoryBytes >= 64<<10
		if !h.checkHighFillSteps(t, filler, 2000) && hasMemoryForBitmaps {
			t.Fatal("garbage collection reused no slot")
		}
	})
}
