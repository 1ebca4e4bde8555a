package coordinator

import (
	"testing"

	"github.com/epochvol/epochvol/internal/wire"
)

func TestAssignmentThatRaisesFormatSettlesEarlierDeletions(t *testing.T) {
	t.Parallel()
	m := newFleetModel(t, 1)
	m.createGroup("", "orders")
	c := m.coordinator
	n := c.nodeList[0]
	for _, test := range []struct {
		hasEarlierFormat, isOfOtherQuorum, keepsUnlistedGroups bool
		existingCount                                          int
		formatVersion                                          uint32
	}{
		{keepsUnlistedGroups: true},
		{formatVersion: 3, keepsUnlistedGroups: true},
		{hasEarlierFormat: true, existingCount: 1},
		{hasEarlierFormat: true, isOfOtherQuorum: true, keepsUnlistedGroups: true, existingCount: 1},
	} {
		n.status = &wire.NodeStatus{ProcessId: n.record.ProcessId, QuorumId: c.cluster.QuorumId, HasEarlierFormat: test.hasEarlierFormat}
		n.status.FormatVersion, n.status.MaxFormatVersion = test.formatVersion, wire.FormatVersion
		if test.isOfOtherQuorum {
			n.status.QuorumId++
		}
		actual := c.createAssignment(n)
		if actual.KeepsUnlistedGroups != test.keepsUnlistedGroups || len(actual.ExistingGroupIds) != test.existingCount {
			t.Errorf("keepsUnlistedGroups=%t existingGroupIDs=%v, expected %+v", actual.KeepsUnlistedGroups, actual.ExistingGroupIds, test)
		}
	}
}
