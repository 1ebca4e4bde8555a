package client

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

const (
	// maxSharedRecordCount bounds the records of all devices of one Client, at 40 bytes each. It is
	// reached only if no controller reports confirmations for a long time.
	maxSharedRecordCount = 4 << 20
	// reservedRecordCount is what each device may keep beyond that bound.
	reservedRecordCount = 1024
)

// LostWrite is a write, trim or write-zeroes that a Device acknowledged and that did not survive a failover.
type LostWrite struct {
	Sequence uint64 `json:"sequence"`
	Epoch    uint64 `json:"epoch"`
	Offset   uint64 `json:"offset"`
	Length   uint64 `json:"length"`
	// Time is when the acknowledgement arrived, on this machine's clock.
	Time time.Time `json:"time"`
}

// GetLostWrites returns this device's own lost writes, in sequence order, once it has ended with
// ErrGenerationChanged. It needs nothing from the old region. A device that
// has ended otherwise can lose writes in a later failover, for which WaitUntilLossReported waits.
//
// isComplete is false if other writes may be lost too: their outcome is not yet known, their records
// were already discarded, the cluster no longer keeps the failover's report, or the volume was deleted
// or has another tenant.
func (d *Device) GetLostWrites() (lostWrites []LostWrite, isComplete bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isUndecided := d.failure != nil && len(d.journal.records) > 0
	return slices.Clone(d.journal.lostWrites), !d.journal.hasUnlistedLoss && !isUndecided
}

type writeRecord struct {
	epoch, sequence, offset, length uint64
	unixNanoseconds                 int64
}

func (r writeRecord) isLost(forks []*epochvolv1.Fork) bool {
	return slices.ContainsFunc(forks, func(fork *epochvolv1.Fork) bool {
		return fork.GetEpoch() > r.epoch && fork.GetSequence() < r.sequence
	})
}

// writeJournal holds one device's acknowledged writes that are not known to be confirmed.
type writeJournal struct {
	sharedRecordCount *atomic.Int64
	// records is in the order of acknowledgement, which is nearly that of the sequences.
	records []writeRecord
	// newestDiscarded is the discarded record with the highest sequence.
	newestDiscarded writeRecord
	// inherited is the argument of Device.InheritWrite. It belongs in no list of this device.
	inherited writeRecord
	// observer is nil without WatchJournal.
	observer JournalObserver

	lostWrites      []LostWrite
	hasUnlistedLoss bool
	// upload is nil until lostWrites is final.
	upload *lossUpload
}

func (j *writeJournal) recordWrite(request *Request, now time.Time) {
	j.records = append(j.records, writeRecord{request.Epoch, request.Sequence, request.Offset, uint64(request.Length), now.UnixNano()})
	if j.observer != nil {
		j.observer.AddWrite(j.records[len(j.records)-1].describeWrite())
	}
	if j.sharedRecordCount.Add(1) > maxSharedRecordCount && len(j.records) > reservedRecordCount {
		// The oldest write is the one most likely to be confirmed.
		j.discardOldest(1)
		j.notifyDiscard()
	}
}

// notifyDiscard is not for the records of lost writes, which the observer needs until a report has them.
func (j *writeJournal) notifyDiscard() {
	if j.observer != nil {
		j.observer.KeepNewestWrites(len(j.records))
	}
}

func (j *writeJournal) pruneConfirmed(confirmedSequence uint64) {
	recordCount := 0
	for recordCount < len(j.records) && j.records[recordCount].sequence <= confirmedSequence {
		recordCount++
	}
	j.discardOldest(recordCount)
	j.notifyDiscard()
	if recordCount > len(j.records) {
		// The copy releases the array that holds the discarded majority.
		j.records = append([]writeRecord(nil), j.records...)
	}
}

func (j *writeJournal) discardOldest(recordCount int) {
	for _, record := range j.records[:recordCount] {
		if record.sequence > j.newestDiscarded.sequence {
			j.newestDiscarded = record
		}
	}
	j.records = j.records[recordCount:]
	j.sharedRecordCount.Add(-int64(recordCount))
}

func (j *writeJournal) hasWritten() bool {
	return len(j.records) > 0 || j.newestDiscarded.sequence > 0
}

func (j *writeJournal) hasLostWrite(forks []*epochvolv1.Fork) bool {
	return j.inherited.isLost(forks) || j.newestDiscarded.isLost(forks) ||
		slices.ContainsFunc(j.records, func(record writeRecord) bool { return record.isLost(forks) })
}

func (j *writeJournal) collectLostWrites(forks []*epochvolv1.Fork) {
	j.hasUnlistedLoss = j.newestDiscarded.isLost(forks)
	for _, record := range j.records {
		if record.isLost(forks) {
			j.lostWrites = append(j.lostWrites, record.describeWrite())
		}
	}
	slices.SortFunc(j.lostWrites, func(a, b LostWrite) int { return cmp.Compare(a.Sequence, b.Sequence) })
}
