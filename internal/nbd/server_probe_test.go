package nbd_test

import (
	"context"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

// setReachable makes the client's socket accept or drop every incoming segment.
func (c rawClient) setReachable(isReachable bool) {
	c.t.Helper()
	instruction := unix.SockFilter{Code: unix.BPF_RET}
	if isReachable {
		instruction.K = 1 << 30
	}
	rawSocket, err := c.socket.SyscallConn()
	nbdtest.RequireSuccess(c.t, err)
	nbdtest.RequireSuccess(c.t, rawSocket.Control(func(descriptor uintptr) {
		program := unix.SockFprog{Len: 1, Filter: &instruction}
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
	}))
	nbdtest.RequireSuccess(c.t, err)
}

func TestProbeOfUnreachableClientDelaysNoLaterConnection(t *testing.T) {
	f := startRemoteFixture(t, nbd.ServerOptions{Limits: nbd.Limits{TransferTimeout: time.Hour}})
	first := f.dialRawExport(t, "disk")
	nbdtest.RequireSuccess(t, f.dialExport(t, "disk", nbd.DialOptions{}).WriteData(t.Context(), []byte("two"), 0))
	first.setReachable(false)
	first.sendFields(encodeRequest(0, 1, 0, 3), "one")
	nbdtest.WaitUntil(t, "the server sent a probe", func() bool { return f.HasUnacknowledgedOutput(first.socket.LocalAddr()) })

	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	nbdtest.RequireSuccess(t, f.dialExport(t, "disk", nbd.DialOptions{}).WriteData(ctx, []byte("new"), 0))
	f.expectContent(t, "new")

	// The third connection has invalidated the first probe, so the reply arrives in three parts.
	first.setReachable(true)
	first.expectSimpleReply(0)
	f.expectContent(t, "one")
}

// The unread reply closes the client's window, so the client acknowledges no probe until it has sent its batch.
func TestClientSendsWholeBatchWhileItsProbeIsUnacknowledged(t *testing.T) {
	const requestBytes, readCount, writeCount = 1 << 20, 8, 16
	f := startRemoteFixture(t, nbd.ServerOptions{})
	first := f.dialRawExport(t, "disk")
	nbdtest.RequireSuccess(t, f.dialExport(t, "disk", nbd.DialOptions{}).WriteData(t.Context(), []byte("two"), 0))
	held := f.volume.HoldRequests()
	for range readCount {
		first.sendFields(encodeRequest(0, 0, 0, requestBytes))
		f.volume.ExecuteRequest(nbdtest.ReceiveValue(t, held))
	}
	f.volume.SetInterceptor(f.volume.ExecuteRequest)
	time.Sleep(500 * time.Millisecond) // The window closes. The test passes with any delay.
	for range writeCount {
		first.sendFields(encodeRequest(0, 1, 0, requestBytes), make([]byte, requestBytes))
	}
	for range readCount {
		first.expectSimpleReply(0)
		first.receiveBytes(requestBytes)
	}
	for range writeCount {
		first.expectSimpleReply(0)
	}
}

func TestUnansweredWritesDoNotExhaustTheProbes(t *testing.T) {
	const writeCount, firstOffset = 10, 4096
	f, isReleased := startRemoteFixture(t, nbd.ServerOptions{}), make(chan struct{})
	f.volume.SetInterceptor(func(request *nbd.Request) {
		go func() {
			if request.Offset == firstOffset {
				<-isReleased
			}
			f.volume.ExecuteRequest(request)
		}()
	})
	first := f.dialRawExport(t, "disk")
	for range writeCount {
		nbdtest.RequireSuccess(t, f.dialExport(t, "disk", nbd.DialOptions{}).WriteData(t.Context(), []byte("two"), 0))
		first.sendFields(encodeRequest(0, 1, firstOffset, 3), "one")
		time.Sleep(100 * time.Millisecond) // A probe would be acknowledged. The test passes with any delay.
	}
	close(isReleased)
	for range writeCount {
		first.expectSimpleReply(0)
	}
}
