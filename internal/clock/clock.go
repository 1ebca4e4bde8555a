// Package clock is the source of time of a node or controller process.
package clock

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/epochvol/epochvol/internal/config"
)

const pollInterval = 100 * time.Millisecond

// Clock implements eventloop.Clock. Its zero value is the machine's clock.
type Clock struct {
	isEmulated bool

	// mutex covers the reading of the machine's clock too, so that no reader applies
	// an old rate to a time after the change.
	mutex   sync.Mutex
	setting Setting
	// machineOrigin and emulatedOrigin are the two clocks at the last change of setting.
	machineOrigin  time.Duration
	emulatedOrigin time.Duration
}

// StartClock returns the clock of the named process. In an emulated cluster, the clock follows
// the process's entry in the clock file until ctx is done.
func StartClock(ctx context.Context, cluster *config.Cluster, processName string) (*Clock, error) {
	if cluster.Emulation == nil || cluster.Emulation.ClockFile == "" {
		return &Clock{}, nil
	}
	path := cluster.Emulation.ClockFile
	settings, err := LoadSettings(path)
	if err != nil {
		return nil, err
	}
	now := readBootTime()
	clock := &Clock{isEmulated: true, setting: settings.GetSetting(processName), machineOrigin: now, emulatedOrigin: now}
	go clock.followFile(ctx, path, processName)
	return clock, nil
}

// GetMonotonicTime returns CLOCK_BOOTTIME, scaled by the emulated rate. It never decreases.
func (c *Clock) GetMonotonicTime() time.Duration {
	if !c.isEmulated {
		return readBootTime()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.scaleTime(readBootTime())
}

// GetWallTime returns the time of day, plus the emulated offset and the drift since StartClock.
func (c *Clock) GetWallTime() time.Time {
	now := time.Now().Round(0)
	if !c.isEmulated {
		return now
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	bootTime := readBootTime()
	return now.Add(c.setting.Offset + c.scaleTime(bootTime) - bootTime)
}

func (c *Clock) scaleTime(bootTime time.Duration) time.Duration {
	return c.emulatedOrigin + time.Duration(float64(bootTime-c.machineOrigin)*c.setting.Rate)
}

func (c *Clock) applySetting(setting Setting) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if setting != c.setting {
		now := readBootTime()
		c.machineOrigin, c.emulatedOrigin, c.setting = now, c.scaleTime(now), setting
	}
}

func (c *Clock) followFile(ctx context.Context, path, processName string) {
	wasReadable := true
	for WaitForTick(ctx, pollInterval) {
		settings, err := LoadSettings(path)
		if err == nil {
			c.applySetting(settings.GetSetting(processName))
		} else if wasReadable {
			slog.Warn("keeping the previous clock setting", "error", err)
		}
		wasReadable = err == nil
	}
}
