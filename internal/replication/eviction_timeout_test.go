package replication

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
)

func TestTransientBytesDelayAnEvictionForLimitedTime(t *testing.T) {
	m := startTestMirror(t)
	m.fillStore(capacity.FollowerLimit)
	e, s := m.engine, &m.engine.classSpace
	liveBytes := e.store.GetUsage().LiveBytes
	s.transient = transientSpace{liveBytes: liveBytes, transientBytes: liveBytes / 10}
	e.evictor.hasKind[capacity.KindRebuiltCopy] = true
	isEvictionDue := func(usage capacity.Usage, now time.Duration) bool {
		return usage.GetExcessBytes(e.updateFill(usage, now), capacity.KindRebuiltCopy) > 0
	}
	usage := e.getSpaceUsage()
	if isEvictionDue(usage, maxLogShortage) {
		t.Error("the eviction is due before the timeout")
	}
	if !isEvictionDue(usage, maxLogShortage+tickInterval) {
		t.Error("the transient bytes still delay the eviction after the timeout")
	}
	e.updateFill(capacity.Usage{UsableBytes: usage.UsableBytes}, maxLogShortage+2*tickInterval)
	if isEvictionDue(usage, maxLogShortage+3*tickInterval) {
		t.Error("the timeout of an earlier shortage still applies")
	}
}
