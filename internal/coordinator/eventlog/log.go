// Package eventlog is the active controller's copy of the events in the quorum.
//
// An event is committed in the transaction whose change it describes, so an election neither loses
// nor repeats it. Events are ordered by revision and then by key, which is the same on every controller.
package eventlog

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	// maxStoredBytes holds the failovers of 40,000 volumes about three times.
	maxStoredBytes = 32 << 20
	// One eviction deletes records until it reaches either limit.
	evictionBytes       = 1 << 20
	evictionRecordCount = 512
)

var evictionKey = quorum.TableEvents.GetKey("evicted")

// position is an event's index among those of its revision.
type position struct {
	revision int64
	index    int
}

type entry struct {
	position
	event *wire.StoredEvent
}

type storedRecord struct {
	key       string
	revision  int64
	sizeBytes int
}

// Log is changed on the coordinator's loop. Any goroutine may call ListEvents, so readers take no time of that loop.
type Log struct {
	// records is in the order of the events.
	records          []storedRecord
	storedBytes      int
	evictionRevision int64

	mutex sync.Mutex
	view  view
}

// view is one state of a Log. Later states do not change it.
type view struct {
	entries []entry
	// lastEvictedRevision precedes entries.
	lastEvictedRevision int64
	// replaced is closed once there is a later state.
	replaced chan struct{}
}

// NewLog returns an empty log.
func NewLog() *Log { return &Log{view: view{replaced: make(chan struct{})}} }

// ApplyUpdate applies the changes of quorum.TableEvents in update, and returns the new events in their order.
func (l *Log) ApplyUpdate(update quorum.Update) (added []*wire.StoredEvent, err error) {
	changes, next := selectChanges(update), l.view
	if update.IsSnapshot {
		l.records, l.storedBytes, l.evictionRevision, next = nil, 0, 0, view{}
	} else if len(changes) == 0 {
		return nil, nil
	}
	var nextPosition position
	for _, change := range changes {
		record, eviction := &wire.EventRecord{}, &wire.EvictionRecord{}
		switch {
		case change.IsDelete:
			l.removeRecord(change.Key)
		case change.Key == evictionKey:
			err = proto.Unmarshal(change.Value, eviction)
			l.evictionRevision, next.lastEvictedRevision = change.Revision, eviction.LastEvicted
		default:
			err = proto.Unmarshal(change.Value, record)
			sizeBytes := len(change.Key) + len(change.Value)
			l.records = append(l.records, storedRecord{change.Key, change.Revision, sizeBytes})
			l.storedBytes += sizeBytes
		}
		if err != nil {
			return nil, fmt.Errorf("decode key %q of the quorum: %w", change.Key, err)
		}
		if change.Revision != nextPosition.revision {
			nextPosition = position{revision: change.Revision}
		}
		for _, event := range record.Events {
			next.entries = append(next.entries, entry{nextPosition, event})
			nextPosition.index++
		}
		added = append(added, record.Events...)
	}
	next.entries = next.selectEntries(position{revision: next.lastEvictedRevision + 1})
	next.replaced = make(chan struct{})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	close(l.view.replaced)
	l.view = next
	return added, nil
}

// HasEvictedEvents reports whether the log lacks its oldest events.
func (l *Log) HasEvictedEvents() bool { return l.view.lastEvictedRevision != 0 }

// selectChanges returns the changes of quorum.TableEvents in the order of the log.
func selectChanges(update quorum.Update) (changes []quorum.Event) {
	for _, change := range update.Events {
		if table, _ := quorum.ParseKey(change.Key); table == quorum.TableEvents {
			changes = append(changes, change)
		}
	}
	slices.SortFunc(changes, func(a, b quorum.Event) int {
		return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Key, b.Key))
	})
	return changes
}

// removeRecord costs time in proportion to the record's index, which is below evictionRecordCount.
func (l *Log) removeRecord(key string) {
	if index := slices.IndexFunc(l.records, func(r storedRecord) bool { return r.key == key }); index >= 0 {
		l.storedBytes -= l.records[index].sizeBytes
		copy(l.records[1:], l.records[:index])
		l.records = l.records[1:]
	}
}

// PlanEviction returns the transaction that deletes the oldest records, or false if the log is within its bound.
func (l *Log) PlanEviction() (transaction quorum.Transaction, isDue bool) {
	if l.storedBytes <= maxStoredBytes {
		return transaction, false
	}
	eviction, deletedBytes := &wire.EvictionRecord{}, 0
	for _, record := range l.records[:min(len(l.records), evictionRecordCount)] {
		transaction.Changes = append(transaction.Changes, quorum.Change{Key: record.key, IsDelete: true})
		eviction.LastEvicted = record.revision
		deletedBytes += record.sizeBytes
		if deletedBytes >= evictionBytes {
			break
		}
	}
	transaction.Conditions = []quorum.Condition{{Key: evictionKey, Revision: l.evictionRevision}}
	transaction.Changes = append(transaction.Changes, quorum.Change{Key: evictionKey, Value: wire.MarshalMessage(eviction)})
	return transaction, true
}
