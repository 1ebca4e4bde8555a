package nbd_test

import (
	"context"
	"crypto/tls"
	"sync/atomic"
	"testing"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

func TestRelayReachesOnlyItsExport(t *testing.T) {
	backend := nbdtest.NewBackend()
	backend.AddVolume("selected", nbdtest.NewVolume(1<<20))
	backend.AddVolume("other", nbdtest.NewVolume(2<<20))
	upstream := nbdtest.StartServer(t, nbd.ServerOptions{Backend: backend})
	relay := nbdtest.StartServer(t, nbd.ServerOptions{Relay: &nbd.Relay{
		ExportName:     "local",
		FindExport:     func(context.Context) (string, *tls.Config, error) { return upstream.GetURI("selected"), nil, nil },
		WaitUntilMoved: func(context.Context, string) bool { return false },
	}})

	_, err := nbd.DialExport(t.Context(), relay.GetURI("other"), nbd.DialOptions{})
	nbdtest.RequireError(t, err, nbd.ErrUnknownExport)
	for _, name := range []string{"", "local"} {
		connection, err := nbd.DialExport(t.Context(), relay.GetURI(name), nbd.DialOptions{UseBlockStatus: true})
		nbdtest.RequireSuccess(t, err)
		if info := connection.GetInfo(); info.SizeBytes != 1<<20 || !connection.HasBlockStatus() {
			t.Errorf("export %q has %+v and hasBlockStatus=%t, expected 1 MiB and true", name, info, connection.HasBlockStatus())
		}
		nbdtest.RequireSuccess(t, connection.ReadData(t.Context(), make([]byte, 1<<20), 0))
		nbdtest.RequireSuccess(t, connection.Close())
	}
	nbdtest.WaitUntil(t, "every connection has ended", func() bool {
		return relay.GetConnectionCount()+upstream.GetConnectionCount() == 0
	})
}

func TestRelayFollowsExportThatMovesDuringHandshake(t *testing.T) {
	backend := nbdtest.NewBackend()
	backend.AddVolume("moved", nbdtest.NewVolume(1<<20))
	uris := []string{
		nbd.URI{IsUnix: true, Address: t.TempDir(), ExportName: "unreachable"}.String(),
		nbdtest.StartServer(t, nbd.ServerOptions{Backend: nbdtest.NewBackend()}).GetURI("refused"),
		nbdtest.StartServer(t, nbd.ServerOptions{Backend: backend}).GetURI("moved"),
	}
	var lookupCount atomic.Int32
	relay := nbdtest.StartServer(t, nbd.ServerOptions{Relay: &nbd.Relay{
		FindExport: func(context.Context) (string, *tls.Config, error) {
			return uris[min(int(lookupCount.Add(1)), len(uris))-1], nil, nil
		},
		WaitUntilMoved: func(context.Context, string) bool { return false },
	}})
	connection, err := nbd.DialExport(t.Context(), relay.GetURI(""), nbd.DialOptions{UseBlockStatus: true})
	nbdtest.RequireSuccess(t, err)
	defer connection.Close()
	nbdtest.RequireSuccess(t, connection.ExecuteRequest(t.Context(), &nbd.Request{Command: nbd.CommandBlockStatus, Length: 512}))
}
