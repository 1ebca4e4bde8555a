package replication

import (
	"testing"

	"github.com/epochvol/epochvol/internal/wire"
)

func TestTombstonesStayUntilEveryNodeHasAppliedThem(t *testing.T) {
	const deletedCount = 3 * maxTombstoneCount
	n := startSharedNode(t)
	n.revision = 1
	countTombstonesAfter := func(assignment *wire.Assignment) (count int) {
		assignment.BaseRevision, assignment.Revision = n.revision, n.revision+1
		if err := n.applyAssignment(assignment, wire.FormatVersion); err != nil {
			t.Fatal(err)
		}
		n.HandleRequest(&wire.NodeRequest{
			FormatVersion: wire.FormatVersion, NodeName: n.options.NodeName, Kind: &wire.NodeRequest_Dump{Dump: &wire.DumpRequest{}},
		}, func(response *wire.NodeResponse) { count = len(response.Dump.Node.DeletedGroupIds) })
		return count
	}
	deletion := &wire.Assignment{}
	for id := range uint64(deletedCount) {
		deletion.DeletedGroupIds = append(deletion.DeletedGroupIds, id+1)
	}
	if count := countTombstonesAfter(deletion); count != deletedCount {
		t.Errorf("the dump has %d tombstones, expected %d", count, deletedCount)
	}
	if count := countTombstonesAfter(&wire.Assignment{AreDeletionsApplied: true}); count != maxTombstoneCount {
		t.Errorf("the dump has %d applied tombstones, expected %d", count, maxTombstoneCount)
	}
}
