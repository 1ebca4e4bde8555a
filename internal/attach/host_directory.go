package attach

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/atomicfile"
)

// The files in a host's directory.
const (
	controlSocketName = "control.sock"
	stateFileName     = "attachments.json"
	journalFileName   = "unconfirmed-writes.json"
	positionLinkName  = "positions"
)

// Version 1 lacks record.AttachmentID, and the file of unconfirmed writes. Version 2 lacks devices.
const stateVersion = 3

type stateFile struct {
	Version     int      `json:"version"`
	Attachments []record `json:"attachments"`
}

// record is what a restart needs of one attachment. It omits --takeover, which is never repeated.
type record struct {
	Target
	IsShared bool   `json:"is_shared,omitempty"`
	Host     string `json:"host,omitempty"`
	// AttachmentID tells this attachment from the others of the host. It is 0 for a snapshot.
	AttachmentID uint64 `json:"attachment_id,omitempty"`
	// DeviceID is the device.Identity.ID of the kernel's device, in every boot. It is 0 without IsDevice.
	DeviceID uint64 `json:"device_id,omitempty"`
	// EndedGeneration has lost acknowledged writes, and must not be served again.
	EndedGeneration uint64 `json:"ended_generation,omitempty"`
	// NewestWrite is the last write that the host had acknowledged when it last stopped. While the
	// host serves, it is a bound with unknownSequence, which was saved in the boot BootID.
	NewestWrite client.WritePosition `json:"newest_write,omitzero"`
	BootID      string               `json:"boot_id,omitempty"`
	// LastEpoch is the epoch of the last bound. A kill can make it the bound of a device again.
	LastEpoch uint64 `json:"last_epoch,omitempty"`
	// Failure is why the attachment has ended permanently, or empty.
	Failure string `json:"failure,omitempty"`
	// IsReleasePending means that the attachment has failed, and that the cluster may still list it.
	IsReleasePending bool `json:"is_release_pending,omitempty"`
}

func (e *entry) getResumeOptions() client.AttachOptions {
	return client.AttachOptions{
		IsShared: e.IsShared, Host: e.Host, ServiceName: e.host.serviceName, IsResuming: true, ResumedID: e.AttachmentID,
	}
}

func (r record) isSnapshot() bool { return strings.Contains(r.Name, "+") }

// lockDirectory creates the directory, which only this user may enter, and locks it until the
// result is closed.
func lockDirectory(path string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return nil, fmt.Errorf("stat %s: %w", path, err)
	}
	if !isPrivate(&status) {
		return nil, fmt.Errorf("directory %s has mode %o and owner %d, expected mode 700 and owner %d",
			path, status.Mode&0o777, status.Uid, os.Geteuid())
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("another process serves %s: %w", path, err), directory.Close())
	}
	return directory, nil
}

func isPrivate(status *unix.Stat_t) bool {
	return status.Mode&0o077 == 0 && int(status.Uid) == os.Geteuid()
}

// getServiceName identifies a host by its directory's inode, since two containers can use one path.
func getServiceName(directory *os.File) (string, error) {
	var status unix.Stat_t
	if err := unix.Fstat(int(directory.Fd()), &status); err != nil {
		return "", fmt.Errorf("stat %s: %w", directory.Name(), err)
	}
	return fmt.Sprintf("attachment serve %d:%d", status.Dev, status.Ino), nil
}

func loadRecords(directory string) ([]record, error) {
	path := filepath.Join(directory, stateFileName)
	var state stateFile
	if isFound, err := loadJSON(path, &state); !isFound {
		return nil, err
	}
	if state.Version < 1 || state.Version > stateVersion {
		return nil, fmt.Errorf("load %s: version is %d, expected 1 to %d", path, state.Version, stateVersion)
	}
	for index, saved := range state.Attachments {
		if state.Version == 1 && !saved.isSnapshot() {
			state.Attachments[index].AttachmentID = client.UnknownAttachmentID
		}
	}
	return state.Attachments, nil
}

func saveRecords(directory string, records []record) error {
	content, err := json.MarshalIndent(stateFile{Version: stateVersion, Attachments: records}, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.WriteFile(filepath.Join(directory, stateFileName), content, 0o600)
}

// loadJSON returns false without an error if path does not exist.
func loadJSON(path string, value any) (isFound bool, err error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err == nil {
		err = json.Unmarshal(content, value)
	}
	if err != nil {
		return false, fmt.Errorf("load %s: %w", path, err)
	}
	return true, nil
}
