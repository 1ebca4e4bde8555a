package replication

import (
	"testing"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestOnlyAnExactSnapshotIsACloneBase(t *testing.T) {
	replicaStore, err := store.OpenStore(
		store.Options{Filesystem: vfs.NewMemory(), Directory: "/store", CapacityBytes: 64 << 20},
	)
	if err != nil {
		t.Fatal(err)
	}
	replicaStore.AppendRecord(1, &store.Record{Sequence: 1, Kind: store.KindMarker})
	engine := &Engine{store: replicaStore, options: Options{NodeName: "west-1"}}
	for name, editState := range map[string]func(*wire.ReplicaMetadata, *wire.PendingClone){
		"":                            func(*wire.ReplicaMetadata, *wire.PendingClone) {},
		"a pin of an earlier epoch":   func(m *wire.ReplicaMetadata, _ *wire.PendingClone) { m.Record.Epoch-- },
		"a copy of a later record":    func(m *wire.ReplicaMetadata, _ *wire.PendingClone) { m.CopiedRecordVersion++ },
		"a pin of another snapshot":   func(m *wire.ReplicaMetadata, _ *wire.PendingClone) { m.Pins[0].SnapshotId++ },
		"an undone deletion":          func(m *wire.ReplicaMetadata, _ *wire.PendingClone) { m.UndoneDeletions = &wire.UndoneDeletions{} },
		"a copy that is not compared": func(_ *wire.ReplicaMetadata, c *wire.PendingClone) { c.ExcludedNodes = []string{"west-1"} },
		"a pin beyond the first range": func(m *wire.ReplicaMetadata, c *wire.PendingClone) {
			m.Pins[0].Sequence, c.SnapshotSequence = 2, 2
		},
	} {
		source := &group{engine: engine, id: 1, metadata: &wire.ReplicaMetadata{
			Record: &wire.GroupRecord{
				Epoch: 3,
			},
			CopiedRecordVersion: 8,
			Pins:                []*wire.SnapshotPin{{SnapshotId: 5, Sequence: 1}},
		}}
		clone := &wire.PendingClone{SourceEpoch: 3, SourceVersion: 8, SnapshotId: 5, SnapshotSequence: 1}
		editState(source.metadata, clone)
		if actual, expected := source.holdsCloneBase(clone), name == ""; actual != expected {
			t.Errorf("with %q, holdsCloneBase is %t, expected %t", name, actual, expected)
		}
	}
}
