package backup

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

var errInjected = errors.New("injected failure")

func createKeyFile(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "key")
	requireSuccess(t, CreateKeyFile(path))
	return path
}

func TestChainOf200BackupsRestoresAtEveryKeptPoint(t *testing.T) {
	t.Parallel()
	random, store := rand.New(rand.NewPCG(0, 0)), newMemoryStore()
	target, volume := createTarget(t, store, ""), newFilledVolume(2<<20+512)
	volume.segmentBytes = 1 << 20
	kept, hasMerged := map[string][]byte{}, false
	for index := range 200 {
		volume.writeBlocks(random.Int64N(256), 1) // The first segment reaches the limit of layers.
		volume.trimBlocks(random.Int64N(256), random.Int64N(2))
		switch start, count := 256+random.Int64N(volume.countBlocks()-256), random.Int64N(200); random.IntN(10) {
		case 0, 1:
			volume.trimBlocks(start, count)
		case 2:
			volume.growVolume(512 * random.Int64N(200))
		case 3:
			clear(volume.changeBlocks(start, count, true))
		case 4, 5, 6:
			volume.writeBlocks(start, count)
		}
		id := volume.createBackup(t, target)
		kept[id] = bytes.Clone(volume.content)
		b, err := target.openBackup(t.Context(), id)
		requireSuccess(t, err)
		for _, s := range b.segments {
			hasMerged = hasMerged || s.Layers[len(s.Layers)-1].MergeCount > 0
			if len(s.Layers) > maxLayerCount {
				t.Fatalf("segment %d has %d layers", s.Index, len(s.Layers))
			}
		}
		// The newest backup is the parent of the next, which is full without it.
		if ids := slices.Sorted(maps.Keys(kept)); len(ids) > 12 || index == 170 {
			deletedID := ids[random.IntN(len(ids)-1)]
			if index == 170 {
				deletedID = id
			}
			requireContent(t, target, deletedID, kept[deletedID])
			_, err := target.DeleteBackup(t.Context(), deletedID)
			requireSuccess(t, err)
			delete(kept, deletedID)
		}
	}
	if !hasMerged {
		t.Error("no backup has merged layers")
	}
	for _, id := range slices.Sorted(maps.Keys(kept)) {
		requireContent(t, target, id, kept[id])
		_, err := target.DeleteBackup(t.Context(), id)
		requireSuccess(t, err)
	}
	if names := store.listNames(""); len(names) > 0 {
		t.Errorf("the deletion of all backups has left %q", names)
	}
}

func TestUnchangedAndTrimmedRangesUploadNoData(t *testing.T) {
	target, volume := createTarget(t, newMemoryStore(), ""), newFilledVolume(4*testSegmentBytes)
	volume.createBackup(t, target)
	for name, change := range map[string]func(){
		"nothing": func() {},
		"trim":    func() { volume.trimBlocks(50, 90) },
		"resize":  func() { volume.growVolume(100 * testSegmentBytes) },
	} {
		change()
		target.Progress.TransferredBytes.Store(0)
		id := volume.createBackup(t, target)
		if readBytes := target.Progress.TransferredBytes.Load(); readBytes > 0 {
			t.Errorf("%s: the backup has read %d bytes, expected 0", name, readBytes)
		}
		requireContent(t, target, id, volume.content)
	}
}

func TestVolumeThatOutgrowsItsSegmentsIsDividedAnew(t *testing.T) {
	target, volume := createTarget(t, newMemoryStore(), ""), newFilledVolume(3*blockBytes)
	volume.segmentBytes = blockBytes
	volume.createBackup(t, target)
	volume.growVolume(maxSegmentCount * blockBytes)
	volume.segmentBytes = 0
	summary, err := target.VerifyBackup(t.Context(), volume.createBackup(t, target))
	requireSuccess(t, err)
	if segmentBytes := summary.Volumes[0].SegmentBytes; segmentBytes != minSegmentBytes {
		t.Errorf("segment_bytes is %d, expected %d", segmentBytes, minSegmentBytes)
	}
	requireContent(t, target, summary.ID, volume.content)
}

// Each attempt fails at a later operation of the store, as does every operation after it.
func TestInterruptedBackupContinuesAndHarmsNoEarlierOne(t *testing.T) {
	store := newMemoryStore()
	target, volume := createTarget(t, store, ""), newMemoryVolume(12<<20)
	volume.segmentBytes = 1 << 20
	volume.writeBlocks(0, 300)
	firstID, firstContent := volume.createBackup(t, target), bytes.Clone(volume.content)
	volume.writeBlocks(100, volume.countBlocks())
	for limit := int64(0); volume.lastID == firstID; limit++ {
		var operationCount atomic.Int64
		store.intercept = func(operation, name string) error {
			isReceiptRead := operation == "read" && strings.HasSuffix(name, receiptSuffix)
			if !isReceiptRead && operationCount.Add(1) > limit {
				return errInjected
			}
			return nil
		}
		target.Progress.TransferredBytes.Store(0)
		err := volume.tryBackup(t.Context(), target)
		store.intercept = nil
		requireContent(t, target, firstID, firstContent)
		summaries, listError := target.ListBackups(t.Context())
		requireSuccess(t, listError)
		if err != nil && (!errors.Is(err, errInjected) || len(summaries) != 1) {
			t.Fatalf("limit=%d: the error is %v, and %d backups are listed", limit, err, len(summaries))
		}
	}
	if readBytes := target.Progress.TransferredBytes.Load(); readBytes > 6<<20 {
		t.Errorf("the last attempt has read %d bytes, expected at most half of the volume", readBytes)
	}
	requireContent(t, target, volume.lastID, volume.content)
}

func TestReadErrorFailsTheBackup(t *testing.T) {
	store, volume := newMemoryStore(), newFilledVolume(testSegmentBytes)
	volume.readError = errInjected
	if err := volume.tryBackup(t.Context(), createTarget(t, store, "")); !errors.Is(err, errInjected) {
		t.Errorf("the error is %v, expected that of the read", err)
	}
	if names := store.listNames(""); len(names) != 1 || !strings.HasSuffix(names[0], ".pending") {
		t.Errorf("the store has %q, expected only the pending record", names)
	}
}

func TestEachDamagedObjectFailsVerification(t *testing.T) {
	for _, keyFile := range []string{"", createKeyFile(t)} {
		store := newMemoryStore()
		target, volume := createTarget(t, store, keyFile), newFilledVolume(2*testSegmentBytes)
		firstID := volume.createBackup(t, target)
		volume.writeBlocks(3, 2)
		volume.trimBlocks(70, 2)
		id := volume.createBackup(t, target)
		names := slices.DeleteFunc(store.listNames(""), func(name string) bool {
			return strings.HasSuffix(name, firstID+".manifest")
		})
		for index, name := range names {
			original := store.objects[name]
			damaged := [][]byte{nil, original[:len(original)-1], append(bytes.Clone(original), 1),
				store.objects[names[(index+1)%len(names)]]}
			for _, offset := range []int{0, 12, 40, len(original) / 2, len(original) - 1} {
				damaged = append(damaged, bytes.Clone(original))
				damaged[len(damaged)-1][offset] ^= 0x10
			}
			for damageIndex, data := range damaged {
				expected := ErrCorrupt
				if store.objects[name] = data; data == nil {
					delete(store.objects, name)
					expected = ErrNotFound
				}
				if _, err := target.VerifyBackup(t.Context(), id); !errors.Is(err, expected) {
					t.Errorf("damage %d of %s: the error is %v, expected %v", damageIndex, name, err, expected)
				}
			}
			store.objects[name] = original
		}
		requireContent(t, target, id, volume.content)
	}
}

// The replacement has the same name, table, size and a valid zstd checksum.
func TestLayerWithOtherDataFailsVerification(t *testing.T) {
	store := newMemoryStore()
	target, volume := createTarget(t, store, ""), newFilledVolume(testSegmentBytes)
	id := volume.createBackup(t, target)
	b, err := target.openBackup(t.Context(), id)
	requireSuccess(t, err)
	store.objects[store.listNames("layers/")[0]] = encodeChangedLayer(t, b, func(content []byte) {
		content[len(content)-1]++
	})
	_, err = target.VerifyBackup(t.Context(), id)
	if !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "SHA-256") {
		t.Errorf("the error is %v, expected a wrong SHA-256", err)
	}
}

func TestBackupReplacesTheSegmentOfAMissingLayer(t *testing.T) {
	store := newMemoryStore()
	target, volume := createTarget(t, store, ""), newFilledVolume(4*testSegmentBytes)
	volume.createBackup(t, target)
	delete(store.objects, store.listNames("layers/")[1])
	var notice string
	target.ReportNotice = func(format string, arguments ...any) { notice = fmt.Sprintf(format, arguments...) }
	requireContent(t, target, volume.createBackup(t, target), volume.content)
	if !strings.Contains(notice, "is missing") {
		t.Errorf("the notice is %q, expected the missing object", notice)
	}
}

func TestManifestIsNotWrittenWithoutItsLayers(t *testing.T) {
	store := newMemoryStore()
	target, volume := createTarget(t, store, ""), newFilledVolume(testSegmentBytes)
	volume.createBackup(t, target)
	inherited := store.listNames("layers/")[0]
	volume.writeBlocks(0, 1)
	store.intercept = func(operation, name string) error {
		if operation == "write" && strings.HasPrefix(name, "layers/") {
			delete(store.objects, inherited)
		}
		return nil
	}
	if err := volume.tryBackup(t.Context(), target); !errors.Is(err, ErrNotFound) {
		t.Errorf("the error is %v, expected the missing layer", err)
	}
}

func TestKeysSelectAndHideBackups(t *testing.T) {
	store, oldFile, newFile := newMemoryStore(), createKeyFile(t), createKeyFile(t)
	volume := newFilledVolume(testSegmentBytes)
	oldID := volume.createBackup(t, createTarget(t, store, oldFile))
	for name, data := range store.objects {
		if bytes.Contains(data, volume.content[:32]) || !bytes.HasPrefix(data, []byte("age-encryption.org/v1")) {
			t.Errorf("object %s is not encrypted", name)
		}
	}
	for _, keyFile := range []string{"", newFile} {
		target := createTarget(t, store, keyFile)
		_, listError := target.ListBackups(t.Context())
		_, verifyError := target.VerifyBackup(t.Context(), oldID)
		_, deleteError := target.DeleteBackup(t.Context(), oldID)
		for _, err := range []error{listError, verifyError, deleteError} {
			if !errors.Is(err, ErrWrongKey) {
				t.Errorf("keyFile=%q: the error is %v, expected ErrWrongKey", keyFile, err)
			}
		}
	}
	// An editor has saved this file with a byte order mark, carriage returns and trailing spaces.
	content := "\ufeff# New key first.\r\n"
	for _, path := range []string{newFile, oldFile} {
		line, err := os.ReadFile(path)
		requireSuccess(t, err)
		content += strings.TrimSpace(string(line)) + " \r\n\r\n"
	}
	bothFile := filepath.Join(t.TempDir(), "keys")
	requireSuccess(t, os.WriteFile(bothFile, []byte(content), 0o600))
	newID := volume.createBackup(t, createTarget(t, store, bothFile))
	requireContent(t, createTarget(t, store, newFile), newID, volume.content)
	_, err := createTarget(t, store, newFile).DeleteBackup(t.Context(), newID)
	requireSuccess(t, err)
	requireContent(t, createTarget(t, store, bothFile), oldID, volume.content)
	if err := CreateKeyFile(oldFile); !errors.Is(err, os.ErrExist) {
		t.Errorf("the error is %v, expected a refusal to overwrite a key", err)
	}
}
