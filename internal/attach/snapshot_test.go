package attach

import (
	"log/slog"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

func createOpener(t *testing.T, controller *nbdtest.Controller) *Opener {
	clusterClient, err := client.NewClient(controller.Cluster)
	nbdtest.RequireSuccess(t, err)
	t.Cleanup(clusterClient.Close)
	opener, err := NewOpener(controller.Cluster, clusterClient, slog.New(slog.DiscardHandler))
	nbdtest.RequireSuccess(t, err)
	return opener
}

func TestSnapshotOfUnlistedVolumeIsFailed(t *testing.T) {
	controller := nbdtest.StartController(t)
	controller.EditVolume("db", func(*epochvolv1.Volume) {})
	host := &Host{
		opener: createOpener(t, controller), directory: t.TempDir(),
		entries: map[string]*entry{}, reservedNames: map[string]struct{}{},
	}
	request := AddRequest{Target: Target{Name: "db+nightly", Address: "127.0.0.1:0"}}
	_, err := host.addAttachment(t.Context(), request)
	nbdtest.RequireSuccess(t, err)
	added, _ := host.findEntry(request.Name)
	go added.proxy.snapshot.watchSnapshot(t.Context(), time.Millisecond)

	controller.RemoveVolume("db")
	nbdtest.WaitUntil(t, "the attachment failed", func() bool {
		_, status := host.findEntry(request.Name)
		return status.State == stateFailed
	})
	if _, err = host.addAttachment(t.Context(), request); connect.CodeOf(err) != connect.CodeNotFound {
		t.Fatalf("the second addition returned %v, expected not_found", err)
	}
}

func TestSnapshotProxyDisconnectsReaderOfSilentFormerOwner(t *testing.T) {
	controller, backend := nbdtest.StartController(t), nbdtest.NewBackend()
	backend.AddVolume("db", nbdtest.NewVolume(1<<20)).HoldRequests()
	startOwner := func() {
		uri := nbdtest.StartServer(t, nbd.ServerOptions{Backend: backend}).GetURI("db")
		controller.EditVolume("db", func(volume *epochvolv1.Volume) { volume.Uri = uri })
	}
	startOwner()
	proxy, err := createOpener(t, controller).OpenProxy(t.Context(), Target{Name: "db+nightly", Address: "127.0.0.1:0"}, client.AttachOptions{})
	nbdtest.RequireSuccess(t, err)
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() { _ = proxy.ServeClients(t.Context()) }) // A failure fails the dial.

	connection, err := nbd.DialExport(t.Context(), proxy.URI, nbd.DialOptions{})
	nbdtest.RequireSuccess(t, err)
	defer connection.Close()
	result := make(chan error, 1)
	go func() { result <- connection.ReadData(t.Context(), make([]byte, 512), 0) }()
	startOwner()
	nbdtest.RequireError(t, nbdtest.ReceiveValue(t, result), nbd.ErrDisconnected)
}
