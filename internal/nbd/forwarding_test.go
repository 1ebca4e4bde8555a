package nbd_test

import (
	"context"
	"encoding/binary"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

// observedBackend sends the peer of each connection.
type observedBackend struct {
	nbd.Backend
	peers chan nbd.Peer
}

type observedExport struct {
	nbd.Export
	peers chan nbd.Peer
}

func (b observedBackend) OpenExport(ctx context.Context, name string, client nbd.ClientInfo, disconnect func()) (nbd.Export, error) {
	export, err := b.Backend.OpenExport(ctx, name, client, disconnect)
	return observedExport{export, b.peers}, err
}

func (e observedExport) SetPeer(peer nbd.Peer) { e.peers <- peer }

type remoteFixture struct {
	peer          nbd.Peer
	server        *nbd.Server
	client        *nbd.Client
	held, replies <-chan *nbd.Request
}

// startRemoteClient submits commands. The server holds the first two, and does not read the others.
func startRemoteClient(t *testing.T, commands ...nbd.Command) (remoteFixture, *nbdtest.Backend) {
	backend, replies := nbdtest.NewBackend(), make(chan *nbd.Request, len(commands))
	held := backend.AddVolume("disk", nbdtest.NewVolume(1<<20)).HoldRequests()
	peers := make(chan nbd.Peer, 1)
	server := nbd.NewServer(nbd.ServerOptions{
		Backend: observedBackend{backend, peers},
		Logger:  slog.New(slog.DiscardHandler), Limits: nbd.Limits{MaxConnectionRequestCount: 2},
	})
	listener := nbdtest.OpenRemoteListener(t)
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.ServeConnections(t.Context(), listener) })
	t.Cleanup(serving.Wait)
	client, err := nbd.DialExport(t.Context(), nbd.URI{Address: listener.Addr().String(), ExportName: "disk"}.String(), nbd.DialOptions{})
	nbdtest.RequireSuccess(t, err)
	t.Cleanup(func() { _ = client.Close() })
	for _, command := range commands {
		client.SubmitRequest(&nbd.Request{Command: command, Length: 512, OnComplete: func(request *nbd.Request) { replies <- request }})
	}
	return remoteFixture{nbdtest.ReceiveValue(t, peers), server, client, held, replies}, backend
}

func TestClosedRemoteClientIsEndedUnderBackpressure(t *testing.T) {
	f, backend := startRemoteClient(t, nbd.CommandTrim, nbd.CommandTrim, nbd.CommandTrim)
	nbdtest.ReceiveValue(t, f.held)
	nbdtest.ReceiveValue(t, f.held)
	if isConfirmed, err := f.peer.ConfirmOpen(true); !isConfirmed {
		t.Fatalf("the open client is not confirmed: %v", err)
	}
	nbdtest.RequireSuccess(t, f.client.Close())
	<-f.client.GetClosedChannel()
	if _, err := f.peer.ConfirmOpen(true); err == nil {
		t.Fatal("ConfirmOpen returned no error for a closed client")
	}
	nbdtest.WaitUntil(t, "the export was closed", func() bool { return len(backend.GetClients()) == 0 })
}

func TestOpenRemoteClientGetsItsRepliesUnlessProbesAreExhausted(t *testing.T) {
	for checkCount, expected := range map[int]error{7: nbd.ErrNoSpace, 8: nbd.ErrDisconnected} {
		f, _ := startRemoteClient(t, nbd.CommandRead, nbd.CommandTrim)
		read, trim := nbdtest.ReceiveValue(t, f.held), nbdtest.ReceiveValue(t, f.held)
		for range checkCount {
			_, _ = f.peer.ConfirmOpen(true)
		}
		read.CompleteRequest(nbd.ErrNoSpace)
		trim.CompleteRequest(nbd.ErrNoSpace)
		for range 2 {
			nbdtest.RequireError(t, nbdtest.ReceiveValue(t, f.replies).Err, expected)
		}
		_ = f.client.Close()
		nbdtest.WaitUntil(t, "the connection released its requests", func() bool { return f.server.GetConnectionCount() == 0 })
	}
}

// dialProxy returns a proxy whose trim waits for a confirmation, and the channel of that trim's result.
func (f fixture) dialProxy(t *testing.T, exportName string) (*nbd.Client, <-chan error) {
	proxy := f.dialExport(t, exportName, nbd.DialOptions{SessionID: 1, UseWriteNumbers: true, UseForwarding: true})
	results := make(chan error, 1)
	proxy.SubmitRequest(&nbd.Request{
		Command: nbd.CommandTrim, Length: 512, WriteNumber: 1, OldestUnanswered: 1,
		OnComplete: func(request *nbd.Request) { results <- request.Err },
	})
	nbdtest.ReceiveValue(t, proxy.GetProbeChannel())
	return proxy, results
}

func confirmWrites(t *testing.T, proxy *nbd.Client, lastWriteNumber uint64, discardedNumbers ...uint64) {
	t.Helper()
	answered := make(chan struct{})
	proxy.ConfirmWrites(lastWriteNumber, discardedNumbers, func() { close(answered) })
	nbdtest.ReceiveValue(t, answered)
}

func TestReservationOfIdleProxyExpires(t *testing.T) {
	f := startFixture(t, nbd.ServerOptions{Limits: nbd.Limits{TransferTimeout: time.Hour}})
	proxy, results := f.dialProxy(t, "disk")
	// The first probe delays no writer, and the second only for a limited time.
	for range 2 {
		writer := f.dialExport(t, "disk", nbd.DialOptions{})
		nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, submitWrites(writer, 1, []byte("new"))).Err)
		confirmWrites(t, proxy, 1)
		nbdtest.ReceiveValue(t, proxy.GetProbeChannel())
		f.expectContent(t, "new")
	}
	confirmWrites(t, proxy, 1)
	nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, results))
}

func TestNewReaderWaitsForTheReservationOfAProxy(t *testing.T) {
	t.Parallel()
	const reservationDuration = 2 * time.Second
	f := startFixture(t, nbd.ServerOptions{})
	readOnce := func() {
		reader := f.dialExport(t, "disk", nbd.DialOptions{})
		nbdtest.RequireSuccess(t, reader.ReadData(t.Context(), make([]byte, 1), 0))
	}
	proxy, _ := f.dialProxy(t, "disk")
	readOnce()
	startTime := time.Now()
	confirmWrites(t, proxy, 1)
	nbdtest.ReceiveValue(t, proxy.GetProbeChannel())
	readOnce()
	if actual := time.Since(startTime); actual < reservationDuration {
		t.Errorf("a reader invalidated the second probe after %s, expected at least %s", actual, reservationDuration)
	}
}

// The new writers hold the volume's memory while they wait for the proxy's reservation.
func TestReservationOfProxyThatWaitsForMemoryExpires(t *testing.T) {
	const writerCount = 3
	f := startFixture(t, nbd.ServerOptions{Limits: nbd.Limits{MaxRequestBytes: 4 * nbd.MaxPayloadBytes, TransferTimeout: time.Hour}})
	f.backend.AddVolume("shared", nbdtest.NewVolume(nbd.MaxPayloadBytes))
	proxy, _ := f.dialProxy(t, "shared")
	f.expectWrites(t, "shared", 1, 1)
	confirmWrites(t, proxy, 1)
	nbdtest.ReceiveValue(t, proxy.GetProbeChannel())
	data, replies := make([]byte, nbd.MaxPayloadBytes), make(chan error, writerCount)
	for range writerCount {
		writer := f.dialExport(t, "shared", nbd.DialOptions{})
		go func() { replies <- writer.WriteData(t.Context(), data, 0) }()
	}
	time.Sleep(300 * time.Millisecond)
	go func() { _ = proxy.WriteData(t.Context(), data, 0) }() // It stays behind the unconfirmed trim.
	for range writerCount {
		nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, replies))
	}
}

// submitNumberedWrite returns the channel of the result of a proxy's write at offset 0.
func submitNumberedWrite(proxy *nbd.Client, writeNumber uint64, data string) <-chan error {
	result := make(chan error, 1)
	proxy.SubmitRequest(&nbd.Request{
		Command: nbd.CommandWrite, Length: uint32(len(data)), Data: []byte(data),
		WriteNumber: writeNumber, OldestUnanswered: 1, OnComplete: func(request *nbd.Request) { result <- request.Err },
	})
	return result
}

func TestConfirmationIsReadBehindRequestsWithoutMemory(t *testing.T) {
	f := startFixture(t, singleRequestOptions)
	proxy, trimResult := f.dialProxy(t, "disk")
	second, third := submitNumberedWrite(proxy, 2, "two"), submitNumberedWrite(proxy, 3, "three")
	confirmWrites(t, proxy, 3, 3)
	nbdtest.RequireError(t, nbdtest.ReceiveValue(t, second), nbd.ErrSkipped)
	nbdtest.RequireError(t, nbdtest.ReceiveValue(t, third), nbd.ErrSkipped)
	nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, trimResult))

	// The confirmation also applies to the resent writes.
	nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, submitNumberedWrite(proxy, 2, "two")))
	nbdtest.RequireError(t, nbdtest.ReceiveValue(t, submitNumberedWrite(proxy, 3, "three")), nbd.ErrDiscarded)
	f.expectContent(t, "two")
}

// The limits have been charged for the skipped write, so a larger one must not take its turn.
func TestProxyMustResendTheFirstSkippedRequest(t *testing.T) {
	f := startFixture(t, singleRequestOptions)
	proxy, _ := f.dialProxy(t, "disk")
	submitNumberedWrite(proxy, 2, "two")
	confirmWrites(t, proxy, 2)
	nbdtest.RequireError(t, nbdtest.ReceiveValue(t, submitNumberedWrite(proxy, 2, "larger")), nbd.ErrDisconnected)
}

func TestConfirmationWithoutProbeEndsTheConnection(t *testing.T) {
	proxy, _ := startFixture(t, nbd.ServerOptions{}).dialProxy(t, "disk")
	confirmWrites(t, proxy, 1)
	proxy.ConfirmWrites(1, nil, func() { t.Error("the server answered the second confirmation") })
	nbdtest.ReceiveValue(t, proxy.GetClosedChannel())
}

func TestProxyOfVersion2IsRefusedWithTheUpgradeStep(t *testing.T) {
	const session, resend, forwarding = 0x45505653, 0x4550564e, 0x45505646
	const replyAck, replyUnsupported = 1, uint32(1<<31 | 1)
	proxy := startFixture(t, nbd.ServerOptions{}).dialRaw(t)
	proxy.sendFields(encodeOption(session, uint32(1), uint64(1), uint64(1)),
		encodeOption(resend, uint32(1), uint64(0)), encodeOption(forwarding, uint32(2)))
	proxy.expectOptionReply(session, replyAck)
	proxy.expectOptionReply(resend, replyAck)
	proxy.expectFields(uint64(0x3e889045565a9), uint32(forwarding), replyUnsupported)
	message := string(proxy.receiveBytes(int(binary.BigEndian.Uint32(proxy.receiveBytes(4)))))
	if expected := "version=2, expected 3: upgrade epochvol on the host"; !strings.Contains(message, expected) {
		t.Errorf("the refusal is %q, expected it to contain %q", message, expected)
	}
}
