package placement_test

import (
	"testing"

	"github.com/epochvol/epochvol/internal/wire"
)

func TestAddedNodeGetsTheLoadOfGroupsThatNameIt(t *testing.T) {
	f := newFixture(1)
	f.addGroup("east0", "west1", wire.Role_ROLE_STANDBY, 4096)
	f.SetNodes(append(f.records, &wire.NodeRecord{Name: "west1", Region: "west"}))
	for _, name := range []string{"east0", "west1"} {
		if actual := f.GetAssignedBytes(name); actual != 4096 {
			t.Errorf("node %s has %d assigned bytes, expected 4096", name, actual)
		}
	}
}
