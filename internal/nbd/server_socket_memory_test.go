package nbd

import (
	"errors"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/reactor"
	"github.com/epochvol/epochvol/internal/socketio"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// openSocketMemory returns the server's end of a connection whose client does nothing.
func openSocketMemory(t *testing.T, maxSocketBytes int64) *socketMemory {
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client := requireValue(net.Dial("tcp", listener.Addr().String()))
	socket := requireValue(reactor.AdoptListener(listener).Accept())
	t.Cleanup(func() { _ = errors.Join(client.Close(), socket.Close()) })
	limits := Limits{MaxSocketBytes: maxSocketBytes}.applyDefaults()
	budget := requireValue(newServerBudget(&limits).openAccount(ExportInfo{}))
	return newSocketMemory(&connection{socket: socket, budget: budget})
}

func TestReceiveBufferShrinksOnlyBeyondTheShare(t *testing.T) {
	const tunedBytes = 1 << 20
	for maxSocketBytes, shouldShrink := range map[int64]bool{tunedBytes: true, 100 * tunedBytes: false} {
		memory := openSocketMemory(t, maxSocketBytes)
		if err := network.RestoreReceiveBuffer(memory.socket, tunedBytes); err != nil {
			t.Skipf("the kernel is older than Linux 5.14: %v", err)
		}
		expectSizeAfterScans := func(isShrunk bool) {
			t.Helper()
			for range restoreScanCount {
				memory.restoreBuffers()
			}
			if actual := requireValue(network.GetReceiveBuffer(memory.socket)); actual < tunedBytes != isShrunk {
				t.Errorf("maxSocketBytes=%d: the buffer has %d bytes, expected isShrunk=%t", maxSocketBytes, actual, isShrunk)
			}
		}
		memory.beginPause(0)
		expectSizeAfterScans(shouldShrink)
		memory.endPause()
		expectSizeAfterScans(false)
		if actual := memory.budget.server.getSocketBytes(); actual != baseSocketBytes {
			t.Errorf("%d bytes stay charged, expected %d", actual, baseSocketBytes)
		}
	}
}

func TestBatchIsReleasedOnlyOnceItIsNearlySent(t *testing.T) {
	for _, batchBytes := range []int{4 << 10, 20 << 10, 30 << 10, 60 << 10} {
		memory := openSocketMemory(t, 0)
		// The socket is filled as the loop would fill it, until a batch cannot be released.
		_, writer := socketio.GetHandlers(memory.socket)
		_ = writer.RunSteps(func() error {
			for {
				memory.prepareOutput(batchBytes)
				if _, err := memory.socket.Write(make([]byte, batchBytes)); err != nil || memory.checkOutputDrained() != nil {
					return nil
				}
				var unsentBytes uint32
				_ = memory.socket.Control(func(descriptor uintptr) {
					unsentBytes = requireValue(unix.IoctlGetUint32(int(descriptor), unix.SIOCOUTQNSD))
				})
				if unsentBytes > maxUnsentBytes {
					t.Errorf("batchBytes=%d: %d bytes are unsent after a release", batchBytes, unsentBytes)
					return nil
				}
			}
		})
	}
}

func TestClientIsNotStalledWhileTheLoopIgnoresItsSocket(t *testing.T) {
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client := requireValue(net.Dial("tcp", listener.Addr().String()))
	defer client.Close()
	c := &connection{socket: requireValue(listener.Accept()), socketMemory: &socketMemory{}}
	defer c.socket.Close()
	requireValue(client.Write([]byte{1, 2}))
	c.receiveStall.restartTimer()
	c.sendStall.restartTimer()
	for _, unreadBytes := range []int{1, 0} {
		requireValue(c.socket.Read(make([]byte, 1)))
		for range stallTimeout / scanInterval {
			c.advanceStallTimers()
		}
		if isStalled := c.advanceStallTimers(); isStalled != (unreadBytes == 0) {
			t.Errorf("unreadBytes=%d: isStalled=%t", unreadBytes, isStalled)
		}
	}
}
