package backup

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
)

// encodeChangedLayer returns the first layer of b, with a valid encoding of changed content.
func encodeChangedLayer(t *testing.T, b *openedBackup, change func(content []byte)) []byte {
	reader, err := openObject(t.Context(), b.store, b.objects[b.segments[0].Layers[0].Name], nil)
	requireSuccess(t, err)
	defer reader.Close()
	content, err := io.ReadAll(reader)
	requireSuccess(t, err)
	change(content)
	var encoded bytes.Buffer
	requireSuccess(t, encodeObject(&encoded, nil, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	}))
	return encoded.Bytes()
}

func TestExtractionContinuesAfterEachWrite(t *testing.T) {
	target, volume := createTarget(t, newMemoryStore(), ""), newFilledVolume(3*testSegmentBytes-512)
	volume.createBackup(t, target)
	for block := int64(1); block < volume.countBlocks(); block += 20 {
		volume.writeBlocks(block, 2)
		volume.trimBlocks(block+3, 1)
	}
	id := volume.createBackup(t, target)
	for limit, isFinished := 1, false; !isFinished; limit++ {
		interrupted := &memoryImage{content: make([]byte, len(volume.content)), maxWriteCount: limit}
		isFinished = interrupted.extractBackup(t.Context(), target, id) == nil
		interrupted.mutex.Lock()
		resumed := &memoryImage{content: bytes.Clone(interrupted.content)}
		interrupted.mutex.Unlock()
		requireSuccess(t, resumed.extractBackup(t.Context(), target, id))
		if !bytes.Equal(resumed.content, volume.content) {
			t.Fatalf("the image differs after an interruption at write %d", limit)
		}
		if isFinished && resumed.writeCount != 3 {
			t.Errorf("a complete image got %d writes, expected one marker for each of 3 segments", resumed.writeCount)
		}
	}
}

// Whatever a corrupt layer has written, the extraction after its repair gives the right image.
func TestExtractionContinuesAfterTheRepairOfALayer(t *testing.T) {
	store := newMemoryStore()
	target, volume := createTarget(t, store, ""), newMemoryVolume(8<<20)
	volume.segmentBytes = 8 << 20
	volume.writeBlocks(5, 2000)
	id := volume.createBackup(t, target)
	b, err := target.openBackup(t.Context(), id)
	requireSuccess(t, err)
	name, distanceOffset := store.listNames("layers/")[0], len(formatLayerHeader(b.segments[0].Layers[0].Name))+2
	original := store.objects[name]
	for description, change := range map[string]func([]byte){
		"table": func(content []byte) { content[distanceOffset]-- },
		"data":  func(content []byte) { content[2*blockBytes]++ },
	} {
		store.objects[name] = encodeChangedLayer(t, b, change)
		damaged := &memoryImage{content: make([]byte, len(volume.content))}
		if err := b.extractVolume(t.Context(), &b.Volumes[0], damaged); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("%s: the error is %v, expected ErrCorrupt", description, err)
		}
		store.objects[name] = original
		damaged.mutex.Lock()
		resumed := &memoryImage{content: bytes.Clone(damaged.content)}
		damaged.mutex.Unlock()
		requireSuccess(t, resumed.extractBackup(t.Context(), target, id))
		if !bytes.Equal(resumed.content, volume.content) {
			t.Errorf("%s: the image differs", description)
		}
	}
}

func TestExportPublishesOnlyACompleteImageAndOverwritesNothing(t *testing.T) {
	store, path := newMemoryStore(), filepath.Join(t.TempDir(), "db.raw")
	target, volume := createTarget(t, store, ""), newFilledVolume(3*testSegmentBytes+512)
	id, failingName := volume.createBackup(t, target), store.listNames("layers/")[1]
	store.intercept = func(_, name string) error { return map[string]error{failingName: errInjected}[name] }
	_, err := target.ExportVolume(t.Context(), id, "", path)
	if _, statError := os.Stat(path); !errors.Is(err, errInjected) || statError == nil {
		t.Fatalf("the error is %v, and that of the image %v", err, statError)
	}
	store.intercept = nil
	_, err = target.ExportVolume(t.Context(), id, "db", path)
	requireSuccess(t, err)
	if _, err := target.ExportVolume(t.Context(), id, "db", path); err == nil {
		t.Error("an export has overwritten a file")
	}
	content, err := os.ReadFile(path)
	requireSuccess(t, err)
	if entries, _ := os.ReadDir(filepath.Dir(path)); len(entries) != 1 || !bytes.Equal(content, volume.content) {
		t.Errorf("the image differs, or has other files beside it: %v", entries)
	}
}
