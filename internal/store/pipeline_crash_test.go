package store

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/epochvol/epochvol/internal/vfs"
)

var (
	pipelineSeedCount = flag.Uint64("pipeline-seeds", 2, "number of seeds of TestPipelineSurvivesRepeatedCrashes")
	firstPipelineSeed = flag.Uint64("first-pipeline-seed", 0, "first seed of TestPipelineSurvivesRepeatedCrashes")
)

// pipelineModel runs overlapping commits beside checkpoints, garbage collection and the format upgrade.
// A durable write reaches the file and becomes durable in separate steps, so a crash can tear its sectors.
type pipelineModel struct {
	*vfs.Memory
	t       *testing.T
	random  *rand.Rand
	options Options
	store   *Store
	writes  []*stagedWrite
	// frameBlocks has the blocks of the log that the started commits of the last process have written.
	frameBlocks []fileBlock

	// blocks is the volume at baseSequence, and records are the later ones.
	blocks               [][]byte
	baseSequence         Sequence
	records              []*Record
	acknowledgedSequence Sequence
	valueCount           uint64
	hasFailedWrite       bool

	overlapCount, droppedCount, crashCount int
}

type stagedWrite struct {
	file      vfs.File
	data      vfs.Vector
	offset    int64
	done      func(error)
	isWritten bool
}

type stagingFile struct {
	vfs.File
	model *pipelineModel
	path  string
}

func (m *pipelineModel) OpenFile(path string) (vfs.File, error) {
	file, err := m.Memory.OpenFile(path)
	return stagingFile{file, m, path}, err
}

func (f stagingFile) StartDurableWrite(data vfs.Vector, offset int64, done func(error)) {
	f.model.writes = append(f.model.writes, &stagedWrite{file: f.File, data: data, offset: offset, done: done})
	for start := 0; filepath.Base(f.path) != superblockFileName && start < data.CountBytes(); start += BlockSizeBytes {
		f.model.frameBlocks = append(f.model.frameBlocks, fileBlock{f.path, offset + int64(start)})
	}
}

// advanceRandomWrite writes one of m.writes to its file, or else completes it.
func (m *pipelineModel) advanceRandomWrite() {
	index := m.random.IntN(len(m.writes))
	write := m.writes[index]
	var err error
	if write.isWritten {
		err = write.file.(vfs.RangeSyncer).SyncRange(write.offset, write.data.CountBytes())
	} else if err = write.file.WriteRange(write.offset, write.data...); err == nil {
		write.isWritten = true
		return
	}
	m.writes = slices.Delete(m.writes, index, index+1)
	m.hasFailedWrite = m.hasFailedWrite || err != nil
	write.done(err)
}

func (m *pipelineModel) completeWrites() {
	for len(m.writes) > 0 {
		m.advanceRandomWrite()
	}
}

func (m *pipelineModel) getEnd() Sequence { return m.baseSequence + Sequence(len(m.records)) }

// appendWrite gives each record new data, so that no dropped record equals its replacement.
func (m *pipelineModel) appendWrite(block, blockCount uint64) {
	record := fillRecord(Record{
		Sequence: m.getEnd() + 1, Epoch: 1, Kind: KindWrite, Volume: 1,
		Offset: block * BlockSizeBytes, Length: blockCount * BlockSizeBytes,
	}, m.valueCount+1)
	m.valueCount += blockCount
	m.records = append(m.records, record)
	m.store.AppendRecord(1, record)
	m.store.SetHorizon(1, m.acknowledgedSequence)
}

func (m *pipelineModel) commitRecords(isBlocking bool) {
	end := m.getEnd()
	finish := func(_ Position, err error) {
		if err != nil {
			return
		}
		if m.hasFailedWrite || end < m.acknowledgedSequence {
			m.t.Fatalf("end=%d is acknowledged after sequence=%d, with hasFailedWrite=%t",
				end, m.acknowledgedSequence, m.hasFailedWrite)
		}
		m.acknowledgedSequence = end
	}
	isOverlapping := len(m.writes) > 0
	switch {
	case !isBlocking && m.store.StartCommit(finish):
		if isOverlapping {
			m.overlapCount++
		}
	case isBlocking || !isOverlapping:
		finish(m.store.CommitMutations())
	}
}

func (m *pipelineModel) runStep() {
	var err error
	switch choice := m.random.IntN(100); {
	case choice < 65 && len(m.writes) > 0:
		m.advanceRandomWrite()
	case choice < 90 && !m.store.IsThrottled():
		slotBlockCount := m.store.log.frameCopies.slotBytes / BlockSizeBytes
		blockCount := []uint64{1, 1, 1, 1, 1, 2, slotBlockCount - 1, slotBlockCount}[m.random.IntN(8)]
		m.appendWrite(m.random.Uint64N(uint64(len(m.blocks))-blockCount), blockCount)
		m.commitRecords(m.random.IntN(50) == 0)
	case choice < 95:
		_, err = m.store.RunIndexStep()
	case choice < 99:
		_, err = m.store.RunGarbageCollectionStep()
	default:
		err = m.store.runMaintenance(m.store.writeCheckpoint)
	}
	if err != nil && !errors.Is(err, syscall.EIO) {
		m.t.Fatal(err)
	}
}

// cloneAfterFault returns the files after a power loss, or after a killed process.
func (m *pipelineModel) cloneAfterFault() *vfs.Memory {
	if m.random.IntN(4) == 0 {
		return m.Clone()
	}
	return m.CloneAfterCrash(m.random.Uint64(), []int{0, 50, 50, 90, 100}[m.random.IntN(5)])
}

// runUntilCrash continues with the files as they were before a random disk operation.
// In some runs, an earlier operation fails.
func (m *pipelineModel) runUntilCrash() {
	var crashed *vfs.Memory
	var acknowledgedSequence Sequence
	remainingCount, failedIndex := 1+m.random.IntN([]int{12, 100, 600}[m.random.IntN(3)]), m.random.IntN(100)
	m.SetFaultInjector(func(o vfs.Operation) error {
		if o.Kind == vfs.OperationRead {
			return nil
		}
		if remainingCount--; remainingCount == 0 {
			crashed, acknowledgedSequence = m.cloneAfterFault(), m.acknowledgedSequence
		}
		isCommitOperation := o.Kind == vfs.OperationWrite || o.Kind == vfs.OperationSync
		if failedIndex < 20 && remainingCount == failedIndex && isCommitOperation && len(m.writes) > 0 {
			return syscall.EIO
		}
		return nil
	})
	for crashed == nil && m.store.getFailure() == nil {
		m.runStep()
	}
	if crashed == nil {
		m.completeWrites()
	}
	if crashed == nil {
		crashed, acknowledgedSequence = m.cloneAfterFault(), m.acknowledgedSequence
	}
	m.Memory, m.acknowledgedSequence, m.writes, m.hasFailedWrite = crashed, acknowledgedSequence, nil, false
	m.crashCount++
}

// crashDuringRecovery continues with the files as they were before a random operation of OpenStore.
func (m *pipelineModel) crashDuringRecovery() {
	var crashed *vfs.Memory
	operationCount := 0
	m.SetFaultInjector(func(o vfs.Operation) error {
		if o.Kind != vfs.OperationRead && o.Kind != vfs.OperationOpen {
			if operationCount++; m.random.IntN(operationCount) == 0 {
				crashed = m.cloneAfterFault()
			}
		}
		return nil
	})
	openStore(m.t, m.options)
	m.Memory = crashed
}

// checkRecovery returns the volume's expected blocks, which s must have.
func (m *pipelineModel) checkRecovery(s *Store) [][]byte {
	end := getEnd(s, 1)
	if end < m.acknowledgedSequence || end > m.getEnd() || s.HasLostData() {
		m.t.Fatalf("crashCount=%d: end=%d HasLostData=%t, expected %d to %d without a loss",
			m.crashCount, end, s.HasLostData(), m.acknowledgedSequence, m.getEnd())
	}
	blocks := m.getBlocks(end)
	requireBlocks(m.t, s, 0, bytes.Join(blocks, nil))
	return blocks
}

func (m *pipelineModel) getBlocks(end Sequence) [][]byte {
	blocks := slices.Clone(m.blocks)
	for _, record := range m.records[:end-m.baseSequence] {
		copy(blocks[record.Offset/BlockSizeBytes:], slices.Collect(slices.Chunk(record.Data, BlockSizeBytes)))
	}
	return blocks
}

// checkDamagedFrame flips a bit in one of the newest frames. The store must repair or report that.
func (m *pipelineModel) checkDamagedFrame() {
	block := m.frameBlocks[len(m.frameBlocks)-1-m.random.IntN(min(len(m.frameBlocks), 12))]
	damaged := m.Clone()
	if damaged.FlipBit(block.path, block.offset+1, 3) != nil { // The file ends before a frame that was in flight.
		return
	}
	options := m.options
	options.Filesystem = damaged
	s := openStore(m.t, options)
	end := getEnd(s, 1)
	if end < m.acknowledgedSequence {
		if !s.HasLostData() {
			m.t.Fatalf("damage=%v: end=%d, expected %d or a reported loss", block, end, m.acknowledgedSequence)
		}
		return
	}
	actual, err := s.ReadBlocks(1, 1, 0, uint64(len(m.blocks)), maxSequence)
	if ListCorruptions(err) == nil && (err != nil || !bytes.Equal(actual, bytes.Join(m.getBlocks(end), nil))) {
		m.t.Fatalf("damage=%v: the volume has other data, or err=%v", block, err)
	}
}

// checkDamagedSuperblockFile flips a bit in a mark or in a copy's header, which must lose nothing.
func (m *pipelineModel) checkDamagedSuperblockFile() {
	layout := m.store.log.frameCopies
	offset := layout.getSlotOffset(m.random.Uint64())
	if m.random.IntN(2) == 0 {
		offset = superblockFileBytes + m.random.Int64N(2)*BlockSizeBytes
	}
	damaged := m.Clone()
	err := damaged.FlipBit(filepath.Join(testDirectory, superblockFileName), offset+m.random.Int64N(40), 0)
	if err == nil { // The file may end before a slot of the new format.
		options := m.options
		options.Filesystem = damaged
		m.checkRecovery(openStore(m.t, options))
	}
}

func (m *pipelineModel) recoverStore() {
	if len(m.frameBlocks) > 0 {
		m.checkDamagedFrame()
	}
	for m.random.IntN(3) == 0 {
		m.crashDuringRecovery()
	}
	if m.random.IntN(3) == 0 {
		m.checkDamagedSuperblockFile()
	}
	m.store = openStore(m.t, m.options)
	m.blocks = m.checkRecovery(m.store)
	end := getEnd(m.store, 1)
	m.droppedCount += int(m.getEnd() - end)
	// A node confirms whatever its store has after a start.
	m.baseSequence, m.acknowledgedSequence, m.records, m.frameBlocks = end, end, nil, nil
}

func TestPipelineSurvivesRepeatedCrashes(t *testing.T) {
	const crashCount, fillBlockCount = 30, 64
	for seed := *firstPipelineSeed; seed < *firstPipelineSeed+*pipelineSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &pipelineModel{Memory: vfs.NewMemory(), t: t, random: rand.New(rand.NewPCG(seed, 0))}
			segmentBytes := []uint64{128 << 10, 256 << 10, 768 << 10}[seed%3]
			m.options = Options{
				Filesystem: m, Directory: testDirectory, SegmentBytes: segmentBytes,
				CapacityBytes: 40 * segmentBytes, BeforeCommitWait: m.completeWrites,
			}
			m.store = openStore(t, m.options)
			blockCount := m.store.GetUsage().UsableBytes * []uint64{20, 92}[seed%2] / 100 / BlockSizeBytes
			m.blocks = make([][]byte, blockCount/fillBlockCount*fillBlockCount)
			for block := 0; block < len(m.blocks); block += fillBlockCount {
				m.appendWrite(uint64(block), fillBlockCount)
				m.commitRecords(true)
				settleStore(t, m.store)
			}
			for m.crashCount < crashCount {
				if m.crashCount >= 3 {
					m.store.RaiseFormatVersion()
				}
				m.runUntilCrash()
				m.recoverStore()
			}
			checkAccounting(t, m.store)
			t.Logf("overlapCount=%d droppedCount=%d end=%d", m.overlapCount, m.droppedCount, m.getEnd())
			if m.overlapCount == 0 || m.droppedCount == 0 {
				t.Error("expected overlapping commits and dropped records")
			}
		})
	}
}
