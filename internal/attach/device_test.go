package attach

import (
	"sync"
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

// startSharedProxy attaches the volume db.
func startSharedProxy(t *testing.T, controller *nbdtest.Controller, hasRemoteClients bool) *Proxy {
	return startProxy(t, controller, client.AttachOptions{IsShared: true}, hasRemoteClients)
}

func startProxy(t *testing.T, controller *nbdtest.Controller, options client.AttachOptions, hasRemoteClients bool) *Proxy {
	proxy, err := createOpener(t, controller).OpenProxy(t.Context(), Target{Name: "db", Address: "127.0.0.1:0"}, options)
	nbdtest.RequireSuccess(t, err)
	if hasRemoteClients {
		nbdtest.RequireSuccess(t, proxy.listener.Close())
		proxy.listener = nbdtest.OpenRemoteListener(t)
		proxy.URI = nbd.URI{Address: proxy.listener.Addr().String(), ExportName: "db"}.String()
	}
	var serving sync.WaitGroup
	serving.Go(func() { _ = proxy.ServeClients(t.Context()) })
	t.Cleanup(serving.Wait)
	return proxy
}

// dialWriter returns a connection whose first write has been answered.
func dialWriter(t *testing.T, uri string) *nbd.Client {
	guest, err := nbd.DialExport(t.Context(), uri, nbd.DialOptions{})
	nbdtest.RequireSuccess(t, err)
	t.Cleanup(func() { _ = guest.Close() })
	nbdtest.RequireSuccess(t, guest.WriteData(t.Context(), []byte("data"), 0))
	return guest
}

// dialConcurrentWriters returns two connections whose next writes need no probe of the peer.
func dialConcurrentWriters(t *testing.T, uri string) (first, second *nbd.Client) {
	first, second = dialWriter(t, uri), dialWriter(t, uri)
	nbdtest.RequireSuccess(t, first.WriteData(t.Context(), []byte("data"), 0))
	return first, second
}

func submitZeroes(guest *nbd.Client, offset uint64, count int) {
	for range count {
		guest.SubmitRequest(&nbd.Request{Command: nbd.CommandWriteZeroes, Offset: offset, Length: 4096, OnComplete: func(*nbd.Request) {}})
	}
}

// checkClosedClientsWrites closes a client of a shared attachment with writeCount unanswered writes,
// beside a live client with one. It fails if the volume's next owner gets a write of the closed client.
func checkClosedClientsWrites(t *testing.T, writeCount int) {
	const closedOffset, liveOffset = 0, 4096
	controller := nbdtest.StartController(t)
	startOwner := func(epoch uint64) <-chan *nbd.Request {
		owner, received := nbdtest.NewBackend(), make(chan *nbd.Request, 4*maxConnectionRequestCount)
		volume := owner.AddVolume("db", nbdtest.NewVolume(1<<20))
		volume.SetInterceptor(func(request *nbd.Request) {
			if request.Command == nbd.CommandWriteZeroes {
				received <- request
			} else {
				volume.ExecuteRequest(request)
			}
		})
		limits := nbd.Limits{MaxConnectionRequestCount: 2 * maxConnectionRequestCount}
		uri := nbdtest.StartServer(t, nbd.ServerOptions{Backend: owner, Limits: limits}).GetURI("db")
		controller.EditVolume("db", func(volume *epochvolv1.Volume) { volume.Uri, volume.Epoch = uri, epoch })
		return received
	}
	received := startOwner(1)
	proxy := startSharedProxy(t, controller, false)
	closed, live := dialConcurrentWriters(t, proxy.URI)
	startWrites := func(guest *nbd.Client, offset uint64, count int) {
		submitZeroes(guest, offset, count)
		for range min(count, maxConnectionRequestCount) {
			nbdtest.ReceiveValue(t, received)
		}
	}
	startWrites(closed, closedOffset, writeCount)
	startWrites(live, liveOffset, 1)
	nbdtest.RequireSuccess(t, closed.Close())
	if writeCount <= maxConnectionRequestCount {
		nbdtest.ReceiveValue(t, received) // The proxy has replaced its connection.
	}
	if actual := nbdtest.ReceiveValue(t, startOwner(2)).Offset; actual != liveOffset {
		t.Errorf("the first resent write has offset=%d, expected the live client's %d", actual, liveOffset)
	}
}

func TestSharedAttachmentCancelsClosedClientsWrites(t *testing.T) {
	checkClosedClientsWrites(t, 16)
}

// A proxy does not read a connection that is at its limit, so it does not receive the FIN.
func TestSharedAttachmentCancelsWritesOfClientThatClosesUnderBackpressure(t *testing.T) {
	checkClosedClientsWrites(t, maxConnectionRequestCount+1)
}

// Neither the owner nor the proxy reads its connection while the client closes and the successor writes.
func TestClosedClientOfSharedAttachmentDoesNotOverwriteSuccessor(t *testing.T) {
	for _, route := range []string{"direct", "second proxy"} {
		t.Run(route, func(t *testing.T) {
			controller, owner := nbdtest.StartController(t), nbdtest.NewBackend()
			volume, flushes := owner.AddVolume("db", nbdtest.NewVolume(1<<20)), make(chan *nbd.Request, 2)
			volume.SetInterceptor(func(request *nbd.Request) {
				if request.Command == nbd.CommandFlush {
					flushes <- request
				} else {
					volume.ExecuteRequest(request)
				}
			})
			uri := nbdtest.StartServer(t, nbd.ServerOptions{Backend: owner, Limits: nbd.Limits{MaxConnectionRequestCount: 1}}).GetURI("db")
			controller.EditVolume("db", func(volume *epochvolv1.Volume) { volume.Uri = uri })
			if route != "direct" {
				uri = startSharedProxy(t, controller, false).URI
			}
			proxy := startSharedProxy(t, controller, false)
			closed, live := dialConcurrentWriters(t, proxy.URI)
			live.SubmitRequest(&nbd.Request{Command: nbd.CommandFlush, OnComplete: func(*nbd.Request) {}})
			flush := nbdtest.ReceiveValue(t, flushes)
			const requestBytes = 1 << 10
			submitZeroes(closed, 0, maxConnectionRequestCount+1)
			nbdtest.WaitUntil(t, "the connection reached its limit", func() bool {
				return proxy.server.GetPooledBytes() > maxConnectionRequestCount*requestBytes
			})
			nbdtest.RequireSuccess(t, closed.Close())

			dialWriter(t, uri)
			flush.CompleteRequest(nil)
			nbdtest.RequireSuccess(t, live.WriteData(t.Context(), []byte("live"), 4096))
			if actual := string(volume.GetContent(0, 4)); actual != "data" {
				t.Errorf("the volume has %q, expected the successor's %q", actual, "data")
			}
		})
	}
}
