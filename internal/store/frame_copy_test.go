package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/epochvol/epochvol/internal/vfs"
)

// startCommit returns the channel that receives the commit's result.
func startCommit(t testing.TB, s *Store) <-chan error {
	t.Helper()
	result := make(chan error, 1)
	if !s.StartCommit(func(_ Position, err error) { result <- err }) {
		t.Fatal("StartCommit refused a small commit")
	}
	return result
}

// openCopyingStore returns a store whose next small commit gets a frame copy.
func openCopyingStore(t *testing.T) (*Store, deferringFilesystem) {
	s, filesystem := openDeferringStore(t)
	s.SetMetadata(1, []byte("second mark"))
	commitStore(t, s)
	return s, filesystem
}

type fileBlock struct {
	path   string
	offset int64
}

// completeRecordedWrites returns the blocks that the started commit writes.
func (f deferringFilesystem) completeRecordedWrites() (blocks []fileBlock) {
	f.SetFaultInjector(func(o vfs.Operation) error {
		for offset := 0; o.Kind == vfs.OperationWrite && offset < o.Length; offset += BlockSizeBytes {
			blocks = append(blocks, fileBlock{o.Path, o.Offset + int64(offset)})
		}
		return nil
	})
	defer f.SetFaultInjector(nil)
	f.completeWrites()
	return blocks
}

func copyFileBlock(t *testing.T, source, destination *vfs.Memory, block fileBlock) {
	input, inputErr := source.OpenFile(block.path)
	output, outputErr := destination.OpenFile(block.path)
	requireNoError(t, errors.Join(inputErr, outputErr))
	data := vfs.AllocateBuffer(BlockSizeBytes)
	requireNoError(t, input.ReadRange(data, block.offset))
	requireNoError(t, errors.Join(output.WriteRange(block.offset, data), output.SyncData()))
}

func damageFileBlocks(t *testing.T, filesystem *vfs.Memory, blocks ...fileBlock) *vfs.Memory {
	damaged := filesystem.Clone()
	for _, block := range blocks {
		requireNoError(t, damaged.FlipBit(block.path, block.offset+1, 3))
	}
	return damaged
}

// recoverRecords opens the store twice, with a power loss in between, so that restored blocks must
// be durable. It returns how many records remain, and whether the store reports any damage.
func recoverRecords(t *testing.T, options Options, filesystem *vfs.Memory, expected []*Record) (recordCount int, isReported bool) {
	t.Helper()
	options.Filesystem = filesystem
	isReported = openStore(t, options).HasLostData()
	options.Filesystem = filesystem.CloneAfterCrash(0, 0)
	s := openStore(t, options)
	recordCount = int(getEnd(s, 1))
	for _, record := range expected[:recordCount] {
		actual, err := s.ReadRecords(1, record.Sequence-1, record.Sequence, 1)
		if ListCorruptions(err) != nil {
			isReported = true
		} else if err != nil || !bytes.Equal(actual[0].Data, record.Data) {
			t.Fatalf("sequence=%d has other data, or err=%v", record.Sequence, err)
		}
	}
	return recordCount, isReported
}

func TestSmallCommitTakesOneRoundOfWrites(t *testing.T) {
	s, filesystem := openDeferringStore(t)
	slotBlockCount := s.log.frameCopies.slotBytes / BlockSizeBytes
	for _, step := range []struct {
		name               string
		blockCount         uint64
		metadataBytes      int
		expectedWriteCount int
	}{
		{"second commit of a segment", 1, 0, 1},
		{"full slot", slotBlockCount - 1, 0, 2},
		{"larger than a slot", slotBlockCount, 0, 1},
		{"header of two blocks", 1, BlockSizeBytes, 1},
		{"one block", 1, 0, 2},
	} {
		appendRecord(s, 1, KindWrite, 0, step.blockCount)
		s.SetMetadata(1, make([]byte, step.metadataBytes))
		result := startCommit(t, s)
		if actual := len(filesystem.writes); actual != step.expectedWriteCount {
			t.Errorf("%s: %d writes started together, expected %d", step.name, actual, step.expectedWriteCount)
		}
		filesystem.completeWrites()
		requireNoError(t, <-result)
	}
}

func TestCopiedCommitNeedsBothWrites(t *testing.T) {
	for caseIndex := range 4 { // Either write completes first, and either fails.
		s, filesystem := openCopyingStore(t)
		appendRecord(s, 1, KindWrite, 0, 1)
		result := startCommit(t, s)
		writes, errs := []func(error){<-filesystem.writes, <-filesystem.writes}, []error{nil, nil}
		errs[caseIndex/2] = syscall.EIO
		writes[caseIndex%2](errs[0])
		if len(result) > 0 {
			t.Fatalf("caseIndex=%d: the commit ended with a write in flight", caseIndex)
		}
		writes[1-caseIndex%2](errs[1])
		if err := <-result; !errors.Is(err, ErrFailed) {
			t.Errorf("caseIndex=%d: err=%v, expected ErrFailed", caseIndex, err)
		}
	}
}

// A power loss keeps each subset of the blocks of a copied commit. In addition, one block that an
// acknowledged commit wrote is damaged, or none.
func TestNoPowerLossHidesADamagedBlock(t *testing.T) {
	const markedBlockCount = 16
	for _, blockCounts := range [][]uint64{{1, 1, 2}, {1, markedBlockCount, 1}, {markedBlockCount, 2, 1}} {
		t.Run(fmt.Sprint(blockCounts), func(t *testing.T) {
			t.Parallel()
			s, filesystem := openCopyingStore(t)
			var records []*Record
			var acknowledgedBlocks, lastBlocks []fileBlock
			var before *vfs.Memory
			for _, blockCount := range blockCounts {
				records = append(records, appendRecord(s, 1, KindWrite, 0, blockCount))
				before, acknowledgedBlocks = filesystem.Clone(), append(acknowledgedBlocks, lastBlocks...)
				result := startCommit(t, s)
				lastBlocks = filesystem.completeRecordedWrites()
				requireNoError(t, <-result)
			}
			acknowledgedCount := len(records) - 1
			for keptMask := range 1 << len(lastBlocks) {
				crashed := before.Clone()
				for index, block := range lastBlocks {
					if keptMask&(1<<index) != 0 {
						copyFileBlock(t, filesystem.Memory, crashed, block)
					}
				}
				count, isReported := recoverRecords(t, s.options, crashed.Clone(), records)
				if count < acknowledgedCount || isReported {
					t.Fatalf("keptMask=%b without damage: recordCount=%d isReported=%t", keptMask, count, isReported)
				}
				for _, block := range acknowledgedBlocks {
					count, isReported := recoverRecords(t, s.options, damageFileBlocks(t, crashed, block), records)
					if count < acknowledgedCount && !isReported {
						t.Fatalf("keptMask=%b damage=%v: recordCount=%d, and nothing is reported", keptMask, block, count)
					}
				}
			}
		})
	}
}

func TestLastCommitSurvivesWithOneCopyOfEachBlock(t *testing.T) {
	const frameBlockCount = 4
	s, filesystem := openCopyingStore(t)
	var records []*Record
	var blocks []fileBlock
	for range 3 { // Both slots have a valid header.
		records = append(records, appendRecord(s, 1, KindWrite, 0, frameBlockCount-1))
		result := startCommit(t, s)
		blocks = filesystem.completeRecordedWrites()
		requireNoError(t, <-result)
		for copyMask := range 1 << frameBlockCount {
			var damaged []fileBlock
			for index := range frameBlockCount {
				damaged = append(damaged, blocks[index+frameBlockCount*(copyMask>>index&1)])
			}
			recovered := damageFileBlocks(t, filesystem.Memory, damaged...)
			if count, isReported := recoverRecords(t, s.options, recovered, records); count < len(records) || isReported {
				t.Fatalf("damage=%v: recordCount=%d isReported=%t, expected %d intact records", damaged, count, isReported, len(records))
			}
			options := s.options
			options.Filesystem = recovered.CloneAfterCrash(0, 0)
			reopened := openStore(t, options)
			// Garbage collection reads the frame headers.
			_, err := reopened.listFramedBlocks(reopened.applied.logEnd.Segment)
			requireNoError(t, err)
		}
	}
}

func TestFrameCopyRevealsTheLossOfEarlierCommits(t *testing.T) {
	s, filesystem := openCopyingStore(t)
	var records []*Record
	var headers []fileBlock
	for range 4 {
		records = append(records, appendRecord(s, 1, KindWrite, 0, 1))
		result := startCommit(t, s)
		headers = append(headers, filesystem.completeRecordedWrites()[0])
		requireNoError(t, <-result)
	}
	damaged := damageFileBlocks(t, filesystem.Memory, headers...)
	if count, isReported := recoverRecords(t, s.options, damaged, records); count != 0 || !isReported {
		t.Errorf("recordCount=%d isReported=%t, expected a reported loss of all records", count, isReported)
	}
}

func TestRestorationSurvivesPowerLossAtEveryOperation(t *testing.T) {
	s, filesystem := openCopyingStore(t)
	records := []*Record{appendRecord(s, 1, KindWrite, 0, 2)}
	result := startCommit(t, s)
	damaged := damageFileBlocks(t, filesystem.Memory, filesystem.completeRecordedWrites()[:3]...)
	requireNoError(t, <-result)
	var crashes []*vfs.Memory
	damaged.SetFaultInjector(func(o vfs.Operation) error {
		for _, retainedPercent := range []int{0, 50, 100} {
			crashes = append(crashes, damaged.CloneAfterCrash(o.Index, retainedPercent))
		}
		return nil
	})
	options := s.options
	options.Filesystem = damaged
	openStore(t, options)
	for crashIndex, crashed := range crashes {
		if count, isReported := recoverRecords(t, options, crashed, records); count != 1 || isReported {
			t.Fatalf("crashIndex=%d: recordCount=%d isReported=%t, expected 1 intact record", crashIndex, count, isReported)
		}
	}
}

func TestUnreadableBlockOfACopiedCommitIsNoTornWrite(t *testing.T) {
	s, filesystem := openCopyingStore(t)
	record := appendRecord(s, 1, KindWrite, 0, 1)
	result := startCommit(t, s)
	blocks := filesystem.completeRecordedWrites()
	requireNoError(t, <-result)
	logged, copied := blocks[1], blocks[3]
	for name, test := range map[string]struct {
		unreadable  fileBlock
		damaged     []fileBlock
		expectedErr error
	}{
		"log is unreadable":                     {logged, nil, nil},
		"log is unreadable and copy is damaged": {logged, []fileBlock{copied}, ErrUnreadable},
		"copy is unreadable and log is damaged": {copied, []fileBlock{logged}, ErrUnreadable},
	} {
		faulty, options := damageFileBlocks(t, filesystem.Memory, test.damaged...), s.options
		faulty.SetFaultInjector(func(o vfs.Operation) error {
			offset := test.unreadable.offset
			isCovered := o.Path == test.unreadable.path && o.Offset <= offset && offset < o.Offset+int64(o.Length)
			if isCovered && o.Kind == vfs.OperationRead {
				return syscall.EIO
			}
			return nil
		})
		options.Filesystem = faulty
		recovered, err := OpenStore(options)
		if !errors.Is(err, test.expectedErr) {
			t.Fatalf("%s: err=%v, expected %v", name, err, test.expectedErr)
		}
		if faulty.SetFaultInjector(nil); err == nil {
			requireBlocks(t, recovered, 0, record.Data)
		}
	}
}

func TestStoreWithoutSpaceForFrameCopiesMarksEveryCommit(t *testing.T) {
	filesystem := deferringFilesystem{vfs.NewMemory(), make(chan func(error), 2)}
	filesystem.SetFaultInjector(func(o vfs.Operation) error {
		isSlot := o.Path == GetSuperblockPath(testDirectory) && o.Offset >= superblockFileBytes+logMarkBytes
		if isSlot && o.Kind == vfs.OperationWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	s := openStore(t, makeTestOptions(filesystem))
	expected := slices.Clone(appendRecord(s, 1, KindWrite, 0, 1).Data)
	commitStore(t, s)
	for block := range uint64(3) {
		expected = append(expected, appendRecord(s, 1, KindWrite, 1+block, 1).Data...)
		result := startCommit(t, s)
		filesystem.completeWrites()
		requireNoError(t, <-result)
	}
	requireBlocks(t, openStore(t, makeTestOptions(filesystem.CloneAfterCrash(0, 0))), 0, expected)
}
