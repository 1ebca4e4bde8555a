package nbd_test

import (
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

// remoteListener reports a peer address for which this machine has no socket.
type remoteListener struct{ net.Listener }

type remoteSocket struct{ *net.TCPConn }

func (l remoteListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return remoteSocket{socket.(*net.TCPConn)}, nil
}

func (remoteSocket) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2), Port: 1} }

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
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	nbdtest.RequireSuccess(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.ServeConnections(t.Context(), remoteListener{listener}) })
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
