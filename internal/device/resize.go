package device

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Linux 6.12 changes a size with the device's queue frozen: it admits no request, and waits for the
// pending ones. It waits with a lock that every other command needs, including ReplaceSocket and
// DisconnectNow. So if the server ends during that wait, no successor can answer those requests.

const threadPollInterval = 100 * time.Microsecond

// sizeMutex keeps the thread of one SetSize from waiting for that of another.
var sizeMutex sync.Mutex

// LastReply answers the only request of a frozen queue. Nothing else may write to Socket until it is sent.
type LastReply struct {
	Socket *os.File
	// Content has at most maxLastReplyBytes.
	Content []byte
}

const maxLastReplyBytes = 8 << 10

// SetSize changes the size of a frozen queue. A child process sends reply once the change waits for it,
// so this process may end at any time. SetSize then calls reportSent, also after an error. reply is nil
// on a kernel that freezes no queue.
func (d *Device) SetSize(sizeBytes uint64, reply *LastReply, reportSent func()) error {
	if reply == nil {
		reportSent()
		return d.sendSize(sizeBytes)
	}
	return runWithLastReply(func() error { return d.sendSize(sizeBytes) }, *reply, reportSent)
}

// runWithLastReply calls waitInKernel on a thread of its own.
func runWithLastReply(waitInKernel func() error, reply LastReply, reportSent func()) (err error) {
	sizeMutex.Lock()
	defer sizeMutex.Unlock()
	threadIDs, isPermitted, done := make(chan int), make(chan bool), make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadIDs <- unix.Gettid()
		if <-isPermitted {
			err = waitInKernel()
		}
	}()
	threadID := <-threadIDs
	child, startErr := startReplier(threadID, reply, done)
	isPermitted <- startErr == nil
	var sendErr error
	if startErr != nil || child.waitForExit() != nil {
		// If the child was killed after its write, the driver drops the connection at this repetition.
		sendErr = reply.sendAfterWait(threadID, done)
	}
	reportSent()
	<-done
	return errors.Join(startErr, sendErr, err)
}

// sendAfterWait sends r once the thread waits uninterruptibly, or done is closed.
func (r LastReply) sendAfterWait(threadID int, done <-chan struct{}) error {
	for isDone := false; !isDone && !isWaitingUninterruptibly(threadID); {
		select {
		case <-done:
			isDone = true
		case <-time.After(threadPollInterval):
		}
	}
	_, err := r.Socket.Write(r.Content) // An empty Unix socket accepts it at once.
	return err
}

// startReplier returns once the child runs runReplier outside this process's control group.
func startReplier(threadID int, reply LastReply, done <-chan struct{}) (*childProcess, error) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("create a socket pair: %w", err)
	}
	control, childControl := os.NewFile(uintptr(descriptors[0]), "control"), os.NewFile(uintptr(descriptors[1]), "control")
	go func() {
		<-done
		_ = control.Close() // The child has read its only message, or has ended.
	}()
	var child *childProcess
	if _, err = control.Write(reply.Content); err == nil {
		child, err = startChild(replierProgramName, strconv.Itoa(threadID), childControl, reply.Socket)
	}
	if err = errors.Join(err, childControl.Close()); err == nil {
		_, err = control.Read(make([]byte, 1))
	}
	if err != nil && child != nil {
		err = errors.Join(err, child.waitForExit())
	}
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", replierProgramName, err)
	}
	return child, nil
}

// runReplier is the child of startReplier. The control socket closes once the parent's call has returned,
// or the parent has ended without one. A killed parent keeps it open for as long as its thread waits.
func runReplier(threadIDText string) error {
	control, socket := os.NewFile(3, "control"), os.NewFile(4, "socket")
	content := make([]byte, maxLastReplyBytes)
	contentBytes, readErr := control.Read(content)
	threadID, parseErr := strconv.Atoi(threadIDText)
	_, writeErr := control.Write([]byte{0})
	if err := errors.Join(readErr, parseErr, writeErr); err != nil {
		return err
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		_, _ = control.Read(make([]byte, 1)) // The parent sends nothing more.
	}()
	return LastReply{socket, content[:contentBytes]}.sendAfterWait(threadID, done)
}

func (d *Device) sendSize(sizeBytes uint64) error {
	attributes := d.createAttributes()
	attributes.Uint64(attributeSizeBytes, sizeBytes)
	return d.sendConfiguration("set the size", attributes)
}

// isWaitingUninterruptibly also returns true if the thread's state is unknown, so that no caller waits for it.
func isWaitingUninterruptibly(threadID int) bool {
	thread, err := procfs.NewProc(threadID)
	if err != nil {
		return true
	}
	status, err := thread.Stat()
	return err != nil || status.State == "D"
}

// Freeze keeps new requests out of a device until its pending ones are answered. It holds no lock
// of the driver, so the server may end at any time.
type Freeze interface {
	// Operation is done after the last reply, or at once if this kernel freezes no queue.
	Operation
	// IsWaiting reports whether the queue is frozen.
	IsWaiting() bool
}

// Operation is a system call of a child process.
type Operation interface {
	GetDoneChannel() <-chan struct{}
	// GetError requires that the operation is done.
	GetError() error
}

// StartRead gives the device a request of one sector.
func (d *Device) StartRead() (Operation, error) {
	child, err := startChild(readerProgramName, d.GetPath())
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", d.GetPath(), err)
	}
	return child, nil
}

// FreezeQueue starts a change of a queue limit to its present value.
func (d *Device) FreezeQueue() (Freeze, error) {
	child, err := startChild(rewriterProgramName, d.getAttributePath("queue/add_random"))
	if err != nil {
		return nil, fmt.Errorf("freeze the queue of %s: %w", d.GetPath(), err)
	}
	return child, nil
}

func (c *childProcess) IsWaiting() bool                 { return isWaitingUninterruptibly(c.id) }
func (c *childProcess) GetDoneChannel() <-chan struct{} { return c.done }
func (c *childProcess) GetError() error                 { return c.err }

// CountPendingRequests includes those that the server has not read, and those of a replaced socket.
func (d *Device) CountPendingRequests() (int, error) {
	content, err := os.ReadFile(d.getAttributePath("inflight"))
	if err != nil {
		return 0, err
	}
	var readCount, writeCount int
	_, err = fmt.Sscan(string(content), &readCount, &writeCount)
	return readCount + writeCount, err
}
