package store

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/vfs"
)

// checkPrefix requires that s holds exactly the first writes, which are at least minCount. Write i has sequence i+1.
func checkPrefix(s *Store, writtenBlocks []uint64, minCount, blockCount uint64) error {
	end := uint64(getEnd(s, 1))
	if end < minCount || s.HasLostData() {
		return fmt.Errorf("end=%d hasLostData=%t, expected at least %d and no loss", end, s.HasLostData(), minCount)
	}
	expected := make([]uint64, blockCount)
	for index, block := range writtenBlocks[:end] {
		expected[block] = uint64(index + 1)
	}
	data, err := s.ReadBlocks(1, 1, 0, blockCount, maxSequence)
	for block := 0; block < len(expected) && err == nil; block++ {
		if actual := codec.ByteOrder.Uint64(getBlockData(data, block)); actual != expected[block] {
			err = fmt.Errorf("block=%d has sequence %d, expected %d", block, actual, expected[block])
		}
	}
	return err
}

const readBlockCount = 32

// checkRecentBlocks requires that a read from firstBlock on includes at least the first minCount writes.
func checkRecentBlocks(s *Store, writtenBlocks []uint64, minCount, firstBlock uint64) error {
	data, err := s.ReadBlocks(1, 1, firstBlock, readBlockCount, maxSequence)
	if err != nil {
		return err
	}
	for index := range readBlockCount {
		block, sequence := firstBlock+uint64(index), codec.ByteOrder.Uint64(getBlockData(data, index))
		isOfOtherBlock := sequence > 0 && writtenBlocks[sequence-1] != block
		if isOfOtherBlock || slices.Contains(writtenBlocks[min(sequence, minCount):minCount], block) {
			return fmt.Errorf("block=%d has sequence=%d after writeCount=%d", block, sequence, minCount)
		}
	}
	return nil
}

// In a nearly full store, checkpoints release segments while collection copies out of them and the log reuses them.
func TestCrashDuringConcurrentCollection(t *testing.T) {
	runSeeds(t, max(getSeedCount()/4, 1), func(t *testing.T, seed uint64) {
		filesystem, random := vfs.NewMemory(), rand.New(rand.NewPCG(seed, 1))
		options := makeTestOptions(filesystem)
		options.CapacityBytes, options.SegmentBytes, options.IndexMemoryBytes = 24<<20, log.MinSummarizedSegmentBytes>>(seed%2*2), 64<<10
		s := openStore(t, options)
		blockCount := s.limits.usableBytes / 100 * 90 / BlockSizeBytes
		writtenBlocks := make([]uint64, 3*blockCount)
		for index := range writtenBlocks {
			if writtenBlocks[index] = uint64(index); uint64(index) >= blockCount {
				writtenBlocks[index] = random.Uint64N(blockCount)
			}
		}
		var appendedCount, committedCount, crashCount atomic.Uint64
		var workers sync.WaitGroup
		startWorker := func(runStep func() error) {
			workers.Go(func() {
				for ; committedCount.Load() < uint64(len(writtenBlocks)) && !t.Failed(); runtime.Gosched() {
					if err := runStep(); err != nil {
						t.Error(err)
					}
				}
			})
		}
		startWorker(func() error {
			if count := appendedCount.Load(); count < uint64(len(writtenBlocks)) && s.GetSpaceState() == SpaceAvailable {
				record := Record{Sequence: Sequence(count + 1), Kind: KindWrite, Volume: 1, Offset: writtenBlocks[count] * BlockSizeBytes, Length: BlockSizeBytes}
				s.AppendRecord(1, fillRecord(record, count+1))
				s.SetHorizon(1, Sequence(max(appendedCount.Add(1), 20)-20))
			}
			return nil
		})
		startWorker(func() error {
			count := appendedCount.Load()
			_, err := s.CommitMutations()
			committedCount.Store(count)
			return err
		})
		startWorker(func() error {
			return checkRecentBlocks(s, writtenBlocks, appendedCount.Load(), random.Uint64N(blockCount-readBlockCount))
		})
		startWorker(func() error { _, err := s.RunIndexStep(); return err })
		for range CollectionStageCount {
			startWorker(func() error { _, err := s.RunGarbageCollectionStep(); return err })
		}
		startWorker(func() error {
			minCount, crashedOptions := committedCount.Load(), options
			crashedOptions.Filesystem = filesystem.CloneAfterCrash(crashCount.Add(1), 50)
			recovered, err := OpenStore(crashedOptions)
			if err != nil {
				return err
			}
			return checkPrefix(recovered, writtenBlocks, minCount, blockCount)
		})
		workers.Wait()
		requireNoError(t, checkPrefix(s, writtenBlocks, uint64(len(writtenBlocks)), blockCount))
		if checkAccounting(t, s); s.GetUsage().RelocatedBytes == 0 {
			t.Error("garbage collection did not run")
		}
	})
}
