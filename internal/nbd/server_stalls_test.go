package nbd_test

import (
	"errors"
	"io"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

const pausedPayloadBytes = 16 << 20

var pausedPayload = make([]byte, pausedPayloadBytes)

// sendPausedPayload avoids the copies of sendFields, for which a loaded machine can need more than the stall timeout.
func (c rawClient) sendPausedPayload() <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := c.socket.Write(pausedPayload)
		result <- err
	}()
	return result
}

// dialWithOpenWindow returns a client whose first write has enlarged the server's window.
func (f fixture) dialWithOpenWindow(t *testing.T) rawClient {
	client := f.dialRawExport(t, "disk")
	client.sendFields(encodeRequest(0, 1, 0, pausedPayloadBytes))
	nbdtest.RequireSuccess(t, <-client.sendPausedPayload())
	client.expectSimpleReply(0)
	return client
}

// resumeAfterRetransmission completes a write whose input a pause has dropped. pauseNextWrite sends
// the header of another write, and returns the request whose completion ends that write's pause.
func resumeAfterRetransmission(t *testing.T) (client rawClient, pauseNextWrite func() *nbd.Request) {
	// TCP retransmits after about 0.2, 0.6, 1.4, 3.2 and 6.6 s.
	const pauseDuration = 3800 * time.Millisecond
	f := startSharedFixture(t, nbd.Limits{MaxRequestBytes: 1, MaxSocketBytes: 1})
	client = f.dialWithOpenWindow(t)
	held := f.addVolume("", "busy").HoldRequests()
	pauseNextWrite = func() *nbd.Request {
		f.dialRawExport(t, "busy").sendFields(encodeRequest(0, 0, 0, nbd.MaxPayloadBytes))
		memoryHolder := nbdtest.ReceiveValue(t, held)
		client.sendFields(encodeRequest(0, 1, 0, pausedPayloadBytes))
		nbdtest.WaitUntil(t, "the write waited for memory", func() bool { return f.GetWaiterCount() == 1 })
		return memoryHolder
	}

	memoryHolder := pauseNextWrite()
	sent := client.sendPausedPayload()
	nbdtest.WaitUntil(t, "input was dropped", func() bool { return f.HasDroppedInput(client.socket.LocalAddr()) })
	time.Sleep(pauseDuration)
	memoryHolder.CompleteRequest(nbd.ErrInvalid)
	nbdtest.RequireSuccess(t, <-sent)
	client.expectSimpleReply(0)
	return client, pauseNextWrite
}

func TestPausedClientInRetransmissionBackoffIsNotStalled(t *testing.T) {
	t.Parallel()
	resumeAfterRetransmission(t)
}

// After a retransmission, BBR can pace the next segment for 4/3 of the silence before it. The client
// emulates that, so the test does not depend on the machine's congestion control.
func TestClientThatIsPacedAfterRetransmissionIsNotStalled(t *testing.T) {
	t.Parallel()
	const pacingDelay = 6600 * time.Millisecond * 4 / 3
	client, pauseNextWrite := resumeAfterRetransmission(t)
	memoryHolder := pauseNextWrite()
	time.Sleep(100 * time.Millisecond) // This short pause must not shorten the allowance.
	memoryHolder.CompleteRequest(nbd.ErrInvalid)
	time.Sleep(pacingDelay)
	nbdtest.RequireSuccess(t, <-client.sendPausedPayload())
	client.expectSimpleReply(0)
}

// The client's window is still large after a pause without input. A small buffer would drop its next
// burst, which BBR takes for a policer: it then sends 0.3 MB/s for tens of seconds.
func TestPauseWithoutDroppedInputRestoresTheReceiveBuffer(t *testing.T) {
	t.Parallel()
	f := startSharedFixture(t, nbd.Limits{MaxSocketBytes: 1})
	address := f.dialWithOpenWindow(t).socket.LocalAddr()
	shrunkBytes := f.PauseDuringInputDelay(address, time.Hour)
	nbdtest.WaitUntil(t, "the receive buffer grew",
		func() bool { return f.HasLargerReceiveBuffer(address, shrunkBytes) })
}

// The server's TCP takes a closed window from a segment that it drops, and ignores the updates that precede
// that segment in sequence. The write's pause ends only once the read's reply is sent.
func TestReplyIsSentAfterDroppedInputClosedTheClientsWindow(t *testing.T) {
	t.Parallel()
	checkReplyAfterDroppedInput(t, unlimitedPacingRate)
}

// BBR can lower its rate that far after the loss. The window then stays closed for longer than the stall timeout.
// The kernel decides how much input it drops, which suffices for about a third of the connections.
func TestReplyIsSentAfterSlowRetransmissionOfDroppedInput(t *testing.T) {
	t.Parallel()
	var subtests sync.WaitGroup
	for range 8 {
		subtests.Go(func() { t.Run("connection", func(t *testing.T) { checkReplyAfterDroppedInput(t, 100<<10) }) })
	}
	subtests.Wait()
}

const unlimitedPacingRate = -1

func (c rawClient) setPacingRate(t *testing.T, bytesPerSecond int) {
	socket, err := c.socket.SyscallConn()
	nbdtest.RequireSuccess(t, err)
	nbdtest.RequireSuccess(t, socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, bytesPerSecond)
	}))
	nbdtest.RequireSuccess(t, err)
}

func checkReplyAfterDroppedInput(t *testing.T, retransmissionBytesPerSecond int) {
	f := startSharedFixture(t, nbd.Limits{MaxRequestBytes: 1})
	f.ExhaustInputCapacity()
	client := f.dialWithOpenWindow(t)
	address := client.socket.LocalAddr()
	client.sendFields(encodeRequest(0, 0, 0, pausedPayloadBytes), encodeRequest(0, 1, 0, pausedPayloadBytes))
	nbdtest.WaitUntil(t, "the client's window was closed", func() bool { return f.IsWindowClosed(address) })
	sent := client.sendPausedPayload()
	nbdtest.WaitUntil(t, "input was dropped", func() bool { return f.HasDroppedInput(address) })
	client.setPacingRate(t, retransmissionBytesPerSecond)

	client.expectSimpleReply(0)
	_, err := io.CopyN(io.Discard, client.socket, pausedPayloadBytes)
	client.setPacingRate(t, unlimitedPacingRate)
	nbdtest.RequireSuccess(t, errors.Join(err, <-sent))
	client.expectSimpleReply(0)
}
