package device

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Some system calls wait uninterruptibly for a device's server. A thread in that wait would keep the
// descriptors of its killed process open, so that no successor could serve any device. So a child
// process makes them. Its os.Args[0] selects the operation, and its exit status is an errno.
const (
	// openerProgramName gets unix.EBUSY if the device at its path is mounted or lies under another one.
	openerProgramName = "epochvol-open-device"
	// rewriterProgramName writes the present value of the sysfs attribute at its path.
	rewriterProgramName = "epochvol-rewrite-attribute"
)

// childCgroupVariable names the directory of a control group for the children. A container's runtime
// starts no successor while a process remains in the container's own group.
const childCgroupVariable = "EPOCHVOL_CHILD_CGROUP"

func init() {
	if len(os.Args) != 2 || os.Args[0] != openerProgramName && os.Args[0] != rewriterProgramName {
		return
	}
	if directory := os.Getenv(childCgroupVariable); directory != "" {
		// 0 is the writing process. The operation must proceed after an error, as with cgroup v1.
		_ = os.WriteFile(filepath.Join(directory, "cgroup.procs"), []byte("0"), 0)
	}
	var err error
	switch path := os.Args[1]; os.Args[0] {
	case openerProgramName:
		_, err = unix.Open(path, unix.O_RDONLY|unix.O_EXCL, 0)
	case rewriterProgramName:
		var value []byte
		if value, err = os.ReadFile(path); err == nil {
			err = os.WriteFile(path, value, 0)
		}
	}
	errno, _ := errors.AsType[unix.Errno](err)
	os.Exit(int(errno))
}

// childProcess is one operation. err is valid once done is closed.
type childProcess struct {
	id   int
	done chan struct{}
	err  error
}

func startChild(programName, path string) (*childProcess, error) {
	command := exec.Cmd{Path: "/proc/self/exe", Args: []string{programName, path}}
	if err := command.Start(); err != nil {
		return nil, err
	}
	child := &childProcess{id: command.Process.Pid, done: make(chan struct{})}
	go func() {
		defer close(child.done)
		child.err = command.Wait()
		if exit, hasExited := errors.AsType[*exec.ExitError](child.err); hasExited && exit.ExitCode() > 0 {
			child.err = unix.Errno(exit.ExitCode())
		}
	}()
	return child, nil
}
