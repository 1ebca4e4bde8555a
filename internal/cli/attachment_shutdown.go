package cli

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochvol/epochvol/internal/blockformat"
	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/device"
)

// systemd unmounts a filesystem without the option _netdev only after epochvol-attach.service has
// stopped. That unmount would wait for ever, and lose its dirty pages. So the unit runs these commands
// before and after its process stops.
const (
	stopJobPollInterval = 500 * time.Millisecond
	// Together these are below the unit's TimeoutStopSec. The first exceeds systemd's default for a stop.
	stopJobTimeout = 100 * time.Second
	unmountTimeout = 3 * time.Minute
)

func newAttachmentShutdownCommands() []*cobra.Command {
	return []*cobra.Command{
		newShutdownCommand("unmount-at-shutdown", "Unmount the filesystems of all devices, if the machine shuts down", unmountDevices),
		newShutdownCommand("disconnect-at-shutdown", "Fail the I/O of all devices, if the machine shuts down", disconnectDevices),
		newStopOrderCommand(), newWatchdogCommand(),
	}
}

// newShutdownCommand calls endDevices only if the machine has devices, and shuts down.
func newShutdownCommand(name, description string, endDevices func(context.Context, map[uint64]*device.Device) error) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: description, Hidden: true, Args: requireArguments(0),
		RunE: func(command *cobra.Command, _ []string) error {
			devices, err := device.ListDevices()
			if err != nil || len(devices) == 0 {
				return err
			}
			// The exit status is 0 only for the state "running".
			state, _ := exec.CommandContext(command.Context(), "systemctl", "is-system-running").Output()
			if strings.TrimSpace(string(state)) != "stopping" {
				return nil
			}
			return endDevices(command.Context(), devices)
		},
	}
}

// unmountDevices also syncs the filesystems that are busy, or are mounted in another namespace.
func unmountDevices(ctx context.Context, devices map[uint64]*device.Device) error {
	waitError := waitForOtherStopJobs(ctx)
	result := make(chan error, 1)
	go func() {
		// The first sync writes to all devices at once. The second covers what was written meanwhile.
		_, err := blockformat.RunProgram("sync")
		for _, listed := range devices {
			err = errors.Join(err, unmountDevice(listed.GetPath()))
		}
		_, syncError := blockformat.RunProgram("sync")
		result <- errors.Join(err, syncError)
	}()
	select {
	case err := <-result:
		return errors.Join(waitError, err)
	case <-time.After(unmountTimeout):
		return fmt.Errorf("the devices have not written their dirty pages within %s", unmountTimeout)
	}
}

// waitForOtherStopJobs lets the services end that may use a device, and have no order with this unit.
func waitForOtherStopJobs(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stopJobTimeout)
	defer cancel()
	for {
		jobs, err := blockformat.RunProgram("systemctl", "list-jobs", "--no-legend")
		if err != nil {
			return err
		}
		runningCount := 0
		for line := range strings.Lines(jobs) {
			// The columns are the job's number, its unit, its type and its state.
			if fields := strings.Fields(line); len(fields) == 4 && fields[3] == "running" && !isShutdownUnit(fields[1]) {
				runningCount++
			}
		}
		if runningCount == 0 {
			return nil
		}
		if !clock.SleepFor(ctx, stopJobPollInterval) {
			return fmt.Errorf("%d other jobs still run after %s", runningCount, stopJobTimeout)
		}
	}
}

// isShutdownUnit selects the units that run these commands, and must not wait for each other.
// The Kubernetes driver starts epochvol-shutdown.service.
func isShutdownUnit(unitName string) bool {
	return unitName == attachmentUnitName || strings.HasPrefix(unitName, "epochvol-shutdown") ||
		strings.HasPrefix(unitName, stopOrderUnitPrefix)
}

// unmountDevice covers the device's partitions, and the devices above them.
func unmountDevice(devicePath string) error {
	listing, err := blockformat.RunProgram("lsblk", "--noheadings", "--raw", "--paths", "--output", "KNAME,MOUNTPOINT", devicePath)
	for line := range strings.Lines(listing) {
		if fields := strings.Fields(line); len(fields) > 1 {
			_, unmountError := blockformat.RunProgram("umount", "--all-targets", "--recursive", fields[0])
			err = errors.Join(err, unmountError)
		}
	}
	return err
}

// disconnectDevices leaves the host's records as they are, so the next boot creates the devices again.
func disconnectDevices(_ context.Context, devices map[uint64]*device.Device) (err error) {
	for _, listed := range devices {
		err = errors.Join(err, listed.DisconnectNow())
	}
	return err
}
