package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
	"github.com/epochvol/epochvol/internal/store/slot"
	"github.com/epochvol/epochvol/internal/vfs"
)

const (
	reuseCapacityBytes = 32 << 20
	reuseBlockCount    = reuseCapacityBytes / BlockSizeBytes * 70 / 100
)

// overwriteLoad overwrites uniformly selected pairs of blocks in a store that is 70% full.
type overwriteLoad struct {
	store      *Store
	filesystem *vfs.Memory
	random     *rand.Rand
	// expected is the committed content of the volume.
	expected []byte
}

// startOverwriteLoad uses segments with a summary if seed is odd.
func startOverwriteLoad(t *testing.T, seed uint64) *overwriteLoad {
	l := &overwriteLoad{filesystem: vfs.NewMemory(), random: rand.New(rand.NewPCG(seed, 1))}
	options := makeTestOptions(l.filesystem)
	options.CapacityBytes, options.SegmentBytes = reuseCapacityBytes, 128<<10<<(seed%2*2)
	l.store = openStore(t, options)
	for block := uint64(0); block+32 <= reuseBlockCount; block += 32 {
		l.expected = append(l.expected, foldRecord(l.store, KindWrite, block, 32).Data...)
		settleStore(t, l.store)
	}
	l.overwriteBlocks(t, reuseBlockCount)
	return l
}

func (l *overwriteLoad) commitOverwrites(t *testing.T) {
	for range 16 {
		block := l.random.Uint64N(uint64(len(l.expected)/BlockSizeBytes - 1))
		copy(l.expected[block*BlockSizeBytes:], foldRecord(l.store, KindWrite, block, 2).Data)
	}
	commitStore(t, l.store)
}

func (l *overwriteLoad) overwriteBlocks(t *testing.T, blockCount int) {
	for range blockCount / 32 {
		l.commitOverwrites(t)
		requireNoError(t, runMaintenanceSteps(l.store))
	}
}

func listReusedSegments(t *testing.T, s *Store) []*segment.Segment {
	segments := slices.Collect(s.pool.IterateSegments)
	segments = slices.DeleteFunc(segments, func(g *segment.Segment) bool { return !g.HasTable() })
	if len(segments) == 0 {
		t.Fatal("no segment has reused slots")
	}
	return segments
}

// checkBlockLists requires that the table, summary or frames of each cold segment name its live blocks.
func checkBlockLists(t *testing.T, s *Store, blockCount int) {
	t.Helper()
	listedBlocks := map[segment.Location]uint64{}
	for g := range s.pool.IterateSegments {
		if g.IsCold {
			blocks, _, err := s.listDataSlots(g)
			requireNoError(t, err)
			for _, block := range blocks {
				listedBlocks[block.Location] = block.Block
			}
		}
	}
	for block := range uint64(blockCount) {
		address := findBlockLocation(t, s, block)
		if s.pool.GetSegment(address.GetSegmentNumber()).IsCold && listedBlocks[address] != block {
			t.Fatalf("location=%#x is listed as block=%d, expected %d", address, listedBlocks[address], block)
		}
	}
}

func TestSlotReuseBoundsCopies(t *testing.T) {
	t.Parallel()
	l := startOverwriteLoad(t, 0)
	l.overwriteBlocks(t, reuseBlockCount)
	startBytes := l.store.GetUsage().RelocatedBytes
	l.overwriteBlocks(t, reuseBlockCount)
	if count := (l.store.GetUsage().RelocatedBytes - startBytes) / BlockSizeBytes; count > reuseBlockCount {
		t.Fatalf("collection copied blockCount=%d for %d overwritten blocks", count, reuseBlockCount)
	}
	requireBlocks(t, l.store, 0, l.expected)
	checkAccounting(t, l.store)
}

func TestSlotReuseSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	runSeeds(t, max(getSeedCount()/2, 2), func(t *testing.T, seed uint64) {
		l := startOverwriteLoad(t, seed)
		for range 12 / getWorkloadDivisor() {
			l.overwriteBlocks(t, 1024)
			crashed := l.runUntilCrash(t, l.random.IntN(300))
			options := l.store.options
			l.filesystem, options.Filesystem = crashed, crashed
			l.store = openStore(t, options)
			requireBlocks(t, l.store, 0, l.expected)
			checkAccounting(t, l.store)
			checkBlockLists(t, l.store, len(l.expected)/BlockSizeBytes)
		}
		listReusedSegments(t, l.store)
	})
}

// runUntilCrash returns the result of a power loss after operationCount operations of maintenance.
func (l *overwriteLoad) runUntilCrash(t *testing.T, operationCount int) (crashed *vfs.Memory) {
	for crashed == nil {
		l.commitOverwrites(t)
		l.filesystem.SetFaultInjector(func(vfs.Operation) error {
			if operationCount == 0 {
				crashed = l.filesystem.CloneAfterCrash(l.random.Uint64(), 50*l.random.IntN(3))
			}
			operationCount--
			return nil
		})
		requireNoError(t, runMaintenanceSteps(l.store))
		l.filesystem.SetFaultInjector(nil)
	}
	return crashed
}

func TestReadOfReusedSlotIsRepeated(t *testing.T) {
	t.Parallel()
	l := startOverwriteLoad(t, 0)
	reads := make([]blockRead, len(l.expected)/BlockSizeBytes)
	for block := range reads {
		reads[block].BlockReference = findIndexedBlock(t, l.store, uint64(block)).BlockReference
	}
	requireNoError(t, l.store.resolveSegments(reads))
	l.overwriteBlocks(t, reuseBlockCount/2)

	repeatedCount := 0
	for _, read := range reads {
		plan := &readPlan{reads: []blockRead{read}}
		plan.allocateBuffer(1)
		corruptions, err := l.store.readVerifiedBlocks(plan)
		if len(corruptions) > 0 {
			t.Fatalf("the delayed read of location=%#x reported corruption", read.Location)
		}
		if errors.Is(err, errSegmentReleased) && !read.segment.IsReleased.Load() {
			repeatedCount++
		}
	}
	if repeatedCount == 0 {
		t.Fatal("no delayed read was in a segment with reused slots")
	}
}

func TestEmptyTargetStaysAllocatedUntilClosed(t *testing.T) {
	t.Parallel()
	l := startOverwriteLoad(t, 1)
	s := l.store
	for count := 0; len(s.collection.openTargets) == 0 && count < 1000; count++ {
		l.overwriteBlocks(t, 32)
	}
	target := s.collection.openTargets[0]
	foldRecord(s, KindZero, 0, reuseBlockCount)
	commitStore(t, s)
	_, err := s.RunIndexStep()
	requireNoError(t, err)
	countMergedBlocks(t, s)
	requireNoError(t, s.runMaintenance(s.writeCheckpoint))
	if target.LiveBytes != 0 || target.IsReleased.Load() {
		t.Fatalf("the open target has liveBytes=%d isReleased=%t", target.LiveBytes, target.IsReleased.Load())
	}
	pollUntilIdle(t, s)
	if !target.IsReleased.Load() {
		t.Fatal("an idle store did not release its empty target")
	}
	checkAccounting(t, s)
}

func TestCollectionSurvivesCorruptSlotTables(t *testing.T) {
	t.Parallel()
	l := startOverwriteLoad(t, 1)
	l.store = reopenStore(t, l.store)
	corrupted := listReusedSegments(t, l.store)
	for _, g := range corrupted {
		flipBit(t, l.store, slot.GetLocation(g, g.Table.Slot))
	}
	l.overwriteBlocks(t, 3*reuseBlockCount)
	for _, g := range corrupted {
		if !g.IsReleased.Load() {
			t.Fatalf("segment %d with a corrupt table was not collected: liveBytes=%d", g.Number, g.LiveBytes)
		}
	}
	requireBlocks(t, l.store, 0, l.expected)
	checkAccounting(t, l.store)
}

func TestFailedWriteToFreeSlotLosesNothing(t *testing.T) {
	t.Parallel()
	l := startOverwriteLoad(t, 1)
	l.filesystem.SetFaultInjector(func(o vfs.Operation) error {
		writer := l.store.collection.slotWriter
		if o.Kind == vfs.OperationWrite && writer != nil && o.Path == writer.Segment.GetPath() {
			return syscall.EIO
		}
		return nil
	})
	var err error
	for count := 0; err == nil && count < 100; count++ {
		l.commitOverwrites(t)
		err = runMaintenanceSteps(l.store)
	}
	if !errors.Is(err, ErrFailed) {
		t.Fatalf("maintenance returned %v, expected ErrFailed", err)
	}
	options := l.store.options
	options.Filesystem = l.filesystem.Clone()
	requireBlocks(t, openStore(t, options), 0, l.expected)
}

// A restart whose log ends early returns to the blocks of the last checkpoint.
func TestSlotReuseKeepsBlocksOfLastCheckpoint(t *testing.T) {
	t.Parallel()
	l := startOverwriteLoad(t, 0)
	s, checkpointed := l.store, map[string]reuseTarget{}
	l.filesystem.SetFaultInjector(func(o vfs.Operation) error {
		if o.Kind != vfs.OperationWrite {
			return nil
		}
		if strings.HasSuffix(o.Path, "superblock") {
			clear(checkpointed)
			for g := range s.pool.IterateSegments {
				if g.HasExactBitmap() {
					checkpointed[g.GetPath()] = reuseTarget{g, g.LiveBlocks.CloneBitmap()}
				}
			}
		}
		written, isListed := checkpointed[o.Path]
		for offset := o.Offset; isListed && offset < o.Offset+int64(o.Length); offset += BlockSizeBytes {
			if written.durableBlocks.IsLive(segment.MakeLocation(written.Number, uint64(offset))) {
				return fmt.Errorf("the last checkpoint needs offset=%d of %s", offset, o.Path)
			}
		}
		return nil
	})
	for range 100 {
		l.overwriteBlocks(t, 32)
		countMergedBlocks(t, s)
	}
	if len(checkpointed) == 0 {
		t.Fatal("no checkpoint was written")
	}
	listReusedSegments(t, s)
}

func TestSlotsFreedAfterTheLastCheckpointAreNotReused(t *testing.T) {
	t.Parallel()
	l := startOverwriteLoad(t, 0)
	s := l.store
	for blockCount := 0; len(s.applied.reuseTargets) == 0; blockCount += 32 {
		if blockCount > reuseBlockCount {
			t.Fatalf("no target is pending after blockCount=%d", blockCount)
		}
		l.overwriteBlocks(t, 32)
	}
	target, checkpointCount := s.applied.reuseTargets[0], s.counters.checkpointCount.Load()
	checkpointedBlocks, liveBytes := target.LiveBlocks.CloneBitmap(), target.LiveBytes
	foldRecord(s, KindZero, 0, reuseBlockCount)
	commitStore(t, s)
	requireNoError(t, s.runMaintenance(func() error { // RunIndexStep would also write a checkpoint.
		_, err := s.applyBatches()
		for err == nil && s.hasDeferredIndexWork() {
			err = s.runDeferredIndexWork()
		}
		return err
	}))
	writer := s.createSlotWriter(target)
	if actual := s.counters.checkpointCount.Load(); actual != checkpointCount || target.LiveBytes == liveBytes || writer == nil {
		t.Fatalf("checkpointCount=%d liveBytes=%d, expected %d and a writable target with less than %d",
			actual, target.LiveBytes, checkpointCount, liveBytes)
	}
	for !writer.IsFull() {
		location := writer.AddBlock(log.BlockIdentity{}, make([]byte, BlockSizeBytes))
		if checkpointedBlocks.IsLive(location) {
			t.Fatalf("location=%#x is reused, and the last checkpoint needs it", location)
		}
	}
}
