package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
)

const (
	// rereadDelay separates the store's failed reads from those that confirm them.
	rereadDelay = time.Second
	// minFailureInterval ends the process, instead of a loop, on a disk that keeps failing.
	minFailureInterval = time.Minute
)

// resolveReadError decides what follows the failed read that ended an instance. It returns nil if
// another instance can start: with the same store, or with an empty one if that store is corrupt.
func (p *process) resolveReadError(ctx context.Context, cause *store.ReadError) error {
	if !clock.SleepFor(ctx, rereadDelay) {
		return cause
	}
	err := cause.RepeatRead(vfs.NewOS())
	if errors.Is(err, store.ErrCorrupt) {
		return p.replaceStore(err)
	}
	if err == nil && time.Since(p.reopenTime) >= minFailureInterval {
		p.Logger.Warn("a read failed temporarily; the node opens the same store again", "error", cause)
		p.reopenTime = time.Now()
		return nil
	}
	// A supervisor restarts the process at once. A node that returned each time would keep its
	// volumes, and fail at the same read again.
	exitDelay := 2 * p.Cluster.Timeouts.NodeTimeout
	p.Logger.Error("the disk is failing; the node stays offline so that its volumes move, then exits",
		"exit_delay", exitDelay.String(), "error", cause)
	clock.SleepFor(ctx, exitDelay)
	return fmt.Errorf("the disk of %s is failing, and its store was kept; repair or replace the disk: %w",
		p.settings.DataDirectory, cause)
}

func (p *process) replaceStore(cause error) error {
	if time.Since(p.replacementTime) < minFailureInterval {
		return fmt.Errorf("the store that replaced a corrupt one is corrupt too; check the disk of %s: %w",
			p.settings.DataDirectory, cause)
	}
	savedPath, err := p.directory.saveStore()
	if err != nil {
		return errors.Join(cause, err)
	}
	p.Logger.Error("the store is corrupt and was moved aside; the node continues with an empty one "+
		"and is rebuilt from other replicas", "corrupt_store", savedPath, "error", cause)
	p.replacementTime = time.Now()
	p.replacementCount++
	return nil
}
