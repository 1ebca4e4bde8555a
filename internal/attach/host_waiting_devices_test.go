package attach

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/device"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

// In these tests, a locked saveMutex represents a sync that waits for the devices.

// waitingDevice is a device of generation 1 that an earlier run has created.
type waitingDevice struct {
	hostDevice
	disconnected chan struct{}
	sockets      chan net.Conn
}

func newWaitingDevice() *waitingDevice {
	return &waitingDevice{disconnected: make(chan struct{}, 1), sockets: make(chan net.Conn, 1)}
}

func (*waitingDevice) GetPath() string       { return "/dev/nbd0" }
func (*waitingDevice) GetGeneration() uint64 { return 1 }
func (*waitingDevice) IsRemoved() bool       { return false }

func (d *waitingDevice) DisconnectNow() error {
	d.disconnected <- struct{}{}
	return nil
}

func (d *waitingDevice) ReplaceSocket(export device.Export) error {
	socket, err := net.FileConn(export.Socket)
	d.sockets <- socket
	return err
}

// resumeWithDevice returns the entry's first result. Its clients use a socket, since a device needs the driver.
func resumeWithDevice(t *testing.T, host *Host, saved record) (*entry, error) {
	saved.AttachmentID = unrecordedAttachmentID
	e := &entry{record: saved, device: newWaitingDevice()}
	host.mutex.Lock()
	host.startEntry(e)
	host.mutex.Unlock()
	return e, nbdtest.ReceiveValue(t, e.firstResult).err
}

func TestSurvivingDeviceIsServedBeforeStateIsSaved(t *testing.T) {
	host, f, _ := createIdleHost(t)
	defer host.startBoundUpdates()()
	func() {
		host.saveMutex.Lock()
		defer host.saveMutex.Unlock()
		_, err := resumeWithDevice(t, host, f.loadState()[0])
		nbdtest.RequireSuccess(t, err)
		requireWrite(t, dialWriter(t, f.uri))
	}()
	nbdtest.WaitUntil(t, "the bound is saved", func() bool { return f.loadState()[0].NewestWrite.Sequence == unknownSequence })
}

func TestKillBeforeBoundIsSavedHidesNoLoss(t *testing.T) {
	for name, test := range map[string]struct {
		hasPositionFiles, isMoved bool
		expectedError             error
	}{
		"lost files and a new epoch":    {isMoved: true, expectedError: errPositionLost},
		"lost files and the same epoch": {},
		"kept files and a new epoch":    {hasPositionFiles: true, isMoved: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			host, f, _ := createIdleHost(t)
			stopHost, _ := f.startHost()
			requireWrite(t, dialWriter(t, f.uri))
			stopHost()
			killed := &entry{record: f.loadState()[0], host: host, device: newWaitingDevice()}
			_, err := killed.loadNewestWrite()
			nbdtest.RequireSuccess(t, err)
			if !test.hasPositionFiles {
				nbdtest.RequireSuccess(t, host.removePosition("db"))
			}
			if test.isMoved {
				f.startEpoch(2)
			}
			killed.restoreDeviceRecord()
			if _, err := resumeWithDevice(t, host, killed.record); !errors.Is(err, test.expectedError) {
				t.Errorf("the resumption returned %v, expected %v", err, test.expectedError)
			}
		})
	}
}

func TestFailedDeviceIsDisconnectedBeforeStateIsSaved(t *testing.T) {
	host, f, _ := createIdleHost(t)
	saved, waiting := record{Target: Target{Name: "db", IsDevice: true}, DeviceID: 7}, newWaitingDevice()
	nbdtest.RequireSuccess(t, saveRecords(f.directory, []record{saved}))
	host.saveMutex.Lock()
	recorded := make(chan struct{})
	defer func() {
		host.saveMutex.Unlock()
		<-recorded
	}()
	go func() {
		defer close(recorded)
		(&entry{record: saved, host: host, device: waiting}).recordFailure(client.ErrFenced)
	}()
	nbdtest.ReceiveValue(t, waiting.disconnected)

	// A run that follows a kill at this point must create no other device.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	nbdtest.RequireSuccess(t, RunHost(ctx, host.opener, f.directory, func() {}))
	if actual := f.loadState()[0].Failure; actual != client.ErrFenced.Error() {
		t.Errorf("the next run has the failure %q, expected %q", actual, client.ErrFenced)
	}
}

func TestStoppingHostReadsRequestsOfDevicesWhileItSaves(t *testing.T) {
	host, f, _ := createIdleHost(t)
	e, err := resumeWithDevice(t, host, f.loadState()[0])
	nbdtest.RequireSuccess(t, err)
	result := make(chan error, 1)
	var socket net.Conn
	func() {
		host.saveMutex.Lock()
		defer host.saveMutex.Unlock()
		go func() { result <- host.stopAndSave(func() {}) }()
		socket = nbdtest.ReceiveValue(t, e.device.(*waitingDevice).sockets)
		_, err = socket.Write(make([]byte, 8<<20))
		nbdtest.RequireSuccess(t, err)
	}()
	defer socket.Close()
	nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, result))
	if byteCount, err := socket.Read(make([]byte, 1)); err == nil {
		t.Errorf("the device read %d bytes, expected a closed socket", byteCount)
	}
}

func TestStopKeepsJournalFilesThatItCannotSave(t *testing.T) {
	host, f, request := createIdleHost(t)
	_, err := host.addAttachment(t.Context(), request)
	nbdtest.RequireSuccess(t, err)
	requireWrite(t, dialWriter(t, f.uri))
	nbdtest.RequireSuccess(t, os.Mkdir(filepath.Join(f.directory, journalFileName), 0o700))
	if host.stopAndSave(func() {}) == nil {
		t.Error("the stop succeeded, expected the error of the journals")
	}
	paths, _ := filepath.Glob(filepath.Join(f.directory, positionLinkName, "*"+journalFileSuffix))
	if len(paths) != 1 {
		t.Errorf("the journal files are %q, expected one", paths)
	}
}

func TestHasDataReturnsAtCancellationWithoutOwner(t *testing.T) {
	host, f, request := createIdleHost(t)
	_, err := host.addAttachment(t.Context(), request)
	nbdtest.RequireSuccess(t, err)
	f.owner.refusesConnections.Store(true)
	f.owner.disconnectProxies()
	f.owner.backend.DisconnectClients()
	nbdtest.WaitUntil(t, "the host has lost its connection", f.owner.hasRefusedConnection.Load)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() {
		_, err := host.hasData(ctx, hasDataRequest{Name: "db", IsUnbounded: true})
		result <- err
	}()
	cancel()
	if err := nbdtest.ReceiveValue(t, result); !errors.Is(err, context.Canceled) {
		t.Errorf("hasData returned %v, expected context.Canceled", err)
	}
}
