package csi

import (
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

func TestSnapshotHandleOutlastsAChangeOfTheID(t *testing.T) {
	expected := formatSnapshotHandle(&epochvolv1.Snapshot{Volume: "db", Id: 7})
	if actual := formatSnapshotHandle(&epochvolv1.Snapshot{Volume: "db", Id: 9, OriginalId: 7}); actual != expected {
		t.Errorf("the handle is %q, expected %q", actual, expected)
	}
}
