package replication

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/wire"
)

func TestMetadataWithManyHolesFitsTheStore(t *testing.T) {
	const holeCount = 100000
	m := startTestMirror(t)
	for index := range uint64(holeCount) {
		m.metadata.Holes = append(m.metadata.Holes, &wire.Hole{Start: index << 30, End: index<<30 + 1})
	}
	m.saveMetadata()
	saved := &wire.ReplicaMetadata{}
	m.requireSuccess(proto.Unmarshal(m.engine.store.GetReplica(m.id).Metadata, saved))
	if len(saved.Holes) != maxSavedHoleCount || len(m.metadata.Holes) != holeCount {
		t.Errorf("savedCount=%d holeCount=%d, expected %d and %d", len(saved.Holes), len(m.metadata.Holes), maxSavedHoleCount, holeCount)
	}
}
