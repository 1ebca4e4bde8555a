package attach

import (
	"fmt"
	"log/slog"
	"sync"
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
	"github.com/epochvol/epochvol/test/knownissue"
)

// checkClosedClientsWrites closes a client of a shared attachment with writeCount unanswered writes,
// beside a live client with one. It fails if the volume's next owner gets a write of the closed client.
func checkClosedClientsWrites(t *testing.T, writeCount int) error {
	const closedOffset, liveOffset = 0, 4096
	controller := nbdtest.StartController(t)
	startOwner := func(epoch uint64) <-chan *nbd.Request {
		owner, received := nbdtest.NewBackend(), make(chan *nbd.Request, 4*maxConnectionRequestCount)
		owner.AddVolume("db", nbdtest.NewVolume(1<<20)).SetInterceptor(func(request *nbd.Request) { received <- request })
		limits := nbd.Limits{MaxConnectionRequestCount: 2 * maxConnectionRequestCount}
		uri := nbdtest.StartServer(t, nbd.ServerOptions{Backend: owner, Limits: limits}).GetURI("db")
		controller.EditVolume("db", func(volume *epochvolv1.Volume) { volume.Uri, volume.Epoch = uri, epoch })
		return received
	}
	received := startOwner(1)
	clusterClient, err := client.NewClient(controller.Cluster)
	nbdtest.RequireSuccess(t, err)
	t.Cleanup(clusterClient.Close)
	opener, err := NewOpener(controller.Cluster, clusterClient, slog.New(slog.DiscardHandler))
	nbdtest.RequireSuccess(t, err)
	proxy, err := opener.OpenProxy(t.Context(), Target{Name: "db", Address: "127.0.0.1:0"}, client.AttachOptions{IsShared: true})
	nbdtest.RequireSuccess(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { _ = proxy.ServeClients(t.Context()) })
	t.Cleanup(serving.Wait)

	startWriter := func(offset uint64, count int) *nbd.Client {
		guest, err := nbd.DialExport(t.Context(), proxy.URI, nbd.DialOptions{})
		nbdtest.RequireSuccess(t, err)
		for range count {
			guest.SubmitRequest(&nbd.Request{Command: nbd.CommandWriteZeroes, Offset: offset, Length: 4096, OnComplete: func(*nbd.Request) {}})
		}
		for range min(count, maxConnectionRequestCount) {
			nbdtest.ReceiveValue(t, received)
		}
		return guest
	}
	closed, live := startWriter(closedOffset, writeCount), startWriter(liveOffset, 1)
	defer live.Close()
	nbdtest.RequireSuccess(t, closed.Close())
	if writeCount <= maxConnectionRequestCount {
		nbdtest.ReceiveValue(t, received) // The proxy has replaced its connection.
	}
	if actual := nbdtest.ReceiveValue(t, startOwner(2)).Offset; actual != liveOffset {
		return fmt.Errorf("the first resent write has offset=%d, expected the live client's %d", actual, liveOffset)
	}
	return nil
}

func TestSharedAttachmentCancelsClosedClientsWrites(t *testing.T) {
	nbdtest.RequireSuccess(t, checkClosedClientsWrites(t, 16))
}

// A proxy does not read a connection that is at its limit, so it does not see the close.
func TestSharedAttachmentCancelsWritesOfClientThatClosesUnderBackpressure(t *testing.T) {
	knownissue.ExpectFailure(t, "A shared attachment can deliver a closed client's writes late",
		checkClosedClientsWrites(t, maxConnectionRequestCount+1))
}
