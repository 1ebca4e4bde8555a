package attach

import (
	"log/slog"
	"sync"
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

func TestSnapshotProxyDisconnectsReaderOfSilentFormerOwner(t *testing.T) {
	controller, backend := nbdtest.StartController(t), nbdtest.NewBackend()
	backend.AddVolume("db", nbdtest.NewVolume(1<<20)).HoldRequests()
	startOwner := func() {
		uri := nbdtest.StartServer(t, nbd.ServerOptions{Backend: backend}).GetURI("db")
		controller.EditVolume("db", func(volume *epochvolv1.Volume) { volume.Uri = uri })
	}
	startOwner()
	clusterClient, err := client.NewClient(controller.Cluster)
	nbdtest.RequireSuccess(t, err)
	t.Cleanup(clusterClient.Close)
	opener, err := NewOpener(controller.Cluster, clusterClient, slog.New(slog.DiscardHandler))
	nbdtest.RequireSuccess(t, err)
	proxy, err := opener.OpenProxy(t.Context(), Target{Name: "db+nightly", Address: "127.0.0.1:0"}, client.AttachOptions{})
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
