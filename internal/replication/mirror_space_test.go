package replication

import (
	"errors"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/test/knownissue"
)

// proveReplacement gives the mirror all that an eviction needs, with heartbeats at the time 0.
func (m *testMirror) proveReplacement() {
	e := m.engine
	for _, name := range []string{"owner", "standby"} {
		p := e.getPeer(name)
		p.record = &wire.NodeRecord{Name: name}
		p.heartbeats.needsNoRepair = true
		p.noteContact(0)
	}
	m.inbound.isStandbyComplete = true
	m.mirrorCopy.sizeBytes = uint64(m.end) * store.BlockSizeBytes
	e.evictor.isMeasured, e.evictor.sizeExpiry = true, maxSizeAge
	e.classSpace.transient.liveBytes = e.store.GetUsage().LiveBytes // All data is settled.
}

func (m *testMirror) runMirrorTick(now time.Duration) {
	m.engine.runEvictions(now)
	m.engine.tickMirrors()
}

func (m *testMirror) sumEvictableBytes() (sum uint64) {
	usage := m.engine.getSpaceUsage()
	for _, sizeBytes := range usage.EvictableBytes {
		sum += sizeBytes
	}
	return sum + usage.FreeingBytes
}

func (m *testMirror) evictWithProof(now time.Duration) {
	m.proveReplacement()
	m.runMirrorTick(now)
}

func TestMirrorCopyIsNeitherEvictedNorFreeableWithoutEachPartOfTheProof(t *testing.T) {
	for name, removePart := range map[string]func(*testMirror){
		"size unmeasured":    func(m *testMirror) { m.mirrorCopy.sizeBytes = 0 },
		"needed for repair":  func(m *testMirror) { m.engine.getPeer("owner").heartbeats.needsNoRepair = false },
		"owner silent":       func(m *testMirror) { m.loop.now = 2 * contactTimeout },
		"owner restarted":    func(m *testMirror) { m.engine.getPeer("owner").incarnation++ },
		"owner's store lost": func(m *testMirror) { m.engine.getPeer("owner").record.StoreId++ },
		"outside the owner's region": func(m *testMirror) {
			m.changeRecord(func(record *wire.GroupRecord) { record.Owner.Region = "west" })
		},
	} {
		m := startTestMirror(t)
		m.receiveWrites(5, 5)
		m.fillStore(capacity.FollowerLimit)
		m.proveReplacement()
		removePart(m)
		m.runMirrorTick(m.loop.now)
		if m.end != 5 || m.sumEvictableBytes() != 0 || m.engine.isFreeingSpace() {
			t.Errorf("%s: end=%d evictableBytes=%d isFreeingSpace=%t, expected 5, 0 and false",
				name, m.end, m.sumEvictableBytes(), m.engine.isFreeingSpace())
		}
	}
}

// An owner of 77829a80 reports neither its repairs nor the state of its standby.
func TestMirrorCopyOfAnEarlierReleaseIsEvictedOnlyBesideAHeardStandby(t *testing.T) {
	for _, isStandbyHeard := range []bool{true, false} {
		m := startTestMirror(t)
		m.receiveWrites(5, 5)
		m.fillStore(capacity.FollowerLimit)
		m.proveReplacement()
		m.engine.getPeer("owner").heartbeats = heartbeatState{omitsRepairState: true}
		m.inbound.isStandbyComplete, m.engine.getPeer("standby").hasContact = false, isStandbyHeard
		if m.runMirrorTick(m.loop.now); (m.end == 0) != isStandbyHeard {
			t.Errorf("end=%d with isStandbyHeard=%t", m.end, isStandbyHeard)
		}
	}
}

func TestSuccessorKeepsItsCopyAboveTheMirrorCopyLimit(t *testing.T) {
	m := startTestMirror(t)
	m.receiveWrites(5, 5)
	m.changeRecord(func(record *wire.GroupRecord) { record.Followers[0].IsSuccessor = true })
	m.fillStore(capacity.EvictionLimit + 2)
	m.evictWithProof(0)
	m.expectRanges(0, 5)
}

// Each heartbeat arrives just after a tick, and the next tick is slightly late.
func TestCopyIsEvictedWhenHeartbeatsCoincideWithTicks(t *testing.T) {
	m := startTestMirror(t)
	m.receiveWrites(5, 5)
	m.fillStore(capacity.EvictionLimit + 1)
	m.evictWithProof(tickInterval + time.Millisecond)
	if m.end != 0 {
		t.Errorf("the copy ends at sequence %d, expected no copy", m.end)
	}
}

func TestWritesWaitOnlyWhileAMirrorCopyGivesWay(t *testing.T) {
	m := startTestMirror(t)
	m.receiveWrites(5, 5)
	m.fillStore(capacity.GrowthLimit)
	m.evictWithProof(0)
	// The loop runs no task, which would free the copy.
	m.engine.evictor.freeingCount, m.engine.evictor.freeingBytes = 0, 0
	for now, expected := range map[time.Duration]bool{0: true, freeingDelay: false} {
		m.loop.now = now
		if actual := m.engine.describeSpace().IsEvicting; actual != expected {
			t.Errorf("%s after the eviction: IsEvicting=%t, expected %t", now, actual, expected)
		}
	}
}

func TestSecondCopyGivesWayOnlyToWrites(t *testing.T) {
	for fill, expectedEnd := range map[capacity.Percent]uint64{capacity.CopyLimit: 5, capacity.RefusalLimit: 0} {
		m := startTestMirror(t)
		m.receiveWrites(5, 5)
		m.changeRecord(func(record *wire.GroupRecord) { record.IsStandbyUnproven = true })
		m.fillStore(fill)
		if m.evictWithProof(0); uint64(m.end) != expectedEnd {
			t.Errorf("at %d%% the copy ends at sequence %d, expected %d", fill, m.end, expectedEnd)
		}
	}
}

// A third copy that has arrived since the last measurement may cover the excess.
func TestSecondCopyIsEvictedOnlyAfterANewMeasurement(t *testing.T) {
	m := startTestMirror(t)
	m.receiveWrites(5, 5)
	m.changeRecord(func(record *wire.GroupRecord) { record.IsStandbyUnproven = true })
	m.fillStore(capacity.RefusalLimit)
	m.proveReplacement()
	m.engine.evictor.sizeExpiry = 0
	m.runMirrorTick(0)
	if isMeasuring := m.engine.evictor.isMeasuringCandidates; m.end != 5 || !isMeasuring {
		t.Errorf("end=%d isMeasuring=%t, expected 5 and true", m.end, isMeasuring)
	}
}

// No controller has suspended the standby, as while the quorum is down.
func TestMirrorBesideAnUnheardStandbyIsASecondCopy(t *testing.T) {
	m := startTestMirror(t)
	m.receiveWrites(5, 5)
	m.proveReplacement()
	for now, expected := range map[time.Duration]capacity.Class{0: capacity.ClassFurtherCopy, 2 * contactTimeout: capacity.ClassSecondCopy} {
		if m.loop.now = now; m.getMirrorClass() != expected {
			t.Errorf("class=%d after a silence of %s, expected %d", m.getMirrorClass(), now, expected)
		}
	}
}

// The controller would remove every such copy of a restarted node at once.
func TestPausedCatchUpIsNotReportedAsAnEviction(t *testing.T) {
	m := startTestMirror(t)
	m.receiveWrites(5, 5)
	m.commitStore()
	m.restartAfterPowerLoss()
	m.startStream(9, 9)
	m.receiveWrites(10, 10)
	m.fillStore(capacity.GrowthLimit)
	m.engine.transfers.AdvanceBackfills()
	isPaused, isEvicted := m.transfer.GetBackfillProgress().GetIsOutOfSpace(), m.getMirrorProgress().GetIsOutOfSpace()
	if !isPaused || isEvicted {
		t.Errorf("isPaused=%t isEvicted=%t, expected true and false", isPaused, isEvicted)
	}
}

// The copy is no candidate while its owner is silent, and becomes one again when that is heard.
func TestRemoteCopyLeavesSpaceForTheSecondCopyOfASilentOwner(t *testing.T) {
	m := startTestMirror(t)
	m.receiveWrites(5, 5)
	m.changeRecord(func(record *wire.GroupRecord) { record.IsStandbyUnproven = true })
	m.fillStore(capacity.EvictionLimit)
	canExceedEvictionLimit := func() bool {
		m.runMirrorTick(0)
		usage := m.engine.getSpaceUsage()
		growthBytes := capacity.LastResortLimit.GetBytes(usage.UsableBytes) - usage.LiveBytes + 1
		request := capacity.Request{Class: capacity.ClassRemoteCopy, GrowthBytes: int64(growthBytes)}
		return m.engine.allocator.CanReserve(request, nil)
	}
	if m.proveReplacement(); canExceedEvictionLimit() {
		t.Fatal("the copy is admitted while the owner is heard")
	}
	var err error
	if m.engine.getPeer("owner").hasContact = false; canExceedEvictionLimit() {
		err = errors.New("the copy is admitted beyond LastResortLimit")
	}
	knownissue.ExpectFailure(t, "A node's restart during a rebuild can evict a second copy", err, "is admitted beyond")
}
