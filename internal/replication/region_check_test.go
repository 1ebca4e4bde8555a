package replication

import (
	"fmt"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/internal/wire"
)

func TestRecordsThatPlaceTheStoreInAnotherRegionAreRefused(t *testing.T) {
	e := startTestMirror(t).engine
	name, storeID := e.options.NodeName, e.identity.StoreId
	e.options.Region = "east"
	createGroup := func(follower *wire.Member) []*wire.GroupRecord {
		owner := &wire.Member{Node: "other", StoreId: storeID, Region: "north"}
		return []*wire.GroupRecord{{Owner: owner, Followers: []*wire.Follower{{Member: follower}}}}
	}
	for description, test := range map[string]struct {
		assignment *wire.Assignment
		isRefused  bool
	}{
		"same region": {&wire.Assignment{
			Nodes:  []*wire.NodeRecord{{Name: name, Region: "east"}, {Name: "other", Region: "west"}},
			Groups: createGroup(&wire.Member{Node: name, StoreId: storeID, Region: "east"}),
		}, false},
		"earlier store": {&wire.Assignment{Groups: createGroup(&wire.Member{Node: name, StoreId: storeID + 1, Region: "west"})}, false},
		"node record":   {&wire.Assignment{Nodes: []*wire.NodeRecord{{Name: name, Region: "west"}}}, true},
		"follower":      {&wire.Assignment{Groups: createGroup(&wire.Member{Node: name, StoreId: storeID, Region: "west"})}, true},
		"owner": {&wire.Assignment{
			Groups: []*wire.GroupRecord{{Owner: &wire.Member{Node: name, StoreId: storeID, Region: "west"}}},
		}, true},
	} {
		err := e.checkRecordedRegion(test.assignment)
		if (err != nil) != test.isRefused || err != nil && !strings.Contains(fmt.Sprint(err), "recorded in region west") {
			t.Errorf("%s: the error is %v, expected isRefused=%t", description, err, test.isRefused)
		}
	}
}
