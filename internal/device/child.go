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
	// readerProgramName reads the first sector of the device at its path.
	readerProgramName = "epochvol-read-device"
	// replierProgramName sends a LastReply once the thread with the ID in its argument waits.
	replierProgramName = "epochvol-send-reply"
)

var childPrograms = map[string]func(argument string) error{
	openerProgramName: func(path string) error {
		_, err := unix.Open(path, unix.O_RDONLY|unix.O_EXCL, 0)
		return err
	},
	rewriterProgramName: func(path string) error {
		value, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return os.WriteFile(path, value, 0)
	},
	readerProgramName:  readFirstSector,
	replierProgramName: runReplier,
}

// childCgroupVariable names the directory of a control group for the children. A container's runtime
// starts no successor while a process remains in the container's own group, and a kill of a whole
// group must not reach the child that sends a LastReply.
const childCgroupVariable = "EPOCHVOL_CHILD_CGROUP"

func init() {
	if len(os.Args) != 2 || childPrograms[os.Args[0]] == nil {
		return
	}
	if directory := os.Getenv(childCgroupVariable); directory != "" {
		// 0 is the writing process. The operation must proceed after an error, as with cgroup v1.
		_ = os.WriteFile(filepath.Join(directory, "cgroup.procs"), []byte("0"), 0)
	}
	err := childPrograms[os.Args[0]](os.Args[1])
	errno, isErrno := errors.AsType[unix.Errno](err)
	if err != nil && !isErrno {
		errno = unix.EIO
	}
	os.Exit(int(errno))
}

// childProcess is one operation. err is valid once done is closed.
type childProcess struct {
	id   int
	done chan struct{}
	err  error
}

func (c *childProcess) waitForExit() error {
	<-c.done
	return c.err
}

// startChild passes files as the descriptors from 3 on.
func startChild(programName, argument string, files ...*os.File) (*childProcess, error) {
	command := exec.Cmd{Path: "/proc/self/exe", Args: []string{programName, argument}, ExtraFiles: files}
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
