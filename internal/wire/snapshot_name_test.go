package wire

import (
	"fmt"
	"testing"
)

func TestNameOfLongLivedSnapshotIsRememberedAfterItsRemoval(t *testing.T) {
	record := &GroupRecord{Snapshots: []*SnapshotRecord{{Name: "monthly"}, nil}}
	for index := range 3 * maxSnapshotNameCount {
		name := fmt.Sprint("hourly-", index)
		if record.HasUsedSnapshotName(name) {
			t.Fatalf("the new name %s counts as used", name)
		}
		record.Snapshots[1] = &SnapshotRecord{Name: name}
		record.RecordSnapshotNames()
	}
	record.Snapshots = nil
	record.RecordSnapshotNames()
	if isUsed, count := record.HasUsedSnapshotName("monthly"), len(record.SnapshotNameChecksums); !isUsed || count != maxSnapshotNameCount {
		t.Errorf("isUsed=%t with %d names, expected true with %d", isUsed, count, maxSnapshotNameCount)
	}
}
