package transfer

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	// A slowLink treats each record as one of largeRecordBytes.
	largeRecordBytes   = 32 << 20
	slowBytesPerSecond = 500_000
	largeRecordTime    = largeRecordBytes * time.Second / slowBytesPerSecond
	linkTickInterval   = 100 * time.Millisecond
)

// slowLink delivers replies in order, at slowBytesPerSecond.
type slowLink struct {
	replies                                   []*Result
	partialBytes, queuedBytes, maxQueuedBytes int
	isStalled, isClosed                       bool
}

func (l *slowLink) getQueuedBytes() int {
	if l == nil || l.isClosed {
		return 0
	}
	return l.queuedBytes
}

func (l *slowLink) queueReply(reply *Result) {
	reply.DataBytes += len(reply.DecodedRecords) * largeRecordBytes
	l.replies = append(l.replies, reply)
	l.queuedBytes += reply.DataBytes
	l.maxQueuedBytes = max(l.maxQueuedBytes, l.queuedBytes)
}

func (n *testNode) GetPartialBytes() int {
	if n.link == nil {
		return 0
	}
	return n.link.partialBytes
}

func (n *testNode) advanceLink() {
	if l := n.link; len(l.replies) > 0 && !l.isStalled {
		l.partialBytes += int(slowBytesPerSecond * linkTickInterval / time.Second)
		if reply := l.replies[0]; l.partialBytes >= reply.DataBytes {
			l.replies, l.partialBytes = l.replies[1:], 0
			l.queuedBytes -= reply.DataBytes
			n.source.ApplyReply(n.loop.now, reply)
		}
	}
	n.source.RunTick(n.loop.now)
	n.manager.options.StateChanged.NotifyWaiters()
	n.other.manager.options.StateChanged.NotifyWaiters()
}

func (n *testNode) runTaskOnSlowLink(body func(*eventloop.Task)) {
	n.link = &slowLink{}
	n.runTask(func(task *eventloop.Task) {
		n.manager.options.Scheduler.SpawnTask(func(task *eventloop.Task) {
			for ; !n.link.isClosed; task.SleepFor(linkTickInterval) {
				n.advanceLink()
			}
		})
		body(task)
		n.link.isClosed = true
	})
}

func createRecordFetch(fork uint64) *wire.GroupFetch {
	source := &wire.FetchSource{Node: "owner", Ranges: []*wire.SequenceRange{{End: fork}}}
	return &wire.GroupFetch{GroupId: testGroupID, Epoch: 1, Fork: fork, Sources: []*wire.FetchSource{source}}
}

// recoverFirstRecord seals the replica, and returns the error of its fetch.
func (n *testNode) recoverFirstRecord(task *eventloop.Task) string {
	n.state.IsSealed = true
	n.state.ChangeCount++
	for {
		request := &wire.FetchRequest{Groups: []*wire.GroupFetch{createRecordFetch(1)}}
		if result := n.manager.FetchGroups(task, request).Results[0]; !result.IsPending {
			return result.Error
		}
	}
}

func TestRecordThatTakesLongerThanTheTimeoutIsFetchedAndMeasured(t *testing.T) {
	_, standby := startNodePair(t, 1)
	standby.runTaskOnSlowLink(func(task *eventloop.Task) {
		if text := standby.recoverFirstRecord(task); text != "" {
			t.Error(text)
		}
	})
	standby.expectCopy(1)
	if rate := standby.source.GetBytesPerSecond(); rate < slowBytesPerSecond*0.9 || rate > slowBytesPerSecond*1.1 {
		t.Errorf("the rate is %d bytes/s, expected %d", rate, slowBytesPerSecond)
	}
}

func TestReplyThatStopsArrivingTimesOut(t *testing.T) {
	const stallTime = largeRecordTime / 2
	_, standby := startNodePair(t, 1)
	standby.runTaskOnSlowLink(func(task *eventloop.Task) {
		standby.loop.PostAfter(stallTime, func() { standby.link.isStalled = true })
		text := standby.recoverFirstRecord(task)
		if silence := standby.loop.now - stallTime; text == "" || (silence-SourceTimeout).Abs() > time.Second {
			t.Errorf("the fetch returned %q after a silence of %s, expected an error after %s", text, silence, SourceTimeout)
		}
	})
}

func TestRecoveryKeepsTheRecordThatTheRelayIsReceiving(t *testing.T) {
	_, standby := startNodePair(t, 2)
	standby.runTaskOnSlowLink(func(task *eventloop.Task) {
		standby.group.StartRelay(standby.source, createRecordFetch(2), func() bool { return true })
		task.SleepFor(10 * time.Second)
		if text := standby.recoverFirstRecord(task); text != "" || standby.requestCount != 1 {
			t.Errorf("error=%q requestCount=%d, expected only the request of the relay", text, standby.requestCount)
		}
	})
	standby.expectCopy(1)
}

func TestLargeRecordsWaitForRoomInTheSendQueue(t *testing.T) {
	const callCount = 24
	_, standby := startNodePair(t, 1)
	standby.runTaskOnSlowLink(func(task *eventloop.Task) {
		task.RunParallel(callCount, callCount, func(task *eventloop.Task, _ int) {
			result, err := standby.group.CallSource(task, "owner", &wire.SourceRequest{
				Operation: wire.SourceOperation_SOURCE_OPERATION_RECORDS, Through: 1, MaxBytes: store.BlockSizeBytes,
			})
			if err != nil || len(result.DecodedRecords) != 1 {
				t.Errorf("result=%v error=%v, expected one record", result, err)
			}
		})
	})
	if actual, limit := standby.link.maxQueuedBytes, maxQueuedReplyBytes+largeRecordBytes; actual > limit {
		t.Errorf("maxQueuedBytes=%d, expected at most %d", actual, limit)
	}
}

func TestSlowDigestIsNoMeasurementOfTheLink(t *testing.T) {
	_, standby := startNodePair(t, 1)
	standby.runTaskOnSlowLink(func(task *eventloop.Task) {
		standby.link.isStalled = true
		standby.loop.PostAfter(3*rateAverageTime, func() { standby.link.isStalled = false })
		// A refusal takes as long as a digest here.
		_, _ = standby.group.CallSource(task, "owner", &wire.SourceRequest{Operation: wire.SourceOperation_SOURCE_OPERATION_DIGEST})
	})
	if rate := standby.source.GetBytesPerSecond(); rate != 0 || standby.loop.now < 3*rateAverageTime {
		t.Errorf("the rate is %d bytes/s after %s, expected no measurement", rate, standby.loop.now)
	}
}
