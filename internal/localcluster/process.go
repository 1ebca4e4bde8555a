package localcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// signalTimeout bounds the wait for the effect of SIGKILL or SIGSTOP, which disk I/O can delay.
const signalTimeout = time.Minute

// The states of a process.
const (
	StateRunning = "running"
	StatePaused  = "paused"
	StateStopped = "stopped"
)

// Indexes of the fields of /proc/PID/stat that follow the command name. See proc_pid_stat(5).
const (
	stateFieldIndex       = 0
	threadCountFieldIndex = 17
	startTimeFieldIndex   = 19
)

// process identifies a process even after its PID has been reused. The zero value is a stopped process.
type process struct {
	PID int `json:"pid"`
	// StartTime is in clock ticks since the boot BootID.
	StartTime string `json:"start_time"`
	BootID    string `json:"boot_id"`
}

var readBootID = sync.OnceValues(func() (string, error) {
	content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(content)), err
})

// inspectProcess returns the identity and the state of the process that now has the PID.
func inspectProcess(pid int) (process, string, error) {
	bootID, bootError := readBootID()
	content, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/stat")
	if err := errors.Join(bootError, err); err != nil {
		return process{}, "", fmt.Errorf("inspect process %d: %w", pid, err)
	}
	fields := strings.Fields(string(content[bytes.LastIndexByte(content, ')')+1:]))
	if len(fields) <= startTimeFieldIndex {
		return process{}, "", fmt.Errorf("inspect process %d: unexpected status %q", pid, content)
	}
	identity := process{PID: pid, StartTime: fields[startTimeFieldIndex], BootID: bootID}
	switch fields[stateFieldIndex] {
	case "T":
		return identity, StatePaused, nil
	case "Z", "X":
		// The process holds its ports and file locks until its last thread has exited.
		if threadCount := fields[threadCountFieldIndex]; threadCount == "0" || threadCount == "1" {
			return identity, StateStopped, nil
		}
	}
	return identity, StateRunning, nil
}

func (p process) getState() string {
	if identity, state, err := inspectProcess(p.PID); err == nil && identity == p {
		return state
	}
	return StateStopped
}

func (p process) isStopped() bool { return p.getState() == StateStopped }

// sendSignal does nothing if the process has exited.
func (p process) sendSignal(signal syscall.Signal) error {
	// The handle is a pidfd. It is opened before the identity is checked, so it cannot refer to a later process.
	handle, err := os.FindProcess(p.PID)
	if err != nil {
		return fmt.Errorf("open process %d: %w", p.PID, err)
	}
	defer func() { _ = handle.Release() }()
	if p.isStopped() {
		return nil
	}
	if err := handle.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("send signal %d to process %d: %w", signal, p.PID, err)
	}
	return nil
}

func signalProcesses(processes []process, signal syscall.Signal) error {
	var errs []error
	for _, p := range processes {
		errs = append(errs, p.sendSignal(signal))
	}
	return errors.Join(errs...)
}

// waitForState returns when each process has the expected state or has exited.
func waitForState(ctx context.Context, processes []process, expectedState string, timeout time.Duration) error {
	var pendingPID int
	err := waitUntil(ctx, timeout, func() (bool, error) {
		for _, p := range processes {
			if state := p.getState(); state != expectedState && state != StateStopped {
				pendingPID = p.PID
				return false, nil
			}
		}
		return true, nil
	})
	if err != nil {
		return fmt.Errorf("wait until process %d is %s: %w", pendingPID, expectedState, err)
	}
	return nil
}

// killProcesses is not cancelled with ctx, because it cleans up after a cancellation.
func killProcesses(ctx context.Context, processes []process) error {
	if err := signalProcesses(processes, syscall.SIGKILL); err != nil {
		return err
	}
	return waitForState(context.WithoutCancel(ctx), processes, StateStopped, signalTimeout)
}

func (s *state) getProcesses(members []member) []process {
	processes := make([]process, len(members))
	for index, m := range members {
		processes[index] = s.Processes[m.name]
	}
	return processes
}
