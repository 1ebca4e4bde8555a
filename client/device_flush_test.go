package client

import (
	"testing"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

// attachPermittedDevice returns an exclusive device that has just answered a flush, and its owner's volume.
func attachPermittedDevice(t *testing.T) (*Device, *nbdtest.Volume) {
	f := startDeviceFixture(t)
	nbdtest.RequireSuccess(t, f.device.Close())
	owner := nbdtest.NewDelegatingBackend(f.owner.backend)
	f.announceOwner(nbdtest.StartServer(t, nbd.ServerOptions{Backend: owner}).GetURI("db"), 2)
	device, err := f.client.AttachDevice(t.Context(), "db", AttachOptions{})
	nbdtest.RequireSuccess(t, err)
	t.Cleanup(func() { _ = device.Close() })
	nbdtest.ReceiveValue(t, owner.Watchers)(nbd.FlushPermission{Number: 1, IsGranted: true})
	nbdtest.WaitUntil(t, "the device answered a flush", func() bool {
		earlierCount := owner.FlushCount.Load()
		nbdtest.RequireSuccess(t, device.WriteZeroes(0, 1))
		nbdtest.RequireSuccess(t, device.FlushWrites())
		return owner.FlushCount.Load() == earlierCount
	})
	return device, f.owner.volume
}

func TestPermittedDeviceRefusesInvalidAndLateFlushes(t *testing.T) {
	device, _ := attachPermittedDevice(t)
	nbdtest.RequireError(t, device.executeRequest(&Request{Command: CommandFlush, Length: 1}), ErrInvalid)
	nbdtest.RequireSuccess(t, device.Close())
	nbdtest.RequireError(t, device.FlushWrites(), ErrDeviceClosed)
}

// The owner takes an acknowledgement on the next connection for the whole attachment.
func TestDeviceAnswersNoFlushWhileItReplacesItsConnection(t *testing.T) {
	device, volume := attachPermittedDevice(t)
	held := volume.HoldRequests()
	canceled := device.AddForwardedClient(func(bool) (bool, error) { return true, nil })
	canceled.SubmitRequest(&Request{Command: CommandTrim, Length: 1, OnComplete: func(*Request) {}})
	defer volume.ExecuteRequest(nbdtest.ReceiveValue(t, held))
	device.mutex.Lock()
	defer device.mutex.Unlock() // The dial needs it, so the connection stays open.
	canceled.isCanceled = true
	device.sendRequests()
	if device.connection.AnswerFlush() {
		t.Error("the replaced connection answered a flush")
	}
}
