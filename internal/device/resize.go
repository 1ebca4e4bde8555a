package device

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Linux 6.12 changes a size with the device's queue frozen: it admits no request, and waits for the
// pending ones. It waits with a lock that every other command needs, including ReplaceSocket and
// DisconnectNow. So if the server ends during that wait, nothing can ever answer those requests.

const threadPollInterval = 100 * time.Microsecond

// sizeMutex keeps the thread of one SetSize from waiting for that of another.
var sizeMutex sync.Mutex

// SetSize requires that the server answers the device's requests until it returns. It calls
// reportWait if the kernel makes it wait, and so has frozen the queue.
func (d *Device) SetSize(sizeBytes uint64, reportWait func()) error {
	sizeMutex.Lock()
	defer sizeMutex.Unlock()
	threadID, result := make(chan int), make(chan error)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadID <- unix.Gettid()
		result <- d.sendSize(sizeBytes)
	}()
	for id := <-threadID; !isWaitingUninterruptibly(id); {
		select {
		case err := <-result:
			return err
		case <-time.After(threadPollInterval):
		}
	}
	reportWait()
	return <-result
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
	// IsWaiting reports whether the queue is frozen.
	IsWaiting() bool
	// GetDoneChannel is closed after the last reply, or at once if this kernel freezes no queue.
	GetDoneChannel() <-chan struct{}
	// GetError requires that the freeze is done.
	GetError() error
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
