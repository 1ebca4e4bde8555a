package replication

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestSuccessorKeepsItsCopyAboveTheMirrorCopyLimit(t *testing.T) {
	m := startTestMirror(t)
	m.receiveWrites(5, 5)
	m.changeRecord(func(record *wire.GroupRecord) { record.Followers[0].IsSuccessor = true })
	m.fillStore(capacity.EvictionLimit + 2)
	m.engine.maintainMirrors(0)
	m.expectRanges(0, 5)
}

// Each heartbeat arrives just after a tick, and the next tick is slightly late.
func TestCopyIsEvictedWhenHeartbeatsCoincideWithTicks(t *testing.T) {
	m := startTestMirror(t)
	m.receiveWrites(5, 5)
	m.fillStore(capacity.EvictionLimit + 1)
	m.engine.getPeer("owner").noteContact(0)
	m.engine.maintainMirrors(tickInterval + time.Millisecond)
	if m.end != 0 {
		t.Errorf("the copy ends at sequence %d, expected no copy", m.end)
	}
}

func TestWritesWaitOnlyWhileAMirrorCopyGivesWay(t *testing.T) {
	m := startTestMirror(t)
	m.receiveWrites(5, 5)
	m.fillStore(capacity.GrowthLimit)
	m.engine.classSpace.transient.liveBytes = m.engine.store.GetUsage().LiveBytes // The filler is settled.
	m.engine.maintainMirrors(0)
	for now, expected := range map[time.Duration]bool{0: true, mirrorFreeingDelay: false} {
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
		if m.engine.maintainMirrors(0); uint64(m.end) != expectedEnd {
			t.Errorf("at %d%% the copy ends at sequence %d, expected %d", fill, m.end, expectedEnd)
		}
	}
}
