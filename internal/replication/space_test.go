package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

// steppedLoop runs its callbacks, and its timers, only when the test asks.
type steppedLoop struct {
	eventloop.Loop
	callbacks, timers []func()
}

func (l *steppedLoop) PostCallback(callback func()) { l.callbacks = append(l.callbacks, callback) }
func (l *steppedLoop) PostUrgent(callback func())   { l.callbacks = append(l.callbacks, callback) }

func (l *steppedLoop) PostAfter(_ time.Duration, callback func()) {
	l.timers = append(l.timers, callback)
}

func (l *steppedLoop) runTimers() {
	for l.callbacks, l.timers = append(l.callbacks, l.timers...), nil; len(l.callbacks) > 0; l.callbacks = l.callbacks[1:] {
		l.callbacks[0]()
	}
}

// Two writers with unlimited data, and a task, share a store whose backlog holds 2 MiB.
func TestThrottledStoreIsSharedInTurns(t *testing.T) {
	target, err := store.OpenStore(store.Options{Filesystem: vfs.NewMemory(), Directory: "/store", CapacityBytes: 16 << 20})
	if err != nil {
		t.Fatal(err)
	}
	loop, data := &steppedLoop{}, make([]byte, spaceTurnBytes/4)
	e := &Engine{store: target, scheduler: eventloop.NewScheduler(loop)}
	var ends [3]store.Sequence
	appendRecord := func(index int) {
		ends[index]++
		target.AppendRecord(store.GroupID(index+1), &store.Record{
			Sequence: ends[index], Kind: store.KindWrite, Volume: 1, Length: uint64(len(data)), Data: data, Checksums: store.ComputeBlockChecksums(data),
		})
		target.SetHorizon(store.GroupID(index+1), ends[index])
	}
	var writeRecords func(index int)
	writeRecords = func(index int) {
		for e.takeSpace(len(data)) {
			appendRecord(index)
		}
		e.waitForSpace(func() { writeRecords(index) })
	}
	writeRecords(0)
	writeRecords(1)
	e.scheduler.SpawnTask(func(task *eventloop.Task) {
		e.awaitSpace(task)
		if target.GetSpaceState() != store.SpaceAvailable {
			t.Error("the task resumed while the store was throttled")
		}
		appendRecord(2)
	})
	firstEnd := ends[0]
	if loop.runTimers(); !slices.Equal(ends[:], []store.Sequence{firstEnd, 0, 0}) {
		t.Fatalf("ends=%v, expected no record while the store is throttled", ends)
	}
	for range 4 {
		if _, err = target.CommitMutations(); err == nil {
			_, err = target.RunIndexStep()
		}
		if err != nil {
			t.Fatal(err)
		}
		loop.runTimers()
	}
	if counts := []store.Sequence{ends[0] - firstEnd, ends[1]}; slices.Min(counts) < 24 || slices.Max(counts)-slices.Min(counts) > 4 || ends[2] != 1 {
		t.Fatalf("the writers added %v records and the task %d, expected equal shares of about 64, and 1", counts, ends[2])
	}
}

func TestStandbyMustStoreOnlyOverdueRecordsBeyondItsLimit(t *testing.T) {
	const now, overdueTime = time.Minute, time.Minute - flow.StallTimeout
	for name, test := range map[string]struct {
		confirmed, acknowledged, expected store.Sequence
		progressTime, acknowledgeTime     time.Duration
		pendingBytes, reserveBytes        uint64
	}{
		"timely":  {acknowledged: 1, progressTime: overdueTime + 1, acknowledgeTime: overdueTime + 1},
		"lagging": {acknowledged: 1, progressTime: now, acknowledgeTime: overdueTime, expected: 1},
		"stalled": {progressTime: overdueTime, pendingBytes: 1, reserveBytes: 1 << 30, expected: 2},
		"stalled beyond the share": {
			acknowledged: 1, progressTime: overdueTime, acknowledgeTime: overdueTime, pendingBytes: 1, expected: 1,
		},
		"stalled for long beyond the share": {progressTime: now - reserveReleaseDelay, pendingBytes: 1, expected: 2},
		"confirmed":                         {confirmed: 2, acknowledged: 2},
	} {
		o := &owner{
			appended: 2, acknowledged: test.acknowledged, confirmed: test.confirmed,
			progressTime: test.progressTime,
		}
		o.log.pushBack(logEntry{acknowledgeTime: test.acknowledgeTime})
		engine := &Engine{peerList: make([]*peer, 1)}
		o.standby = &stream{owner: o, peer: &peer{engine: engine, unconfirmedBytes: test.pendingBytes}}
		o.standby.peer.space = &wire.FollowerSpace{BeyondLimitBytes: test.reserveBytes}
		if actual := o.standby.getRequiredEnd(now); actual != test.expected {
			t.Errorf("%s: the required end is %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestAllWaitersGetTheirTurnsInOneCallback(t *testing.T) {
	const waiterCount = 10
	target, err := store.OpenStore(store.Options{Filesystem: vfs.NewMemory(), Directory: "/store", CapacityBytes: 16 << 20})
	if err != nil {
		t.Fatal(err)
	}
	loop, turnCount := &steppedLoop{}, 0
	e := &Engine{store: target, scheduler: eventloop.NewScheduler(loop)}
	for range waiterCount {
		e.waitForSpace(func() { turnCount++ })
	}
	if loop.callbacks[0](); turnCount != waiterCount || !e.takeSpace(1) {
		t.Errorf("turnCount=%d, expected %d turns and then no further wait", turnCount, waiterCount)
	}
}
