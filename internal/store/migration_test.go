package store

import (
	"archive/zip"
	"errors"
	"io/fs"
	"math/rand/v2"
	"testing"

	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/vfs"
)

// loadFixtureStore returns the files of a killed store, and its writer's description of it.
func loadFixtureStore(t *testing.T, version int) (filesystem *vfs.Memory, description string) {
	archive, err := zip.OpenReader(getFixturePath(version))
	requireNoError(t, err)
	defer archive.Close()
	filesystem = vfs.NewMemory()
	for _, listed := range archive.File {
		data, err := fs.ReadFile(archive, listed.Name)
		requireNoError(t, err)
		if listed.Name == "description" {
			description = string(data)
			continue
		}
		file, err := filesystem.OpenFile(testDirectory + "/" + listed.Name)
		requireNoError(t, err)
		buffer := vfs.AllocateBuffer(len(data))
		copy(buffer, data)
		requireNoError(t, errors.Join(file.WriteRange(0, buffer), file.SyncData(), file.Close()))
	}
	requireNoError(t, filesystem.SyncDirectory(testDirectory))
	return filesystem, description
}

func countLegacyTrees(s *Store) (count uint64) {
	for _, listed := range s.index.ListTrees() {
		count += codec.ConvertToInteger(listed.GetSummary().IsStale)
	}
	return count
}

// The capacity is 1.5 times the live data, so it has no room for a second copy.
func TestMigrationSurvivesPowerLossAtEveryOperation(t *testing.T) {
	t.Parallel()
	original, expected := loadFixtureStore(t, 1)
	for name, options := range map[string]Options{
		"default":     {},
		"small steps": {IndexMemoryBytes: 8 << 10, CheckpointIntervalBytes: 32 << 10, LeafVersionCount: 16},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options.Directory, options.CapacityBytes = testDirectory, 24<<20
			requireDescription := func(s *Store) {
				if actual := describeStore(t, s); actual != expected {
					t.Fatalf("the store has:\n%s\nexpected:\n%s", actual, expected)
				}
				checkAccounting(t, s)
			}
			migrateStore := func(filesystem *vfs.Memory) (legacyTreeCount uint64) {
				options.Filesystem = filesystem
				s := openStore(t, options)
				legacyTreeCount = countLegacyTrees(s)
				requireDescription(s)
				settleStore(t, s)
				s = reopenStore(t, s)
				requireDescription(s)
				if countLegacyTrees(s) > 0 || len(s.index.ListDeletedTrees()) > 0 {
					t.Fatalf("%d trees keep format version 1, or the deleted tree remains", countLegacyTrees(s))
				}
				return legacyTreeCount
			}
			var crashes []*vfs.Memory
			filesystem := original.Clone()
			filesystem.SetFaultInjector(func(o vfs.Operation) error {
				if o.Kind != vfs.OperationRead && o.Kind != vfs.OperationOpen {
					crashes = append(crashes, filesystem.CloneAfterCrash(o.Index, []int{0, 50, 100}[len(crashes)%3]))
				}
				return nil
			})
			if migrateStore(filesystem) == 0 {
				t.Fatal("OpenStore converted the whole index, expected it to leave that to RunIndexStep")
			}
			for crashIndex := 0; crashIndex < len(crashes); crashIndex += int(getWorkloadDivisor()) {
				migrateStore(crashes[crashIndex])
			}
			t.Logf("crashCount=%d", len(crashes))
		})
	}
}

// One store is migrated before the writes, and the other between them, with a power loss after each step.
func TestWritesDuringMigrationMatchAMigratedStore(t *testing.T) {
	original, _ := loadFixtureStore(t, 1)
	var descriptions [2]string
	for storeIndex := range descriptions {
		filesystem, random := original.Clone(), rand.New(rand.NewPCG(1, 1))
		options := Options{Filesystem: filesystem, Directory: testDirectory, CapacityBytes: 32 << 20, LeafVersionCount: 8}
		s := openStore(t, options)
		if storeIndex == 0 {
			settleStore(t, s)
		}
		for range 6 {
			for range 80 {
				group := GroupID(max(random.IntN(8), 4) - 3)
				kind := []RecordKind{KindWrite, KindWrite, KindZero}[random.IntN(3)]
				s.SetHorizon(group, appendRecord(s, group, kind, random.Uint64N(150), 1+random.Uint64N(3)).Sequence)
			}
			commitStore(t, s)
			_, err := s.RunIndexStep()
			requireNoError(t, errors.Join(err, s.runMaintenance(s.writeCheckpoint)))
			filesystem = filesystem.CloneAfterCrash(1, 50)
			options.Filesystem = filesystem
			s = openStore(t, options)
			checkAccounting(t, s)
		}
		descriptions[storeIndex] = describeStore(t, s)
	}
	if descriptions[0] != descriptions[1] {
		t.Fatalf("the store has:\n%s\nexpected:\n%s", descriptions[1], descriptions[0])
	}
}
