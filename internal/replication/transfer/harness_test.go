package transfer

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	testGroupID            = 7
	testVolumeID           = 1
	testRateBytesPerSecond = 1 << 20
)

// virtualLoop runs its callbacks in the order of their virtual times.
type virtualLoop struct {
	now    time.Duration
	events []loopEvent
}

type loopEvent struct {
	time     time.Duration
	callback func()
}

func (l *virtualLoop) GetMonotonicTime() time.Duration { return l.now }
func (*virtualLoop) GetWallTime() time.Time            { return time.Time{} }
func (l *virtualLoop) PostCallback(callback func())    { l.PostAfter(0, callback) }
func (l *virtualLoop) PostUrgent(callback func())      { l.PostAfter(0, callback) }

func (l *virtualLoop) RunBlocking(work, done func()) {
	work()
	l.PostCallback(done)
}

func (l *virtualLoop) PostAfter(delay time.Duration, callback func()) {
	index := len(l.events)
	for index > 0 && l.events[index-1].time > l.now+delay {
		index--
	}
	l.events = slices.Insert(l.events, index, loopEvent{l.now + delay, callback})
}

func (l *virtualLoop) runUntilIdle() {
	for len(l.events) > 0 {
		event := l.events[0]
		l.now, l.events = event.time, l.events[1:]
		event.callback()
	}
}

// testNode is a store with one replica and one peer. It implements Node, Peer and Follower, and
// the methods of Replica that the tests reach.
type testNode struct {
	Replica
	t        *testing.T
	name     string
	loop     *virtualLoop
	store    *store.Store
	manager  *Manager
	group    *Group
	source   *Source
	other    *testNode
	metadata *wire.ReplicaMetadata
	state    ReplicaState
	pins     []*Pin

	isLocal, isOnlyCopy bool
	commitCount         uint64
	requestCount        int
	// The session ends during the request with the number failingRequestNumber.
	failingRequestNumber int
	// link carries the replies to this node. If it is nil, they arrive at once.
	link *slowLink
	// deliverReply replaces that delivery, unless it is nil.
	deliverReply func(*Result)
	// Unless commitInterval is 0, the node has clients, and starts a commit with committedLogBytes at that interval.
	commitInterval    time.Duration
	committedLogBytes int
}

// startNodePair returns an owner that has writeCount writes, and an empty standby.
func startNodePair(t *testing.T, writeCount store.Sequence) (owner, standby *testNode) {
	loop := &virtualLoop{}
	owner, standby = startNode(t, loop, "owner"), startNode(t, loop, "standby")
	owner.other, standby.other = standby, owner
	standby.state = ReplicaState{IsStandby: true, HasOwnerSession: true, IsReceivingLog: true}
	for sequence := range writeCount {
		owner.AppendRecord(createWrite(sequence+1, byte(sequence+1)))
	}
	owner.AwaitDurable(nil)
	return owner, standby
}

func (n *testNode) getSpaceUsage() capacity.Usage {
	usage := n.store.GetUsage()
	return capacity.Usage{UsableBytes: usage.UsableBytes, LiveBytes: usage.LiveBytes, UnappliedBytes: usage.UnappliedBytes}
}

func startNode(t *testing.T, loop *virtualLoop, name string) *testNode {
	opened, err := store.OpenStore(store.Options{
		Filesystem: vfs.NewMemory(), Directory: "/store", CapacityBytes: 64 << 20, SegmentBytes: 1 << 20,
	})
	if err != nil {
		t.Fatal(err)
	}
	n := &testNode{t: t, name: name, loop: loop, store: opened}
	n.metadata = &wire.ReplicaMetadata{Record: &wire.GroupRecord{
		Epoch: 1, Owner: &wire.Member{Node: "owner"}, Volumes: []*wire.VolumeRecord{{Id: testVolumeID}},
	}}
	n.manager = NewManager(Options{
		Allocator: capacity.NewAllocator(n.getSpaceUsage),
		Node:      n, Scheduler: eventloop.NewScheduler(loop), Store: opened, Logger: slog.New(slog.DiscardHandler),
		StateChanged: &eventloop.Signal{}, NodeName: name, BackfillBytesPerSecond: testRateBytesPerSecond,
	})
	n.group, n.source = n.manager.NewGroup(testGroupID, n), n.manager.NewSource(n)
	return n
}

func createWrite(sequence store.Sequence, fillByte byte) *store.Record {
	record := &store.Record{Sequence: sequence, Epoch: 1, Kind: store.KindWrite, Volume: testVolumeID}
	record.Offset, record.Length = uint64(sequence)*store.BlockSizeBytes, store.BlockSizeBytes
	record.Data = bytes.Repeat([]byte{fillByte}, store.BlockSizeBytes)
	record.Checksums = store.ComputeBlockChecksums(record.Data)
	return record
}

func (n *testNode) runTask(body func(*eventloop.Task)) {
	n.t.Helper()
	isDone := false
	n.manager.options.Scheduler.SpawnTask(func(task *eventloop.Task) {
		body(task)
		isDone = true
	})
	n.loop.runUntilIdle()
	if !isDone {
		n.t.Fatal("the task still waits although the loop is idle")
	}
}

// expectCopy requires that the node holds the peer's blocks in a single range through end.
func (n *testNode) expectCopy(end store.Sequence) {
	n.t.Helper()
	n.AwaitDurable(nil)
	if actual := n.group.getRanges(); !slices.Equal(actual, []store.Range{{End: end}}) {
		n.t.Fatalf("ranges=%v, expected (0, %d]", actual, end)
	}
	readVolume := func(node *testNode) []byte {
		data, err := node.store.ReadBlocks(testGroupID, testVolumeID, 1, uint64(end), end)
		if err != nil {
			n.t.Fatal(err)
		}
		return data
	}
	if !bytes.Equal(readVolume(n), readVolume(n.other)) {
		n.t.Fatalf("the replicas differ at sequence %d", end)
	}
}

func (n *testNode) FindGroup(store.GroupID) *Group     { return n.group }
func (n *testNode) GetSource(string) *Source           { return n.source }
func (*testNode) IsLocalPeerFetchingPrimaryTail() bool { return false }
func (*testNode) AwaitLogSpace(*eventloop.Task)        {}
func (*testNode) AwaitSpace(*eventloop.Task)           {}
func (*testNode) AwaitReadTurn(*eventloop.Task, int)   {}
func (*testNode) CheckStoreError(err error) error      { return err }

func (*testNode) IsReady() bool               { return true }
func (n *testNode) IsRemote() bool            { return !n.isLocal }
func (n *testNode) IsOnlyCopy() bool          { return n.isOnlyCopy }
func (n *testNode) HasClients() bool          { return n.commitInterval != 0 }
func (n *testNode) GetCommittedLogBytes() int { return n.committedLogBytes }

func (n *testNode) GetNextCommitNumber() uint64 {
	if n.HasClients() {
		return uint64(n.loop.now / n.commitInterval)
	}
	return n.commitCount
}

func (n *testNode) AwaitCommitStart(task *eventloop.Task) {
	if n.HasClients() {
		task.SleepFor(n.commitInterval - n.loop.now%n.commitInterval)
	}
	n.AwaitDurable(task)
}

func (n *testNode) AwaitDurable(*eventloop.Task) {
	n.commitCount++
	if _, err := n.store.CommitMutations(); err != nil {
		n.t.Error(err)
	}
}

func (*testNode) CanConnect() bool                       { return true }
func (n *testNode) CloseSession()                        { n.source.FailCalls() }
func (*testNode) IsUnreachable(time.Duration) bool       { return false }
func (*testNode) IsDisconnected(_, _ time.Duration) bool { return false }
func (*testNode) GetLogLoad() (time.Duration, float64)   { return 0, 0 }

func (n *testNode) SendRequest(request *wire.SourceRequest) {
	n.requestCount++
	if n.requestCount == n.failingRequestNumber {
		n.CloseSession()
		return
	}
	n.other.manager.options.Scheduler.SpawnTask(func(task *eventloop.Task) {
		result := n.other.source.ServeRequest(task, request, n.link.getQueuedBytes)
		for _, version := range result.DecodedVersions {
			result.DataBytes += len(version.Data)
		}
		if n.deliverReply != nil {
			n.deliverReply(result)
			return
		}
		if n.link != nil {
			n.link.queueReply(result)
			return
		}
		n.source.ApplyReply(n.loop.now, result)
	})
}

func (n *testNode) GetNodeName() string { return n.name }
func (n *testNode) ResetReplica()       { n.store.CutReplica(testGroupID, 0, 0) }
func (*testNode) IsClosed() bool        { return false }

func (n *testNode) SendCommand(command *wire.StreamCommand) {
	n.group.PinForDigest(store.Sequence(command.GetPinSequence()))
}

func (n *testNode) GetMetadata() *wire.ReplicaMetadata { return n.metadata }
func (*testNode) IsVolumeDeleted(store.VolumeID) bool  { return false }
func (*testNode) SaveMetadata()                        {}
func (n *testNode) AppendRecord(record *store.Record)  { n.store.AppendRecord(testGroupID, record) }
func (n *testNode) AddRange(added store.Range)         { n.store.AddRange(testGroupID, added) }
func (n *testNode) ReconcileHoles()                    { n.group.ReconcileHoles(n.state.IsStandby) }
func (*testNode) ScheduleConfirmation()                {}
func (*testNode) ReportDamage()                        {}
func (*testNode) StoreMirrorTail()                     {}
func (*testNode) GetCatchUpFreeBytes() int64           { return 0 }
func (*testNode) CanUnpinRanges() bool                 { return true }
func (*testNode) GetMaxPieceBytes() int                { return BackfillCommitBytes }
func (*testNode) IsOwnerSuspected(time.Duration) bool  { return false }

func (n *testNode) GetScanHorizon(store.Sequence) store.Sequence { return n.GetState().Horizon }

func (n *testNode) GetState() ReplicaState {
	state, stored := n.state, n.store.GetReplica(testGroupID)
	state.End, state.Horizon = stored.Ranges[len(stored.Ranges)-1].End, stored.Horizon
	return state
}

func (n *testNode) RaiseHorizon(horizon store.Sequence) {
	n.store.SetHorizon(testGroupID, max(horizon, n.GetState().Horizon))
}

func (n *testNode) BeginRange(position store.Sequence) {
	if position > n.GetState().End {
		n.AddRange(store.Range{Start: position, End: position})
		n.ReconcileHoles()
	}
}

func (n *testNode) PlanVerification(*eventloop.Task, bool) *VerificationPlan {
	return &VerificationPlan{Sequence: n.GetState().End, Followers: []Follower{n.other}}
}

func (n *testNode) AddPin(sequence store.Sequence, expiry time.Duration) (*Pin, error) {
	pin := &Pin{Sequence: sequence, Expiry: expiry}
	n.pins = append(n.pins, pin)
	n.store.SetPins(testGroupID, n.ListPins())
	return pin, nil
}

func (n *testNode) FindPin(isMatch func(*Pin) bool) *Pin {
	if index := slices.IndexFunc(n.pins, isMatch); index >= 0 {
		return n.pins[index]
	}
	return nil
}

func (n *testNode) RemovePin(pin *Pin) {
	n.pins = slices.DeleteFunc(n.pins, func(held *Pin) bool { return held == pin })
}

func (n *testNode) RemovePinsInside(span store.Range) {
	n.pins = slices.DeleteFunc(n.pins, func(pin *Pin) bool {
		return span.Start < pin.Sequence && pin.Sequence < span.End
	})
}

func (n *testNode) ListPins() (sequences []store.Sequence) {
	for _, pin := range n.pins {
		sequences = append(sequences, pin.Sequence)
	}
	return sequences
}

func (*testNode) FindTailBlock(store.Cursor, store.Sequence) ([]byte, bool) { return nil, false }

func (*testNode) MeasureReclaimableSpace(*eventloop.Task) {}
func (*testNode) GetCopyClass() capacity.Class            { return capacity.ClassStandby }
func (*testNode) ListSnapshotPins() []store.Sequence      { return nil }
