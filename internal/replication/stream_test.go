package replication

import (
	"testing"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestQueuedReleaseIsDroppedOnceTheWitnessHasConfirmedMore(t *testing.T) {
	const releaseThrough = 5
	for end, expectedEnd := range map[store.Sequence]store.Sequence{releaseThrough: 0, releaseThrough + 1: releaseThrough + 1} {
		s := newTestStream(newTestPeer())
		s.owner.group = &group{}
		s.isActive, s.isStarted, s.end, s.rangeBounds = false, true, end, []uint64{0, uint64(end)}
		s.commands = []*wire.StreamCommand{{ReleaseThrough: releaseThrough}}
		var b batch
		if s.appendEntries(&b, minQuantumBytes); s.end != expectedEnd || (b.weight > 0) != (expectedEnd == 0) {
			t.Errorf("end=%d: the owner counts %d and sent %d bytes, expected %d, and a command only if that is 0", end, s.end, b.weight, expectedEnd)
		}
	}
}
