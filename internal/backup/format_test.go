package backup

import (
	"errors"
	"flag"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/epochvol/epochvol/internal/backup/objectstore"
)

var writesFixture = flag.Bool("write-fixture", false, "create the fixture of the present format version")

// listFixtureChanges returns the changes before each backup of the fixture.
func listFixtureChanges(v *memoryVolume) []func() {
	return []func(){
		func() { v.writeBlocks(1, 3); v.writeBlocks(63, 2); v.writeBlocks(128, 1) },
		func() { v.trimBlocks(2, 1); v.writeBlocks(7, 1); v.growVolume(testSegmentBytes); v.writeBlocks(192, 1) },
	}
}

// The fixture of a released version is never written again.
func TestFixtureOfVersion1Restores(t *testing.T) {
	for _, keyName := range []string{"", "key"} {
		directory, err := filepath.Abs(filepath.Join("testdata", "format-1"))
		requireSuccess(t, err)
		keyFile, storeName := "", "plain"
		if keyName != "" {
			keyFile, storeName = filepath.Join(directory, keyName), "encrypted"
		}
		if *writesFixture && keyName != "" {
			requireSuccess(t, CreateKeyFile(keyFile))
		}
		store, err := objectstore.OpenStore("file://"+filepath.Join(directory, storeName), objectstore.Options{})
		requireSuccess(t, err)
		target, volume := createTarget(t, store, keyFile), newMemoryVolume(2*testSegmentBytes+512)
		if *writesFixture {
			requireSuccess(t, os.MkdirAll(filepath.Join(directory, storeName), 0o755))
		}
		parentID := ""
		for _, change := range listFixtureChanges(volume) {
			change()
			expected := volume.describeNextBackup()
			if *writesFixture {
				volume.createBackup(t, target)
			} else {
				volume.backupCount++
			}
			requireContent(t, target, expected.ID, volume.content)
			actual, err := target.VerifyBackup(t.Context(), expected.ID)
			requireSuccess(t, err)
			expected.FormatVersion, expected.ParentID, expected.IsEncrypted = 1, parentID, keyName != ""
			expected.StoredBytes, expected.AddedBytes = actual.StoredBytes, actual.AddedBytes
			if !reflect.DeepEqual(*actual, expected) || actual.AddedBytes == 0 || actual.StoredBytes == 0 {
				t.Errorf("the summary is %+v, expected %+v", *actual, expected)
			}
			parentID = expected.ID
		}
	}
}

func TestLaterFormatIsRefused(t *testing.T) {
	target, id := createTarget(t, newMemoryStore(), ""), newMemoryVolume(0).getNextID()
	later := map[string]any{"format_version": formatVersion + 1, "volumes": "another type"}
	requireSuccess(t, target.createChain(testGroupPath, nil).writeRecord(t.Context(), id, kindManifest, later))
	if _, err := target.VerifyBackup(t.Context(), id); !errors.Is(err, errLaterFormat) {
		t.Errorf("the error is %v, expected errLaterFormat", err)
	}
}
