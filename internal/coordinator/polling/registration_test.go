package polling

import (
	"testing"

	"github.com/epochvol/epochvol/internal/coordinator/clusterstate"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestRestoredStoreLosesItsID(t *testing.T) {
	const storeID = 7
	for _, test := range []struct {
		incarnation, position uint64
		keepsID               bool
	}{
		{incarnation: 3, position: 100, keepsID: true},
		{incarnation: 3, position: 99},
		{incarnation: 2, position: 100},
	} {
		n := &clusterstate.Node{Record: &wire.NodeRecord{StoreId: storeID, ProcessId: 1, Incarnation: 3}}
		n.NoteStorePosition(storeID, 100)
		found := &wire.FoundStore{StoreId: storeID, Incarnation: test.incarnation, Position: test.position}
		n.Status = &wire.NodeStatus{ProcessId: 2, Found: found}
		if keepsID := CanKeepStoreID(n); keepsID != test.keepsID {
			t.Errorf("keepsID=%t, expected %+v", keepsID, test)
		}
	}
}
