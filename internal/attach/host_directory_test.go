package attach

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

// saveRecords wrote the fixture. That of a released version is never changed.
func TestStateFileOfEachVersionLoadsWhole(t *testing.T) {
	for directory, id := range map[string]uint64{"format-1": client.UnknownAttachmentID, "format-2": 1<<63 + 1<<32} {
		expected := []record{
			{Target: Target{Name: "db", Address: "/run/epochvol/db.sock"}, Host: "host-1", AttachmentID: id, EndedGeneration: 2},
			{Target: Target{Name: "db+nightly", Address: "127.0.0.1:10809", SnapshotID: 1<<63 + 1}},
			{Target: Target{Name: "wal", Address: "unix:wal.sock"}, IsShared: true, AttachmentID: id, Failure: "taken over"},
		}
		if actual, err := loadRecords(filepath.Join("testdata", directory)); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("%s: records=%+v err=%v, expected %+v", directory, actual, err, expected)
		}
	}
}

func TestStateFileOfALaterVersionIsRefused(t *testing.T) {
	directory := t.TempDir()
	nbdtest.RequireSuccess(t, os.WriteFile(filepath.Join(directory, stateFileName), []byte(`{"version": 99}`), 0o600))
	if _, err := loadRecords(directory); err == nil || !strings.Contains(err.Error(), "version is 99") {
		t.Errorf("the error is %v, expected one that names version 99", err)
	}
}
