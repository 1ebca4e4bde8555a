package replication

import (
	"testing"

	"github.com/epochvol/epochvol/internal/wire"
)

// An owner without a controller still has the ranges that the standby's former store has confirmed.
func TestWitnessRefusesReleaseOnceTheStandbyStoreIsLost(t *testing.T) {
	const standbyStoreID = 7
	e := &Engine{peers: map[string]*peer{}, options: Options{NodeName: "north-1"}}
	counted := wire.FollowerState_FOLLOWER_STATE_COUNTED
	witness := &wire.Follower{Member: &wire.Member{Node: "north-1"}, Role: wire.Role_ROLE_WITNESS, State: counted}
	standby := &wire.Follower{
		Member: &wire.Member{Node: "west-1", StoreId: standbyStoreID}, Role: wire.Role_ROLE_STANDBY, State: counted,
	}
	record := &wire.GroupRecord{Epoch: 1, Followers: []*wire.Follower{standby, witness}}
	g := &group{engine: e, membership: witness, metadata: &wire.ReplicaMetadata{Record: record}}
	g.summary.epoch = 1
	g.inbound.receiver = &receiver{link: &link{peer: e.getPeer("east-1")}}
	for storeID, expected := range map[uint64]bool{standbyStoreID: true, standbyStoreID + 1: false} {
		e.getPeer("west-1").record = &wire.NodeRecord{StoreId: storeID}
		if actual := g.canDiscard(discardReleasedLog); actual != expected {
			t.Errorf("canDiscard=%t with the standby's storeID=%d, expected %t", actual, storeID, expected)
		}
	}
}
