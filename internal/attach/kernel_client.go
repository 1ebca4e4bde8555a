package attach

import (
	"cmp"
	"context"
	"errors"
	"net"
	"os"
	"time"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/device"
	"github.com/epochvol/epochvol/internal/nbd"
)

// kernelCheckInterval is the period of the checks of a kernel device's connection and size.
const kernelCheckInterval = 250 * time.Millisecond

// alignedBlockBytes is the unit of Target.IsBlockAligned.
const alignedBlockBytes = 4096

var errSocketDiscarded = errors.New("the kernel has discarded the new socket")

// kernelDevice is the part of device.Device that a kernelClient uses.
type kernelDevice interface {
	ReplaceSocket(device.Export) error
	ReadSize() (uint64, error)
	InitializeQueue(sizeBytes uint64) error
	SetSize(sizeBytes uint64, reply *device.LastReply, reportSent func()) error
	StartRead() (device.Operation, error)
	FreezeQueue() (device.Freeze, error)
	CountPendingRequests() (int, error)
}

// kernelClient keeps one kernel device connected to one proxy, at the size of its volume.
type kernelClient struct {
	proxy *Proxy
	// device is nil until createDevice has succeeded, unless an earlier process has created it.
	device       kernelDevice
	createDevice func(device.Export) (kernelDevice, error)
	// hasSocket means that device has kept the socket of the last handshake, whose size was exportBytes.
	hasSocket   bool
	exportBytes uint64
	// sizeBytes is the size of device, once that has a socket and is initialized, and otherwise 0.
	sizeBytes uint64
	// freeze and read are those of the last drain, or nil.
	freeze device.Freeze
	read   device.Operation
}

// maintainDevice returns once ctx ends, or reportResult returns false for the result of a check.
func (k *kernelClient) maintainDevice(ctx context.Context, reportResult func(error) (shouldContinue bool)) {
	defer k.waitForFreeze()
	for delay := time.Duration(0); clock.SleepFor(ctx, delay); {
		err := k.updateDevice(ctx)
		if ctx.Err() != nil || !reportResult(err) {
			return
		}
		delay = kernelCheckInterval
		if err != nil {
			delay = resumeRetryDelay
		}
	}
}

func (k *kernelClient) updateDevice(ctx context.Context) error {
	if !k.hasSocket || k.proxy.server.GetConnectionCount() == 0 {
		if err := k.connectDevice(ctx); err != nil {
			return err
		}
	}
	if k.sizeBytes == 0 {
		if err := k.initializeDevice(); err != nil {
			return err
		}
	}
	if k.proxy.Device == nil {
		return k.proxy.getSnapshotError()
	}
	if sizeBytes := k.alignSize(uint64(k.proxy.Device.GetSize())); sizeBytes > k.sizeBytes {
		return k.growDevice(ctx, sizeBytes)
	}
	return nil
}

// alignSize returns the size of the device of a volume or a snapshot of sizeBytes.
func (k *kernelClient) alignSize(sizeBytes uint64) uint64 {
	if k.proxy.target.IsBlockAligned {
		return sizeBytes / alignedBlockBytes * alignedBlockBytes
	}
	return sizeBytes
}

func (k *kernelClient) connectDevice(ctx context.Context) (err error) {
	k.sizeBytes = 0
	k.hasSocket, err = k.proxy.kernelListener.lendSocket(func(socket *os.File) (err error) {
		k.exportBytes, err = k.passToKernel(ctx, socket)
		return err
	})
	if !k.hasSocket {
		return cmp.Or(k.proxy.getSnapshotError(), err, errSocketDiscarded)
	}
	return nil
}

// initializeDevice also completes a device whose creator was killed.
func (k *kernelClient) initializeDevice() error {
	sizeBytes, err := k.device.ReadSize()
	if err == nil && sizeBytes == 0 {
		sizeBytes = k.alignSize(k.exportBytes)
		err = k.device.InitializeQueue(sizeBytes)
	}
	if err == nil {
		k.sizeBytes = sizeBytes
	}
	return err
}

func (k *kernelClient) passToKernel(ctx context.Context, socket *os.File) (exportBytes uint64, _ error) {
	connection, err := net.FileConn(socket)
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	exportBytes, flags, err := nbd.NegotiateForKernel(ctx, connection, k.proxy.exportName)
	if err != nil {
		return 0, err
	}
	negotiated := device.Export{Socket: socket, TransmissionFlags: flags}
	if k.device != nil {
		return exportBytes, k.device.ReplaceSocket(negotiated)
	}
	k.device, err = k.createDevice(negotiated)
	return exportBytes, err
}

// waitUntilOwnerAnswers includes a flush, which alone waits for another region. An error is an answer too.
func waitUntilOwnerAnswers(ctx context.Context, volume *client.Device) error {
	for _, request := range []*client.Request{{Command: client.CommandRead, Length: 1}, {Command: client.CommandFlush}} {
		answered := make(chan struct{})
		request.OnComplete = func(*client.Request) { close(answered) }
		volume.SubmitRequest(request)
		select {
		case <-answered:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return volume.GetError()
}
