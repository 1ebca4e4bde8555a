package replication

import (
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/receipt"
	"github.com/epochvol/epochvol/internal/store"
)

// queuedLoop runs its callbacks only in runCallbacks, and never a timer.
type queuedLoop struct {
	stoppedLoop
	callbacks []func()
}

func (l *queuedLoop) PostCallback(callback func())  { l.callbacks = append(l.callbacks, callback) }
func (l *queuedLoop) RunBlocking(work, done func()) { l.callbacks = append(l.callbacks, work, done) }

func (l *queuedLoop) runCallbacks() {
	for len(l.callbacks) > 0 {
		callback := l.callbacks[0]
		l.callbacks = l.callbacks[1:]
		callback()
	}
}

func TestRecordsFetchedIntoAHoleKeepTheirReceipts(t *testing.T) {
	m, loop := startTestMirror(t), &queuedLoop{}
	m.startStream(4, 4)
	m.engine.scheduler = eventloop.NewScheduler(loop)
	m.engine.commit = commitState{}
	record := createTestWrite(1)
	record.Origin = receipt.Origin{SessionID: 9, Number: 3}
	m.engine.scheduler.SpawnTask(func(task *eventloop.Task) {
		if err := m.addFetchedRecords(task, 0, []*store.Record{record}); err != nil {
			t.Error(err)
		}
	})
	loop.runCallbacks()
	m.expectRanges(0, 1, 4, 4)
	expected := []receipt.Receipt{{Number: 3, Epoch: 1, Sequence: 1}}
	if actual, _ := m.engine.store.ListReceipts(testMirrorGroup, 9, 1); !slices.Equal(actual, expected) {
		t.Errorf("receipts=%v, expected %v", actual, expected)
	}
}
