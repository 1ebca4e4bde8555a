package cli

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochvol/epochvol/internal/attach"
	"github.com/epochvol/epochvol/internal/blockformat"
	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/device"
)

// Some units wait for a device without a timeout, and stop before epochvol-attach.service, such as
// systemd-cryptsetup@. And that service may not be running. The watchdog's unit covers both.
const (
	watchdogUnitName = "epochvol-shutdown-watchdog.service"
	// watchdogCallTimeout bounds one request to a host.
	watchdogCallTimeout = 30 * time.Second
)

func newWatchdogCommand() *cobra.Command {
	var stallTimeout time.Duration
	command := newShutdownCommand("watch-shutdown", "Fail the I/O of stalled devices until "+attachmentUnitName+" has stopped",
		func(ctx context.Context, devices map[uint64]*device.Device) error {
			var resumeErr error
			if len(listUnservedDevices(ctx, devices, attach.ListHostDirectories())) > 0 {
				resumeErr = resumeStoppedHost()
			}
			return errors.Join(resumeErr, watchDevices(ctx, devices, stallTimeout))
		})
	command.Flags().DurationVar(&stallTimeout, "stall-timeout", unmountTimeout, "how long a device may wait without any reply")
	return command
}

// resumeStoppedHost starts a host that had stopped before the shutdown, so that the dirty pages get
// written. Its stop then waits for the same units as in any shutdown.
func resumeStoppedHost() error {
	hostStopTime, hostErr := readUnitTime(attachmentUnitName, "InactiveEnterTimestampMonotonic")
	shutdownTime, watchdogErr := readUnitTime(watchdogUnitName, "ActiveExitTimestampMonotonic")
	if err := errors.Join(hostErr, watchdogErr); err != nil || !isHostStopped() || hostStopTime >= shutdownTime {
		return err
	}
	// Every other mode refuses a start, which conflicts with shutdown.target.
	if _, err := blockformat.RunProgram("systemctl", "start", "--job-mode", "ignore-dependencies", attachmentUnitName); err != nil {
		return err
	}
	_, err := blockformat.RunProgram("systemctl", "stop", "--no-block", attachmentUnitName)
	return err
}

func readUnitProperty(unitName, property string) (string, error) {
	value, err := blockformat.RunProgram("systemctl", "show", "--value", "--property", property, "--", unitName)
	return strings.TrimSpace(value), err
}

// readUnitTime returns 0 for a unit that systemd has unloaded.
func readUnitTime(unitName, property string) (microseconds uint64, _ error) {
	value, err := readUnitProperty(unitName, property)
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(value, 10, 64)
}

// isHostStopped returns false while systemd does not answer.
func isHostStopped() bool {
	state, _ := readUnitProperty(attachmentUnitName, "ActiveState")
	return state == "inactive" || state == "failed"
}

// watchDevices returns once epochvol-attach.service has stopped, and no probe is pending.
//
// Each host that answers ends its own stalled devices. A missing answer proves nothing about the other
// devices, so each of those is disconnected only if a read of it has waited for stallTimeout.
func watchDevices(ctx context.Context, devices map[uint64]*device.Device, stallTimeout time.Duration) error {
	startTime, probes := time.Now(), map[uint64]*deviceProbe{}
	var lastErr error
	for isStopped := false; !isStopped || len(probes) > 0; {
		wasStopped, directories := isStopped, attach.ListHostDirectories()
		isStopped = isStopped || isHostStopped()
		if time.Since(startTime) >= stallTimeout {
			lastErr = cmp.Or(endStalledDevices(ctx, directories, stallTimeout), lastErr)
		}
		for _, unserved := range listUnservedDevices(ctx, devices, directories) {
			switch probe := probes[unserved.Identity.ID]; {
			case probe == nil && !wasStopped:
				probes[unserved.Identity.ID] = startProbe(unserved)
			case probe != nil && !probe.isDone.Load() && time.Since(probe.startTime) >= stallTimeout:
				lastErr = cmp.Or(unserved.DisconnectNow(), lastErr)
			}
		}
		if (!isStopped || len(probes) > 0) && !clock.SleepFor(ctx, stopJobPollInterval) {
			break
		}
		maps.DeleteFunc(probes, func(_ uint64, probe *deviceProbe) bool { return probe.isDone.Load() })
	}
	return lastErr
}

// deviceProbe is one read of a device.
type deviceProbe struct {
	startTime time.Time
	isDone    atomic.Bool
}

func startProbe(probed *device.Device) *deviceProbe {
	probe := &deviceProbe{startTime: time.Now()}
	go func() {
		_ = probed.ReadFirstSector() // A device that fails its I/O blocks nothing.
		probe.isDone.Store(true)
	}()
	return probe
}

func endStalledDevices(ctx context.Context, directories []string, stallTimeout time.Duration) (err error) {
	for _, directory := range directories {
		callContext, cancel := context.WithTimeout(ctx, watchdogCallTimeout)
		err = errors.Join(err, attach.EndStalledDevices(callContext, directory, stallTimeout))
		cancel()
	}
	return err
}

// listUnservedDevices returns the remaining devices that no answering host of directories lists.
func listUnservedDevices(ctx context.Context, devices map[uint64]*device.Device, directories []string) (unserved []*device.Device) {
	isListed := map[string]bool{}
	for _, directory := range directories {
		callContext, cancel := context.WithTimeout(ctx, watchdogCallTimeout)
		statuses, _ := attach.ListAttachments(callContext, directory)
		cancel()
		for _, status := range statuses {
			isListed[status.Device] = true
		}
	}
	for _, listed := range devices {
		if !isListed[listed.GetPath()] && !listed.IsRemoved() {
			unserved = append(unserved, listed)
		}
	}
	return unserved
}
