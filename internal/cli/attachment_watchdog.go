package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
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
	// watchdogCallTimeout bounds one request to the host.
	watchdogCallTimeout = 30 * time.Second
)

func newWatchdogCommand() *cobra.Command {
	var stallTimeout time.Duration
	command := newShutdownCommand("watch-shutdown", "Fail the I/O of stalled devices until "+attachmentUnitName+" has stopped",
		func(ctx context.Context, devices map[uint64]*device.Device) error {
			// Whatever fails, the devices must not outlast their server.
			return errors.Join(resumeStoppedHost(), watchDevices(ctx, stallTimeout), disconnectDevices(ctx, devices))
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

// watchDevices returns once the host has stopped, or has not answered for stallTimeout.
func watchDevices(ctx context.Context, stallTimeout time.Duration) error {
	startTime := time.Now()
	for replyTime := startTime; !isHostStopped() && clock.SleepFor(ctx, stopJobPollInterval); {
		callContext, cancel := context.WithTimeout(ctx, watchdogCallTimeout)
		var err error
		if time.Since(startTime) < stallTimeout {
			_, err = attach.ListAttachments(callContext, defaultAttachmentDirectory)
		} else {
			err = attach.EndStalledDevices(callContext, defaultAttachmentDirectory, stallTimeout)
		}
		cancel()
		if err == nil {
			replyTime = time.Now()
		} else if time.Since(replyTime) >= stallTimeout {
			return fmt.Errorf("the host has not answered for %s: %w", stallTimeout, err)
		}
	}
	return nil
}
