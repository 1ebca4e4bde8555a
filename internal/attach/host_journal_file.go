package attach

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/client"
)

// A journal file is a copy of one device's unconfirmed writes that survives SIGKILL. It is mapped,
// and lies beside the position files. The process can be killed between any two stores: a record is
// complete before endIndex includes it, and a file is complete before it has its name.
//
// Layout, in the machine's byte order: a journalHeader, a ring of capacity journalRecords, and the
// JSON of a client.SavedJournal without writes.

const (
	// journalFileSuffix has a character that no attachment's name has.
	journalFileSuffix = "@journal"
	// minJournalCapacity keeps a file within one page.
	minJournalCapacity = 88
	// A ring shrinks once it has journalShrinkFactor times the capacity that it needs.
	journalShrinkFactor = 4

	journalHeaderBytes = uint64(unsafe.Sizeof(journalHeader{}))
	journalRecordBytes = uint64(unsafe.Sizeof(journalRecord{}))
)

type journalHeader struct {
	capacity uint64
	// The record with index i, from firstIndex to endIndex-1, is in slot i % capacity.
	firstIndex, endIndex atomic.Uint64
	// These describe the discarded record with the highest sequence.
	discardedEpoch, discardedSequence atomic.Uint64
}

type journalRecord struct {
	epoch, sequence, offset, length uint64
	unixNanoseconds                 int64
}

// journalRing is a view of a file's content.
type journalRing struct {
	*journalHeader
	content []byte
	records []journalRecord
}

func newJournalRing(content []byte, capacity uint64) journalRing {
	return journalRing{
		journalHeader: (*journalHeader)(unsafe.Pointer(&content[0])), content: content,
		records: unsafe.Slice((*journalRecord)(unsafe.Pointer(&content[journalHeaderBytes])), capacity),
	}
}

func (r journalRing) countRecords() uint64 { return r.endIndex.Load() - r.firstIndex.Load() }

// journalFile is a client.JournalObserver.
type journalFile struct {
	path     string
	identity []byte
	logger   *slog.Logger
	ring     journalRing
	// hasGrowthFailed suspends the attempts to grow until the next confirmation.
	hasGrowthFailed bool
}

func createJournalFile(path string, identity client.SavedJournal, logger *slog.Logger) (*journalFile, error) {
	encoded, err := json.Marshal(identity)
	if err != nil {
		return nil, err
	}
	f := &journalFile{path: path, identity: encoded, logger: logger}
	return f, f.replaceRing(minJournalCapacity)
}

// replaceRing requires that capacity is at least the count of records. It changes nothing if it fails.
func (f *journalFile) replaceRing(capacity uint64) error {
	identityOffset, temporaryPath := journalHeaderBytes+capacity*journalRecordBytes, f.path+".new"
	if err := removeIfPresent(temporaryPath); err != nil {
		return err
	}
	content, err := mapSharedFile(temporaryPath, int(identityOffset)+len(f.identity))
	if err != nil {
		return errors.Join(err, removeIfPresent(temporaryPath))
	}
	ring := newJournalRing(content, capacity)
	ring.capacity = capacity
	copy(content[identityOffset:], f.identity)
	if previous := f.ring; previous.content != nil {
		for index := range previous.countRecords() {
			ring.records[index] = previous.records[(previous.firstIndex.Load()+index)%previous.capacity]
		}
		ring.endIndex.Store(previous.countRecords())
		ring.discardedEpoch.Store(previous.discardedEpoch.Load())
		ring.discardedSequence.Store(previous.discardedSequence.Load())
	}
	if err := os.Rename(temporaryPath, f.path); err != nil {
		return errors.Join(err, unix.Munmap(content), removeIfPresent(temporaryPath))
	}
	f.unmapRing()
	f.ring = ring
	return nil
}

// unmapRing keeps the file.
func (f *journalFile) unmapRing() {
	_ = unix.Munmap(f.ring.content) // This fails only for a range that is not mapped.
	f.ring = journalRing{}
}

// AddWrite replaces the oldest record if the ring cannot grow, since that is the most likely to be confirmed.
func (f *journalFile) AddWrite(write client.LostWrite) {
	if capacity := f.ring.capacity; f.ring.countRecords() == capacity {
		if !f.hasGrowthFailed {
			if err := f.replaceRing(2 * capacity); err != nil {
				f.hasGrowthFailed = true
				f.logger.Warn("a kill would lose the oldest unconfirmed writes from the list", "kept_write_count", capacity, "error", err)
			}
		}
		if f.hasGrowthFailed {
			f.discardRecords(1)
		}
	}
	endIndex := f.ring.endIndex.Load()
	f.ring.records[endIndex%f.ring.capacity] = journalRecord{
		write.Epoch, write.Sequence, write.Offset, write.Length, write.Time.UnixNano(),
	}
	f.ring.endIndex.Store(endIndex + 1)
}

// KeepNewestWrites sizes the ring for the count before the call, which a busy device reaches again.
func (f *journalFile) KeepNewestWrites(writeCount int) {
	previousCount := f.ring.countRecords()
	if previousCount <= uint64(writeCount) {
		return
	}
	f.discardRecords(previousCount - uint64(writeCount))
	f.hasGrowthFailed = false
	capacity := uint64(minJournalCapacity)
	if writeCount > 0 {
		capacity = max(capacity, previousCount)
	}
	if capacity*journalShrinkFactor <= f.ring.capacity {
		_ = f.replaceRing(capacity) // The larger ring remains valid.
	}
}

func (f *journalFile) discardRecords(recordCount uint64) {
	ring, firstIndex := f.ring, f.ring.firstIndex.Load()
	newest := journalRecord{epoch: ring.discardedEpoch.Load(), sequence: ring.discardedSequence.Load()}
	for index := range recordCount {
		if record := ring.records[(firstIndex+index)%ring.capacity]; record.sequence > newest.sequence {
			newest = record
		}
	}
	ring.discardedEpoch.Store(newest.epoch)
	ring.discardedSequence.Store(newest.sequence)
	ring.firstIndex.Store(firstIndex + recordCount)
}

func loadJournalFile(path string) (*client.SavedJournal, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	sizeBytes := uint64(len(content))
	if sizeBytes <= journalHeaderBytes {
		return nil, fmt.Errorf("load %s: the size is %d bytes, expected over %d", path, sizeBytes, journalHeaderBytes)
	}
	header := newJournalRing(content, 0)
	if header.capacity > (sizeBytes-journalHeaderBytes)/journalRecordBytes || header.countRecords() > header.capacity {
		return nil, fmt.Errorf("load %s: capacity=%d and recordCount=%d do not fit %d bytes",
			path, header.capacity, header.countRecords(), sizeBytes)
	}
	ring, journal := newJournalRing(content, header.capacity), &client.SavedJournal{}
	if err := json.Unmarshal(content[journalHeaderBytes+ring.capacity*journalRecordBytes:], journal); err != nil {
		return nil, fmt.Errorf("load %s: %w", path, err)
	}
	journal.NewestDiscarded = client.LostWrite{Epoch: ring.discardedEpoch.Load(), Sequence: ring.discardedSequence.Load()}
	for index := range ring.countRecords() {
		record := ring.records[(ring.firstIndex.Load()+index)%ring.capacity]
		journal.Writes = append(journal.Writes, client.LostWrite{
			Epoch: record.epoch, Sequence: record.sequence, Offset: record.offset, Length: record.length,
			Time: time.Unix(0, record.unixNanoseconds).UTC(),
		})
	}
	return journal, nil
}
