package client

import (
	"slices"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// SavedJournal lets a later process report the lost writes of a Device. It can be stored as JSON.
type SavedJournal struct {
	Volume     string `json:"volume"`
	VolumeID   string `json:"volume_id"`
	Generation uint64 `json:"generation"`
	Epoch      uint64 `json:"epoch"`
	// ClientID makes a repeated upload idempotent.
	ClientID uint64 `json:"client_id"`
	// Writes are acknowledged, and neither known to be confirmed nor in a report.
	Writes []LostWrite `json:"writes"`
	// NewestDiscarded is the last write whose record the device no longer has.
	NewestDiscarded LostWrite `json:"newest_discarded"`
}

// JournalObserver keeps a copy of SavedJournal.Writes, for a process that can be killed before SaveJournal.
// The calls are serialized, and must neither block nor call the device.
type JournalObserver interface {
	// AddWrite is called before the device acknowledges write.
	AddWrite(write LostWrite)
	// KeepNewestWrites discards all but the last writeCount writes.
	KeepNewestWrites(writeCount int)
}

// WatchJournal gives observer the device's later writes. The previous observer gets no further call,
// and observer may be nil.
func (d *Device) WatchJournal(observer JournalObserver) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.journal.observer = observer
}

// GetJournalIdentity returns the device's SavedJournal without any write.
func (d *Device) GetJournalIdentity() SavedJournal {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.identifyJournal()
}

func (d *Device) identifyJournal() SavedJournal {
	return SavedJournal{Volume: d.name, VolumeID: d.volumeID, Generation: d.generation, Epoch: d.epoch, ClientID: d.sessionID}
}

// GetSettledChannel returns a channel that is closed once the device has ended, and each of its
// acknowledged writes is known to be confirmed or lost.
func (d *Device) GetSettledChannel() <-chan struct{} { return d.settled }

// SaveJournal requires that the device has ended. It returns nil if no report can need its writes.
func (d *Device) SaveJournal() *SavedJournal {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	j := &d.journal
	saved := new(d.identifyJournal())
	if j.upload != nil && (!isClosed(j.upload.done) || j.upload.err != nil) {
		saved.Writes = slices.Clone(j.lostWrites)
	}
	for _, record := range j.records {
		saved.Writes = append(saved.Writes, record.describeWrite())
	}
	if len(saved.Writes) == 0 {
		return nil
	}
	if j.upload == nil || j.hasUnlistedLoss {
		saved.NewestDiscarded = j.newestDiscarded.describeWrite()
	}
	return saved
}

// RestoreJournal returns a closed device with the writes of saved. It adds those that a failover
// has lost, or loses later, to that failover's report.
func (c *Client) RestoreJournal(saved *SavedJournal) *Device {
	d := newDevice(c, &epochvolv1.Volume{Name: saved.Volume, Id: saved.VolumeID, Generation: saved.Generation, Epoch: saved.Epoch})
	d.sessionID, d.failure = saved.ClientID, ErrDeviceClosed
	close(d.connected)
	d.journal.newestDiscarded = saved.NewestDiscarded.createRecord()
	for _, write := range saved.Writes {
		d.journal.records = append(d.journal.records, write.createRecord())
	}
	watchDevice(d)
	d.watcher.recordCount.Add(int64(len(saved.Writes)))
	go d.finishDevice(ErrDeviceClosed)
	return d
}

func (r writeRecord) describeWrite() LostWrite {
	return LostWrite{Sequence: r.sequence, Epoch: r.epoch, Offset: r.offset, Length: r.length, Time: time.Unix(0, r.unixNanoseconds).UTC()}
}

func (w LostWrite) createRecord() writeRecord {
	return writeRecord{w.Epoch, w.Sequence, w.Offset, w.Length, w.Time.UnixNano()}
}
