package nbd_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

var disconnectRequest = encodeRequest(0, 2, 0, 0)

// closeWhileThrottled sends requests, and closes while a limit delays the first of them until resume.
func closeWhileThrottled(
	t *testing.T, listener net.Listener, limits nbd.Limits, requests ...any,
) (_ fixture, resume func()) {
	volumes := nbdtest.NewBackend()
	backend := &throttledBackend{Backend: volumes, resumes: make(chan func(), 1)}
	server := nbdtest.StartServerOnListener(t, listener, nbd.ServerOptions{Backend: backend, Limits: limits})
	f := fixture{server, volumes, volumes.AddVolume("disk", nbdtest.NewVolume(volumeBytes))}
	client := f.dialRawExport(t, "disk")
	nbdtest.RequireSuccess(t, client.socket.SetWriteBuffer(200<<10))
	client.sendFields(requests...)
	resume = nbdtest.ReceiveValue(t, backend.resumes)
	nbdtest.RequireSuccess(t, client.socket.Close())
	return f, resume
}

func openLocalListener(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	nbdtest.RequireSuccess(t, err)
	return listener
}

func TestSuccessorReadsTheWritesBeforeAClosedClientsDisconnection(t *testing.T) {
	const unsentBytes = 200 << 10 // The close and NBD_CMD_DISC are behind the server's window.
	f, resume := closeWhileThrottled(t, openLocalListener(t), nbd.Limits{},
		encodeRequest(0, 1, 0, unsentBytes), make([]byte, unsentBytes), encodeRequest(0, 0, 4096, 1),
		encodeRequest(0, 1, 0, 3), "new", disconnectRequest)
	f.volume.SetInterceptor(func(request *nbd.Request) {
		if request.Offset == 4096 {
			t.Error("the server executed the closed client's read")
		}
		f.volume.ExecuteRequest(request)
	})
	successor := f.dialRawExport(t, "disk")
	successor.sendFields(encodeRequest(0, 0, 0, 3))
	nbdtest.WaitUntil(t, "the successor waited", func() bool { return f.HasWait("closed_predecessor") })
	resume()
	successor.expectSimpleReply(0)
	successor.expectFields("new")
	f.waitForConnectionCount(t, 1)
}

func TestKilledClientEndsWithoutWaitingForItsLimit(t *testing.T) {
	f, _ := closeWhileThrottled(t, openLocalListener(t), nbd.Limits{}, encodeRequest(0, 1, 0, 3), "one")
	f.waitForConnectionCount(t, 0)
	f.expectContent(t, "\x00")
}

func TestReadAheadIsBoundedByTheTenantsSocketMemory(t *testing.T) {
	const writeBytes = 128 << 10
	f, _ := closeWhileThrottled(t, openLocalListener(t), nbd.Limits{MaxSocketBytes: writeBytes},
		encodeRequest(0, 1, 0, writeBytes), make([]byte, writeBytes), disconnectRequest)
	f.waitForConnectionCount(t, 0)
	if actual := f.GetSocketBytes(); actual != 0 {
		t.Errorf("%d bytes of socket memory stay charged, expected 0", actual)
	}
}

func TestClosedRemoteClientsUnreadWriteDoesNotFollowSuccessorsRead(t *testing.T) {
	f, resume := closeWhileThrottled(t, nbdtest.OpenRemoteListener(t), nbd.Limits{}, encodeRequest(0, 1, 0, 3), "one")
	data := make([]byte, 3)
	nbdtest.RequireSuccess(t, f.dialExport(t, "disk", nbd.DialOptions{}).ReadData(t.Context(), data, 0))
	resume()
	f.waitForConnectionCount(t, 1)
	f.expectContent(t, string(data))
}

// An owner can hold a write before it has a sequence, and would then answer the read first.
func TestSuccessorsReadWaitsForAWriteThatTheExportHolds(t *testing.T) {
	f := startRemoteFixture(t, nbd.ServerOptions{})
	first, held := f.dialRawExport(t, "disk"), f.volume.HoldRequests()
	first.sendFields(encodeRequest(0, 1, 0, 3), "one", disconnectRequest)
	write := nbdtest.ReceiveValue(t, held)
	nbdtest.RequireSuccess(t, first.socket.Close())

	successor := f.dialRawExport(t, "disk")
	successor.sendFields(encodeRequest(0, 0, 0, 3), encodeRequest(0, 0, 3, 1))
	f.volume.ExecuteRequest(nbdtest.ReceiveValue(t, held))
	successor.expectSimpleReply(0)
	successor.expectFields("\x00")

	// An owner completes the first attempt once another connection has resent the write.
	f.dialRawExport(t, "disk").sendFields(encodeRequest(0, 1, 0, 3), "one")
	resent := nbdtest.ReceiveValue(t, held)
	f.volume.SetInterceptor(f.volume.ExecuteRequest)
	write.CompleteRequest(nbd.ErrDisconnected)
	successor.sendFields(encodeRequest(0, 0, 0, 3), encodeRequest(0, 3, 0, 0))
	successor.expectSimpleReply(0)
	f.volume.ExecuteRequest(resent)
	for range 2 {
		successor.expectSimpleReply(0)
		successor.expectFields("one")
	}
}

// Each new reader invalidates a probe, of which a write permits few.
func TestNewReadersDoNotDisconnectARemoteWriter(t *testing.T) {
	f := startRemoteFixture(t, nbd.ServerOptions{})
	writer := f.dialExport(t, "disk", nbd.DialOptions{})
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	hasRead := make(chan struct{})
	readers.Go(func() {
		for ctx.Err() == nil {
			reader, err := nbd.DialExport(t.Context(), f.GetURI("disk"), nbd.DialOptions{})
			if err == nil {
				err = errors.Join(reader.ReadData(t.Context(), make([]byte, 1), 4096), reader.Close())
			}
			if err != nil {
				t.Errorf("a new reader failed: %v", err)
				return
			}
			select {
			case hasRead <- struct{}{}:
			default:
			}
		}
	})
	for range 5 {
		nbdtest.ReceiveValue(t, hasRead)
		nbdtest.RequireSuccess(t, writer.WriteData(t.Context(), []byte("one"), 0))
	}
}

func TestDrainDoesNotWaitForAClosedClientsRead(t *testing.T) {
	f := startRemoteFixture(t, nbd.ServerOptions{})
	client, held := f.dialRawExport(t, "disk"), f.volume.HoldRequests()
	client.sendFields(encodeRequest(0, 0, 0, 3), disconnectRequest)
	read := nbdtest.ReceiveValue(t, held)
	defer f.volume.ExecuteRequest(read)
	nbdtest.RequireSuccess(t, client.socket.Close())
	drained := make(chan struct{}, 1)
	go func() {
		f.DrainDisconnectedClients(t.Context())
		drained <- struct{}{}
	}()
	nbdtest.ReceiveValue(t, drained)
}
