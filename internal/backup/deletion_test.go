package backup

import (
	"bytes"
	"errors"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// createView returns a store with the same objects, for a command that runs inside an interception of s.
func (s *memoryStore) createView() *memoryStore {
	return &memoryStore{objects: s.objects, modifyTime: s.modifyTime}
}

// runBeforeOperation calls run before the operation with index. With one segment, operations are sequential.
func (s *memoryStore) runBeforeOperation(index int64, run func()) (hasRun *bool) {
	var operationCount atomic.Int64
	hasRun = new(false)
	s.intercept = func(string, string) error {
		if operationCount.Add(1) == index+1 {
			run()
			*hasRun = true
		}
		return nil
	}
	return hasRun
}

func TestDeletionOfTheParentAtEachStepOfABackup(t *testing.T) {
	for index, hasRun := int64(2), new(true); *hasRun; index++ { // The first two operations read the parent.
		store := newMemoryStore()
		target, volume := createTarget(t, store, ""), newFilledVolume(testSegmentBytes)
		parentID := volume.createBackup(t, target)
		volume.writeBlocks(5, 1)
		hasRun = store.runBeforeOperation(index, func() {
			if _, err := createTarget(t, store.createView(), "").DeleteBackup(t.Context(), parentID); err != nil {
				t.Error(err)
			}
		})
		id := volume.createBackup(t, target)
		store.intercept = nil
		requireContent(t, target, id, volume.content)
	}
}

// The deletion has already chosen the parent's layers, and removes them after the backup has ended.
func TestBackupReusesNothingOfAParentThatIsBeingDeleted(t *testing.T) {
	store := newMemoryStore()
	target, volume := createTarget(t, store, ""), newFilledVolume(testSegmentBytes)
	volume.createBackup(t, target)
	manifestName, layerName := store.listNames("records/")[0], store.listNames("layers/")[0]
	volume.writeBlocks(5, 1)
	store.runBeforeOperation(2, func() { delete(store.objects, manifestName) })
	id := volume.createBackup(t, target)
	delete(store.objects, layerName)
	requireContent(t, target, id, volume.content)
}

// A backup finishes, and so replaces its pending record with a manifest, at each step of a deletion.
func TestBackupFinishesAtEachStepOfADeletion(t *testing.T) {
	for index, hasRun := int64(0), new(true); *hasRun; index++ {
		store := newMemoryStore()
		target, volume := createTarget(t, store, ""), newFilledVolume(testSegmentBytes)
		parentID := volume.createBackup(t, target)
		volume.writeBlocks(5, 1)
		backupStore := store.createView()
		isWaiting, mayFinish, result := make(chan bool), make(chan bool), make(chan error)
		backupStore.intercept = func(operation, name string) error {
			if operation == "write" && strings.HasSuffix(name, ".manifest") {
				isWaiting <- true
				<-mayFinish
			}
			return nil
		}
		go func() { result <- volume.tryBackup(t.Context(), createTarget(t, backupStore, "")) }()
		<-isWaiting
		finishBackup := func() {
			close(mayFinish)
			if err := <-result; err != nil {
				t.Error(err)
			}
		}
		hasRun = store.runBeforeOperation(index, finishBackup)
		_, err := target.DeleteBackup(t.Context(), parentID)
		requireSuccess(t, err)
		if store.intercept = nil; !*hasRun {
			finishBackup()
		}
		requireContent(t, target, volume.lastID, volume.content)
	}
}

func TestInterruptedDeletionContinues(t *testing.T) {
	for limit, isFinished := int64(0), false; !isFinished; limit++ {
		store := newMemoryStore()
		target, volume := createTarget(t, store, ""), newFilledVolume(2*testSegmentBytes)
		id := volume.createBackup(t, target)
		var operationCount atomic.Int64
		store.intercept = func(string, string) error {
			if operationCount.Add(1) > limit {
				return errInjected
			}
			return nil
		}
		_, err := target.DeleteBackup(t.Context(), id)
		if store.intercept, isFinished = nil, err == nil; !isFinished {
			_, err = target.DeleteBackup(t.Context(), id)
		}
		if names := store.listNames(""); err != nil || len(names) > 0 {
			t.Fatalf("limit=%d: the error is %v, and the store has %q", limit, err, names)
		}
	}
}

func TestFullTargetPermitsDeletion(t *testing.T) {
	store := newMemoryStore()
	target := createTarget(t, store, "")
	id := newFilledVolume(testSegmentBytes).createBackup(t, target)
	store.intercept = func(operation, _ string) error { return map[string]error{"write": errInjected}[operation] }
	if _, err := target.DeleteBackup(t.Context(), id); err != nil || len(store.objects) > 0 {
		t.Errorf("the error is %v, and the store has %q", err, store.listNames(""))
	}
}

func TestUnreadableManifestKeepsEveryLayer(t *testing.T) {
	store := newMemoryStore()
	target, volume := createTarget(t, store, ""), newFilledVolume(testSegmentBytes)
	firstID := volume.createBackup(t, target)
	volume.writeBlocks(0, 1)
	secondID, name := volume.createBackup(t, target), store.listNames("records/")[1]
	original := store.objects[name]
	store.objects[name] = bytes.Repeat([]byte{1}, len(original))
	if summaries, err := target.ListBackups(t.Context()); len(summaries) != 1 || !errors.Is(err, ErrCorrupt) {
		t.Errorf("the listing has %d backups and the error %v, expected the intact one and ErrCorrupt",
			len(summaries), err)
	}
	if _, err := target.DeleteBackup(t.Context(), firstID); !errors.Is(err, ErrCorrupt) {
		t.Errorf("the error is %v, expected ErrCorrupt", err)
	}
	repaired := &memoryStore{objects: maps.Clone(store.objects)}
	repaired.objects[name] = original
	requireContent(t, createTarget(t, repaired, ""), secondID, volume.content)

	if _, err := target.DeleteBackup(t.Context(), secondID); err != nil || len(store.objects) > 0 {
		t.Errorf("after the deletion of the corrupt backup, the error is %v and the store has %q",
			err, store.listNames(""))
	}
}

func TestIncompleteBackupIsDeletedOnlyOnceAbandoned(t *testing.T) {
	store := newMemoryStore()
	target, volume := createTarget(t, store, ""), newFilledVolume(testSegmentBytes)
	volume.readError = errInjected
	_ = volume.tryBackup(t.Context(), target)
	if _, err := target.DeleteBackup(t.Context(), volume.getNextID()); err == nil || len(store.objects) == 0 {
		t.Fatal("a backup that may be running was deleted")
	}
	store.modifyTime = time.Now().Add(-abandonmentAge)
	if _, err := target.DeleteBackup(t.Context(), volume.getNextID()); err != nil || len(store.objects) > 0 {
		t.Errorf("the error is %v, and the store has %q", err, store.listNames(""))
	}
}
