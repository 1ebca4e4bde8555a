package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/epochvol/epochvol/internal/vfs"
)

// In a pipelineFixture, a commit of copiedBlockCount gets a frame copy, and one of markedBlockCount a mark.
const copiedBlockCount, markedBlockCount = 1, 8

// pipelineFixture is a store of the present format whose durable writes a test completes in any order.
type pipelineFixture struct {
	*vfs.Memory
	t     *testing.T
	store *Store
	// writes are those in flight, oldest first.
	writes []pendingWrite
	// records has one record for each commit. The first acknowledgedCount commits have succeeded.
	records           []*Record
	acknowledgedCount int
	errs              []error
	// durableBlocks are those of all completed writes.
	durableBlocks []fileBlock
}

type pendingWrite struct {
	file   pipelineFile
	data   vfs.Vector
	offset int64
	done   func(error)
}

type pipelineFile struct {
	vfs.File
	fixture *pipelineFixture
	path    string
}

func (f *pipelineFixture) OpenFile(path string) (vfs.File, error) {
	file, err := f.Memory.OpenFile(path)
	return pipelineFile{file, f, path}, err
}

func (f pipelineFile) StartDurableWrite(data vfs.Vector, offset int64, done func(error)) {
	f.fixture.writes = append(f.fixture.writes, pendingWrite{f, data, offset, done})
}

func createPipelineFixture(t *testing.T, isFormatRaised bool) *pipelineFixture {
	f := &pipelineFixture{Memory: vfs.NewMemory(), t: t}
	options := makeTestOptions(f)
	options.SegmentBytes = 256 << 10
	f.store = openStore(t, options)
	if isFormatRaised {
		f.store.RaiseFormatVersion()
	}
	for range 2 { // Both blocks of the mark then list the segment.
		f.store.SetMetadata(1, []byte("group"))
		commitStore(t, f.store)
	}
	return f
}

func (f *pipelineFixture) appendNextRecord(blockCount uint64) {
	f.records = append(f.records, appendRecord(f.store, 1, KindWrite, 0, blockCount))
}

func (f *pipelineFixture) startCommits(blockCounts ...uint64) {
	for _, blockCount := range blockCounts {
		f.appendNextRecord(blockCount)
		expected := f.store.GetPosition()
		isStarted := f.store.StartCommit(func(position Position, err error) {
			if f.errs = append(f.errs, err); err != nil {
				return
			}
			f.acknowledgedCount++
			if position != expected {
				f.t.Errorf("position=%d, expected %d", position, expected)
			}
		})
		if !isStarted {
			f.t.Fatalf("StartCommit refused commit %d", len(f.records))
		}
	}
}

func (w pendingWrite) listBlocks() (blocks []fileBlock) {
	for offset := 0; offset < w.data.CountBytes(); offset += BlockSizeBytes {
		blocks = append(blocks, fileBlock{w.file.path, w.offset + int64(offset)})
	}
	return blocks
}

// completeWrite makes only f.writes[index] durable, or fails it with err.
func (f *pipelineFixture) completeWrite(index int, err error) {
	write := f.writes[index]
	f.writes = slices.Delete(f.writes, index, index+1)
	if err == nil {
		requireNoError(f.t, write.file.WriteRange(write.offset, write.data...))
		requireNoError(f.t, write.file.File.(vfs.RangeSyncer).SyncRange(write.offset, write.data.CountBytes()))
		f.durableBlocks = append(f.durableBlocks, write.listBlocks()...)
	}
	write.done(err)
}

func (f *pipelineFixture) completeAllWrites() {
	for len(f.writes) > 0 {
		f.completeWrite(0, nil)
	}
}

// cutPower keeps, drops or tears each block of the writes in flight.
func (f *pipelineFixture) cutPower(random *rand.Rand) *vfs.Memory {
	crashed := f.CloneAfterCrash(0, 0)
	for _, write := range f.writes {
		file, err := crashed.OpenFile(write.file.path)
		requireNoError(f.t, err)
		data, keptPercent := bytes.Join(write.data, nil), []int{0, 50, 80, 100}[random.IntN(4)]
		for index, block := range write.listBlocks() {
			kept := vfs.AllocateBuffer(BlockSizeBytes)
			copy(kept, data[index*BlockSizeBytes:])
			if random.IntN(100) >= keptPercent {
				if random.IntN(2) == 0 {
					continue
				}
				kept[0] ^= 0xff // Neither the old nor the new content is valid.
			}
			requireNoError(f.t, file.WriteRange(block.offset, kept))
		}
		requireNoError(f.t, file.SyncData())
	}
	return crashed
}

// checkPowerLoss requires every acknowledged commit after the power loss, and no report of a loss. With
// one damaged block in addition, an acknowledged commit may be missing only if that is reported.
func (f *pipelineFixture) checkPowerLoss(crashed *vfs.Memory, damagedBlocks []fileBlock) {
	count, isReported := recoverRecords(f.t, f.store.options, crashed.Clone(), f.records)
	if count < f.acknowledgedCount || isReported {
		f.t.Fatalf("recordCount=%d isReported=%t, expected %d intact records", count, isReported, f.acknowledgedCount)
	}
	for _, block := range damagedBlocks {
		count, isReported := recoverRecords(f.t, f.store.options, damageFileBlocks(f.t, crashed, block), f.records)
		if count < f.acknowledgedCount && !isReported {
			f.t.Fatalf("damage=%v: recordCount=%d of %d, and nothing is reported", block, count, f.acknowledgedCount)
		}
	}
}

// Each seed has its own sizes of commits and order of writes, and loses power after each step.
func TestOverlappingCommitsTellDamageFromTornWrites(t *testing.T) {
	const commitCount, damagedBlockCount = 6, 14
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, random := createPipelineFixture(t, true), rand.New(rand.NewPCG(seed, 0))
			for f.acknowledgedCount < commitCount {
				runningCount := len(f.records) - f.acknowledgedCount
				canStart := runningCount < maxStartedCommitCount && len(f.records) < commitCount
				switch {
				case !canStart || runningCount > 0 && random.IntN(5) == 0:
					f.completeWrite(random.IntN(len(f.writes)), nil)
				case random.Uint64N(4) < seed%4:
					f.startCommits(markedBlockCount)
				default:
					f.startCommits(copiedBlockCount)
				}
				newestBlocks := f.durableBlocks[max(0, len(f.durableBlocks)-damagedBlockCount):]
				for range 2 {
					f.checkPowerLoss(f.cutPower(random), newestBlocks)
				}
			}
		})
	}
}

// The copies of the two running commits must leave that of the last acknowledged one, about which neither
// may have left a proof.
func TestTornCopiesLeaveTheCopiesOfUnprovenCommits(t *testing.T) {
	f := createPipelineFixture(t, true)
	f.startCommits(copiedBlockCount, copiedBlockCount)
	f.completeAllWrites()
	f.startCommits(copiedBlockCount, copiedBlockCount)
	crashed := f.CloneAfterCrash(0, 0)
	for _, write := range f.writes {
		crashed = damageFileBlocks(t, crashed, write.listBlocks()...)
	}
	f.checkPowerLoss(crashed, f.durableBlocks)
}

func TestBothLastCommitsAreRestoredFromTheirCopies(t *testing.T) {
	f := createPipelineFixture(t, true)
	f.startCommits(copiedBlockCount, copiedBlockCount)
	frameBlocks := slices.Concat(f.writes[0].listBlocks(), f.writes[2].listBlocks())
	f.completeAllWrites()
	f.checkPowerLoss(damageFileBlocks(t, f.Memory, frameBlocks...), nil)
}

// Without a mark or a copy, only the third commit's header shows that the first was durable.
func TestOverlappingFrameProvesTheCommitBeforeItsPredecessor(t *testing.T) {
	f := createPipelineFixture(t, true)
	f.startCommits(markedBlockCount, markedBlockCount)
	header := f.writes[0].listBlocks()[0]
	f.completeWrite(0, nil)
	mark := f.writes[1].listBlocks()[0]
	f.completeWrite(1, nil)
	f.startCommits(markedBlockCount)
	f.completeWrite(1, nil)
	damaged := damageFileBlocks(t, f.Memory, header, mark)
	if count, isReported := recoverRecords(t, f.store.options, damaged, f.records); count != 0 || !isReported {
		t.Errorf("recordCount=%d isReported=%t, expected a reported loss", count, isReported)
	}
}

// The dropped commit's successor in the new log has its size, so the old later frame follows it with the next numbers.
func TestLaterCommitAloneIsNeverRevived(t *testing.T) {
	for _, blockCount := range []uint64{copiedBlockCount, markedBlockCount} {
		f := createPipelineFixture(t, true)
		f.startCommits(blockCount)
		firstWriteCount := len(f.writes)
		f.startCommits(blockCount)
		for len(f.writes) > firstWriteCount {
			f.completeWrite(firstWriteCount, nil)
		}
		if len(f.errs) > 0 {
			t.Fatal("the second commit ended before the first")
		}
		crashes := []*vfs.Memory{f.CloneAfterCrash(0, 0)}
		crashes = append(crashes, collectCrashes(crashes[0].Clone(), func(filesystem *vfs.Memory) {
			options := f.store.options
			options.Filesystem = filesystem
			openStore(t, options)
		})...)
		for crashIndex, crashed := range crashes {
			options := f.store.options
			options.Filesystem = crashed
			s := openStore(t, options)
			if getEnd(s, 1) != 0 || s.HasLostData() {
				t.Fatalf("crashIndex=%d: end=%d HasLostData=%t, expected neither",
					crashIndex, getEnd(s, 1), s.HasLostData())
			}
			records := []*Record{appendRecord(s, 1, KindWrite, 100, blockCount)}
			commitStore(t, s)
			options.Filesystem = crashed.CloneAfterCrash(0, 0)
			if s = openStore(t, options); getEnd(s, 1) != 1 || s.HasLostData() {
				t.Fatalf("crashIndex=%d: end=%d HasLostData=%t, expected 1 record",
					crashIndex, getEnd(s, 1), s.HasLostData())
			}
			requireBlocks(t, s, 100, records[0].Data)
		}
	}
}

// collectCrashes returns power losses before each operation of run.
func collectCrashes(filesystem *vfs.Memory, run func(*vfs.Memory)) (crashes []*vfs.Memory) {
	filesystem.SetFaultInjector(func(o vfs.Operation) error {
		for _, retainedPercent := range []int{0, 50, 100} {
			if o.Kind != vfs.OperationRead {
				crashes = append(crashes, filesystem.CloneAfterCrash(o.Index, retainedPercent))
			}
		}
		return nil
	})
	defer filesystem.SetFaultInjector(nil)
	run(filesystem)
	return append(crashes, filesystem.CloneAfterCrash(0, 0))
}

func TestMarksFollowAllEarlierFramesOneAtATime(t *testing.T) {
	for firstIndex := range 2 { // Either frame completes first.
		f := createPipelineFixture(t, true)
		f.startCommits(markedBlockCount, markedBlockCount)
		f.completeWrite(firstIndex, nil)
		if expected := 2 - firstIndex; len(f.writes) != expected {
			t.Fatalf("firstIndex=%d: writeCount=%d, expected %d", firstIndex, len(f.writes), expected)
		}
		for expected := range 2 { // The other frame, and the first mark.
			if f.completeWrite(0, nil); len(f.writes) != 1 || f.acknowledgedCount != expected {
				t.Fatalf("firstIndex=%d: writeCount=%d acknowledgedCount=%d, expected 1 and %d",
					firstIndex, len(f.writes), f.acknowledgedCount, expected)
			}
		}
	}
}

func TestFailedWriteFailsBothCommits(t *testing.T) {
	for failedIndex := range 3 { // The first commit's frame and copy, and the second one's frame.
		f := createPipelineFixture(t, true)
		f.startCommits(copiedBlockCount, markedBlockCount)
		position := f.store.durablePosition.Load()
		f.completeWrite(failedIndex, syscall.EIO)
		f.completeAllWrites()
		if len(f.errs) != 2 || !errors.Is(f.errs[0], ErrFailed) || !errors.Is(f.errs[1], ErrFailed) {
			t.Errorf("failedIndex=%d: errs=%v, expected ErrFailed twice", failedIndex, f.errs)
		}
		if f.store.durablePosition.Load() != position {
			t.Errorf("failedIndex=%d: a failed commit was published", failedIndex)
		}
		f.checkPowerLoss(f.CloneAfterCrash(0, 0), nil) // A mark of the second commit would report a loss.
		requireNoError(t, f.store.Close())
	}
}

func TestThirdCommitAndWaitingThreadPreventAnOverlap(t *testing.T) {
	f := createPipelineFixture(t, true)
	requireRefusal := func(reason string) {
		if f.store.CanOverlapCommit() || f.store.StartCommit(func(Position, error) {}) {
			t.Fatalf("a commit may start beside %s", reason)
		}
	}
	f.startCommits(copiedBlockCount, copiedBlockCount)
	f.appendNextRecord(copiedBlockCount)
	requireRefusal("two others")
	f.completeWrite(0, nil)
	f.completeWrite(0, nil)
	if !f.store.CanOverlapCommit() {
		t.Fatal("no commit may start beside one other")
	}
	result := make(chan error, 1)
	go func() {
		_, err := f.store.CommitMutations()
		result <- err
	}()
	for f.store.pipeline.waiterCount.Load() == 0 {
		runtime.Gosched()
	}
	requireRefusal("a waiting call of CommitMutations")
	f.completeAllWrites()
	requireNoError(t, <-result)
	f.acknowledgedCount++
	f.checkPowerLoss(f.CloneAfterCrash(0, 0), nil)
}

func TestLateCollectionStopsOverlapsAndLargeCopies(t *testing.T) {
	const blockCount = smallFrameBytes / BlockSizeBytes
	for _, isBehind := range []bool{false, true} {
		f := &pipelineFixture{Memory: vfs.NewMemory(), t: t}
		f.store = openStore(t, Options{Filesystem: f, Directory: testDirectory, CapacityBytes: 1 << 30})
		f.store.RaiseFormatVersion()
		f.store.SetMetadata(1, []byte("group"))
		commitStore(t, f.store)
		if isBehind {
			f.store.space.freeDeficit.Store(f.store.limits.maxDeficitBytes)
		}
		f.startCommits(blockCount)
		f.appendNextRecord(1)
		isCopied, canOverlap := len(f.writes) == 2, f.store.CanOverlapCommit()
		if isCopied == isBehind || canOverlap == isBehind {
			t.Errorf("isBehind=%t: isCopied=%t canOverlap=%t", isBehind, isCopied, canOverlap)
		}
		f.completeAllWrites()
	}
}

func TestHeaderBeyondItsEstimateKeepsTheMutationsPending(t *testing.T) {
	f := createPipelineFixture(t, true)
	for f.store.log.writer.HasFrameRoom(5 * BlockSizeBytes) {
		f.store.SetMetadata(1, []byte("group"))
		commitStore(t, f.store)
	}
	pins := make([]Sequence, maxPinCount)
	for index := range pins {
		pins[index] = 1<<40 + Sequence(index)<<30
	}
	for range 3 { // mutation.getSizeBytes omits the pins.
		f.store.SetPins(2, pins)
	}
	if f.store.StartCommit(func(Position, error) {}) {
		t.Fatal("a commit started that does not fit its segment")
	}
	if actual := reopenStore(t, f.store).GetReplica(2).Pins; !slices.Equal(actual, pins) {
		t.Errorf("pinCount=%d, expected %d", len(actual), len(pins))
	}
}

// The kernel completes the writes on its own threads, beside another thread's blocking commits.
func TestOverlappingCommitsOnARealFilesystem(t *testing.T) {
	const recordCount = 400
	options := Options{Filesystem: vfs.NewOS(), Directory: t.TempDir(), CapacityBytes: 128 << 20}
	s := openStore(t, options)
	s.RaiseFormatVersion()
	var commits sync.WaitGroup
	slots := make(chan struct{}, maxStartedCommitCount)
	var expected []byte
	for index := range uint64(recordCount) {
		record := appendRecord(s, 1, KindWrite, uint64(len(expected)/BlockSizeBytes), 1+index%3*index%23)
		expected = append(expected, record.Data...)
		minPosition := s.GetPosition()
		finish := func(position Position, err error) {
			if err != nil || position < minPosition {
				t.Errorf("position=%d err=%v, expected at least %d", position, err, minPosition)
			}
			<-slots
			commits.Done()
		}
		slots <- struct{}{}
		commits.Add(1)
		if index%20 == 0 || !s.StartCommit(finish) {
			go func() { finish(s.CommitMutations()) }()
		}
	}
	commits.Wait()
	requireNoError(t, s.closeFiles()) // Close would write a checkpoint.
	s = openStore(t, options)
	requireBlocks(t, s, 0, expected)
	requireNoError(t, s.Close())
}
