package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/vfs"
)

func TestOpenRefusesInvalidOptions(t *testing.T) {
	for name, modify := range map[string]func(*Options){
		"no filesystem":     func(o *Options) { o.Filesystem = nil },
		"no capacity":       func(o *Options) { o.CapacityBytes = 0 },
		"small capacity":    func(o *Options) { o.CapacityBytes = 1 << 20 },
		"unaligned segment": func(o *Options) { o.SegmentBytes = 100000 },
		"too many segments": func(o *Options) { o.CapacityBytes, o.SegmentBytes = 1<<50, 64<<10 },
	} {
		options := makeTestOptions(vfs.NewMemory())
		modify(&options)
		if _, err := OpenStore(options); err == nil {
			t.Errorf("%s: OpenStore succeeded", name)
		}
	}
}

func TestStoreOnKernelFilesystem(t *testing.T) {
	options := Options{Filesystem: vfs.NewOS(), Directory: t.TempDir() + "/node/store", CapacityBytes: 64 << 20}
	s := openStore(t, options)
	if _, err := OpenStore(options); !errors.Is(err, vfs.ErrLocked) {
		t.Fatalf("second OpenStore returned %v, expected ErrLocked", err)
	}
	indexed, inTail := foldRecord(s, KindWrite, 7, 300), appendRecord(s, 1, KindWrite, 1<<34, 2)
	s.SetMetadata(0, []byte("node"))
	s = reopenStore(t, s)
	requireBlocks(t, s, 7, indexed.Data)
	requireBlocks(t, s, 1<<34, inTail.Data)
	if groups, metadata := s.ListGroups(), s.GetReplica(0).Metadata; !slices.Equal(groups, []GroupID{1}) || string(metadata) != "node" {
		t.Fatalf("groups=%v metadata=%q", groups, metadata)
	}
	requireNoError(t, s.Close())
	if _, err := s.CommitMutations(); !errors.Is(err, ErrClosed) {
		t.Fatalf("CommitMutations after Close returned %v", err)
	}
}

func TestSmallCommitSyncsOneFrameAndThenTheLogMark(t *testing.T) {
	filesystem := vfs.NewMemory()
	s := openStore(t, makeTestOptions(filesystem))
	appendRecord(s, 1, KindWrite, 0, 1)
	commitStore(t, s)
	var operations []vfs.Operation
	filesystem.SetFaultInjector(func(o vfs.Operation) error { operations = append(operations, o); return nil })
	record := foldRecord(s, KindWrite, 5, 1)
	commitStore(t, s)
	isSyncedWrite := func(index, length int) bool {
		write := operations[index]
		return write.Kind == vfs.OperationWrite && write.Length == length && operations[index+1].Kind == vfs.OperationSync
	}
	if len(operations) != 4 || !isSyncedWrite(0, 8192) || !isSyncedWrite(2, 4096) {
		t.Fatalf("operations are %+v, expected writes of 8192 and 4096 bytes, each with a sync", operations)
	}
	requireBlocks(t, openStore(t, makeTestOptions(filesystem.CloneAfterCrash(0, 0))), 5, record.Data)
}

func TestViolatedPreconditionsPanicAndChangeNothing(t *testing.T) {
	s := openStore(t, makeTestOptions(vfs.NewMemory()))
	appendRecord(s, 1, KindWrite, 0, 1)
	for name, mutate := range map[string]func(){
		"sequence gap":          func() { s.AppendRecord(1, &Record{Sequence: 3, Kind: KindMarker}) },
		"missing data":          func() { s.AppendRecord(1, &Record{Sequence: 2, Kind: KindWrite, Length: 512}) },
		"unknown kind":          func() { s.AppendRecord(1, &Record{Sequence: 2}) },
		"offset overflow":       func() { s.AppendRecord(1, &Record{Sequence: 2, Kind: KindZero, Offset: 1 << 63, Length: 1 << 63}) },
		"range above horizon":   func() { s.AddRange(1, Range{0, 1}) },
		"version above horizon": func() { s.InsertVersions(1, []Version{{Sequence: 1, BlockCount: 1}}) },
		"repair without data":   func() { s.RepairBlock(1, Version{Sequence: 1, BlockCount: 1}) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if recover() == nil || s.GetPosition() != 1 {
					t.Errorf("no panic, or position=%d changed", s.GetPosition())
				}
			}()
			mutate()
		})
	}
}

func TestReadsRefuseInvalidArguments(t *testing.T) {
	s := openStore(t, makeTestOptions(vfs.NewMemory()))
	foldRecord(s, KindWrite, 0, 1)
	foldRecord(s, KindWrite, 0, 1)
	settleStore(t, s)
	_, lengthErr := s.ReadBlocks(1, 1, 0, 1<<30, 1)
	_, overflowErr := s.GetAllocation(1, 1, 1<<63, 1<<63, 1)
	_, _, _, scanErr := s.ScanVersions(1, Range{0, 3}, Cursor{}, 1)
	_, recordErr := s.ReadRecords(1, 0, 2, 1)
	_, versionErr := s.ReadVersion(1, 1, 0, 1)
	if lengthErr == nil || overflowErr == nil || scanErr == nil || !errors.Is(recordErr, ErrNotRetained) || !errors.Is(versionErr, ErrNotRetained) {
		t.Fatalf("errors are %v; %v; %v; %v; %v", lengthErr, overflowErr, scanErr, recordErr, versionErr)
	}
}

func TestTrimOfLargeVolumeShrinksIndex(t *testing.T) {
	const volumeBlockCount = 200 << 30 / BlockSizeBytes
	options := makeTestOptions(vfs.NewMemory())
	options.LeafVersionCount = 8
	s := openStore(t, options)
	for index := range uint64(4000) {
		foldRecord(s, KindWrite, index*13001, 1)
	}
	settleStore(t, s)
	trim := foldRecord(s, KindZero, 0, volumeBlockCount)
	commitStore(t, s)
	if hasMoreWork, err := s.RunIndexStep(); err != nil || !hasMoreWork {
		t.Fatalf("hasMoreWork=%t err=%v, expected the trim to take several steps", hasMoreWork, err)
	}
	s = reopenStore(t, s)
	requireBlocks(t, s, 3999*13001, make([]byte, BlockSizeBytes))
	settleStore(t, s)
	s = reopenStore(t, s)
	versions, _, isDone, err := s.ScanVersions(1, Range{0, trim.Sequence}, Cursor{}, 1<<20)
	requireNoError(t, err)
	if usage := s.GetUsage(); !isDone || len(versions) != 1 || versions[0].BlockCount != volumeBlockCount || usage.LiveBytes > 2048 {
		t.Fatalf("isDone=%t versions=%+v liveBytes=%d, expected one zeroed run", isDone, versions, usage.LiveBytes)
	}
	runs, err := s.GetAllocation(1, 1, 0, volumeBlockCount, trim.Sequence)
	if err != nil || !slices.Equal(runs, []AllocationRun{{BlockCount: volumeBlockCount}}) {
		t.Fatalf("runs=%v err=%v", runs, err)
	}
}

func TestScanSkipsUnchangedSubtrees(t *testing.T) {
	filesystem := vfs.NewMemory()
	s := openStore(t, makeTestOptions(filesystem))
	first, second := foldRecord(s, KindWrite, 0, 8000), foldRecord(s, KindWrite, 4321, 1)
	s = reopenStore(t, s)
	operationCount := filesystem.GetOperationCount()
	changed := Range{first.Sequence, second.Sequence}
	versions, _, isDone, err := s.ScanVersions(1, changed, Cursor{}, 1<<20)
	requireNoError(t, err)
	if operationCount = filesystem.GetOperationCount() - operationCount; !isDone || len(versions) != 1 || operationCount > 8 {
		t.Fatalf("isDone=%t versionCount=%d operationCount=%d, expected one version from one path", isDone, len(versions), operationCount)
	}
	for sequences, expected := range map[Range]uint64{changed: BlockSizeBytes, {0, second.Sequence}: 8000 * BlockSizeBytes} {
		if actual, err := s.EstimateScanBytes(1, sequences); err != nil || actual != expected {
			t.Errorf("estimate of %v is %d, %v, expected %d", sequences, actual, err, expected)
		}
	}
}

func TestDigestStepsDoNotDependOnHorizon(t *testing.T) {
	var totals [2]Digest
	for index, horizon := range []Sequence{0, 2} {
		s := openStore(t, makeTestOptions(vfs.NewMemory()))
		appendRecord(s, 1, KindWrite, 0, 3000)
		appendRecord(s, 1, KindZero, 100, 500)
		appendRecord(s, 1, KindWrite, 2500, 1500)
		s.SetHorizon(1, horizon)
		settleStore(t, s)
		for digest := (Digest{Next: Cursor{Volume: 1}}); !digest.IsDone; {
			var err error
			digest, err = s.ComputeDigest(1, 3, digest.Next, true)
			requireNoError(t, err)
			totals[index].Sum += digest.Sum
			totals[index].BlockCount += digest.BlockCount
		}
	}
	if totals[0] != totals[1] || totals[0].BlockCount != 3500 {
		t.Fatalf("totals are %+v, expected 3500 blocks and equal sums", totals)
	}
}

// Each block holds its number and the sequence that wrote it, so that a reader can check any state.
func TestConcurrentUse(t *testing.T) {
	const blockCount = 1500
	writeCount := 12000 / min(getWorkloadDivisor(), 4)
	options := makeTestOptions(vfs.NewMemory())
	options.CapacityBytes, options.IndexMemoryBytes, options.LeafVersionCount = 16<<20, 32<<10, 8
	s := openStore(t, options)
	var end atomic.Uint64
	var lastSequences [blockCount]atomic.Uint64
	var workers sync.WaitGroup
	startWorker := func(runStep func(random *rand.Rand) error) {
		random := rand.New(rand.NewPCG(s.options.Filesystem.GenerateNonce(), 0))
		workers.Go(func() {
			for end.Load() < writeCount && !t.Failed() {
				if err := runStep(random); err != nil {
					t.Error(err)
				}
				runtime.Gosched()
			}
		})
	}
	startWorker(func(*rand.Rand) error { _, err := s.CommitMutations(); return err })
	startWorker(func(*rand.Rand) error { _, err := s.RunIndexStep(); return err })
	for range 2 {
		startWorker(func(*rand.Rand) error { _, err := s.RunGarbageCollectionStep(); return err })
	}
	for range 2 {
		startWorker(func(random *rand.Rand) error {
			block := random.Uint64N(blockCount)
			minSequence := lastSequences[block].Load()
			data, err := s.ReadBlocks(1, 1, block, 1, maxSequence)
			if err == nil {
				if value := codec.ByteOrder.Uint64(data); value>>16 < minSequence || value != 0 && value&0xffff != block {
					return fmt.Errorf("block=%d has value=%#x, expected sequence %d or later", block, value, minSequence)
				}
			}
			return err
		})
	}
	startWorker(func(random *rand.Rand) error {
		result, scrubErr := s.RunScrubStep()
		if len(result.Corruptions) > 0 {
			return result.Corruptions[0]
		}
		horizon, cursor := s.GetReplica(1).Horizon, Cursor{1, random.Uint64N(blockCount)}
		_, _, _, scanErr := s.ScanVersions(1, Range{0, horizon}, cursor, 100000)
		_, digestErr := s.ComputeDigest(1, maxSequence, cursor, false)
		_, recordErr := s.ReadRecords(1, horizon, maxSequence, 100000)
		if errors.Is(recordErr, ErrNotRetained) {
			recordErr = nil
		}
		return errors.Join(scrubErr, scanErr, digestErr, recordErr)
	})
	startWorker(func(random *rand.Rand) error {
		if s.GetSpaceState() != SpaceAvailable {
			return nil
		}
		sequence, block := end.Load()+1, random.Uint64N(blockCount)
		s.AppendRecord(1, fillRecord(Record{Sequence: Sequence(sequence), Kind: KindWrite, Volume: 1, Offset: block * BlockSizeBytes, Length: BlockSizeBytes}, sequence<<16|block))
		lastSequences[block].Store(sequence)
		s.SetHorizon(1, Sequence(max(end.Add(1), 100)-100))
		if appendRecord(s, 2, KindWrite, block, 1); sequence%50 == 0 {
			s.SetHorizon(2, 20)
			s.CutReplica(2, 0, 0)
		}
		return nil
	})
	workers.Wait()
	checkAccounting(t, s)
	if s.GetUsage().RelocatedBytes == 0 {
		t.Error("garbage collection did not run")
	}
}

func TestHolesHideThePreviousContentOfAReadsBuffer(t *testing.T) {
	const blockCount = 3
	s := openStore(t, makeTestOptions(vfs.NewMemory()))
	appendRecord(s, 1, KindZero, 0, 1)
	written := appendRecord(s, 1, KindWrite, 1, 1)
	requirePlannedData := func(expected []byte) {
		t.Helper()
		data := bytes.Repeat([]byte{0xff}, blockCount*BlockSizeBytes)
		requireNoError(t, s.readReplica(1, requireState(maxSequence), func(view *replicaView, plan *readPlan) error {
			plan.buffer = data
			return s.planBlocks(view, &blockWindow{volume: 1, blocks: BlockRange{End: blockCount}}, maxSequence, plan)
		}))
		if !bytes.Equal(data, expected) {
			t.Errorf("the blocks start with %#x, %#x and %#x", data[0], data[BlockSizeBytes], data[2*BlockSizeBytes])
		}
	}
	zeros := make([]byte, BlockSizeBytes)
	requirePlannedData(slices.Concat(zeros, written.Data, zeros))
	s.DeleteVolume(1, 1)
	requirePlannedData(slices.Concat(zeros, zeros, zeros))
}
