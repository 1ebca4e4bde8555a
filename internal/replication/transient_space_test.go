package replication

import (
	"testing"

	"github.com/epochvol/epochvol/internal/capacity"
)

func TestCopiedBytesAreNotReportedAsTransient(t *testing.T) {
	const writtenBytes, copiedBytes = 1 << 20, 2 << 20
	m := startTestMirror(t)
	m.fillStore(capacity.PlacementLimit)
	e, s := m.engine, &m.engine.classSpace.transient
	s.liveBytes = e.store.GetUsage().LiveBytes - writtenBytes - copiedBytes
	s.backfilledBytes -= copiedBytes // Only its difference from the node's total counts.
	if actual := e.getTransientBytes(); actual != writtenBytes {
		t.Errorf("transientBytes=%d, expected %d", actual, writtenBytes)
	}
}
