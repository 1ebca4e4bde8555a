package replication

import (
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

const slowCommitTime = 4 * time.Millisecond

// overlapNode owns one group. It is its own loop, machine and disk, and completes writes only when the test asks.
type overlapNode struct {
	sharedNode
	stoppedLoop
	*vfs.Memory
	Machine
	t     *testing.T
	owner *owner
	// writes complete the disk's writes in flight, oldest first.
	writes []func()
}

type overlapFile struct {
	vfs.File
	node *overlapNode
}

func (*overlapNode) PostUrgent(callback func()) { callback() }
func (*overlapNode) ConfirmFiles() bool         { return true }

func (n *overlapNode) OpenFile(path string) (vfs.File, error) {
	file, err := n.Memory.OpenFile(path)
	return overlapFile{file, n}, err
}

func (f overlapFile) StartDurableWrite(data vfs.Vector, offset int64, done func(error)) {
	f.node.writes = append(f.node.writes, func() { done(f.WriteRange(offset, data...)) })
}

func startOverlapNode(t *testing.T, formatVersion uint32) *overlapNode {
	n := &overlapNode{t: t, Memory: vfs.NewMemory()}
	opened, err := store.OpenStore(store.Options{Filesystem: n, Directory: "/store", CapacityBytes: 1 << 30})
	if err == nil {
		n.Engine, err = NewEngine(Options{
			Loop: n, Machine: n, Store: opened, Logger: slog.New(slog.DiscardHandler), NodeName: "owner",
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	standby := n.getPeer("standby")
	standby.leaseExpiry, standby.space = math.MaxInt64, &wire.FollowerSpace{FreeBytes: 1 << 40}
	setUnlimitedRate(standby)
	n.owner = n.addOwners("", 1)[0]
	n.identity.FormatVersion = formatVersion
	n.raiseStoreFormat()
	for range 2 { // The later commits then get frame copies, and so have two writes each.
		n.saveIdentity()
		if _, err := opened.CommitMutations(); err != nil {
			t.Fatal(err)
		}
	}
	n.commit = commitState{overlap: commitOverlap{meanDuration: slowCommitTime}}
	return n
}

// submitWriteAfter returns the number of running commits.
func (n *overlapNode) submitWriteAfter(delay time.Duration) int {
	n.now += delay
	n.submitWrites([]*owner{n.owner}, 1, store.BlockSizeBytes)
	n.startCommit(n.now)
	return len(n.commit.running)
}

func (n *overlapNode) startTwoCommits() {
	if n.submitWriteAfter(0) != 1 || n.submitWriteAfter(slowCommitTime/2) != 2 {
		n.t.Fatal("expected two running commits")
	}
}

// completeCommitWrites completes the writes of the running commit at index.
func (n *overlapNode) completeCommitWrites(index int) {
	writes := slices.Clone(n.writes[2*index:][:2])
	n.writes = slices.Delete(n.writes, 2*index, 2*index+2)
	for _, completeWrite := range writes {
		completeWrite()
	}
	n.startCommit(n.now)
}

func TestSecondCommitNeedsASlowDiskAndAnIdleLoop(t *testing.T) {
	for name, test := range map[string]struct {
		formatVersion                uint32
		commitTime, loopDelay, delay time.Duration
		expectedCount                int
	}{
		"halfway":          {5, slowCommitTime, 0, slowCommitTime / 2, 2},
		"before halfway":   {5, slowCommitTime, 0, slowCommitTime/2 - 1, 1},
		"fast disk":        {5, minOverlappedDuration / 2, 0, slowCommitTime, 1},
		"saturated loop":   {5, slowCommitTime, 2 * maxOverlapLoopDelay, slowCommitTime, 1},
		"cluster format 4": {4, slowCommitTime, 0, slowCommitTime, 1},
	} {
		n := startOverlapNode(t, test.formatVersion)
		for range 20 * overlapSampleCount {
			n.commit.overlap.recordCommitEnd(test.commitTime)
			n.commit.overlap.recordLoopDelay(test.loopDelay)
		}
		n.submitWriteAfter(0)
		if actual := n.submitWriteAfter(test.delay); actual != test.expectedCount {
			t.Errorf("%s: %d commits run, expected %d", name, actual, test.expectedCount)
		}
	}
}

func TestEachCommitMakesOnlyItsOwnWritesDurable(t *testing.T) {
	for firstIndex, expected := range []store.Sequence{1, 0} {
		n := startOverlapNode(t, 5)
		n.startTwoCommits()
		if n.completeCommitWrites(firstIndex); n.owner.durable != expected {
			t.Errorf("firstIndex=%d: durable=%d, expected %d", firstIndex, n.owner.durable, expected)
		}
		if n.completeCommitWrites(0); n.owner.durable != 2 || n.commit.isRunning {
			t.Errorf("firstIndex=%d: durable=%d isRunning=%t, expected 2 and false",
				firstIndex, n.owner.durable, n.commit.isRunning)
		}
	}
}

func TestSealWaitsForBothCommitsAndItsOwn(t *testing.T) {
	n := startOverlapNode(t, 5)
	n.startTwoCommits()
	n.owner.getEntry(1).request, n.owner.getEntry(2).request = nil, nil // They have no client to answer.
	isAnswered := false
	request := &wire.SealRequest{Records: []*wire.GroupRecord{n.owner.group.metadata.Record}}
	n.sealGroups(request, func(*wire.NodeResponse) { isAnswered = true })
	for commitCount := range 3 {
		if isAnswered {
			t.Fatalf("the seal was answered after commitCount=%d, expected 3", commitCount)
		}
		n.completeCommitWrites(0)
	}
	if !isAnswered {
		t.Error("the seal was not answered")
	}
}

func TestStallCountsFromTheOldestRunningCommit(t *testing.T) {
	n := startOverlapNode(t, 5)
	n.startTwoCommits()
	for _, expected := range []time.Duration{slowCommitTime / 2, 0} {
		if actual := n.getDiskWriteAge(n.now); actual != expected {
			t.Errorf("age=%s, expected %s", actual, expected)
		}
		n.completeCommitWrites(0)
	}
}

// A restart would report the first commit without its saved positions, which a peer must not have seen exceeded.
func TestReportedPositionIgnoresTheNextCommitsRegistration(t *testing.T) {
	n := startOverlapNode(t, 5)
	n.commit.hasUnsavedPositions = true
	n.submitWriteAfter(0)
	expected := store.Position(n.identity.PositionBeforeRegistration)
	n.commit.hasUnsavedPositions = true
	n.submitWriteAfter(slowCommitTime)
	if n.completeCommitWrites(0); n.commit.durablePosition != expected || !n.commit.isRunning {
		t.Errorf("position=%d isRunning=%t, expected %d and true",
			n.commit.durablePosition, n.commit.isRunning, expected)
	}
}

// A crash can leave the limit of the first commit, although the second one lifts it.
func TestReplyLimitOfTheOlderCommitStillHoldsReplies(t *testing.T) {
	n := startOverlapNode(t, 5)
	n.submitWriteAfter(0)
	n.owner.replyLimit.committing, n.commit.running[0].owners[0].replyLimit = 1, 1
	n.submitWriteAfter(slowCommitTime)
	for step, expected := range []bool{true, true, false} {
		if actual := n.owner.replyLimit.coversSequence(1); actual != expected {
			t.Fatalf("after %d commits, coversSequence(1) is %t with %+v", step, actual, n.owner.replyLimit)
		}
		if step < 2 {
			n.completeCommitWrites(0)
		}
	}
}

func TestReceiverIsInOneRunningCommitAtATime(t *testing.T) {
	n := startOverlapNode(t, 5)
	busy, other := &receiver{engine: n.Engine}, &receiver{engine: n.Engine}
	n.commit.receivers = []*receiver{busy}
	n.submitWriteAfter(0)
	n.commit.receivers, n.commit.follower.hasSynchronousRecord = []*receiver{busy, other}, true
	n.submitWriteAfter(slowCommitTime)
	if c := &n.commit; !slices.Equal(c.running[1].receivers, []*receiver{other}) ||
		!slices.Equal(c.receivers, []*receiver{busy}) || !c.follower.isDue(n.now) {
		t.Errorf("started=%v waiting=%v isDue=%t, expected one receiver each and true",
			c.running[1].receivers, c.receivers, c.follower.isDue(n.now))
	}
}
