package attach

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/client"
)

// A client's cache outlives the host's process, so the next run must know each volume's newest
// acknowledged write. The host stores it before each reply in a mapped file on a tmpfs, which
// survives SIGKILL and needs no I/O. A stop moves the positions to the state file, which survives
// a reboot. host_position_bounds.go covers the loss of the tmpfs.

const (
	sharedMemoryDirectory   = "/dev/shm"
	positionDirectoryPrefix = "epochvol-host-"
)

// sharedPosition is the layout of a position file, in the machine's byte order.
type sharedPosition struct{ generation, epoch, sequence atomic.Uint64 }

func (s *sharedPosition) loadPosition() client.WritePosition {
	return client.WritePosition{Generation: s.generation.Load(), Epoch: s.epoch.Load(), Sequence: s.sequence.Load()}
}

// advancePosition ignores an older position of the same generation. The process can be killed
// between any two stores: a later epoch of the generation has the previous sequence too.
func (s *sharedPosition) advancePosition(position client.WritePosition) {
	if position.Generation != s.generation.Load() {
		s.sequence.Store(0)
		s.generation.Store(position.Generation)
	}
	if position.Sequence > s.sequence.Load() {
		s.epoch.Store(position.Epoch)
		s.sequence.Store(position.Sequence)
	}
}

// mapSharedFile creates the file at path if it does not exist.
func mapSharedFile(path string, sizeBytes int) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// A store to an unallocated page of a full tmpfs would raise SIGBUS.
	if err := unix.Fallocate(int(file.Fd()), 0, 0, int64(sizeBytes)); err != nil {
		return nil, fmt.Errorf("allocate %s: %w", path, err)
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, sizeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	return memory, nil
}

// mapPositionFile creates the file at path if it does not exist. position is invalid after unmap.
func mapPositionFile(path string) (position *sharedPosition, unmap func(), err error) {
	memory, err := mapSharedFile(path, int(unsafe.Sizeof(sharedPosition{})))
	if err != nil {
		return nil, nil, err
	}
	unmap = func() { _ = unix.Munmap(memory) } // This fails only for a range that is not mapped.
	return (*sharedPosition)(unsafe.Pointer(&memory[0])), unmap, nil
}

// openPositionDirectory returns the directory that a killed run has linked from hostDirectory, or
// a new one. Its name is random, since any user can create files in sharedMemoryDirectory.
func openPositionDirectory(hostDirectory string) (string, error) {
	linkPath := filepath.Join(hostDirectory, positionLinkName)
	if path, err := os.Readlink(linkPath); err == nil {
		var status unix.Stat_t
		if unix.Lstat(path, &status) == nil && isPrivate(&status) {
			return path, nil
		}
	}
	// The link is replaced atomically, since its absence means that the last run has saved its positions.
	temporaryPath := linkPath + ".new"
	if err := removeIfPresent(temporaryPath); err != nil {
		return "", err
	}
	path, err := os.MkdirTemp(sharedMemoryDirectory, positionDirectoryPrefix)
	if err != nil {
		return "", err
	}
	if err = os.Symlink(path, temporaryPath); err == nil {
		err = os.Rename(temporaryPath, linkPath)
	}
	if err != nil {
		return "", errors.Join(err, os.Remove(path))
	}
	return path, nil
}

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// mapPosition is that of the attachment name, which ValidateName must accept. It replaces a directory
// that was deleted, as by logind's RemoveIPC.
func (h *Host) mapPosition(name string) (position *sharedPosition, unmap func(), err error) {
	h.positionMutex.Lock()
	defer h.positionMutex.Unlock()
	directory, err := openPositionDirectory(h.directory)
	if err != nil {
		return nil, nil, err
	}
	h.positionDirectory = directory
	return mapPositionFile(filepath.Join(directory, name))
}

func (h *Host) getPositionDirectory() string {
	h.positionMutex.Lock()
	defer h.positionMutex.Unlock()
	return h.positionDirectory
}

func (h *Host) removePosition(name string) error {
	return removeIfPresent(filepath.Join(h.getPositionDirectory(), name))
}

// resetPosition allocates the position of a new attachment. A failed attachment of that name, or a
// removal that was killed, can have left one.
func (h *Host) resetPosition(name string) error {
	if strings.Contains(name, "+") { // A snapshot has no writes.
		return nil
	}
	position, unmap, err := h.mapPosition(name)
	if err != nil {
		return err
	}
	defer unmap()
	position.sequence.Store(0)
	position.generation.Store(0)
	return nil
}

// trackNewestWrite keeps the entry's position file and the volume's journal file current. The caller
// must end volume before it calls stopTracking.
func (e *entry) trackNewestWrite(volume *client.Device) (stopTracking func(), err error) {
	position, unmap, err := e.host.mapPosition(e.Name)
	if err != nil {
		return nil, err
	}
	stopJournal, err := e.host.trackJournal(volume)
	if err != nil {
		unmap()
		return nil, err
	}
	newest := volume.GetNewestWrite()
	newest.Generation = volume.GetGeneration()
	position.advancePosition(newest)
	volume.WatchWrites(position.advancePosition)
	e.savePositionBound(volume)
	return func() {
		defer unmap()
		stopJournal()
		e.host.mutex.Lock()
		defer e.host.mutex.Unlock()
		e.isBoundTracked, e.LastEpoch = false, volume.GetJournalIdentity().Epoch
		e.NewestWrite, e.BootID = position.loadPosition(), "" // The file may have been deleted.
	}, nil
}

// loadNewestWrite prefers the position file, which is never older than the state file.
func (e *entry) loadNewestWrite() (client.WritePosition, error) {
	position, unmap, err := e.host.mapPosition(e.Name)
	if err != nil {
		return e.NewestWrite, err
	}
	defer unmap()
	if newest := position.loadPosition(); newest.Generation != 0 {
		return newest, nil
	}
	if e.device != nil && e.NewestWrite.Sequence != unknownSequence {
		position.advancePosition(e.NewestWrite) // After a kill, restorePositionBound discards that of the state file.
	}
	return e.NewestWrite, nil
}

// checkNewestWrite refuses proxy if its volume lacks a write of an earlier run, in the same
// generation.
func (e *entry) checkNewestWrite(proxy *Proxy, newest client.WritePosition) error {
	if proxy.Device == nil {
		return nil
	}
	if hasNoCache := e.IsDevice && e.device == nil; hasNoCache { // The machine has rebooted.
		e.host.mutex.Lock()
		defer e.host.mutex.Unlock()
		e.NewestWrite = client.WritePosition{}
		return nil
	}
	if newest.Sequence == unknownSequence {
		return e.checkPositionBound(proxy.Device, newest)
	}
	if proxy.Device.InheritWrite(newest) != nil {
		return errSameGeneration
	}
	return nil
}

// saveNewestWrites copies the positions to the state file. It requires that every entry has ended.
func (h *Host) saveNewestWrites() error {
	var loadErrors []error
	h.mutex.Lock()
	for _, e := range h.entries {
		newest, err := e.loadNewestWrite()
		e.NewestWrite, loadErrors = newest, append(loadErrors, err)
	}
	h.mutex.Unlock()
	return errors.Join(errors.Join(loadErrors...), h.saveState())
}
