package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

// A reboot without a drain stops the container of `attachment serve`, and the network, before it unmounts
// the pods' volumes. So the container starts a unit on its node, which systemd stops before both. That
// runs the same commands as epochvol-attach.service.
const (
	shutdownUnitName = "epochvol-shutdown.service"
	// nodeRoot requires hostPID.
	nodeRoot = "/proc/1/root"
	// nodeProgramPath is a copy of `epochvol`, because the unit outlasts the container.
	nodeProgramPath     = "/var/lib/epochvol-csi/epochvol"
	registrationTimeout = 20 * time.Second
)

var scopePattern = regexp.MustCompile(`[^/\n]+\.scope`)

// newShutdownUnitCommand is a postStart hook. It only logs a failure, since the kubelet would kill the server.
func newShutdownUnitCommand(logger *slog.Logger) *cobra.Command {
	return &cobra.Command{
		Use: "start-shutdown-unit", Short: "Make the node's systemd unmount the devices before it stops this container",
		Args: cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			ctx, cancel := context.WithTimeout(command.Context(), registrationTimeout)
			defer cancel()
			if err := startShutdownUnit(ctx); err != nil {
				logger.Warn("starting the unit failed", "unit", shutdownUnitName, "error", err)
			}
		},
	}
}

func startShutdownUnit(ctx context.Context) error {
	controlGroup, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return err
	}
	if err := copyProgram("epochvol", filepath.Join(nodeRoot, nodeProgramPath)); err != nil {
		return err
	}
	// The unit of an earlier container may exist. Its commands do nothing unless the machine shuts down.
	stopErr := runOnNode(ctx, "systemctl", "stop", shutdownUnitName)
	err = runOnNode(ctx, "systemd-run", "--unit", shutdownUnitName, "--collect", "--remain-after-exit",
		"--description", "Unmount the devices of epochvol at a shutdown", "--service-type", "oneshot",
		// A container without a scope, as with the cgroup driver cgroupfs, outlasts every unit.
		"--property", "After=network-online.target network.target "+string(scopePattern.Find(controlGroup)),
		// The commands end every device of the machine, so the package's service and its users stop first.
		"--property", "Before=epochvol-attach.service",
		"--property", "ExecStop=-"+nodeProgramPath+" attachment unmount-at-shutdown",
		"--property", "ExecStopPost=-"+nodeProgramPath+" attachment disconnect-at-shutdown",
		// A sync that waits for a silent device ends only with ExecStopPost, so systemd must not wait for it first.
		"--property", "KillMode=process",
		"--property", "TimeoutStopSec=5min", nodeProgramPath, "--version")
	if err != nil {
		return errors.Join(err, stopErr)
	}
	return nil
}

// copyProgram replaces targetPath atomically.
func copyProgram(name, targetPath string) error {
	sourcePath, err := exec.LookPath(name)
	if err != nil {
		return err
	}
	content, err := os.ReadFile(sourcePath)
	if err != nil {
		return err
	}
	if err := os.WriteFile(targetPath+".new", content, 0o700); err != nil {
		return err
	}
	return os.Rename(targetPath+".new", targetPath)
}

func runOnNode(ctx context.Context, arguments ...string) error {
	process := exec.CommandContext(ctx, "/usr/bin/env", arguments...)
	process.Dir, process.SysProcAttr = "/", &syscall.SysProcAttr{Chroot: nodeRoot}
	process.Env = []string{"PATH=/usr/bin:/bin"}
	if output, err := process.CombinedOutput(); err != nil {
		return fmt.Errorf("%s on the node: %w: %s", arguments[0], err, output)
	}
	return nil
}
