package device

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync/atomic"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// The kernel frees memory by writing dirty pages to a device, and so through the process that serves
// it. That process must therefore not wait for such writes when it allocates, nor lose its own pages.

var requiredCapabilities = []struct {
	name     string
	bitIndex int
}{
	{"CAP_SYS_ADMIN", unix.CAP_SYS_ADMIN},       // The driver's commands.
	{"CAP_SYS_RESOURCE", unix.CAP_SYS_RESOURCE}, // PR_SET_IO_FLUSHER and the OOM score.
	{"CAP_IPC_LOCK", unix.CAP_IPC_LOCK},         // Locked memory beyond RLIMIT_MEMLOCK.
	{"CAP_DAC_OVERRIDE", unix.CAP_DAC_OVERRIDE}, // The device's files in /dev and /sys.
}

var isMemoryProtected atomic.Bool

// RestartAsIOFlusher executes this program again with PR_SET_IO_FLUSHER. It returns nil at once if
// the process has that flag, or is not permitted to have it. The flag belongs to a thread, and
// threads inherit it, so only an execve gives it to all threads of every Go program.
func RestartAsIOFlusher() error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if isIOFlusher() || unix.Prctl(unix.PR_SET_IO_FLUSHER, 1, 0, 0, 0) != nil {
		return nil //nolint:nilerr // Only a device needs the flag, and PrepareProcess reports its absence.
	}
	path, err := os.Executable()
	if err == nil {
		err = unix.Exec(path, os.Args, os.Environ())
	}
	return fmt.Errorf("restart with PR_SET_IO_FLUSHER: %w", err)
}

func isIOFlusher() bool {
	value, err := unix.PrctlRetInt(unix.PR_GET_IO_FLUSHER, 0, 0, 0, 0)
	return err == nil && value == 1
}

// PrepareProcess returns ErrUnsupported unless this process can serve devices, which requires an
// earlier RestartAsIOFlusher. It then locks the process's memory, and exempts it from the OOM killer.
func PrepareProcess() error {
	var sets [2]unix.CapUserData
	if err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]); err != nil {
		return fmt.Errorf("read the capabilities of the process: %w", err)
	}
	if err := checkCapabilities(sets[0].Effective); err != nil {
		return err
	}
	connection, _, err := dialDriver()
	if err != nil {
		return err
	}
	_ = connection.Close()
	if !isMemoryProtected.Load() {
		if err := protectMemory(); err != nil {
			return fmt.Errorf("%w: %w", ErrUnsupported, err)
		}
		isMemoryProtected.Store(true)
	}
	return nil
}

func checkCapabilities(effectiveSet uint32) error {
	var missingNames []string
	for _, capability := range requiredCapabilities {
		if effectiveSet&(1<<capability.bitIndex) == 0 {
			missingNames = append(missingNames, capability.name)
		}
	}
	if len(missingNames) > 0 {
		return fmt.Errorf("%w: `epochvol attachment serve` lacks %s: run it as root or as epochvol-attach.service",
			ErrUnsupported, strings.Join(missingNames, ", "))
	}
	return nil
}

func protectMemory() error {
	if !isIOFlusher() {
		return errors.New("the process did not start with PR_SET_IO_FLUSHER")
	}
	if err := os.WriteFile("/proc/self/oom_score_adj", []byte("-1000"), 0); err != nil {
		return err
	}
	// Without MCL_ONFAULT, the address space that Go has mapped and never used would become resident.
	if err := unix.Mlockall(unix.MCL_CURRENT | unix.MCL_FUTURE | unix.MCL_ONFAULT); err != nil {
		return fmt.Errorf("mlockall: %w", err)
	}
	return loadMappedFiles()
}

// loadMappedFiles makes the whole program resident. The code of a failover first runs when writes
// have stalled, and memory is full of dirty pages.
func loadMappedFiles() error {
	process, err := procfs.Self()
	if err != nil {
		return err
	}
	mappings, err := process.ProcMaps()
	if err != nil {
		return err
	}
	for _, mapping := range mappings {
		if mapping.Inode == 0 || !mapping.Perms.Read || mapping.Perms.Shared {
			continue
		}
		if _, _, errno := unix.Syscall(unix.SYS_MLOCK, mapping.StartAddr, mapping.EndAddr-mapping.StartAddr, 0); errno != 0 {
			return fmt.Errorf("mlock %s: %w", mapping.Pathname, errno)
		}
	}
	return nil
}
