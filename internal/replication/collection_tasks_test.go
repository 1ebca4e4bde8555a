package replication

import (
	"testing"
	"time"
)

// Another goroutine's step can let collection catch up just after the collector has found it behind.
func TestAddingCollectionTasksEndsIfCollectionHasCaughtUp(t *testing.T) {
	n, taskCount, finished := startSharedNode(t), 1, make(chan struct{})
	go func() {
		defer close(finished)
		n.addCollectionTasks(&taskCount)
	}()
	select {
	case <-finished:
	case <-time.After(30 * time.Second):
		t.Fatal("addCollectionTasks does not return")
	}
	if taskCount != 1 {
		t.Errorf("taskCount=%d, expected 1", taskCount)
	}
}
