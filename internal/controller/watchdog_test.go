package controller

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

// blockingErrorPrefix, followed by a controller's name, blocks the goroutine of that controller
// that logs it. The coordinator's loop logs the errors of nodes.
const blockingErrorPrefix = "block the loop of "

func newBlockingLogOptions(controllerName string) *slog.HandlerOptions {
	return &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if strings.Contains(attribute.Value.String(), blockingErrorPrefix+controllerName) {
			select {}
		}
		return attribute
	}}
}

func TestLeaderWithBlockedCoordinatorResigns(t *testing.T) {
	c := startTestCluster(t, false)
	leader := c.waitForActiveController("no change", 0, 1, 2)
	c.nodes[0].errorText.Store(new(blockingErrorPrefix + c.config.Controllers[leader].Name))
	c.waitForActiveController("a blocked coordinator", (leader+1)%3, (leader+2)%3)
	checkError(t, c.stopController(leader, syscall.SIGTERM))
}

func TestWatchdogDoublesItsTimeoutUntilAProbeSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const loadTime = 3 * initialMaxFailedProbeCount * probeInterval
		var termDurations []time.Duration
		electionTime := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		watchdog{
			isLeader: func() bool { return time.Now().After(electionTime) },
			probeCoordinator: func(context.Context) error {
				if time.Since(electionTime) < loadTime {
					return errors.New("loading")
				}
				return nil
			},
			resignLeadership: func() {
				termDurations = append(termDurations, time.Since(electionTime))
				electionTime = time.Now().Add(time.Minute)
			},
			getProgressCount: func() uint64 { return 0 },
			readCPUUsage:     func() cpuUsage { return cpuUsage{} },
			logger:           slog.New(slog.DiscardHandler),
		}.runProbes(ctx)
		if expected := []time.Duration{10 * time.Second, 20 * time.Second}; !slices.Equal(termDurations, expected) {
			t.Errorf("the leader resigned after %v, expected %v", termDurations, expected)
		}
	})
}

// lateLeader describes a controller whose probes all fail, and which is elected again electionDelay
// after each resignation. The shares are parts of one core.
type lateLeader struct {
	runShare, waitShare float64
	makesProgress       bool
	electionDelay       time.Duration
}

// listResignations returns the time of each resignation within duration.
func (l lateLeader) listResignations(t *testing.T, duration time.Duration) (times []time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		electionTime, progressCount := startTime, uint64(0)
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		watchdog{
			isLeader:         func() bool { return time.Now().After(electionTime) },
			probeCoordinator: func(context.Context) error { return errors.New("late") },
			getProgressCount: func() uint64 {
				if l.makesProgress {
					progressCount++
				}
				return progressCount
			},
			readCPUUsage: func() cpuUsage {
				elapsed := float64(time.Since(startTime))
				return cpuUsage{time.Duration(l.runShare * elapsed), time.Duration(l.waitShare * elapsed)}
			},
			resignLeadership: func() {
				times, electionTime = append(times, time.Since(startTime)), time.Now().Add(l.electionDelay)
			},
			logger: slog.New(slog.DiscardHandler),
		}.runProbes(ctx)
	})
	return times
}

func TestLeaderStaysWhileItsOwnWorkMakesItLate(t *testing.T) {
	for description, leader := range map[string]lateLeader{
		"it computes on two cores":     {runShare: 2, waitShare: 1, makesProgress: true},
		"it waits for its own commits": {runShare: 0.1, makesProgress: true},
	} {
		if times := leader.listResignations(t, time.Hour); len(times) > 0 {
			t.Errorf("%s: the leader resigned at %v, expected no resignation", description, times)
		}
	}
}

func TestLeaderResignsAtMostOnceAMinute(t *testing.T) {
	const electionDelay = 3 * time.Second
	for description, test := range map[string]struct {
		leader                     lateLeader
		minFirstTime, maxFirstTime time.Duration
	}{
		"starved":                {lateLeader{0.25, 0.75, true, electionDelay}, time.Minute, 70 * time.Second},
		"starved while it loads": {lateLeader{0.25, 0.75, false, electionDelay}, time.Minute, 70 * time.Second},
		"in an endless loop":     {lateLeader{1, 0, false, electionDelay}, time.Minute, 70 * time.Second},
		"blocked":                {lateLeader{0.01, 0, false, electionDelay}, 10 * time.Second, 12 * time.Second},
	} {
		times := test.leader.listResignations(t, 10*time.Minute)
		if len(times) < 2 || times[0] < test.minFirstTime || times[0] > test.maxFirstTime {
			t.Fatalf("%s: the leader resigned at %v, expected several times, and first between %s and %s",
				description, times, test.minFirstTime, test.maxFirstTime)
		}
		for index := range times[1:] {
			if interval := times[index+1] - times[index]; interval < time.Minute {
				t.Errorf("%s: the leader resigned at %v, expected intervals of at least a minute", description, times)
			}
		}
	}
}

func TestCPUUsageIncludesEveryThread(t *testing.T) {
	const workTime = 50 * time.Millisecond
	startUsage := readCPUUsage()
	var worker sync.WaitGroup
	worker.Go(func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		var start, now unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start)
		for now = start; time.Duration(now.Nano()-start.Nano()) < workTime; {
			_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
		}
	})
	worker.Wait()
	if actual := readCPUUsage().runTime - startUsage.runTime; actual < workTime/2 {
		t.Errorf("runTime rose by %s, expected about %s", actual, workTime)
	}
}
