package attach

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/device"
	"github.com/epochvol/epochvol/internal/nbd"
)

// The machine's devices hang if device.Device.SetSize waits for a reply that nobody sends. So a device
// is drained first, while nothing depends on this process:
//
//  1. A child process reads a sector, and the server withholds the reply to that or another small read.
//  2. A second child freezes the queue.
//  3. The other requests end, however long that takes. The withheld reply keeps the queue frozen.
//  4. SetSize starts, and waits only for that reply, which a third child sends.
const (
	drainPollInterval = 10 * time.Millisecond
	// A queue is drained after idlePollCount consecutive checks without another request.
	idlePollCount = 10
	// drainTimeout bounds the time in which a reply is withheld and no other request ends, since one may
	// need that reply's memory. The next check of the device repeats the drain.
	drainTimeout = 10 * time.Second
	// Only a read is withheld, because the kernel queues flushes behind an unanswered flush or FUA write.
	maxWithheldReadBytes = 4096
)

// replyGate can withhold the replies of a connection.
type replyGate struct {
	isClosed atomic.Bool
	// hasPassedReply is set by each reply that the closed gate does not withhold.
	hasPassedReply atomic.Bool
	mutex          sync.Mutex
	// withheld has at most one read, unless withholdsAll is set.
	withheld     []withheldReply
	withholdsAll bool
}

type withheldReply struct {
	request   *nbd.Request
	sendReply func(*nbd.Request)
}

func (g *replyGate) passReply(request *nbd.Request, sendReply func(*nbd.Request)) {
	if !g.isClosed.Load() || !g.withholdReply(request, sendReply) {
		sendReply(request)
	}
}

func (g *replyGate) withholdReply(request *nbd.Request, sendReply func(*nbd.Request)) (isWithheld bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	isSmallRead := request.Command == nbd.CommandRead && request.Length <= maxWithheldReadBytes
	isWithheld = g.isClosed.Load() && (g.withholdsAll || len(g.withheld) == 0 && isSmallRead)
	if isWithheld {
		g.withheld = append(g.withheld, withheldReply{request, sendReply})
	} else {
		g.hasPassedReply.Store(true)
	}
	return isWithheld
}

func (g *replyGate) countWithheldReplies() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.withheld)
}

// withholdAllReplies requires a withheld read, and returns it.
func (g *replyGate) withholdAllReplies() *nbd.Request {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.withholdsAll = true
	return g.withheld[0].request
}

// releaseReplies sends the withheld replies, and withholds no later one.
func (g *replyGate) releaseReplies() {
	g.mutex.Lock()
	g.isClosed.Store(false)
	withheld := g.withheld
	g.withheld, g.withholdsAll = nil, false
	g.mutex.Unlock()
	for _, reply := range withheld {
		reply.sendReply(reply.request)
	}
}

// growDevice leaves the size as it is, without an error, if the connection ends or the drain times out.
func (k *kernelClient) growDevice(ctx context.Context, sizeBytes uint64) error {
	// A drain would otherwise stop the reads too, behind a flush that waits for another region.
	if err := waitUntilOwnerAnswers(ctx, k.proxy.Device); err != nil {
		return err
	}
	connection := k.proxy.kernelConnection.Load()
	connection.gate.isClosed.Store(true)
	defer connection.gate.releaseReplies()
	isDrained, isFrozen, err := k.drainQueue(ctx, connection)
	if !isDrained {
		return err
	}
	var reply *device.LastReply
	if isFrozen {
		socket, content, err := connection.peer.TakeReply(connection.gate.withholdAllReplies())
		if errors.Is(err, nbd.ErrConnectionBusy) {
			return nil
		} else if err != nil {
			return fmt.Errorf("take the withheld reply: %w", err)
		}
		defer socket.Close()
		reply = &device.LastReply{Socket: socket, Content: content}
	}
	if err := k.device.SetSize(sizeBytes, reply, connection.gate.releaseReplies); err != nil {
		return err
	}
	k.sizeBytes = sizeBytes
	return nil
}

// drainQueue returns isDrained=true once SetSize would wait for no request but the withheld one, on an open
// connection. isFrozen is false then if this kernel waits for no request at all.
func (k *kernelClient) drainQueue(ctx context.Context, connection *kernelExport) (isDrained, isFrozen bool, err error) {
	isFreezeNew, progressTime := false, time.Now()
	for idleCount := 0; idleCount < idlePollCount; idleCount++ {
		if !clock.SleepFor(ctx, drainPollInterval) || isClosed(connection.closed) {
			return false, false, nil
		}
		if connection.gate.countWithheldReplies() == 0 {
			if err := k.requestRead(); err != nil {
				return false, false, err
			}
			idleCount, progressTime = -1, time.Now() // The read may wait behind a long queue.
			continue
		}
		if k.freeze == nil || isClosed(k.freeze.GetDoneChannel()) {
			if isFreezeNew {
				if err := k.freeze.GetError(); err != nil {
					return false, false, fmt.Errorf("freeze the device's queue: %w", err)
				}
				return true, false, nil
			}
			if k.freeze, err = k.device.FreezeQueue(); err != nil {
				return false, false, err
			}
			isFreezeNew, idleCount = true, 0
		}
		pendingCount, err := k.device.CountPendingRequests()
		if err != nil {
			return false, false, err
		}
		// Only a frozen queue has a finite number of replies.
		isWaiting := k.freeze.IsWaiting()
		if connection.gate.hasPassedReply.Swap(false) && isWaiting {
			progressTime = time.Now()
		}
		if pendingCount > 1 || connection.queue.requestCount.Load() > 0 || !isWaiting {
			if time.Since(progressTime) > drainTimeout {
				return false, false, nil
			}
			idleCount = -1
		}
	}
	return true, true, nil
}

// requestRead starts a read, unless one is in progress. It returns the error of the previous one once.
func (k *kernelClient) requestRead() (err error) {
	if k.read != nil && !isClosed(k.read.GetDoneChannel()) {
		return nil
	}
	// The volume's own errors are replies, which the gate withholds too.
	if previous := k.read; previous != nil && previous.GetError() != nil && !errors.Is(previous.GetError(), syscall.EIO) {
		k.read = nil
		return fmt.Errorf("read the device's first sector: %w", previous.GetError())
	}
	k.read, err = k.device.StartRead()
	return err
}

// waitForFreeze keeps a stopping process from leaving a child that waits for its replies.
func (k *kernelClient) waitForFreeze() {
	if k.freeze != nil {
		select {
		case <-k.freeze.GetDoneChannel():
		case <-k.proxy.kernelConnection.Load().closed:
		}
	}
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
