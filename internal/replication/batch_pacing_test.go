package replication

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// timerLoop records the deadline of each timer.
type timerLoop struct {
	stoppedLoop
	deadlines []time.Duration
}

func (l *timerLoop) PostAfter(delay time.Duration, _ func()) {
	l.deadlines = append(l.deadlines, l.now+delay)
}

// pacedLink has groups whose only follower is one peer. Its last batch left at pacedStartTime.
type pacedLink struct {
	sharedNode
	loop       *timerLoop
	sender     *sender
	batchCount *int
}

const pacedStartTime = time.Minute

func startPacedLink(t *testing.T, role wire.Role, roundTrip time.Duration, groupCount int) pacedLink {
	n := startSharedNode(t)
	p := n.getPeer("standby")
	l := pacedLink{n, &timerLoop{stoppedLoop: stoppedLoop{now: pacedStartTime}}, &p.sender, new(int)}
	for _, o := range n.addOwners("tenant", groupCount) {
		o.standby.role = role
	}
	n.scheduler = eventloop.NewScheduler(l.loop)
	p.record, p.minRoundTrip = &wire.NodeRecord{Region: "west"}, roundTrip
	if role == wire.Role_ROLE_MIRROR {
		p.record.Region = n.region
	}
	p.sender.link = &link{peer: p, session: &decodingSession{t: t, handleMessage: func(*Message) { *l.batchCount++ }}}
	p.sender.sendBatches(pacedStartTime) // The starts of the streams.
	*l.batchCount, l.loop.deadlines = 0, nil
	return l
}

func (l pacedLink) commitWrites(owners []*owner, writeCount, dataBytes int) {
	l.submitWrites(owners, writeCount, dataBytes)
	l.commitAdmittedWrites()
	for _, o := range owners {
		o.standby.enqueueStream()
	}
}

// measureDelay returns the time from pacedStartTime to the next batch, with attempts only at the sender's timers.
func (l pacedLink) measureDelay(t *testing.T) time.Duration {
	t.Helper()
	l.sender.sendBatches(l.loop.now)
	if *l.batchCount == 0 && len(l.loop.deadlines) > 0 {
		l.loop.now = l.sender.timerDeadline
		l.sender.sendBatches(l.loop.now)
	}
	if *l.batchCount == 0 {
		t.Fatalf("no batch left, with deadlines=%v", l.loop.deadlines)
	}
	return (l.loop.now - pacedStartTime).Round(100 * time.Microsecond) // setUnlimitedRate leaves a queue delay of 2 µs.
}

func TestOnlySmallBatchesThatLimitNoWriterAreDelayed(t *testing.T) {
	const mirror, standby = wire.Role_ROLE_MIRROR, wire.Role_ROLE_STANDBY
	const lan, wan, blockBytes = 4 * time.Millisecond, 80 * time.Millisecond, store.BlockSizeBytes
	for _, test := range []struct {
		name                              string
		role                              wire.Role
		roundTrip                         time.Duration
		groupCount, writeCount, dataBytes int
		changeOwner                       func(*owner)
		expectedDelay                     time.Duration
	}{
		{"small", standby, wan, 2, 1, blockBytes, nil, smallBatchInterval},
		{"one writer", standby, wan, 1, 1, blockBytes, nil, batchInterval},
		{"large", standby, wan, 2, 1, smallBatchBytes / 2, nil, batchInterval},
		{"many streams", standby, wan, maxSmallBatchStreamCount + 1, 1, blockBytes, nil, batchInterval},
		{"throttled", standby, wan, 2, 1, blockBytes, func(o *owner) { o.lastThrottleTime = pacedStartTime }, batchInterval},
		{"drained", standby, wan, 2, 1, blockBytes, func(o *owner) { o.drainDeadline = 2 * pacedStartTime }, batchInterval},
		{"synchronous", standby, wan, 2, 1, blockBytes, func(o *owner) { o.group.summary.hasSynchronousVolume = true }, 0},
		{"mirror", mirror, lan, 2, 1, blockBytes, nil, lan / 2},
		{"distant mirror", mirror, wan, 2, 1, blockBytes, nil, maxMirrorBatchInterval},
		{"near mirror", mirror, time.Millisecond, 2, 1, blockBytes, nil, 0},
		{"mirror of one writer", mirror, lan, 1, 1, blockBytes, nil, 0},
		{"mirror of a deep queue", mirror, lan, 2, minDeepQueueWriteCount, blockBytes, nil, 0},
		{"mirror of a large write", mirror, lan, 2, 1, smallBatchBytes / 2, nil, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			l := startPacedLink(t, test.role, test.roundTrip, test.groupCount)
			if test.changeOwner != nil {
				test.changeOwner(l.owners[0])
			}
			l.commitWrites(l.owners, test.writeCount, test.dataBytes)
			if delay := l.measureDelay(t); delay != test.expectedDelay {
				t.Errorf("delay=%v, expected %v", delay, test.expectedDelay)
			}
		})
	}
}

func TestBatchThatBecomesLargeGetsAnEarlierTimer(t *testing.T) {
	l := startPacedLink(t, wire.Role_ROLE_STANDBY, 80*time.Millisecond, 2)
	for _, dataBytes := range []int{store.BlockSizeBytes, store.BlockSizeBytes, smallBatchBytes / 2} {
		l.commitWrites(l.owners, 1, dataBytes)
		l.sender.sendBatches(pacedStartTime)
	}
	if delay := l.measureDelay(t); delay != batchInterval || len(l.loop.deadlines) != 2 {
		t.Errorf("delay=%v deadlines=%v, expected %v and two timers", delay, l.loop.deadlines, batchInterval)
	}
}
