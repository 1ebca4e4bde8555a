package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// listPermissions polls two waiting nodes and a third one that builds a copy until buildEnd.
func listPermissions(buildEnd, end time.Duration) (names []string) {
	var stall RebuildStall
	for now := time.Duration(0); now < end; now += 250 * time.Millisecond {
		for _, name := range []string{"first", "second", "builder"} {
			isBuilder := name == "builder"
			status := &wire.NodeStatus{AwaitsSecondCopySpace: !isBuilder}
			status.IsBuildingRemoteCopy = isBuilder && now <= buildEnd
			stall.ApplyStatus(name, status, now)
			if stall.TakePermission(name, now) {
				names = append(names, name)
			}
		}
	}
	return names
}

func TestEachWaitingNodeGetsOnePermissionInAStall(t *testing.T) {
	for stallDuration, expected := range map[time.Duration][]string{
		rebuildStallTimeout:     nil,
		2 * rebuildStallTimeout: {"first", "second"},
	} {
		if actual := listPermissions(time.Hour, time.Hour+stallDuration); !slices.Equal(actual, expected) {
			t.Errorf("after a stall of %s the permissions are %q, expected %q", stallDuration, actual, expected)
		}
	}
}

func TestPermissionOutlastsAnotherNodesProgressOnlyBriefly(t *testing.T) {
	for delay, expected := range map[time.Duration]bool{time.Second: true, rebuildStallTimeout - time.Second: false} {
		var stall RebuildStall
		stall.ApplyStatus("first", &wire.NodeStatus{AwaitsSecondCopySpace: true}, 0)
		stall.ApplyStatus("second", &wire.NodeStatus{AwaitsSecondCopySpace: true}, 0)
		isFirstPermitted := stall.TakePermission("first", rebuildStallTimeout)
		stall.ApplyStatus("first", &wire.NodeStatus{IsBuildingRemoteCopy: true}, rebuildStallTimeout)
		if actual := stall.TakePermission("second", rebuildStallTimeout+delay); !isFirstPermitted || actual != expected {
			t.Errorf("delay=%s: the permissions are %t and %t, expected true and %t",
				delay, isFirstPermitted, actual, expected)
		}
	}
}
