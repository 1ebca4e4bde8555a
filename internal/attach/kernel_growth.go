package attach

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/nbd"
)

// The machine's devices hang if this process or its connection ends while device.Device.SetSize waits
// for a request. So a busy device is drained first, while nothing depends on this process:
//
//  1. The server withholds one reply, and a child process freezes the queue.
//  2. The other requests end, however long that takes. The withheld reply keeps the queue frozen.
//  3. SetSize starts, and waits only for that reply, which is sent at once.
const (
	drainPollInterval = 10 * time.Millisecond
	// A queue is drained after idlePollCount consecutive checks without another request.
	idlePollCount = 10
	// drainTimeout bounds the delay of the withheld reply, whose memory another request may need.
	// The next check of the device continues the drain.
	drainTimeout = 10 * time.Second
	// The kernel keeps further flushes behind an unanswered one, and SetSize would wait for those. So a
	// flush is withheld only if the device has had no other request during maxPassedFlushCount of them.
	maxPassedFlushCount = 3
)

// replyGate can withhold one reply of a connection.
type replyGate struct {
	isClosed atomic.Bool
	mutex    sync.Mutex
	// withheld is nil, or the request that sendWithheld answers.
	withheld         *nbd.Request
	sendWithheld     func(*nbd.Request)
	passedFlushCount int
}

func (g *replyGate) passReply(request *nbd.Request, sendReply func(*nbd.Request)) {
	if !g.isClosed.Load() || !g.withholdReply(request, sendReply) {
		sendReply(request)
	}
}

func (g *replyGate) withholdReply(request *nbd.Request, sendReply func(*nbd.Request)) (isWithheld bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isClosed.Load() || g.withheld != nil {
		return false
	}
	if request.Command == nbd.CommandFlush && g.passedFlushCount < maxPassedFlushCount {
		g.passedFlushCount++
		return false
	}
	g.withheld, g.sendWithheld, g.passedFlushCount = request, sendReply, 0
	return true
}

func (g *replyGate) countWithheldReplies() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.withheld == nil {
		return 0
	}
	return 1
}

// releaseReplies sends the withheld reply, and withholds no later one.
func (g *replyGate) releaseReplies() {
	g.mutex.Lock()
	g.isClosed.Store(false)
	request, sendReply := g.withheld, g.sendWithheld
	g.withheld, g.sendWithheld = nil, nil
	g.mutex.Unlock()
	if request != nil {
		sendReply(request)
	}
}

// growDevice leaves the size as it is, without an error, if the connection ends or the drain times out.
func (k *kernelClient) growDevice(ctx context.Context, sizeBytes uint64) error {
	// An idle device is not drained, and may get a request at any time.
	if err := waitUntilOwnerAnswers(ctx, k.proxy.Device); err != nil {
		return err
	}
	connection := k.proxy.kernelConnection.Load()
	connection.gate.isClosed.Store(true)
	defer connection.gate.releaseReplies()
	if isDrained, err := k.drainQueue(ctx, connection); !isDrained {
		return err
	}
	if err := k.device.SetSize(sizeBytes, connection.gate.releaseReplies); err != nil {
		return err
	}
	k.sizeBytes = sizeBytes
	return nil
}

// drainQueue returns true once SetSize would wait for no request but the withheld one, on an open connection.
func (k *kernelClient) drainQueue(ctx context.Context, connection *kernelExport) (isDrained bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	isFreezing := false
	for idleCount := 0; idleCount < idlePollCount; idleCount++ {
		if !clock.SleepFor(ctx, drainPollInterval) || isClosed(connection.closed) {
			return false, nil
		}
		withheldCount := connection.gate.countWithheldReplies()
		if withheldCount > 0 && !isFreezing {
			if k.freeze == nil || isClosed(k.freeze.GetDoneChannel()) {
				if k.freeze, err = k.device.FreezeQueue(); err != nil {
					return false, err
				}
			}
			isFreezing, idleCount = true, 0
		}
		if isFreezing && isClosed(k.freeze.GetDoneChannel()) { // This kernel waits for no request.
			if err := k.freeze.GetError(); err != nil {
				return false, fmt.Errorf("freeze the device's queue: %w", err)
			}
			return true, nil
		}
		pendingCount, err := k.device.CountPendingRequests()
		if err != nil {
			return false, err
		}
		if pendingCount > withheldCount || connection.queue.requestCount.Load() > 0 || isFreezing && !k.freeze.IsWaiting() {
			idleCount = -1
		}
	}
	return true, nil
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
