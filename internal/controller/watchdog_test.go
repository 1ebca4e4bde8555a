package controller

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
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
			logger: slog.New(slog.DiscardHandler),
		}.runProbes(ctx)
		if expected := []time.Duration{10 * time.Second, 20 * time.Second}; !slices.Equal(termDurations, expected) {
			t.Errorf("the leader resigned after %v, expected %v", termDurations, expected)
		}
	})
}
