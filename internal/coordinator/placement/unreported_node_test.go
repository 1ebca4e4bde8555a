package placement_test

import (
	"testing"

	"github.com/epochvol/epochvol/internal/coordinator/placement"
	"github.com/epochvol/epochvol/internal/wire"
)

// A new controller has no status of a witness's node that is down.
func TestNodeWithoutAStatusCanStoreNoCopy(t *testing.T) {
	f := newFixture(1)
	record := f.addGroup("east0", "west0", wire.Role_ROLE_WITNESS, 4096)
	f.nodes["west0"] = &placement.NodeState{}
	if f.NewBatch(f).CanStoreCopy("west0", record) {
		t.Error("a node without a status can store a copy, expected false")
	}
}
