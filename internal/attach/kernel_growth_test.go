package attach

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"sync/atomic"
	"testing"

	"github.com/epochvol/epochvol/internal/device"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
	"github.com/epochvol/epochvol/test/knownissue"
)

// busyKernel is a fakeKernel that freezes its queue as Linux 6.12 does, and is that freeze too.
type busyKernel struct {
	*fakeKernel
	pendingCount atomic.Int64
	isFrozen     atomic.Bool
	drained      chan struct{}
	// lockedCount is how many requests SetSize has waited for.
	lockedCount int64
}

func (k *busyKernel) CountPendingRequests() (int, error) { return int(k.pendingCount.Load()), nil }
func (k *busyKernel) IsWaiting() bool                    { return true }
func (k *busyKernel) GetDoneChannel() <-chan struct{}    { return k.drained }
func (k *busyKernel) GetError() error                    { return nil }

func (k *busyKernel) FreezeQueue() (device.Freeze, error) {
	k.isFrozen.Store(true)
	return k, nil
}

func (k *busyKernel) SetSize(sizeBytes uint64, reportWait func()) error {
	k.lockedCount = k.pendingCount.Load()
	reportWait()
	<-k.drained
	return k.fakeKernel.SetSize(sizeBytes, nil)
}

// startBusyGrowth returns while the device grows. It has answered one of two requests, and the second has not arrived.
func startBusyGrowth(t *testing.T) (k *kernelClient, kernel *busyKernel, sendTrim func(), result chan error) {
	owner := startGatedOwner(t)
	k, idle := startKernelClient(t, owner)
	kernel = &busyKernel{fakeKernel: idle, drained: make(chan struct{})}
	k.device = kernel
	kernel.pendingCount.Store(2)
	go func() {
		for reply := make([]byte, 16); kernel.pendingCount.Load() > 0; kernel.pendingCount.Add(-1) {
			if _, err := io.ReadFull(kernel.socket, reply); err != nil {
				return
			}
		}
		close(kernel.drained)
	}()
	var cookie uint64
	sendTrim = func() {
		cookie++
		nbdtest.RequireSuccess(t, binary.Write(kernel.socket, binary.BigEndian, trimRequest{
			Magic: requestMagic, Command: uint32(nbd.CommandTrim), Cookie: cookie, Length: 4096,
		}))
	}
	growVolume(t, owner, k.proxy.Device, 3<<30)
	result = make(chan error, 1)
	go func() { result <- k.updateDevice(t.Context()) }()
	nbdtest.WaitUntil(t, "the drain has started", k.proxy.kernelConnection.Load().gate.isClosed.Load)
	sendTrim()
	nbdtest.WaitUntil(t, "the queue is frozen", kernel.isFrozen.Load)
	return k, kernel, sendTrim, result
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
	var err error
	if kernel.lockedCount > 0 {
		err = fmt.Errorf("the driver holds its lock while it needs %d reply of this process", kernel.lockedCount)
	}
	knownissue.ExpectFailure(t, "A host that is killed at one instant of a resize hangs the NBD devices of Linux 6.12",
		err, "needs 1 reply")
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

func TestFlushIsWithheldOnlyIfNoOtherRequestArrives(t *testing.T) {
	for command, expectedCount := range map[nbd.Command]int{nbd.CommandWrite: 1, nbd.CommandFlush: maxPassedFlushCount} {
		var gate replyGate
		gate.isClosed.Store(true)
		sentCount := 0
		sendReply := func(*nbd.Request) { sentCount++ }
		gate.passReply(&nbd.Request{Command: nbd.CommandFlush}, sendReply)
		for gate.countWithheldReplies() == 0 {
			gate.passReply(&nbd.Request{Command: command}, sendReply)
		}
		if gate.releaseReplies(); sentCount != expectedCount+1 {
			t.Errorf("command=%v sentCount=%d, expected %d replies and then the withheld one", command, sentCount, expectedCount)
		}
	}
}
