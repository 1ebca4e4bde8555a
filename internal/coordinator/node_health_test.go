package coordinator

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// The first node reports each pause while its peer's last sample is still a normal one.
func TestPausesOfWholeRegionMakeNoNodeSlow(t *testing.T) {
	t.Parallel()
	m := newFleetModel(t, 2)
	m.createGroup("", "orders")
	c := m.coordinator
	first, second := c.regionList[0].nodes[0], c.regionList[0].nodes[1]
	reportSample := func(n *node, duration, stallTime time.Duration) {
		n.status.HealthSample = &wire.HealthSample{
			EndNanoseconds:      n.health.sampleEndNanoseconds + int64(duration),
			DurationNanoseconds: int64(duration), StalledNanoseconds: int64(stallTime),
		}
		c.updateHealth(n, c.getTime())
	}
	for range 3 {
		reportSample(second, time.Second, 0)
		reportSample(first, 5500*time.Millisecond, 5400*time.Millisecond)
		reportSample(second, 5500*time.Millisecond, 5400*time.Millisecond)
	}
	if first.health.isCommitting {
		t.Errorf("node %s is declared slow, expected no verdict", first.record.Name)
	}
}
