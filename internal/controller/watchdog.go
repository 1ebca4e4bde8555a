package controller

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/controller/admin"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
)

// Raft keeps a leader for as long as its heartbeats arrive, even if its coordinator has stopped.

const (
	// probeInterval is also the timeout of one probe.
	probeInterval = 2 * time.Second
	// The watchdog counts probes instead of time, so that a pause of the whole process is one failure.
	initialMaxFailedProbeCount = 5
)

// watchdog makes a leader resign whose coordinator makes no progress.
type watchdog struct {
	isLeader         func() bool
	probeCoordinator func(context.Context) error
	resignLeadership func()
	logger           *slog.Logger
}

// runProbes returns when ctx is done.
func (w watchdog) runProbes(ctx context.Context) {
	failedCount, maxFailedCount := 0, initialMaxFailedProbeCount
	for probeTime := time.Now(); clock.SleepFor(ctx, probeInterval-time.Since(probeTime)); {
		probeTime = time.Now()
		if !w.isLeader() {
			if failedCount >= maxFailedCount {
				// If every controller needs longer to load the records, one must eventually finish.
				maxFailedCount *= 2
			}
			failedCount = 0
			continue
		}
		probeContext, cancel := context.WithTimeout(ctx, probeInterval)
		err := w.probeCoordinator(probeContext)
		cancel()
		if err == nil {
			failedCount, maxFailedCount = 0, initialMaxFailedProbeCount
			continue
		}
		failedCount++
		if failedCount >= maxFailedCount {
			w.resignLeadership()
			w.logger.Error("the coordinator makes no progress; offered the leadership to the other voters",
				"failed_probe_count", failedCount, "error", err)
		}
	}
}

// probeCoordinator returns nil if the coordinator can execute a command: its loop runs, a majority
// confirms its member, and its cache receives the committed changes.
func (c *controller) probeCoordinator(ctx context.Context) error {
	t := c.getConfirmedTerm()
	if t == nil {
		return admin.ErrNotConfirmed
	}
	var err error
	if !t.RunTask(ctx, func(active *coordinator.Coordinator, task *eventloop.Task) {
		err = active.CheckProgress(task)
	}) {
		return errors.New("the coordinator has not answered a probe")
	}
	return err
}
