package rebuild

import (
	"testing"

	"github.com/epochvol/epochvol/internal/wire"
)

func TestRebuildInfersTheLatestStoreThatReportsName(t *testing.T) {
	replaced, latest := &wire.Member{Node: "absent", StoreId: 6}, &wire.Member{Node: "absent", StoreId: 7}
	other := &wire.Member{Node: "other", StoreId: 1}
	for name, reports := range map[string][2]*wire.FailoverReport{
		"an open report": {
			{OldOwner: replaced, IsComplete: true, DetectedUnixNanoseconds: 2},
			{OldOwner: latest, DetectedUnixNanoseconds: 1}, // The controller's clock was behind.
		},
		"a later report": {
			{OldOwner: replaced, IsComplete: true, DetectedUnixNanoseconds: 1},
			{OldOwner: other, ArchiveBackup: latest, IsComplete: true, DetectedUnixNanoseconds: 2},
		},
	} {
		plan := Plan{nodes: map[string]*wire.NodeRecord{"absent": {}}}
		for index, report := range reports {
			record := createTestRecord(uint64(index+1), 2, 2, "db", 2)
			record.Reports = []*wire.FailoverReport{report}
			plan.groups = append(plan.groups, &rebuiltGroup{record: record})
		}
		if plan.inferIdentities(nil); plan.nodes["absent"].StoreId != latest.StoreId {
			t.Errorf("%s: the store ID is %d, expected %d", name, plan.nodes["absent"].StoreId, latest.StoreId)
		}
	}
}

// A forced rebuild has continued epoch 1 on one node, while the others have epoch 2.
func TestRebuildExceedsTheCountersOfEveryRecord(t *testing.T) {
	forced := createTestRecord(1, 1, 1020, "db", 1)
	forced.MinNextEpoch, forced.LastSnapshotId, forced.LastVolumeId = 1001, 1005, 130
	later := &wire.ReplicaMetadata{Record: createTestRecord(1, 2, 5, "db", 2)}
	dumps := []Dump{newTestDump(nil, &wire.ReplicaMetadata{Record: forced}), newTestDump(nil, later)}
	for index := range dumps {
		dumps[index].Status = &wire.NodeStatus{}
	}
	record := deriveRecords(nil, dumps, 0).groups[0].record
	if record.Epoch != 2 || record.Version <= forced.Version || record.MinNextEpoch < forced.MinNextEpoch+CounterMargin ||
		record.LastSnapshotId < forced.LastSnapshotId || record.LastVolumeId < forced.LastVolumeId {
		t.Errorf("the rebuilt record is {%v}, expected epoch 2 with counters above those of {%v}", record, forced)
	}
}

// The first rebuild has given an epoch to an owner that the second one does not read. Only a node without the group has joined it.
func TestRebuildExceedsTheCountersOfAQuorumThatNoHolderHasJoined(t *testing.T) {
	dumps := []Dump{newTestDump(nil, &wire.ReplicaMetadata{Record: createTestRecord(1, 1, 5, "db", 1)}), newTestDump(nil)}
	for index := range dumps {
		dumps[index].Status, dumps[index].Node.QuorumGeneration = &wire.NodeStatus{}, uint64(index)
	}
	record := deriveRecords(nil, dumps, 0).groups[0].record
	if record.MinNextEpoch < 1+2*CounterMargin || record.Version < 5+2*CounterMargin {
		t.Errorf("the rebuilt record is {%v}, expected counters above the first rebuild's by %d", record, CounterMargin)
	}
}
