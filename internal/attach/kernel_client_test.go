package attach

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/device"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

// fakeKernel is a kernelDevice that keeps its socket, as the driver does.
type fakeKernel struct {
	t               *testing.T
	socket          net.Conn
	sizeBytes       uint64
	discardsSockets bool
	sizeError       error
	read            fakeOperation
}

// fakeOperation is done once it is closed.
type fakeOperation chan struct{}

func (o fakeOperation) GetDoneChannel() <-chan struct{} { return o }
func (o fakeOperation) GetError() error                 { return nil }
func (o fakeOperation) IsWaiting() bool                 { return !isClosed(o) }

// FreezeQueue is that of Linux 6.1, which freezes nothing.
func (k *fakeKernel) FreezeQueue() (device.Freeze, error) {
	freeze := make(fakeOperation)
	close(freeze)
	return freeze, nil
}

func (k *fakeKernel) sendRequest(command nbd.Command, cookie uint64, length uint32) error {
	return binary.Write(k.socket, binary.BigEndian, trimRequest{requestMagic, uint32(command), cookie, 0, length})
}

func (k *fakeKernel) StartRead() (device.Operation, error) {
	socket, read := k.socket, make(fakeOperation)
	k.read = read
	go func() {
		defer close(read)
		_, _ = io.ReadFull(socket, make([]byte, 16+512)) // The next expectTrimReply detects an error.
	}()
	return read, k.sendRequest(nbd.CommandRead, 0, 512)
}

func (k *fakeKernel) ReplaceSocket(export device.Export) (err error) {
	if !k.discardsSockets {
		k.socket, err = net.FileConn(export.Socket)
	}
	return err
}

func (k *fakeKernel) ReadSize() (uint64, error)              { return k.sizeBytes, nil }
func (k *fakeKernel) InitializeQueue(sizeBytes uint64) error { return k.setSize(sizeBytes) }
func (k *fakeKernel) CountPendingRequests() (int, error)     { return 0, nil }

func (k *fakeKernel) SetSize(sizeBytes uint64, _ *device.LastReply, reportSent func()) error {
	reportSent()
	<-k.read
	return k.setSize(sizeBytes)
}

func (k *fakeKernel) setSize(sizeBytes uint64) error {
	if k.sizeError == nil {
		k.sizeBytes = sizeBytes
	}
	return k.sizeError
}

const requestMagic, simpleReplyMagic = 0x25609513, 0x67446698

type trimRequest struct {
	Magic, Command uint32
	Cookie, Offset uint64
	Length         uint32
}

// expectTrimReply sends a trim of one block, and expects a simple reply with that error.
func (k *fakeKernel) expectTrimReply(offset uint64, expected syscall.Errno) {
	k.t.Helper()
	request := trimRequest{requestMagic, uint32(nbd.CommandTrim), 1, offset, 4096}
	nbdtest.RequireSuccess(k.t, binary.Write(k.socket, binary.BigEndian, request))
	var reply [16]byte
	_, err := io.ReadFull(k.socket, reply[:])
	nbdtest.RequireSuccess(k.t, err)
	if binary.BigEndian.Uint32(reply[:]) != simpleReplyMagic || binary.BigEndian.Uint32(reply[4:]) != uint32(expected) {
		k.t.Fatalf("the reply at offset=%d is %x, expected a simple one with error %d", offset, reply, expected)
	}
}

// startKernelClient returns a client whose device is connected.
func startKernelClient(t *testing.T, owner *gatedOwner) (*kernelClient, *fakeKernel) {
	target := Target{Name: "db", IsDevice: true}
	proxy, err := createOpener(t, owner.controller).OpenProxy(t.Context(), target, client.AttachOptions{})
	nbdtest.RequireSuccess(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { _ = proxy.server.ServeConnections(t.Context(), proxy.listener) })
	t.Cleanup(func() {
		serving.Wait()
		proxy.Device.SuspendAttachment()
	})
	kernel := &fakeKernel{t: t}
	k := &kernelClient{proxy: proxy, createDevice: func(export device.Export) (kernelDevice, error) {
		return kernel, kernel.ReplaceSocket(export)
	}}
	nbdtest.RequireSuccess(t, k.updateDevice(t.Context()))
	return k, kernel
}

func growVolume(t *testing.T, owner *gatedOwner, volume *client.Device, sizeBytes uint64) {
	owner.backend.AddVolume("db", nbdtest.NewVolume(sizeBytes))
	owner.controller.EditVolume("db", func(volume *epochvolv1.Volume) { volume.SizeBytes = sizeBytes })
	nbdtest.WaitUntil(t, "the volume has grown", func() bool { return uint64(volume.GetSize()) == sizeBytes })
}

func TestKernelDeviceGrowsOnItsOpenConnection(t *testing.T) {
	owner := startGatedOwner(t)
	k, kernel := startKernelClient(t, owner)
	firstSocket := kernel.socket
	kernel.expectTrimReply(1<<30, syscall.EINVAL)
	growVolume(t, owner, k.proxy.Device, 2<<30)
	nbdtest.RequireSuccess(t, k.updateDevice(t.Context()))
	if kernel.sizeBytes != 2<<30 || kernel.socket != firstSocket {
		t.Errorf("sizeBytes=%d isSameSocket=%t, expected 2 GiB and true", kernel.sizeBytes, kernel.socket == firstSocket)
	}
	kernel.expectTrimReply(1<<30, 0)
	kernel.expectTrimReply(2<<30, syscall.EINVAL)
}

func TestKernelDeviceKeepsItsSizeWhileOwnerIsSilent(t *testing.T) {
	owner := startGatedOwner(t)
	k, kernel := startKernelClient(t, owner)
	owner.refusesConnections.Store(true)
	owner.disconnectProxies()
	growVolume(t, owner, k.proxy.Device, 2<<30)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if err := k.updateDevice(ctx); !errors.Is(err, context.DeadlineExceeded) || kernel.sizeBytes != 1<<30 {
		t.Errorf("err=%v sizeBytes=%d, expected a timeout at 1 GiB", err, kernel.sizeBytes)
	}
}

func TestDiscardedSocketIsReplacedBeforeKernelDeviceGrows(t *testing.T) {
	owner := startGatedOwner(t)
	k, kernel := startKernelClient(t, owner)
	waitUntilClosed := func() {
		nbdtest.WaitUntil(t, "the connection is closed", func() bool { return k.proxy.server.GetConnectionCount() == 0 })
	}
	growVolume(t, owner, k.proxy.Device, 2<<30)
	nbdtest.RequireSuccess(t, kernel.socket.Close())
	waitUntilClosed()
	kernel.discardsSockets = true
	if err := k.updateDevice(t.Context()); !errors.Is(err, errSocketDiscarded) || kernel.sizeBytes != 1<<30 {
		t.Fatalf("err=%v sizeBytes=%d, expected %q at 1 GiB", err, kernel.sizeBytes, errSocketDiscarded)
	}
	kernel.discardsSockets = false
	nbdtest.RequireSuccess(t, k.updateDevice(t.Context()))
	if kernel.sizeBytes != 2<<30 {
		t.Errorf("sizeBytes=%d, expected 2 GiB", kernel.sizeBytes)
	}
	kernel.expectTrimReply(0, 0)
}

func TestFailedInitializationOfKernelDeviceIsRepeatedOnItsSocket(t *testing.T) {
	k, kernel := startKernelClient(t, startGatedOwner(t))
	nbdtest.RequireSuccess(t, kernel.socket.Close())
	k = &kernelClient{proxy: k.proxy, device: kernel}
	kernel.sizeBytes, kernel.sizeError = 0, syscall.EROFS
	if err := k.updateDevice(t.Context()); !errors.Is(err, syscall.EROFS) {
		t.Fatalf("the error is %v, expected EROFS", err)
	}
	kernel.discardsSockets, kernel.sizeError = true, nil
	if err := k.updateDevice(t.Context()); err != nil || kernel.sizeBytes != 1<<30 {
		t.Errorf("err=%v sizeBytes=%d, expected no error and 1 GiB", err, kernel.sizeBytes)
	}
}

func TestKernelGetsEveryReplyAfterGenerationHasChanged(t *testing.T) {
	owner := startGatedOwner(t)
	k, kernel := startKernelClient(t, owner)
	owner.controller.EditVolume("db", func(volume *epochvolv1.Volume) { volume.Generation, volume.Epoch = 2, 2 })
	<-k.proxy.Device.GetDoneChannel()
	kernel.expectTrimReply(0, syscall.EIO)
	kernel.expectTrimReply(4096, syscall.EIO)
}

func TestKernelDeviceOfAnotherGenerationIsNotResumed(t *testing.T) {
	owner := startGatedOwner(t)
	owner.controller.EditVolume("db", func(volume *epochvolv1.Volume) { volume.Generation = 2 })
	k, _ := startKernelClient(t, owner)
	for generation, expected := range map[uint64]bool{1: true, 2: false, 3: true} {
		e := &entry{record: record{Target: k.proxy.target}, device: &device.Device{Identity: device.Identity{Generation: generation}}}
		if err := e.checkCachedGeneration(k.proxy); e.isPermanent(err) != expected {
			t.Errorf("the device of generation %d has err=%v, expected isPermanent=%t", generation, err, expected)
		}
	}
}
