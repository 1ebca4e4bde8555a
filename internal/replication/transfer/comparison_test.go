package transfer

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestComparisonNamesEachDifferingCopy(t *testing.T) {
	c := comparison{
		followers: []Follower{&testNode{name: "standby"}, &testNode{name: "mirror"}},
		states: []comparedState{
			{snapshot: &wire.SnapshotRecord{Name: "nightly"}, digests: []store.Digest{{Sum: 1}, {Sum: 2}, {Sum: 1}}},
			{digests: []store.Digest{{Sum: 3}, {Sum: 3}, {Sum: 4}}},
		},
	}
	actual, expected := &wire.GroupResult{}, &wire.GroupResult{
		OwnerDigest: 3, StandbyDigest: 3, SnapshotCount: 1,
		Differences: []*wire.CopyDifference{{Node: "standby", Snapshot: "nightly"}, {Node: "mirror"}},
	}
	c.fillResult(actual)
	if !proto.Equal(actual, expected) {
		t.Fatalf("result is %v, expected %v", actual, expected)
	}
}
