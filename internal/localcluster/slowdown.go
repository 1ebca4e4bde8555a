package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/slowdown"
)

// SetSlowdown replaces the faults of each node of target. A running node follows within 100 ms.
func (c *Cluster) SetSlowdown(ctx context.Context, target string, setting slowdown.Setting) error {
	if err := setting.ValidateSetting(); err != nil {
		return err
	}
	return c.runOnTargets(ctx, []string{target}, func(_ *state, members []member) error {
		members = slices.DeleteFunc(members, func(m member) bool { return m.kind == KindController })
		if len(members) == 0 {
			return fmt.Errorf("%s is a controller: expected a node or a region", target)
		}
		path := slowdown.GetPath(c.config)
		settings, err := slowdown.LoadSettings(path)
		if err != nil {
			return err
		}
		for _, m := range members {
			settings[m.name] = setting
		}
		return settings.SaveFile(path)
	})
}

// limitCPUs runs limitCPU for each node whose setting has a CPU share, until ctx is done.
func (c *Cluster) limitCPUs(ctx context.Context) {
	type limiter struct {
		setting slowdown.Setting
		cancel  context.CancelFunc
		done    sync.WaitGroup
	}
	limiters := map[string]*limiter{}
	slowdown.FollowFile(ctx, slowdown.GetPath(c.config), func(settings slowdown.Settings) {
		for name, running := range limiters {
			if running.setting != settings[name] {
				running.cancel()
				running.done.Wait()
				delete(limiters, name)
			}
		}
		for name, setting := range settings {
			if setting.CPUPercent > 0 && limiters[name] == nil {
				limiterContext, cancel := context.WithCancel(ctx)
				limiters[name] = &limiter{setting: setting, cancel: cancel}
				limiters[name].done.Go(func() { c.limitCPU(limiterContext, name, setting) })
			}
		}
	})
}

// limitCPU suspends the node's process for a part of each period. It leaves the process running.
func (c *Cluster) limitCPU(ctx context.Context, nodeName string, setting slowdown.Setting) {
	period := cmp.Or(setting.CPUPeriod, slowdown.DefaultCPUPeriod)
	runTime := time.Duration(float64(period) * setting.CPUPercent / 100)
	for isRunning := true; isRunning; isRunning = clock.SleepFor(ctx, runTime) {
		var target process
		s, err := c.loadState()
		if err == nil {
			target = s.Processes[nodeName]
		}
		err = errors.Join(err, target.sendSignal(syscall.SIGSTOP))
		clock.SleepFor(ctx, period-runTime)
		if err = errors.Join(err, target.sendSignal(syscall.SIGCONT)); err != nil {
			slog.Warn("limit the CPU time", "node", nodeName, "error", err)
		}
	}
}
