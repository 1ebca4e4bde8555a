package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
)

const (
	probeFileName = "disk-probe"
	// resolveCached is RESOLVE_CACHED of linux/openat2.h.
	resolveCached = 0x20
	// stallSampleInterval is well below the period of a CPU quota, which is 100 ms by default.
	stallSampleInterval = 10 * time.Millisecond
	// Once no sample has been late by minStallTime for stallMemoryTime, sparseSampleInterval
	// applies. Its multiples spread evenly over a quota's period, so a stall is soon sampled.
	sparseSampleInterval = 62 * time.Millisecond
	minStallTime         = 10 * time.Millisecond
	stallMemoryTime      = 3 * time.Second
)

// machine implements replication.Machine for one open store.
type machine struct {
	filesystem     vfs.Filesystem
	logger         *slog.Logger
	superblockPath string
	superblock     os.FileInfo

	probePath string
	// probeFile is nil until a probe has opened it. One probe runs at a time.
	probeFile     vfs.File
	probeWarnings rate.Sometimes
	// hasProbeBlock means that a probe has written probeFile, which other goroutines may then read.
	hasProbeBlock atomic.Bool

	stallMutex  sync.Mutex
	stalledTime time.Duration
	// dueTime is when the timer of measureStalls should fire next.
	dueTime time.Time
}

// newMachine is called once the store is open.
func (p *process) newMachine() (*machine, error) {
	superblockPath := store.GetSuperblockPath(p.directory.getStorePath())
	superblock, err := os.Stat(superblockPath)
	if err != nil {
		return nil, err
	}
	return &machine{
		filesystem: vfs.NewThrottled(p.slowdown), logger: p.Logger, dueTime: time.Now(),
		superblockPath: superblockPath, superblock: superblock,
		probePath:     filepath.Join(p.directory.path, probeFileName),
		probeWarnings: rate.Sometimes{Interval: time.Minute},
	}, nil
}

func (m *machine) CheckFiles() error {
	actual, err := os.Stat(m.superblockPath)
	if err == nil && !os.SameFile(actual, m.superblock) {
		return fmt.Errorf("%s is not the file that the node opened", m.superblockPath)
	}
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return err
	}
	return nil // Any other error may be temporary, and says nothing about the file.
}

// ConfirmFiles looks only at the kernel's caches: with RESOLVE_CACHED, openat2(2) fails
// instead of reading the disk.
func (m *machine) ConfirmFiles() bool {
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: resolveCached}
	descriptor, err := unix.Openat2(unix.AT_FDCWD, m.superblockPath, &how)
	if err != nil {
		return false
	}
	defer unix.Close(descriptor)
	var actual unix.Statx_t
	err = unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &actual)
	expected := m.superblock.Sys().(*syscall.Stat_t)
	return err == nil && actual.Ino == expected.Ino && unix.Mkdev(actual.Dev_major, actual.Dev_minor) == expected.Dev
}

// ProbeDisk only logs an error: the store's own operations decide whether the disk has failed.
func (m *machine) ProbeDisk() {
	if err := m.runProbe(); err != nil {
		m.probeWarnings.Do(func() { m.logger.Warn("probe the disk", "error", err) })
	}
}

func (m *machine) runProbe() (err error) {
	if m.probeFile == nil {
		if m.probeFile, err = m.filesystem.OpenFile(m.probePath); err != nil {
			return err
		}
	}
	block := vfs.AllocateBuffer(vfs.AlignmentBytes)
	if err := m.probeFile.WriteRange(0, block); err != nil {
		return err
	}
	if err := m.probeFile.SyncData(); err != nil {
		return err
	}
	m.hasProbeBlock.Store(true)
	return m.probeFile.ReadRange(block, 0) // Reads may have a limit and a queue of their own.
}

func (m *machine) ReadProbeBlock() {
	if m.hasProbeBlock.Load() {
		_ = m.probeFile.ReadRange(vfs.AllocateBuffer(vfs.AlignmentBytes), 0) // ProbeDisk logs the errors of this read.
	}
}

func (*machine) GetDiskReadCount() uint64 {
	readCount, _ := vfs.GetReadTotals()
	return readCount
}

// closeProbe is called after the last probe. It accepts a nil machine.
func (m *machine) closeProbe() {
	if m != nil && m.probeFile != nil {
		_ = m.probeFile.Close() // Nothing reads the file.
	}
}

// GetStalledTime includes a stall that has just ended, since the loop may run before the timer.
func (m *machine) GetStalledTime() time.Duration {
	m.stallMutex.Lock()
	defer m.stallMutex.Unlock()
	return m.stalledTime + max(0, time.Since(m.dueTime))
}

// measureStalls sums how late a timer fires, until ctx is done. Unlike the kernel's counters, that
// covers a quota, steal, other processes and signals alike.
func (m *machine) measureStalls(ctx context.Context) {
	interval, lastStallTime := stallSampleInterval, time.Now()
	for ctx.Err() == nil {
		time.Sleep(interval)
		m.stallMutex.Lock()
		now := time.Now()
		delay := max(0, now.Sub(m.dueTime))
		if delay >= minStallTime {
			interval, lastStallTime = stallSampleInterval, now
		} else if now.Sub(lastStallTime) > stallMemoryTime {
			interval = sparseSampleInterval
		}
		m.stalledTime += delay
		m.dueTime = now.Add(interval)
		m.stallMutex.Unlock()
	}
}
