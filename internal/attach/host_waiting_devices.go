package attach

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/device"
)

// A request of a device without a socket can block a kblockd worker. A processor has 256 of them, and
// every disk needs one to flush. So no sync may precede a device's reconnection or disconnection.
// A device does not survive a reboot, so until the sync, a record that survives a kill is sufficient.

// failureFileSuffix has a character that no attachment's name has.
const failureFileSuffix = "@failure"

// failureFile has the fields of record that recordFailure sets.
type failureFile struct {
	Failure          string `json:"failure"`
	IsReleasePending bool   `json:"is_release_pending"`
}

// saveRecord returns before the write of the state file if the entry has a device.
func (e *entry) saveRecord() {
	if e.device == nil {
		e.logError("saving the state failed", e.host.saveState())
		return
	}
	e.host.mutex.Lock()
	defer e.host.mutex.Unlock()
	e.host.isSaveDue = true
}

// getFailurePath differs for each addition of a name.
func (e *entry) getFailurePath() string {
	return filepath.Join(e.host.getPositionDirectory(), fmt.Sprintf("%016x%s", e.DeviceID, failureFileSuffix))
}

// writeFailureFile keeps the next run from replacing a device that this one has disconnected.
func (e *entry) writeFailureFile() error {
	content, err := json.Marshal(failureFile{e.Failure, e.IsReleasePending})
	if err != nil {
		return err
	}
	return os.WriteFile(e.getFailurePath(), content, 0o600)
}

// restoreDeviceRecord adds what a killed run may not have saved. It requires Host.mutex.
func (e *entry) restoreDeviceRecord() {
	e.restorePositionBound(e.host.bootID)
	var saved failureFile
	isFound, err := loadJSON(e.getFailurePath(), &saved)
	e.logError("reading the failure file failed", err) // The kill then preceded the disconnection.
	if isFound && e.Failure == "" {
		e.Failure, e.IsReleasePending, e.host.isSaveDue = saved.Failure, saved.IsReleasePending, true
	}
}

// startDiscardingRequests lets the syncs of a stop finish. Until stop returns, each device has a socket
// that is read and never answered. The driver sends those requests again to the next run, as after
// a kill. It requires that every entry is canceled.
func (h *Host) startDiscardingRequests() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var readers sync.WaitGroup
	for _, e := range h.entries {
		readers.Go(func() {
			if <-e.done; e.device == nil || e.Failure != "" {
				return
			}
			// The driver refuses the socket until it has noticed the close of the previous one.
			for clock.SleepFor(ctx, kernelCheckInterval) {
				if err := discardRequests(ctx, e.device); err != nil {
					e.logError("replacing the socket for the stop failed", err)
					return
				}
			}
		})
	}
	return func() {
		cancel()
		readers.Wait()
	}
}

// discardRequests returns once ctx ends, or the kernel has closed the socket.
func discardRequests(ctx context.Context, target kernelDevice) error {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("create a socket pair: %w", err)
	}
	err = unix.SetNonblock(descriptors[0], true) // Close then interrupts a read.
	hostSocket, kernelSocket := os.NewFile(uintptr(descriptors[0]), "host"), os.NewFile(uintptr(descriptors[1]), "kernel")
	defer hostSocket.Close()
	if err == nil {
		err = target.ReplaceSocket(device.Export{Socket: kernelSocket})
	}
	if err = errors.Join(err, kernelSocket.Close()); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = hostSocket.Close() })()
	_, _ = io.Copy(io.Discard, hostSocket) // Each error means that one end is closed.
	return nil
}
