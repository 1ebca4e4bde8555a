package attach

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

// getWrittenBytes returns what this process has passed to write(2).
func getWrittenBytes(t *testing.T) (writtenBytes int64) {
	content, err := os.ReadFile("/proc/self/io")
	nbdtest.RequireSuccess(t, err)
	_, counters, _ := strings.Cut(string(content), "wchar:")
	_, err = fmt.Sscan(counters, &writtenBytes)
	nbdtest.RequireSuccess(t, err)
	return writtenBytes
}

func TestConcurrentChangesShareOneWriteOfTheState(t *testing.T) {
	const entryCount = 500
	host := &Host{directory: t.TempDir(), entries: map[string]*entry{}}
	for index := range entryCount {
		host.entries[fmt.Sprint("db-", index)] = &entry{}
	}
	initialBytes := getWrittenBytes(t)
	host.saveMutex.Lock() // A write is in progress.
	var savers sync.WaitGroup
	for range entryCount {
		savers.Go(func() {
			if err := host.saveState(); err != nil {
				t.Error(err)
			}
		})
	}
	nbdtest.WaitUntil(t, "every change waits", func() bool { return host.changeCount.Load() == entryCount })
	host.saveMutex.Unlock()
	savers.Wait()
	info, err := os.Stat(filepath.Join(host.directory, stateFileName))
	nbdtest.RequireSuccess(t, err)
	if writeCount := (getWrittenBytes(t) - initialBytes) / info.Size(); writeCount > 1 {
		t.Errorf("the state was written %d times, expected once", writeCount)
	}
}

func TestRemovalOfAttachingEntryRequiresForce(t *testing.T) {
	waiting := &entry{record: record{Target: Target{Name: "db+nightly"}}, done: make(chan struct{})}
	waiting.cancel = func(error) { close(waiting.done) }
	host := &Host{directory: t.TempDir(), entries: map[string]*entry{waiting.Name: waiting}, reservedNames: map[string]struct{}{}}
	_, err := host.removeAttachment(t.Context(), RemoveRequest{Name: waiting.Name})
	if err == nil || !strings.Contains(err.Error(), "--force") {
		t.Fatalf("the removal returned %v, expected an error that names --force", err)
	}
	_, err = host.removeAttachment(t.Context(), RemoveRequest{Name: waiting.Name, IsForced: true})
	nbdtest.RequireSuccess(t, err)
}
