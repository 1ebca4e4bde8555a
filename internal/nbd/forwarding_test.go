package nbd_test

import (
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
	"github.com/epochvol/epochvol/test/knownissue"
)

type remoteFixture struct {
	server        *nbd.Server
	client        *nbd.Client
	held, replies <-chan *nbd.Request
}

// startRemoteClient submits commands. The server holds the first two, and does not read the others.
func startRemoteClient(t *testing.T, commands ...nbd.Command) (remoteFixture, *nbdtest.Backend) {
	backend, replies := nbdtest.NewBackend(), make(chan *nbd.Request, len(commands))
	held := backend.AddVolume("disk", nbdtest.NewVolume(1<<20)).HoldRequests()
	server := nbd.NewServer(nbd.ServerOptions{
		Backend: backend, Logger: slog.New(slog.DiscardHandler), Limits: nbd.Limits{MaxConnectionRequestCount: 2},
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
	return remoteFixture{server, client, held, replies}, backend
}

func TestClosedRemoteClientIsEndedUnderBackpressure(t *testing.T) {
	f, backend := startRemoteClient(t, nbd.CommandTrim, nbd.CommandTrim, nbd.CommandTrim)
	nbdtest.ReceiveValue(t, f.held)
	nbdtest.ReceiveValue(t, f.held)
	f.server.EndClosedConnections(t.Context())
	nbdtest.RequireSuccess(t, f.client.Close())
	<-f.client.GetClosedChannel()
	f.server.EndClosedConnections(t.Context())
	if clients := backend.GetClients(); len(clients) != 0 {
		t.Errorf("%d exports are open, expected 0", len(clients))
	}
}

func TestOpenRemoteClientGetsItsRepliesUnlessProbesAreExhausted(t *testing.T) {
	for checkCount, expected := range map[int]error{7: nbd.ErrNoSpace, 8: nbd.ErrDisconnected} {
		f, _ := startRemoteClient(t, nbd.CommandRead, nbd.CommandTrim)
		read, trim := nbdtest.ReceiveValue(t, f.held), nbdtest.ReceiveValue(t, f.held)
		for range checkCount {
			f.server.EndClosedConnections(t.Context())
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

func TestReservationOfIdleProxyExpires(t *testing.T) {
	f := startFixture(t, nbd.ServerOptions{})
	f.backend.AddVolume("shared", nbdtest.NewVolume(1<<20))
	f.dialExport(t, "shared", nbd.DialOptions{Forwarding: nbd.ForwardingEnabled | nbd.ForwardingHasWrites})
	replies := make(chan error, 1)
	f.dialExport(t, "shared", nbd.DialOptions{}).SubmitRequest(&nbd.Request{
		Command: nbd.CommandTrim, Length: 512, OnComplete: func(request *nbd.Request) { replies <- request.Err },
	})
	nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, replies))
}

// The new writers hold the volume's memory while they wait for the proxy's reservation.
func TestReservationOfProxyThatWaitsForMemoryExpires(t *testing.T) {
	const writerCount = 3
	f := startFixture(t, nbd.ServerOptions{Limits: nbd.Limits{MaxRequestBytes: 4 * nbd.MaxPayloadBytes}})
	f.backend.AddVolume("shared", nbdtest.NewVolume(nbd.MaxPayloadBytes))
	proxy := f.dialExport(t, "shared", nbd.DialOptions{Forwarding: nbd.ForwardingEnabled | nbd.ForwardingHasWrites})
	data, replies := make([]byte, nbd.MaxPayloadBytes), make(chan error, writerCount)
	for range writerCount {
		writer := f.dialExport(t, "shared", nbd.DialOptions{})
		go func() { replies <- writer.WriteData(t.Context(), data, 0) }()
	}
	time.Sleep(300 * time.Millisecond)
	go func() { _ = proxy.WriteData(t.Context(), data, 0) }() // The server may end the proxy's connection.
	for range writerCount {
		nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, replies))
	}
}

func TestRemoteClientSurvivesEightReconnectionsOfItsProxy(t *testing.T) {
	f, _ := startRemoteClient(t, nbd.CommandTrim)
	trim := nbdtest.ReceiveValue(t, f.held)
	for range 8 {
		f.server.EndClosedConnections(t.Context())
	}
	trim.CompleteRequest(nil)
	knownissue.ExpectFailure(t, "Eight broken connections in one write disconnect a shared attachment's remote client",
		nbdtest.ReceiveValue(t, f.replies).Err)
}
