package nbd_test

import (
	"context"
	"crypto/tls"
	"io"
	"net"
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
		ExportNames:    []string{"local", "alias"},
		FindExport:     func(context.Context) (string, *tls.Config, error) { return upstream.GetURI("selected"), nil, nil },
		WaitUntilMoved: func(context.Context, string) bool { return false },
	}})

	for _, name := range []string{"other", "selected", ""} {
		_, err := nbd.DialExport(t.Context(), relay.GetURI(name), nbd.DialOptions{})
		nbdtest.RequireError(t, err, nbd.ErrUnknownExport)
	}
	for _, name := range []string{"local", "alias"} {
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
		ExportNames: []string{""},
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

// holdingBackend closes reached, and answers no handshake until released is closed.
type holdingBackend struct {
	nbd.Backend
	reached  chan struct{}
	released <-chan struct{}
}

func (b holdingBackend) OpenExport(context.Context, string, nbd.ClientInfo, func()) (nbd.Export, error) {
	close(b.reached)
	<-b.released
	return nil, nbd.ErrUnavailable
}

func startHoldingServer(t *testing.T, reached chan struct{}) (uri string) {
	backend := holdingBackend{Backend: nbdtest.NewBackend(), reached: reached, released: t.Context().Done()}
	return nbdtest.StartServer(t, nbd.ServerOptions{Backend: backend}).GetURI("moved")
}

func startServerWithoutGreeting(t *testing.T, reached chan struct{}) (uri string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	nbdtest.RequireSuccess(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		if connection, err := listener.Accept(); err == nil {
			context.AfterFunc(t.Context(), func() { _ = connection.Close() })
			close(reached)
		}
	}()
	return "nbd://" + listener.Addr().String() + "/moved"
}

func TestRelayHandshakeLeavesSilentFormerServer(t *testing.T) {
	for name, startSilentServer := range map[string]func(*testing.T, chan struct{}) string{
		"greeting": startServerWithoutGreeting, "option": startHoldingServer,
	} {
		t.Run(name, func(t *testing.T) {
			backend := nbdtest.NewBackend()
			backend.AddVolume("moved", nbdtest.NewVolume(4096))
			reached := make(chan struct{})
			formerURI := startSilentServer(t, reached)
			newURI := nbdtest.StartServer(t, nbd.ServerOptions{Backend: backend}).GetURI("moved")
			relay := nbdtest.StartServer(t, nbd.ServerOptions{Relay: &nbd.Relay{
				ExportNames: []string{""},
				FindExport: func(context.Context) (string, *tls.Config, error) {
					select {
					case <-reached:
						return newURI, nil, nil
					default:
						return formerURI, nil, nil
					}
				},
				WaitUntilMoved: func(ctx context.Context, uri string) bool {
					select {
					case <-reached:
						return uri == formerURI
					case <-ctx.Done():
						return false
					}
				},
			}})
			connection, err := nbd.DialExport(t.Context(), relay.GetURI(""), nbd.DialOptions{})
			nbdtest.RequireSuccess(t, err)
			defer connection.Close()
			nbdtest.RequireSuccess(t, connection.ReadData(t.Context(), make([]byte, 4096), 0))
		})
	}
}

func TestRelayAcceptsExportNameOption(t *testing.T) {
	upstream := startFixture(t, nbd.ServerOptions{})
	relay := fixture{Server: nbdtest.StartServer(t, nbd.ServerOptions{Relay: &nbd.Relay{
		ExportNames:    []string{"local"},
		FindExport:     func(context.Context) (string, *tls.Config, error) { return upstream.GetURI("disk"), nil, nil },
		WaitUntilMoved: func(context.Context, string) bool { return false },
	}})}
	client := relay.dialRaw(t)
	client.sendFields(encodeOption(1, "local"))
	client.expectFields(uint64(volumeBytes))
	client.receiveBytes(2)
	client.sendFields(encodeRequest(0, 0, 0, 1))
	client.expectSimpleReply(0)

	client = relay.dialRaw(t)
	client.sendFields(encodeOption(1, "disk"))
	_, err := client.socket.Read(make([]byte, 1))
	nbdtest.RequireError(t, err, io.EOF)
}
