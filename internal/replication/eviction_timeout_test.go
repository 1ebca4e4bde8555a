package replication

import (
	"testing"

	"github.com/epochvol/epochvol/internal/capacity"
)

func TestTransientBytesDelayAnEvictionForLimitedTime(t *testing.T) {
	m := startTestMirror(t)
	m.fillStore(capacity.FollowerLimit)
	e, s := m.engine, &m.engine.classSpace
	liveBytes := e.store.GetUsage().LiveBytes
	s.transient = transientSpace{liveBytes: liveBytes, transientBytes: liveBytes / 10}
	advanceTicks := func(isEvicting bool, tickCount int) {
		s.isEvictionRunning = isEvicting
		for range tickCount {
			e.startEviction()
		}
	}
	const timeoutTickCount = int(maxLogShortage / tickInterval)
	if advanceTicks(true, timeoutTickCount); e.mustEvictOptionalData() {
		t.Error("the eviction is due before the timeout")
	}
	if advanceTicks(true, 1); !e.mustEvictOptionalData() {
		t.Error("the transient bytes still delay the eviction after the timeout")
	}
	if advanceTicks(false, 1); e.mustEvictOptionalData() {
		t.Error("the timeout of an earlier shortage still applies")
	}
}
