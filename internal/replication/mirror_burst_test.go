package replication

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// exceedMirrorMemory gives a heavy group a backlog, and then a light one, which m refers to.
func (m *testMirror) exceedMirrorMemory(isHeavySealed bool) (heavy *group) {
	// Together they exceed half of the limit, and each exceeds a group's guaranteed memory.
	const heavyCount, lightCount = testTailBlockCount * 3 / 8, testTailBlockCount * 3 / 16
	m.engine.commit.mirrorBytes = maxBacklogCommitBytes
	m.receiveWrites(heavyCount, heavyCount)
	heavy = m.group
	if isHeavySealed {
		heavy.sealEpoch()
	}
	m.changeRecord(func(record *wire.GroupRecord) { record.Id, record.Volumes[0].Name = 1, "light" })
	m.startStream(0, 0)
	m.receiveWrites(lightCount, lightCount)
	return heavy
}

func TestSealedMirrorKeepsTheLargestBacklog(t *testing.T) {
	if heavy := startTestMirror(t).exceedMirrorMemory(true); !heavy.isMirrorComplete() {
		t.Error("the sealed copy has a hole")
	}
}

func TestMirrorShortOfMemoryDropsOnlyTheLargestBacklog(t *testing.T) {
	m := startTestMirror(t)
	heavy := m.exceedMirrorMemory(false)
	if heavy.isMirrorComplete() || !m.isMirrorComplete() {
		t.Errorf("isHeavyComplete=%t isLightComplete=%t, expected a hole only in the heavy copy",
			heavy.isMirrorComplete(), m.isMirrorComplete())
	}
}

func TestMirrorKeepsItsCopyThroughABurstThatItsDiskCanStore(t *testing.T) {
	// Each commit's writes exceed the mirrors' initial part of it by a half.
	const commitCount, commitBlockCount = 36, 768
	for commitDuration, isExpectedComplete := range map[time.Duration]bool{
		10 * time.Millisecond: true, maxBacklogCommitTime: false,
	} {
		m := startTestMirrorWithCapacity(t, 512<<20)
		e := m.engine
		e.options.MaxRetainedBytes, e.sharing.writerEndTickCount = 64<<20, 1
		for index := 0; index < commitCount && m.isMirrorComplete(); index++ {
			end := m.mirror.getEnd() + commitBlockCount
			m.receiveWrites(end, end)
			e.mirrors.noteCommit(e.commit.mirrorBytes, commitDuration)
			m.commitStore()
			e.storeMirrorRecords()
		}
		if m.isMirrorComplete() != isExpectedComplete {
			t.Errorf("commitDuration=%s isComplete=%t, expected %t", commitDuration, m.isMirrorComplete(), isExpectedComplete)
		}
	}
}
