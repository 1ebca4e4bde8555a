package controller

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/controller/admin"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
)

// Raft keeps a leader for as long as its heartbeats arrive, even if its coordinator has stopped.
// A leader whose probes are late hands over only if another machine can do better: its own machine
// denies it CPU time, or its coordinator is stuck. A coordinator that is late because of its own
// work stays, since its successor would have the same work and must first load the records.

const (
	// probeInterval is also the timeout of one probe.
	probeInterval = 2 * time.Second
	// The watchdog counts probes instead of time, so that a pause of the whole process is one failure.
	initialMaxFailedProbeCount = 5
	// A process that computes is stuck only after busyProbeFactor times as many probes without progress.
	busyProbeFactor = 6
	// minHandoverInterval separates two handovers of one controller. It is also the least age of a
	// term that ends for lack of CPU time, since the other machines may lack it too.
	minHandoverInterval = time.Minute
)

// cpuUsage is the time for which the threads of a process have run, and have waited for a core.
type cpuUsage struct{ runTime, waitTime time.Duration }

// watchdog makes a leader resign whose coordinator is starved or stuck.
type watchdog struct {
	isLeader         func() bool
	probeCoordinator func(context.Context) error
	// getProgressCount rises whenever the coordinator applies an update or ends a probe, however late.
	getProgressCount func() uint64
	readCPUUsage     func() cpuUsage
	resignLeadership func()
	logger           *slog.Logger
}

// activitySample is the state of the process at the end of a probe.
type activitySample struct {
	cpuUsage
	time          time.Time
	progressCount uint64
}

// probeHistory counts the late probes since the last timely one.
type probeHistory struct {
	// starvedCount is the number of consecutive ones during which the machine denied CPU time.
	starvedCount int
	// stalledCount is the number since the last progress, and idleCount those of them during which
	// the process neither computed nor waited for a core.
	stalledCount, idleCount int
}

// addLateProbe counts the probe that ended at end. The previous one ended at start.
func (h *probeHistory) addLateProbe(start, end activitySample) {
	runTime, halfTime := end.runTime-start.runTime, end.time.Sub(start.time)/2
	isStarved := end.waitTime-start.waitTime > max(runTime, halfTime)
	if isStarved {
		h.starvedCount++
	} else {
		h.starvedCount = 0
	}
	if end.progressCount != start.progressCount {
		h.stalledCount, h.idleCount = 0, 0
		return
	}
	h.stalledCount++
	if !isStarved && runTime <= halfTime {
		h.idleCount++
	}
}

func (h *probeHistory) isStuck(maxFailedCount int) bool {
	return h.idleCount >= maxFailedCount || h.stalledCount >= busyProbeFactor*maxFailedCount
}

// findHandoverCause returns why the leader should resign, or "".
func (h *probeHistory) findHandoverCause(maxFailedCount int, termAge time.Duration) string {
	switch {
	case h.isStuck(maxFailedCount):
		return "the coordinator makes no progress"
	case h.starvedCount >= initialMaxFailedProbeCount && termAge >= minHandoverInterval:
		return "the machine denies the coordinator CPU time"
	}
	return ""
}

// runProbes returns when ctx is done.
func (w watchdog) runProbes(ctx context.Context) {
	var history probeHistory
	var handoverTime time.Time
	var sample activitySample
	termStart, maxFailedCount, hasResigned := time.Now(), initialMaxFailedProbeCount, false
	for probeTime := time.Now(); clock.SleepFor(ctx, probeInterval-time.Since(probeTime)); {
		probeTime = time.Now()
		if !w.isLeader() {
			if hasResigned {
				handoverTime = probeTime
			}
			if history.isStuck(maxFailedCount) {
				// If every controller needs longer to load the records, one must eventually finish.
				maxFailedCount *= 2
			}
			history, termStart, hasResigned = probeHistory{}, probeTime, false
			sample = activitySample{}
			continue
		}
		previous := sample
		if previous.time.IsZero() {
			previous = w.takeSample()
		}
		err := w.runProbe(ctx)
		sample = w.takeSample()
		if err == nil {
			history, maxFailedCount, hasResigned = probeHistory{}, initialMaxFailedProbeCount, false
			continue
		}
		history.addLateProbe(previous, sample)
		cause := history.findHandoverCause(maxFailedCount, probeTime.Sub(termStart)-probeInterval)
		if cause != "" && time.Since(handoverTime) >= minHandoverInterval {
			hasResigned = true
			w.resignLeadership()
			w.logger.Error(cause+"; offered the leadership to the other voters",
				"starved_probe_count", history.starvedCount, "stalled_probe_count", history.stalledCount, "error", err)
		}
	}
}

func (w watchdog) runProbe(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeInterval)
	defer cancel()
	return w.probeCoordinator(ctx)
}

func (w watchdog) takeSample() activitySample {
	return activitySample{w.readCPUUsage(), time.Now(), w.getProgressCount()}
}

// readCPUUsage returns the usage since the process started. It omits a thread whose statistics
// cannot be read, so without /proc a late coordinator that makes progress stays the leader.
func readCPUUsage() (usage cpuUsage) {
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if statistics, err := thread.Schedstat(); err == nil {
			usage.runTime += time.Duration(statistics.RunningNanoseconds)
			usage.waitTime += time.Duration(statistics.WaitingNanoseconds)
		}
	}
	return usage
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
		if err = active.CheckProgress(task); err == nil {
			c.progressCount.Add(1)
		}
	}) {
		return errors.New("the coordinator has not answered a probe")
	}
	return err
}
