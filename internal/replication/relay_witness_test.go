package replication

import (
	"testing"

	"github.com/epochvol/epochvol/internal/wire"
)

func TestRelayProgressCountsOnlyUnderItsRecord(t *testing.T) {
	g := &group{metadata: &wire.ReplicaMetadata{Record: &wire.GroupRecord{Version: 5}}}
	for version, isExpected := range map[uint64]bool{3: false, 5: true, 6: false} {
		g.witnessRelay.progress = &wire.RelayProgress{Version: version, CompleteEnd: 9}
		if progress := g.getRelayProgress(); (progress != nil) != isExpected {
			t.Errorf("a report of version %d gives the progress %v under version 5", version, progress)
		}
	}
}
