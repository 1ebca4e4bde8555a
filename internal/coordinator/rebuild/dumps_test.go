package rebuild

import (
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/wire"
)

func newTestDump(deletedGroupIDs []uint64, replicas ...*wire.ReplicaMetadata) Dump {
	return Dump{DumpResult: &wire.DumpResult{Node: &wire.NodeMetadata{DeletedGroupIds: deletedGroupIDs}, Replicas: replicas}}
}

func TestTombstoneIsVoidIfItsNodeHasAdoptedTheGroupAgain(t *testing.T) {
	dumps := []Dump{
		newTestDump([]uint64{1, 2}, &wire.ReplicaMetadata{Record: createTestRecord(1, 1, 1, "restored", 1)}),
		newTestDump([]uint64{1}, &wire.ReplicaMetadata{Record: createTestRecord(2, 1, 1, "deleted", 1)}),
	}
	if actual := listTombstones(dumps); !slices.Equal(actual, []uint64{2}) {
		t.Errorf("the deleted groups are %v, expected [2]", actual)
	}
}

func TestUnlistedGroupDoesNotTakeTheNameOfALiveGroup(t *testing.T) {
	live := &wire.ReplicaMetadata{Record: createTestRecord(1, 1, 1, "new-data", 1)}
	unlisted := &wire.ReplicaMetadata{UnlistedRecord: createTestRecord(2, 1, 1, "old-data", 1)}
	live.Record.Name, unlisted.UnlistedRecord.Name = "orders", "orders"
	if warnings := relistGroups([]Dump{newTestDump(nil, live, unlisted)}); len(warnings) != 1 || unlisted.Record != nil {
		t.Errorf("the unlisted group has the record %v and the warnings %v, expected no record and one warning", unlisted.Record, warnings)
	}
}

func TestRebuildKeepsTheStoreThatOnlyAReportNames(t *testing.T) {
	record := createTestRecord(1, 2, 2, "db", 2)
	record.Reports = []*wire.FailoverReport{{OldOwner: &wire.Member{Node: "absent", StoreId: 7}, IsLossPossible: true}}
	plan := Plan{nodes: map[string]*wire.NodeRecord{"absent": {}}, groups: []*rebuiltGroup{{record: record}}}
	if plan.inferIdentities(nil); plan.nodes["absent"].StoreId != 7 {
		t.Errorf("the old owner has the store ID %d, expected 7", plan.nodes["absent"].StoreId)
	}
}

func TestGroupThatMissedARebuildStaysWholeIfItsNameIsTaken(t *testing.T) {
	omitted := createTestRecord(1, 1, 1, "data", 1)
	omitted.Volumes = append(omitted.Volumes, &wire.VolumeRecord{Id: 2, Name: "wal"})
	dumps := []Dump{
		newTestDump(nil, &wire.ReplicaMetadata{Record: omitted}),
		newTestDump(nil, &wire.ReplicaMetadata{Record: createTestRecord(2, 1, 1, "data", 1)}),
	}
	dumps[1].Node.QuorumGeneration = 1
	dumps[0].Status, dumps[1].Status = &wire.NodeStatus{}, &wire.NodeStatus{}
	warnings := relistGroups(dumps)
	if groups := selectNewestRecords(dumps); len(warnings) != 1 || len(groups) != 1 || groups[0].record.Id != 2 {
		t.Errorf("the rebuild has %d groups and the warnings %v, expected only group 2 and one warning", len(groups), warnings)
	}
}

func createTestRecord(id, epoch, version uint64, volumeName string, generation uint64) *wire.GroupRecord {
	return &wire.GroupRecord{
		Id: id, Epoch: epoch, Version: version, Owner: &wire.Member{Node: "owner", Region: "east", StoreId: 1},
		Volumes: []*wire.VolumeRecord{{Id: 1, Name: volumeName, Generation: generation}},
	}
}
