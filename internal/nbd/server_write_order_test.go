package nbd_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
	"github.com/epochvol/epochvol/internal/reactor"
)

// singleRequestOptions make a server pause a connection at its second request.
var singleRequestOptions = nbd.ServerOptions{Limits: nbd.Limits{MaxConnectionRequestCount: 1}}

// sendBehindHeldFlush sends requests on a connection that stays paused until the returned flush completes.
func (f fixture) sendBehindHeldFlush(t *testing.T, socket net.Conn, requests []byte) *nbd.Request {
	t.Helper()
	held := f.volume.HoldRequests()
	_, err := socket.Write(encodeFields(encodeRequest(0, 3, 0, 0), requests))
	nbdtest.RequireSuccess(t, err)
	flush := nbdtest.ReceiveValue(t, held)
	f.volume.SetInterceptor(f.volume.ExecuteRequest)
	return flush
}

func (f fixture) expectContent(t *testing.T, expected string) {
	t.Helper()
	if actual := string(f.volume.GetContent(0, uint64(len(expected)))); actual != expected {
		t.Fatalf("the volume starts with %q, expected %q", actual, expected)
	}
}

// throttledBackend delays the first request of its first connection, and sends its resume function.
type throttledBackend struct {
	nbd.Backend
	once    sync.Once
	resumes chan func()
}

type throttledExport struct {
	nbd.Export
	backend *throttledBackend
}

func (b *throttledBackend) OpenExport(ctx context.Context, name string, client nbd.ClientInfo, disconnect func()) (nbd.Export, error) {
	export, err := b.Backend.OpenExport(ctx, name, client, disconnect)
	return throttledExport{export, b}, err
}

func (e throttledExport) ThrottleRequest(_ nbd.Command, _ uint32, resume func()) (isDelayed bool) {
	e.backend.once.Do(func() {
		isDelayed = true
		e.backend.resumes <- resume
	})
	return isDelayed
}

func TestClosedClientsWriteDoesNotFollowLaterConnectionsWrite(t *testing.T) {
	for name, test := range map[string]struct {
		network     string
		repeatCount int
		isRemote    bool
	}{
		"FIN has arrived":                 {"tcp", 1, true},
		"FIN is behind unsent data":       {"tcp", 40000, true},
		"local FIN has arrived":           {"tcp", 1, false},
		"local FIN is behind unsent data": {"tcp", 40000, false},
		"Unix":                            {"unix", 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			uri := nbd.URI{Address: "127.0.0.1:0", ExportName: "disk", IsUnix: test.network == "unix"}
			if uri.IsUnix {
				t.Chdir(t.TempDir()) // An absolute path could exceed the length of a socket address.
				uri.Address = "nbd.sock"
			}
			listener, err := net.Listen(test.network, uri.Address)
			nbdtest.RequireSuccess(t, err)
			if test.isRemote {
				nbdtest.RequireSuccess(t, listener.Close())
				listener = nbdtest.OpenRemoteListener(t)
			}
			uri.Address = listener.Addr().String()
			volumes := nbdtest.NewBackend()
			backend := &throttledBackend{Backend: volumes, resumes: make(chan func(), 1)}
			server := nbd.NewServer(nbd.ServerOptions{Backend: backend})
			f := fixture{&nbdtest.Server{Server: server}, volumes, volumes.AddVolume("disk", nbdtest.NewVolume(volumeBytes))}
			var serving sync.WaitGroup
			serving.Go(func() { _ = server.ServeConnections(t.Context(), reactor.AdoptListener(listener)) })
			t.Cleanup(serving.Wait)

			first, err := net.Dial(test.network, uri.Address)
			nbdtest.RequireSuccess(t, err)
			nbdtest.RequireSuccess(t, first.SetDeadline(time.Now().Add(30*time.Second)))
			nbdtest.RequireSuccess(t, first.(interface{ SetWriteBuffer(int) error }).SetWriteBuffer(200<<10))
			_, err = first.Write(encodeFields(uint32(3), encodeOption(1, "disk")))
			nbdtest.RequireSuccess(t, err)
			_, err = io.ReadFull(first, make([]byte, 18+10))
			nbdtest.RequireSuccess(t, err)
			data := bytes.Repeat([]byte("old!!!"), test.repeatCount)
			_, err = first.Write(encodeFields(encodeRequest(0, 1, 0, uint32(len(data))), data))
			nbdtest.RequireSuccess(t, err)
			resume := nbdtest.ReceiveValue(t, backend.resumes)
			nbdtest.RequireSuccess(t, first.Close())

			// The order spans the accounts of tenants, which at a proxy change with the volume's owner.
			f.volume.SetInfo(nbd.ExportInfo{SizeBytes: volumeBytes, Tenant: "shop"})
			second, err := nbd.DialExport(t.Context(), uri.String(), nbd.DialOptions{})
			nbdtest.RequireSuccess(t, err)
			defer second.Close()
			nbdtest.RequireSuccess(t, second.WriteData(t.Context(), []byte("new"), 0))
			resume()
			f.waitForConnectionCount(t, 1)
			f.expectContent(t, "new")
			nbdtest.WaitUntil(t, "the discarded write released its memory",
				func() bool { return f.GetPooledBytes() == 0 })
		})
	}
}

func TestHalfClosedClientFinishesWritesAfterLaterConnectionsWrite(t *testing.T) {
	checkHalfClosedClient(t, startFixture(t, singleRequestOptions))
	checkHalfClosedClient(t, startRemoteFixture(t, singleRequestOptions))
}

func checkHalfClosedClient(t *testing.T, f fixture) {
	first := f.dialRawExport(t, "disk")
	flush := f.sendBehindHeldFlush(t, first.socket, encodeFields(encodeRequest(0, 1, 0, 3), "one", encodeRequest(0, 2, 0, 0)))
	nbdtest.RequireSuccess(t, first.socket.CloseWrite())
	nbdtest.RequireSuccess(t, f.dialExport(t, "disk", nbd.DialOptions{}).WriteData(t.Context(), []byte("two"), 0))
	flush.CompleteRequest(nil)
	first.expectSimpleReply(0)
	first.expectSimpleReply(0)
	first.expectClose()
	f.expectContent(t, "one")
}

func TestProbedWriteGetsItsResult(t *testing.T) {
	for _, options := range []nbd.DialOptions{{}, {SessionID: 1}} {
		f := startRemoteFixture(t, nbd.ServerOptions{})
		first := f.dialExport(t, "disk", options)
		for _, expected := range []error{nil, nbd.ErrNoSpace, nil} {
			f.volume.SetInterceptor(f.volume.ExecuteRequest)
			f.expectWrites(t, "disk", 1, 1)
			f.volume.SetInterceptor(func(request *nbd.Request) { request.CompleteRequest(expected) })
			nbdtest.RequireError(t, first.WriteData(t.Context(), []byte("one"), 0), expected)
		}
	}
}

func TestPipelinedWritesCompleteWhileLaterConnectionsWrite(t *testing.T) {
	checkPipelinedWrites(t, startFixture(t, nbd.ServerOptions{}))
	checkPipelinedWrites(t, startRemoteFixture(t, nbd.ServerOptions{}))
}

func checkPipelinedWrites(t *testing.T, f fixture) {
	const connectionCount, writeCount = 20, 200
	var clients []*nbd.Client
	var completions []<-chan *nbd.Request
	for range connectionCount {
		clients = append(clients, f.dialExport(t, "disk", nbd.DialOptions{}))
		for _, client := range clients {
			completions = append(completions, submitWrites(client, writeCount, []byte("data")))
		}
	}
	for _, completed := range completions {
		for range writeCount {
			nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, completed).Err)
		}
	}
	if _, actual := f.volume.GetPosition(); actual != uint64(len(completions)*writeCount) {
		t.Errorf("the volume executed %d writes, expected %d", actual, len(completions)*writeCount)
	}
}
