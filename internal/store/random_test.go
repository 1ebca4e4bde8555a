package store

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/epochvol/epochvol/internal/vfs"
)

var seedCount = flag.Uint64("seed-count", 0, "number of seeds of each randomized test; the default is 8, or 1 with -race or -short")

func getSeedCount() uint64 { return cmp.Or(*seedCount, 8/getWorkloadDivisor()) }

// getWorkloadDivisor shortens the longest tests, which the race detector makes about 20 times slower.
func getWorkloadDivisor() uint64 {
	if isRaceBuild || testing.Short() {
		return 8
	}
	return 1
}

// history runs random operations on a store and on the model, and can rebuild the model of any prefix.
type history struct {
	random     *rand.Rand
	options    Options
	filesystem *vfs.Memory
	store      *Store
	model      model
	operations []operation
	// positions has the store's position after each operation.
	positions         []Position
	committedPosition Position
}

func newHistory(seed uint64) *history {
	random := rand.New(rand.NewPCG(seed, 1))
	h := &history{random: random, filesystem: vfs.NewMemory(), model: model{}}
	h.options = Options{
		Filesystem: h.filesystem, Directory: testDirectory, CapacityBytes: 16 << 20, SegmentBytes: 64 << 10 << random.IntN(3),
		IndexMemoryBytes: 1 << (10 + random.IntN(11)), TailCacheBytes: 1 << random.IntN(21),
		CheckpointIntervalBytes: 1 << (17 + random.IntN(6)), LeafVersionCount: 4 << random.IntN(5),
	}
	return h
}

func (h *history) performOperation(o operation) {
	o.mutateStore(h.store)
	h.model.applyOperation(o)
	h.operations, h.positions = append(h.operations, o), append(h.positions, h.store.GetPosition())
}

// runStep performs one mutation, and sometimes a commit or a step of maintenance.
func (h *history) runStep() (err error) {
	h.performOperation(h.model.generateOperation(h.random))
	switch choice := h.random.IntN(100); {
	case choice < 15:
		var position Position
		position, err = h.store.CommitMutations()
		h.committedPosition = max(h.committedPosition, position)
	case choice < 22:
		_, err = h.store.RunIndexStep()
	case choice < 31: // The copies stay pending, as they do while another goroutine writes them.
		_, err = h.store.startCollectionStep()
	case choice < 40:
		_, err = h.store.RunGarbageCollectionStep()
	case choice < 41:
		var result ScrubResult
		if result, err = h.store.RunScrubStep(); len(result.Corruptions) > 0 {
			err = result.Corruptions[0]
		}
	}
	return err
}

// recoverHistory opens filesystem, and returns the history of the prefix that it must hold.
func (h *history) recoverHistory(filesystem *vfs.Memory, minPosition Position) (*history, error) {
	recovered := &history{random: h.random, options: h.options, filesystem: filesystem, model: model{}}
	recovered.options.Filesystem = filesystem
	var err error
	if recovered.store, err = OpenStore(recovered.options); err != nil {
		return nil, err
	}
	recovered.committedPosition = recovered.store.GetPosition()
	if recovered.committedPosition < minPosition || recovered.store.HasLostData() {
		return nil, fmt.Errorf("position=%d hasLostData=%t, expected at least %d and no loss", recovered.committedPosition, recovered.store.HasLostData(), minPosition)
	}
	count, _ := slices.BinarySearch(h.positions, recovered.committedPosition+1)
	recovered.operations, recovered.positions = slices.Clone(h.operations[:count]), slices.Clone(h.positions[:count])
	for _, o := range recovered.operations {
		recovered.model.applyOperation(o)
	}
	return recovered, nil
}

func (h *history) checkRecovery(t *testing.T, filesystem *vfs.Memory, minPosition Position) *history {
	t.Helper()
	recovered, err := h.recoverHistory(filesystem, minPosition)
	requireNoError(t, err)
	recovered.model.checkStore(t, recovered.store, h.random)
	checkAccounting(t, recovered.store)
	return recovered
}

func runSeeds(t *testing.T, count uint64, run func(t *testing.T, seed uint64)) {
	for seed := range count {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			run(t, seed)
		})
	}
}

func TestStoreMatchesModel(t *testing.T) {
	t.Parallel()
	runSeeds(t, getSeedCount(), func(t *testing.T, seed uint64) {
		h := newHistory(seed)
		h.store = openStore(t, h.options)
		for range 3000 {
			requireNoError(t, h.runStep())
			switch choice := h.random.IntN(1000); {
			case choice < 30:
				if group := GroupID(1 + choice%modelGroupCount); h.model[group] != nil {
					h.model[group].checkReads(t, h.store, group, h.random)
				}
			case choice < 35:
				h.model.checkStore(t, h.store, h.random)
			case choice < 38:
				h.model.checkRetention(t, h.store)
			case choice < 39:
				pollUntilIdle(t, h.store)
			case choice < 40:
				requireNoError(t, h.store.Close())
				h = h.checkRecovery(t, h.filesystem.CloneAfterCrash(seed, 0), h.store.GetPosition())
			case choice < 41:
				h = h.checkRecovery(t, h.filesystem.Clone(), h.committedPosition)
			case choice < 43:
				h = h.checkRecovery(t, h.filesystem.CloneAfterCrash(seed, 50), h.committedPosition)
			}
			if allocatedBytes := h.filesystem.GetAllocatedBytes(); allocatedBytes > h.options.CapacityBytes {
				t.Fatalf("allocatedBytes=%d exceeds the capacity", allocatedBytes)
			}
		}
		h.model.checkRetention(t, h.store)
	})
}

// newBusyHistory returns a history in which checkpoints and garbage collection are frequent.
func newBusyHistory(seed uint64) *history {
	h := newHistory(seed)
	h.options.SegmentBytes, h.options.CheckpointIntervalBytes = 64<<10, 128<<10
	return h
}

// The store is recovered from a crash before each operation that changes the filesystem,
// and, for some of them, from a second crash before each operation of that recovery.
func TestCrashAtEveryOperation(t *testing.T) {
	t.Parallel()
	runSeeds(t, max(getSeedCount()/4, 1), func(t *testing.T, seed uint64) {
		type crash struct {
			filesystem  *vfs.Memory
			minPosition Position
		}
		var crashes []crash
		captureCrashes := func(filesystem *vfs.Memory, minPosition *Position) {
			filesystem.SetFaultInjector(func(o vfs.Operation) error {
				if o.Kind != vfs.OperationRead && o.Index%getWorkloadDivisor() == 0 {
					crashes = append(crashes, crash{filesystem.CloneAfterCrash(o.Index, []int{0, 50, 50, 90, 100}[o.Index%5]), *minPosition})
				}
				return nil
			})
		}
		h := newBusyHistory(seed)
		captureCrashes(h.filesystem, &h.committedPosition)
		h.store = openStore(t, h.options)
		for step := 0; step < 300 || h.store.GetUsage().RelocatedBytes < 64<<10; step++ {
			requireNoError(t, h.runStep())
			if step%50 == 49 {
				// A killed process leaves unsynced writes, which a later power loss can still drop.
				killed := h.filesystem.Clone()
				captureCrashes(killed, new(h.committedPosition))
				_, err := h.recoverHistory(killed, h.committedPosition)
				requireNoError(t, err)
			}
			checker := *h
			checker.random = rand.New(rand.NewPCG(seed, uint64(step)))
			for _, captured := range crashes {
				checker.checkRecovery(t, captured.filesystem, captured.minPosition)
			}
			crashes = nil
		}
	})
}

// With any one operation failing, the store either continues correctly or fails for good, and
// never loses a commit.
func TestFailureOfAnyOperation(t *testing.T) {
	runSeeds(t, getSeedCount()*12, func(t *testing.T, seed uint64) {
		h := newBusyHistory(seed)
		h.store = openStore(t, h.options)
		kinds := []vfs.OperationKind{vfs.OperationWrite, vfs.OperationSync, vfs.OperationAllocate, vfs.OperationSyncDirectory, vfs.OperationOpen, vfs.OperationRead}
		kind, injected := kinds[seed%6], []error{syscall.EIO, syscall.ENOSPC}[seed/6%2]
		if kind == vfs.OperationRead {
			injected = syscall.ENOMEM
		}
		remainingCount := h.random.IntN([]int{300, 300, 20, 20, 20, 100}[seed%6])
		var isCreatingSegment, isCreationRefused bool
		openedPaths := map[string]bool{}
		names, err := h.filesystem.ListDirectory(testDirectory)
		requireNoError(t, err)
		for _, name := range names {
			openedPaths[filepath.Join(testDirectory, name)] = true
		}
		h.filesystem.SetFaultInjector(func(o vfs.Operation) error {
			// A creation is the first open of a segment, its allocation, and the sync of its directory.
			switch o.Kind {
			case vfs.OperationOpen:
				isCreatingSegment = !openedPaths[o.Path] && strings.HasPrefix(filepath.Base(o.Path), "segment-")
				openedPaths[o.Path] = true
			case vfs.OperationRemove:
				isCreatingSegment, openedPaths[o.Path] = false, false
			case vfs.OperationAllocate, vfs.OperationSyncDirectory:
			default:
				isCreatingSegment = false
			}
			if o.Kind == kind {
				if remainingCount--; remainingCount == -1 {
					isCreationRefused = isCreatingSegment && vfs.IsOutOfSpace(injected)
					return injected
				}
			}
			return nil
		})
		for err == nil && remainingCount >= 0 {
			err = h.runStep()
		}
		if isCreationRefused && err == nil {
			for range 20 { // The store continues without the file.
				requireNoError(t, h.runStep())
			}
		} else if kind != vfs.OperationRead {
			_, commitErr := h.store.CommitMutations()
			_, readErr := h.store.ReadBlocks(1, 1, 0, 1, 1)
			if !errors.Is(err, injected) || !errors.Is(commitErr, ErrFailed) || !errors.Is(readErr, ErrFailed) {
				t.Fatalf("after a failed %s: step=%v commit=%v read=%v, expected ErrFailed", kind, err, commitErr, readErr)
			}
		}
		if errors.Is(err, ErrCorrupt) {
			t.Fatalf("a failed %s is reported as corruption: %v", kind, err)
		}
		requireNoError(t, h.store.Close())
		h.checkRecovery(t, h.filesystem.CloneAfterCrash(seed, 50), h.committedPosition)
	})
}

// A flipped bit anywhere is reported or is harmless. It never changes what a read returns.
func TestFlippedBitNeverGivesWrongData(t *testing.T) {
	runSeeds(t, max(getSeedCount()/4, 1), func(t *testing.T, seed uint64) {
		h := newBusyHistory(seed)
		h.store = openStore(t, h.options)
		for range 400 {
			requireNoError(t, h.runStep())
		}
		settleStore(t, h.store)
		requireNoError(t, runMaintenanceSteps(h.store)) // The second poll writes the log mark.
		names, err := h.filesystem.ListDirectory(testDirectory)
		requireNoError(t, err)
		reportedCount := 0
		for range 160 / getWorkloadDivisor() {
			flipped := h.filesystem.Clone()
			offset := h.random.Int64N(16)*BlockSizeBytes + h.random.Int64N(1<<h.random.IntN(13))
			if flipped.FlipBit(testDirectory+"/"+names[h.random.IntN(len(names))], offset, 0) != nil {
				continue // The offset is beyond the end of the superblock file.
			}
			options := h.options
			options.Filesystem = flipped
			s, err := OpenStore(options)
			var corruptions []*CorruptionError
			if err == nil {
				corruptions, err = scrubStore(s)
			}
			switch {
			case err != nil && !errors.Is(err, ErrCorrupt):
				t.Fatal(err)
			case err != nil || len(corruptions) > 0 || s.HasLostData():
				reportedCount++
			default:
				h.model.checkStore(t, s, h.random)
			}
		}
		if reportedCount == 0 {
			t.Fatal("no flipped bit was reported")
		}
	})
}

func TestSameCallsGiveSameOperations(t *testing.T) {
	var traces [2][]vfs.Operation
	for index := range traces {
		h := newBusyHistory(3)
		h.filesystem.SetFaultInjector(func(o vfs.Operation) error {
			traces[index] = append(traces[index], o)
			return nil
		})
		h.store = openStore(t, h.options)
		for range 3000 {
			requireNoError(t, h.runStep())
		}
	}
	if !slices.Equal(traces[0], traces[1]) {
		t.Fatalf("two runs performed different operations: %d and %d", len(traces[0]), len(traces[1]))
	}
}
