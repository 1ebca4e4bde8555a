package device

import (
	"errors"
	"os"
	"os/exec"

	"golang.org/x/sys/unix"
)

// Opening or closing a device can wait uninterruptibly for its server. A thread in that wait would
// keep the descriptors of its killed process open, so that no successor could serve any device.

// openerProgramName is the os.Args[0] of the child. Its exit status is an errno.
const openerProgramName = "epochvol-open-device"

func init() {
	if len(os.Args) == 2 && os.Args[0] == openerProgramName {
		_, err := unix.Open(os.Args[1], unix.O_RDONLY|unix.O_EXCL, 0)
		errno, _ := errors.AsType[unix.Errno](err)
		os.Exit(int(errno))
	}
}

// openAndCloseInChild returns unix.EBUSY if the device at path is mounted or lies under another one.
func openAndCloseInChild(path string) error {
	child := exec.Cmd{Path: "/proc/self/exe", Args: []string{openerProgramName, path}}
	err := child.Run()
	if exit, hasExited := errors.AsType[*exec.ExitError](err); hasExited && exit.ExitCode() > 0 {
		return unix.Errno(exit.ExitCode())
	}
	return err
}
