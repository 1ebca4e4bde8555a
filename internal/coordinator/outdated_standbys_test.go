package coordinator

import (
	"testing"

	"github.com/epochvol/epochvol/internal/wire"
)

func TestWarningNamesStandbyThatCannotCompareSnapshots(t *testing.T) {
	for _, test := range []struct {
		formatVersion  uint32
		snapshotCount  int
		expectsWarning bool
	}{{0, 1, true}, {0, 0, false}, {2, 1, false}} {
		record := &wire.GroupRecord{
			Followers: []*wire.Follower{{Member: &wire.Member{Node: "east-1"}}},
			Snapshots: make([]*wire.SnapshotRecord, test.snapshotCount),
		}
		n := &node{record: &wire.NodeRecord{Name: "east-1"}}
		n.groups = map[uint64]*group{1: {record: record}}
		n.region = &region{name: "east", state: wire.RegionState_REGION_STATE_RESYNCING}
		n.status = &wire.NodeStatus{MaxFormatVersion: test.formatVersion}
		if warning := describeOutdatedStandby(n); (warning != "") != test.expectsWarning {
			t.Errorf("%+v: the warning is %q", test, warning)
		}
	}
}
