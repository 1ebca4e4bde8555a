package nbd_test

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

func TestPausedClientInRetransmissionBackoffIsNotStalled(t *testing.T) {
	t.Parallel()
	// TCP retransmits after about 0.2, 0.6, 1.4, 3.2 and 6.6 s.
	const payloadBytes, pauseDuration = 16 << 20, 3800 * time.Millisecond
	f := startSharedFixture(t, nbd.Limits{MaxRequestBytes: 1, MaxSocketBytes: 1})
	client, payload := f.dialRawExport(t, "disk"), make([]byte, payloadBytes)
	client.sendFields(encodeRequest(0, 1, 0, payloadBytes), payload) // This opens the window.
	client.expectSimpleReply(0)
	held := f.addVolume("", "busy").HoldRequests()
	f.dialRawExport(t, "busy").sendFields(encodeRequest(0, 0, 0, nbd.MaxPayloadBytes))
	memoryHolder := nbdtest.ReceiveValue(t, held)

	client.sendFields(encodeRequest(0, 1, 0, payloadBytes))
	nbdtest.WaitUntil(t, "the write waited for memory", func() bool { return f.GetWaiterCount() == 1 })
	time.AfterFunc(pauseDuration, func() { memoryHolder.CompleteRequest(nbd.ErrInvalid) })
	client.sendFields(payload)
	client.expectSimpleReply(0)
}
