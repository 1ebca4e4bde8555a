package replication

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

const testMirrorGroup store.GroupID = 7

// testTailBlockCount is the limit of the tails, in writes of one block.
const testTailBlockCount = 2048

// stoppedLoop runs no callback, so the engine's disk never commits unless the test does it.
type stoppedLoop struct{ now time.Duration }

func (l *stoppedLoop) GetMonotonicTime() time.Duration { return l.now }
func (*stoppedLoop) GetWallTime() time.Time            { return time.Time{} }
func (*stoppedLoop) PostCallback(func())               {}
func (*stoppedLoop) PostUrgent(func())                 {}
func (*stoppedLoop) PostAfter(time.Duration, func())   {}
func (*stoppedLoop) RunBlocking(_, _ func())           {}

// testMirror is a node that is the counted mirror of one group, with a full copy.
type testMirror struct {
	*group
	t      *testing.T
	loop   stoppedLoop
	disk   *vfs.Memory
	record *wire.GroupRecord

	capacityBytes uint64
}

func startTestMirror(t *testing.T) *testMirror { return startTestMirrorWithCapacity(t, 64<<20) }

func startTestMirrorWithCapacity(t *testing.T, capacityBytes uint64) *testMirror {
	m := &testMirror{t: t, capacityBytes: capacityBytes, disk: vfs.NewMemory(), record: &wire.GroupRecord{
		Id: uint64(testMirrorGroup), Epoch: 1, History: []*wire.EpochEntry{{Epoch: 1}},
		Owner: &wire.Member{Node: "owner"}, Volumes: []*wire.VolumeRecord{{Id: 1}}, LastVolumeId: 1,
		Followers: []*wire.Follower{{
			Member: &wire.Member{Node: "mirror"}, Role: wire.Role_ROLE_MIRROR, Number: 1, HoldsCopy: true,
		}, {
			Member: &wire.Member{Node: "standby"}, Role: wire.Role_ROLE_STANDBY, Number: 2,
		}},
	}}
	m.restartAfterPowerLoss()
	m.startStream(0, 0)
	return m
}

func (m *testMirror) requireSuccess(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

func (m *testMirror) restartAfterPowerLoss() {
	m.disk = m.disk.CloneAfterCrash(0, 0)
	opened, err := store.OpenStore(store.Options{
		Filesystem: m.disk, Directory: "/store", CapacityBytes: m.capacityBytes, SegmentBytes: 256 << 10,
	})
	m.requireSuccess(err)
	engine, err := NewEngine(Options{
		Loop: &m.loop, Store: opened, Logger: slog.New(slog.DiscardHandler), NodeName: "mirror",
		MaxRetainedBytes: testTailBlockCount * (store.BlockSizeBytes + entryOverheadBytes),
	})
	m.requireSuccess(err)
	m.group = &group{engine: engine}
	m.changeRecord(func(*wire.GroupRecord) {})
}

func (m *testMirror) changeRecord(change func(*wire.GroupRecord)) {
	m.record = proto.CloneOf(m.record)
	m.record.Version++
	m.record.Revision++
	change(m.record)
	m.group = m.engine.adoptRecord(m.record)
}

func (m *testMirror) startStream(position, ownerEnd uint64) {
	m.inbound = inboundStream{isFlowing: true}
	m.startMirror(&wire.StreamStart{Record: m.record, Position: position, OwnerEnd: ownerEnd})
}

func createTestWrite(sequence store.Sequence) *store.Record {
	data := bytes.Repeat([]byte{byte(sequence)}, store.BlockSizeBytes)
	return &store.Record{
		Sequence: sequence, Epoch: 1, Kind: store.KindWrite, Volume: 1,
		Offset: uint64(sequence) * store.BlockSizeBytes, Length: store.BlockSizeBytes,
		Data: data, Checksums: store.ComputeBlockChecksums(data),
	}
}

// receiveWrites sends the writes through end. Those through horizon are confirmed as they arrive.
func (m *testMirror) receiveWrites(end, horizon store.Sequence) {
	for sequence := m.mirror.getEnd() + 1; sequence <= end && m.inbound.isFlowing; sequence++ {
		m.receiveRecord(createTestWrite(sequence))
		m.advanceMirror(min(horizon, sequence))
	}
}

func (m *testMirror) commitStore() {
	_, err := m.engine.store.CommitMutations()
	for hasWork := true; hasWork && err == nil; {
		hasWork, err = m.engine.store.RunIndexStep()
	}
	m.requireSuccess(err)
	m.engine.commit = commitState{}
}

// fillStore adds the data of another group until the store is percent full.
func (m *testMirror) fillStore(percent capacity.Percent) {
	s := m.engine.store
	targetBytes := percent.GetBytes(s.GetUsage().UsableBytes)
	for sequence := store.Sequence(1); s.GetUsage().LiveBytes < targetBytes; sequence++ {
		s.AppendRecord(testMirrorGroup+1, createTestWrite(sequence))
		if sequence%16 == 0 {
			m.commitStore()
		}
	}
}

// expectRanges compares the answer to a seal with bounds, which are pairs of a start and an end.
func (m *testMirror) expectRanges(bounds ...uint64) {
	m.t.Helper()
	var actual []uint64
	for _, held := range m.describeMirror().Ranges {
		actual = append(actual, held.Start, held.End)
	}
	if !slices.Equal(actual, bounds) {
		m.t.Fatalf("the range bounds are %v, expected %v", actual, bounds)
	}
}

func (m *testMirror) setFollowerState(state wire.FollowerState) {
	m.changeRecord(func(record *wire.GroupRecord) { record.Followers[0].State = state })
}

func (m *testMirror) expectSynchronized(expected bool) {
	m.t.Helper()
	if actual := m.describeMirror().IsMirrorSynchronized; actual != expected {
		m.t.Fatalf("is_mirror_synchronized is %t, expected %t", actual, expected)
	}
}

func TestRestartedMirrorKeepsItsCopyAndIsNotSynchronized(t *testing.T) {
	m := startTestMirror(t)
	m.receiveWrites(5, 3)
	m.commitStore()
	m.receiveWrites(6, 3)
	m.expectSynchronized(true)
	m.restartAfterPowerLoss()
	m.expectRanges(0, 5)
	m.expectSynchronized(false)
	m.startStream(3, 7)
	m.receiveWrites(6, 3)
	m.expectSynchronized(false)
	m.receiveWrites(7, 3)
	m.expectSynchronized(true)
	m.expectRanges(0, 7)
}

func TestMirrorLearnerAtItsTargetIsSynchronizedOnlyOnceItIsCounted(t *testing.T) {
	m := startTestMirror(t)
	m.setFollowerState(wire.FollowerState_FOLLOWER_STATE_LEARNER)
	m.startStream(0, 0)
	m.receiveWrites(2, 0)
	m.expectSynchronized(false)
	m.setFollowerState(wire.FollowerState_FOLLOWER_STATE_COUNTED)
	m.expectSynchronized(true)
}

func TestMirrorLearnerKeepsItsTargetWhenItIsCounted(t *testing.T) {
	m := startTestMirror(t)
	m.restartAfterPowerLoss()
	m.setFollowerState(wire.FollowerState_FOLLOWER_STATE_LEARNER)
	m.startStream(0, 3)
	m.receiveWrites(2, 0)
	m.expectSynchronized(false)
	m.setFollowerState(wire.FollowerState_FOLLOWER_STATE_COUNTED)
	m.expectSynchronized(false)
	m.receiveWrites(3, 0)
	m.expectSynchronized(true)
}

func TestMirrorWithHungDiskKeepsItsPrefixAndBoundsItsMemory(t *testing.T) {
	const horizon = 3 * testTailBlockCount
	m := startTestMirror(t)
	m.receiveWrites(horizon+2*testTailBlockCount, horizon)
	prefixEnd := uint64(m.end)
	if prefixEnd == 0 || prefixEnd > maxCommitBytes/store.BlockSizeBytes || !m.inbound.isStopped {
		t.Fatalf("prefixEnd=%d isStopped=%t, expected one commit and a stopped stream", prefixEnd, m.inbound.isStopped)
	}
	m.expectRanges(0, prefixEnd, horizon, horizon+testTailBlockCount)
	if m.isMirrorComplete() {
		t.Error("the mirror is complete although it has a hole")
	}

	m.loop.now += mirrorResumeDelay
	for range 4 {
		m.commitStore()
		m.runMirrorTick(m.loop.now)
	}
	m.restartAfterPowerLoss()
	m.expectRanges(0, prefixEnd, horizon, horizon+testTailBlockCount)
}

func TestMirrorClosesHoleOnlyWithStoredRecords(t *testing.T) {
	m := startTestMirror(t)
	m.startStream(4, 4)
	m.engine.commit.mirrorBytes = maxCommitBytes
	m.receiveWrites(6, 6)
	hole := m.metadata.Holes[0]
	hole.IsScanned, hole.RequiredEnd = true, 6
	m.closeHoles()
	m.expectRanges(0, 0, 4, 6)

	m.commitStore()
	m.engine.storeMirrorRecords()
	m.closeHoles()
	m.expectRanges(0, 6)
	m.restartAfterPowerLoss()
	m.expectRanges(0, 0, 4, 4)
}

func TestMirrorHorizonFollowsStoredRecords(t *testing.T) {
	m := startTestMirror(t)
	m.receiveWrites(2, 0)
	m.engine.commit.mirrorBytes = maxCommitBytes
	m.receiveWrites(4, 4)
	if m.horizon != 2 {
		t.Fatalf("the horizon is %d, expected the last stored sequence 2", m.horizon)
	}
	m.commitStore()
	m.engine.storeMirrorRecords()
	m.restartAfterPowerLoss()
	m.expectRanges(0, 2)
}

func TestMirrorWithoutSpaceFallsBackToItsTail(t *testing.T) {
	m := startTestMirror(t)
	m.receiveWrites(5, 3)
	m.fillStore(capacity.EvictionLimit + 1)
	m.evictWithProof(0)
	m.receiveWrites(6, 3)
	m.expectRanges(0, 0, 3, 6)
	m.expectSynchronized(true)
	if m.end != 0 || !m.getMirrorProgress().GetIsOutOfSpace() {
		t.Errorf("end=%d progress={%v}, expected an empty store and is_out_of_space", m.end, m.getMirrorProgress())
	}
}

func TestMirrorDoesNotEvictUnconfirmedRecords(t *testing.T) {
	m := startTestMirror(t)
	m.receiveWrites(5, 3)
	m.fillStore(capacity.LastResortLimit)
	m.restartAfterPowerLoss()
	m.evictWithProof(0)
	m.expectRanges(0, 5)
}

func TestSealedMirrorKeepsItsCopy(t *testing.T) {
	m := startTestMirror(t)
	m.receiveWrites(5, 3)
	m.sealEpoch()
	m.fillStore(capacity.LastResortLimit)
	m.evictWithProof(0)
	m.expectRanges(0, 5)
	m.changeRecord(func(record *wire.GroupRecord) { record.LocalCopies, record.Followers[0].HoldsCopy = 1, false })
	m.expectRanges(0, 5)
}

func TestFetchStoresTheTailOfAMirror(t *testing.T) {
	m := startTestMirror(t)
	m.engine.commit.mirrorBytes = maxCommitBytes
	m.receiveWrites(5, 3)
	m.sealEpoch()
	if job := m.engine.startRecoveryFetch(&wire.GroupFetch{GroupId: m.record.Id, Epoch: 1, Fork: 5}); job != nil {
		t.Fatalf("the fetch has a job with the error %v, expected none", job.err)
	}
	m.commitStore()
	m.restartAfterPowerLoss()
	m.expectRanges(0, 5)
}

func TestMirrorAheadOfTheForkIsCut(t *testing.T) {
	m := startTestMirror(t)
	m.receiveWrites(5, 3)
	m.changeRecord(func(record *wire.GroupRecord) {
		record.Epoch, record.History = 2, append(record.History, &wire.EpochEntry{Epoch: 2, Fork: 4})
	})
	m.expectRanges(0, 4)
	m.expectSynchronized(false)
	m.engine.removeGroup(m.group)
	if tailBytes := m.engine.mirrors.tailBytes; tailBytes != 0 {
		t.Errorf("tailBytes is %d without a mirror, expected 0", tailBytes)
	}
}

func TestEvictionCountsTheBytesThatAreBeingFreed(t *testing.T) {
	m := startTestMirror(t)
	m.receiveWrites(512, 512)
	large := m.group
	m.proveReplacement()
	m.changeRecord(func(record *wire.GroupRecord) { record.Id, record.Volumes[0].Name = 1, "small" })
	m.startStream(0, 0)
	m.receiveWrites(5, 5)
	m.fillStore(capacity.EvictionLimit + 1)
	m.evictWithProof(0)
	m.runMirrorTick(tickInterval)
	if large.end != 0 || m.end != 5 {
		t.Errorf("the large copy ends at %d and the small one at %d, expected 0 and 5", large.end, m.end)
	}
}

func TestSealedMirrorShortOfMemoryKeepsItsTail(t *testing.T) {
	m := startTestMirror(t)
	m.engine.commit.mirrorBytes = maxCommitBytes
	m.receiveWrites(5, 3)
	m.sealEpoch()
	m.engine.options.MaxRetainedBytes = m.engine.mirrors.tailBytes
	m.runMirrorTick(0)
	m.expectRanges(0, 5)
}

// sealForHandover returns the seal's result, after the commit for which its reply waits.
func (m *testMirror) sealForHandover() *wire.SealResult {
	m.t.Helper()
	var response *wire.NodeResponse
	request := &wire.SealRequest{Records: []*wire.GroupRecord{m.record}, StoresMirrorTail: true}
	m.engine.sealGroups(request, func(reply *wire.NodeResponse) { response = reply })
	if response != nil {
		m.t.Fatal("the seal is answered before a commit")
	}
	callbacks := m.engine.commit.callbacks
	m.commitStore()
	for _, callback := range callbacks {
		callback()
	}
	return response.Seals[0]
}

func TestSealReportsStoredTailOnlyIfItSurvivesPowerLoss(t *testing.T) {
	const end = testTailBlockCount / 2
	for _, hasSpace := range []bool{true, false} {
		m := startTestMirror(t)
		m.engine.commit.mirrorBytes = maxCommitBytes
		m.receiveWrites(end, 0)
		s := m.engine.store
		for sequence := store.Sequence(1); !hasSpace && s.CanFit(end/2*store.BlockSizeBytes); sequence++ {
			s.AppendRecord(testMirrorGroup+1, createTestWrite(sequence))
			if sequence%16 == 0 {
				m.commitStore()
			}
		}
		result := m.sealForHandover()
		m.restartAfterPowerLoss()
		if !result.IsMirrorComplete || result.IsMirrorTailStored != hasSpace || (m.end == end) != hasSpace {
			t.Errorf("hasSpace=%t durableEnd=%d result={%v}, expected a stored tail only with space", hasSpace, m.end, result)
		}
	}
}
