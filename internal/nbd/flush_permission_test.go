package nbd_test

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

type permissionFixture struct {
	fixture
	delegator *nbdtest.DelegatingBackend
	client    *nbd.Client
	notify    func(nbd.FlushPermission)
}

// startPermittedClient returns a client that has just answered a flush.
func startPermittedClient(t *testing.T) permissionFixture {
	t.Parallel()
	backend := nbdtest.NewBackend()
	f := permissionFixture{delegator: nbdtest.NewDelegatingBackend(backend)}
	server := nbdtest.StartServer(t, nbd.ServerOptions{Backend: f.delegator})
	f.fixture = fixture{server, backend, backend.AddVolume("disk", nbdtest.NewVolume(volumeBytes))}
	f.client = f.dialExport(t, "disk", nbd.DialOptions{SessionID: 1, AnswersFlushes: true})
	f.notify = nbdtest.ReceiveValue(t, f.delegator.Watchers)
	f.writeData(t)
	f.expectForwardedFlush(t)
	f.notify(nbd.FlushPermission{Number: 1, IsGranted: true})
	nbdtest.WaitUntil(t, "the client answered a flush", func() bool {
		f.writeData(t)
		return !f.isFlushForwarded(t)
	})
	return f
}

func (f permissionFixture) writeData(t *testing.T) {
	nbdtest.RequireSuccess(t, f.client.WriteData(t.Context(), []byte("data"), 0))
}

func (f permissionFixture) isFlushForwarded(t *testing.T) bool {
	earlierCount := f.delegator.FlushCount.Load()
	nbdtest.RequireSuccess(t, f.client.FlushWrites(t.Context()))
	return f.delegator.FlushCount.Load() > earlierCount
}

func (f permissionFixture) expectForwardedFlush(t *testing.T) {
	t.Helper()
	if !f.isFlushForwarded(t) {
		t.Error("the client answered the flush, expected the server to")
	}
}

func TestClientAnswersNoFlushOnceItHasAcknowledgedARevocation(t *testing.T) {
	f := startPermittedClient(t)
	f.notify(nbd.FlushPermission{Number: 2})
	if actual := nbdtest.ReceiveValue(t, f.delegator.ReturnedNumbers); actual != 2 {
		t.Errorf("the client returned number=%d, expected 2", actual)
	}
	f.expectForwardedFlush(t)
	f.writeData(t)
	f.expectForwardedFlush(t)
}

func TestClientAnswersNoFlushAfterItsConnectionHasEnded(t *testing.T) {
	f := startPermittedClient(t)
	f.backend.DisconnectClients()
	nbdtest.ReceiveValue(t, f.client.GetClosedChannel())
	nbdtest.RequireError(t, f.client.FlushWrites(t.Context()), nbd.ErrDisconnected)
}

func TestClientAnswersNoFlushAfterItHasDeclined(t *testing.T) {
	f := startPermittedClient(t)
	f.client.DeclineFlushPermission()
	f.writeData(t)
	f.expectForwardedFlush(t)
}

// A late reply can come from an owner that has been replaced since.
func TestClientAnswersNoFlushLongAfterItSentItsLastWrite(t *testing.T) {
	f := startPermittedClient(t)
	held := f.volume.HoldRequests()
	completed := submitWrites(f.client, 1, []byte("data"))
	write := nbdtest.ReceiveValue(t, held)
	f.volume.SetInterceptor(f.volume.ExecuteRequest)
	time.Sleep(600 * time.Millisecond)
	f.volume.ExecuteRequest(write)
	nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, completed).Err)
	f.expectForwardedFlush(t)
}

func TestFlushesThatSubmitEachOtherReachTheServer(t *testing.T) {
	f := startPermittedClient(t)
	earlierCount, answerCount := f.delegator.FlushCount.Load(), 0
	forwarded := make(chan struct{})
	f.client.SubmitRequest(&nbd.Request{Command: nbd.CommandFlush, OnComplete: func(flush *nbd.Request) {
		if f.delegator.FlushCount.Load() > earlierCount {
			close(forwarded)
			return
		}
		answerCount++
		f.client.SubmitRequest(flush)
	}})
	nbdtest.ReceiveValue(t, forwarded)
	if answerCount >= 64 {
		t.Errorf("the client answered %d more flushes after one write, expected fewer than 64", answerCount)
	}
}

func TestReturnWithoutARevocationClosesTheConnection(t *testing.T) {
	const session, flushes, commandReturn, replyAck = 0x45505653, 0x4550564c, 0x4552, 1
	raw := startFixture(t, nbd.ServerOptions{}).dialRaw(t)
	raw.sendFields(encodeOption(session, uint32(1), uint64(1), uint64(1)), encodeOption(flushes, uint32(1)))
	raw.expectOptionReply(session, replyAck)
	raw.expectOptionReply(flushes, replyAck)
	raw.sendFields(encodeOption(1, "disk"))
	raw.receiveBytes(10)
	raw.sendFields(encodeRequest(0, commandReturn, 1, 0))
	raw.expectClose()
}
