package nbd_test

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

const pausedPayloadBytes = 16 << 20

// resumeAfterRetransmission completes a write whose input a pause has dropped. pauseNextWrite sends
// the header of another write, and returns the request whose completion ends that write's pause.
func resumeAfterRetransmission(t *testing.T) (client rawClient, pauseNextWrite func() *nbd.Request) {
	// TCP retransmits after about 0.2, 0.6, 1.4, 3.2 and 6.6 s.
	const pauseDuration = 3800 * time.Millisecond
	f := startSharedFixture(t, nbd.Limits{MaxRequestBytes: 1, MaxSocketBytes: 1})
	client, payload := f.dialRawExport(t, "disk"), make([]byte, pausedPayloadBytes)
	client.sendFields(encodeRequest(0, 1, 0, pausedPayloadBytes), payload) // This opens the window.
	client.expectSimpleReply(0)
	held := f.addVolume("", "busy").HoldRequests()
	pauseNextWrite = func() *nbd.Request {
		f.dialRawExport(t, "busy").sendFields(encodeRequest(0, 0, 0, nbd.MaxPayloadBytes))
		memoryHolder := nbdtest.ReceiveValue(t, held)
		client.sendFields(encodeRequest(0, 1, 0, pausedPayloadBytes))
		nbdtest.WaitUntil(t, "the write waited for memory", func() bool { return f.GetWaiterCount() == 1 })
		return memoryHolder
	}

	memoryHolder := pauseNextWrite()
	time.AfterFunc(pauseDuration, func() { memoryHolder.CompleteRequest(nbd.ErrInvalid) })
	client.sendFields(payload)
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
	client.sendFields(make([]byte, pausedPayloadBytes))
	client.expectSimpleReply(0)
}
