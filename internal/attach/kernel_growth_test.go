package attach

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochvol/epochvol/internal/device"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
	"github.com/epochvol/epochvol/test/knownissue"
)

// busyKernel is a fakeKernel that freezes its queue as Linux 6.12 does.
type busyKernel struct {
	*fakeKernel
	pendingCount atomic.Int64
	isFrozen     atomic.Bool
	drained      fakeOperation
	// lockedCount is how many requests SetSize has waited for.
	lockedCount int64
	// beforeReply runs within SetSize.
	beforeReply func()
}

const readCookie = 1

func (k *busyKernel) CountPendingRequests() (int, error) { return int(k.pendingCount.Load()), nil }

func (k *busyKernel) StartRead() (device.Operation, error) {
	return k.drained, k.sendRequest(nbd.CommandRead, readCookie, 512)
}

func (k *busyKernel) FreezeQueue() (device.Freeze, error) {
	k.isFrozen.Store(true)
	return k.drained, nil
}

// SetSize calls reportSent only at its end, so the server contributes nothing to the wait.
func (k *busyKernel) SetSize(sizeBytes uint64, reply *device.LastReply, reportSent func()) error {
	defer reportSent()
	k.lockedCount = k.pendingCount.Load()
	k.beforeReply()
	if _, err := reply.Socket.Write(reply.Content); err != nil {
		return err
	}
	<-k.drained
	return k.setSize(sizeBytes)
}

func (k *busyKernel) receiveReplies() {
	for header := make([]byte, 16); k.pendingCount.Load() > 0; k.pendingCount.Add(-1) {
		_, err := io.ReadFull(k.socket, header)
		if err == nil && binary.BigEndian.Uint64(header[8:]) == readCookie {
			_, err = io.ReadFull(k.socket, make([]byte, 512))
		}
		if err != nil {
			return
		}
	}
	close(k.drained)
}

// startBusyGrowth returns while the device grows. It has answered the read, and a trim has not arrived yet.
func startBusyGrowth(t *testing.T) (k *kernelClient, kernel *busyKernel, sendTrim func(), result chan error) {
	owner := startGatedOwner(t)
	k, idle := startKernelClient(t, owner)
	kernel = &busyKernel{fakeKernel: idle, drained: make(fakeOperation), beforeReply: func() {}}
	k.device = kernel
	kernel.pendingCount.Store(2)
	go kernel.receiveReplies()
	sendTrim = func() { nbdtest.RequireSuccess(t, kernel.sendRequest(nbd.CommandTrim, readCookie+1, 4096)) }
	growVolume(t, owner, k.proxy.Device, 3<<30)
	result = make(chan error, 1)
	go func() { result <- k.updateDevice(t.Context()) }()
	nbdtest.WaitUntil(t, "the queue is frozen", kernel.isFrozen.Load)
	return k, kernel, sendTrim, result
}

// slowKernel answers the drain's read after readDelay, and then one write per replyInterval.
type slowKernel struct {
	busyKernel
	gate                     *replyGate
	readDelay, replyInterval time.Duration
	replies                  sync.WaitGroup
}

func (k *slowKernel) StartRead() (device.Operation, error) {
	k.replies.Go(func() {
		time.Sleep(k.readDelay)
		k.gate.passReply(&nbd.Request{Command: nbd.CommandRead, Length: 512}, func(*nbd.Request) {})
		for k.pendingCount.Load() > 1 {
			time.Sleep(k.replyInterval)
			k.gate.passReply(&nbd.Request{Command: nbd.CommandWrite}, func(*nbd.Request) { k.pendingCount.Add(-1) })
		}
	})
	return k.drained, nil
}

func TestDrainTimesOutOnlyWithoutProgress(t *testing.T) {
	for name, test := range map[string]struct {
		readDelay, replyInterval time.Duration
		expectsDrain             bool
	}{
		"late read":     {2 * drainTimeout, time.Millisecond, true},
		"long queue":    {0, drainTimeout / 2, true},
		"blocked write": {0, 2 * drainTimeout, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				connection := &kernelExport{export: &export{backend: backend{queue: &requestQueue{}}}}
				connection.gate.isClosed.Store(true)
				kernel := &slowKernel{gate: &connection.gate, readDelay: test.readDelay, replyInterval: test.replyInterval}
				defer kernel.replies.Wait()
				kernel.drained = make(fakeOperation)
				kernel.pendingCount.Store(8)
				isDrained, _, err := (&kernelClient{device: kernel}).drainQueue(t.Context(), connection)
				if err != nil || isDrained != test.expectsDrain {
					t.Errorf("isDrained=%t err=%v, expected %t and no error", isDrained, err, test.expectsDrain)
				}
			})
		})
	}
}

func TestChangeOfSizeWaitsOnlyForWithheldReply(t *testing.T) {
	_, kernel, sendTrim, result := startBusyGrowth(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*idlePollCount*drainPollInterval)
	defer cancel()
	<-ctx.Done()
	sendTrim()
	nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, result))
	if kernel.lockedCount != 1 || kernel.sizeBytes != 3<<30 {
		t.Errorf("lockedCount=%d sizeBytes=%d, expected 1 and 3 GiB", kernel.lockedCount, kernel.sizeBytes)
	}
	kernel.expectTrimReply(3<<30, syscall.EINVAL) // The server has not repeated the reply.
	var err error
	if kernel.lockedCount > 0 {
		err = fmt.Errorf("the driver holds its lock while it needs %d reply of a process", kernel.lockedCount)
	}
	knownissue.ExpectFailure(t, "A kill of both a host and its child in a resize hangs the NBD devices of Linux 6.12",
		err, "needs 1 reply")
}

// The drain cannot see a request that the kernel has not started. Its reply must not interleave with the child's.
func TestServerSendsNothingBeforeTakenReply(t *testing.T) {
	k, kernel, sendTrim, result := startBusyGrowth(t)
	gate := &k.proxy.kernelConnection.Load().gate
	gate.mutex.Lock() // It orders the assignment before SetSize.
	kernel.beforeReply = func() {
		if err := kernel.sendRequest(nbd.CommandTrim, readCookie+1, 4096); err != nil {
			t.Error(err)
		}
		for gate.countWithheldReplies() < 2 && kernel.pendingCount.Load() > 0 {
			time.Sleep(time.Millisecond)
		}
		if kernel.pendingCount.Load() == 0 {
			t.Error("the server has sent a reply before the taken one")
		}
	}
	gate.mutex.Unlock()
	sendTrim()
	nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, result))
}

func TestReplyIsNotTakenBesideAnotherRequest(t *testing.T) {
	k, _, sendTrim, _ := startBusyGrowth(t)
	connection := k.proxy.kernelConnection.Load()
	withheld := connection.gate.withholdAllReplies()
	sendTrim()
	nbdtest.WaitUntil(t, "the trim's reply is withheld", func() bool { return connection.gate.countWithheldReplies() == 2 })
	if _, _, err := connection.peer.TakeReply(withheld); !errors.Is(err, nbd.ErrConnectionBusy) {
		t.Errorf("the error is %v, expected %q", err, nbd.ErrConnectionBusy)
	}
}

func TestKernelDeviceKeepsItsSizeAfterItsConnectionHasClosed(t *testing.T) {
	k, kernel, _, result := startBusyGrowth(t)
	k.proxy.server.CloseConnections()
	nbdtest.WaitUntil(t, "the connection is closed", func() bool { return isClosed(k.proxy.kernelConnection.Load().closed) })
	kernel.pendingCount.Store(0) // The driver does not count a request that waits for a socket.
	if err := nbdtest.ReceiveValue(t, result); err != nil || kernel.sizeBytes != 1<<30 {
		t.Errorf("err=%v sizeBytes=%d, expected no error and 1 GiB", err, kernel.sizeBytes)
	}
}

func TestDisconnectionLeavesKernelDeviceConnected(t *testing.T) {
	k, kernel := startKernelClient(t, startGatedOwner(t))
	host := &Host{entries: map[string]*entry{"db": {record: record{Target: k.proxy.target}, proxy: k.proxy}}}
	_, err := host.disconnectClients(t.Context(), disconnectRequest{Name: "db"})
	nbdtest.RequireSuccess(t, err)
	kernel.expectTrimReply(0, 0)
}

func TestOnlyOneSmallReadIsWithheld(t *testing.T) {
	var gate replyGate
	gate.isClosed.Store(true)
	var sentIndexes []int
	for index, request := range []nbd.Request{
		{Command: nbd.CommandFlush}, {Command: nbd.CommandWrite, Length: 512}, {Command: nbd.CommandRead, Length: 8192},
		{Command: nbd.CommandRead, Length: 4096}, {Command: nbd.CommandRead, Length: 512},
	} {
		gate.passReply(&request, func(*nbd.Request) { sentIndexes = append(sentIndexes, index) })
	}
	if gate.releaseReplies(); !slices.Equal(sentIndexes, []int{0, 1, 2, 4, 3}) {
		t.Errorf("sentIndexes=%v, expected 3 last", sentIndexes)
	}
}
