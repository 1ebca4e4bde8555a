package attach

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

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

func TestJournalFileLoadsWhole(t *testing.T) {
	write := client.LostWrite{Sequence: 1<<53 + 1, Epoch: 3, Offset: 1 << 40, Length: 512, Time: time.Unix(1e9, 1).UTC()}
	discarded := client.LostWrite{Sequence: 7, Epoch: 2, Offset: 4096, Length: 1, Time: time.Unix(1e9, 0).UTC()}
	expected := []client.SavedJournal{{
		Volume: "db", VolumeID: "1.2", Generation: 2, Epoch: 3, ClientID: 1<<63 + 1, Writes: []client.LostWrite{write}, NewestDiscarded: discarded,
	}}
	var actual []client.SavedJournal
	if _, err := loadJSON(filepath.Join("testdata/format-2", journalFileName), &actual); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("journals=%+v err=%v, expected %+v", actual, err, expected)
	}
}

func TestStateFileWithDeviceLoadsWhole(t *testing.T) {
	expected := []record{{Target: Target{Name: "db", IsDevice: true}, AttachmentID: 1<<63 + 1<<32, DeviceID: 1<<63 + 2}}
	if actual, err := loadRecords("testdata/format-3"); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("records=%+v err=%v, expected %+v", actual, err, expected)
	}
}
