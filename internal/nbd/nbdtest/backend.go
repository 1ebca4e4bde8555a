// Package nbdtest provides an in-memory nbd.Backend and a loopback server for tests.
package nbdtest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/reactor"
)

const waitTimeout = 30 * time.Second

// Backend serves Volumes by name. Its methods are safe for concurrent use.
type Backend struct {
	mutex        sync.Mutex
	volumes      map[string]*Volume
	exports      map[*export]struct{}
	refusalCount int
}

// NewBackend returns a backend without volumes.
func NewBackend() *Backend {
	return &Backend{volumes: map[string]*Volume{}, exports: map[*export]struct{}{}}
}

// AddVolume serves volume as name to new connections, and returns it.
func (b *Backend) AddVolume(name string, volume *Volume) *Volume {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.volumes[name] = volume
	return volume
}

// RemoveVolume refuses new connections to name. Open connections continue.
func (b *Backend) RemoveVolume(name string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.volumes, name)
}

// DisconnectClients closes every connection.
func (b *Backend) DisconnectClients() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for export := range b.exports {
		export.disconnect()
	}
}

// GetClients returns the peer of each export that is not closed.
func (b *Backend) GetClients() []nbd.ClientInfo {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var clients []nbd.ClientInfo
	for export := range b.exports {
		clients = append(clients, export.client)
	}
	return clients
}

// GetRefusalCount returns how many connections have asked for an unknown name.
func (b *Backend) GetRefusalCount() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.refusalCount
}

func (b *Backend) ListExports(context.Context, nbd.ClientInfo) ([]string, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Sorted(maps.Keys(b.volumes)), nil
}

func (b *Backend) OpenExport(_ context.Context, name string, client nbd.ClientInfo, disconnect func()) (nbd.Export, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	volume := b.volumes[name]
	if volume == nil {
		b.refusalCount++
		return nil, fmt.Errorf("%w: no volume is named %q", nbd.ErrUnknownExport, name)
	}
	for other := range b.exports {
		if client.SessionID != 0 && other.client.SessionID == client.SessionID && other.client.ConnectionNumber < client.ConnectionNumber {
			other.disconnect()
		}
	}
	opened := &export{backend: b, volume: volume, client: client, disconnect: disconnect}
	b.exports[opened] = struct{}{}
	return opened, nil
}

type export struct {
	backend    *Backend
	volume     *Volume
	client     nbd.ClientInfo
	disconnect func()
}

func (e *export) GetInfo() nbd.ExportInfo            { return e.volume.GetInfo() }
func (e *export) SubmitRequest(request *nbd.Request) { e.volume.submitRequest(request) }

func (e *export) Close() {
	e.backend.mutex.Lock()
	defer e.backend.mutex.Unlock()
	delete(e.backend.exports, e)
}

// Server is an nbd.Server on a loopback port.
type Server struct {
	*nbd.Server
	Address string
	isTLS   bool
	// StopServer closes the port and every connection. It runs again, harmlessly, when the test ends.
	StopServer func()
}

// StartServer serves options.Backend until the test ends. The default logger is the test's output.
func StartServer(t testing.TB, options nbd.ServerOptions) *Server {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatalf("listen on loopback: %v", err)
	}
	return StartServerOnListener(t, listener, options)
}

// StartServerOnListener is StartServer for a given TCP listener.
func StartServerOnListener(t testing.TB, listener net.Listener, options nbd.ServerOptions) *Server {
	if options.Logger == nil {
		options.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	}
	server := nbd.NewServer(options)
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := server.ServeConnections(ctx, reactor.AdoptListener(listener)); err != nil {
			t.Errorf("serve NBD: %v", err)
		}
	})
	stopServer := func() {
		cancel()
		serving.Wait()
	}
	t.Cleanup(stopServer)
	return &Server{Server: server, Address: listener.Addr().String(), isTLS: options.TLSConfig != nil, StopServer: stopServer}
}

// GetURI returns the URI of exportName.
func (s *Server) GetURI(exportName string) string {
	return nbd.URI{Address: s.Address, ExportName: exportName, IsTLS: s.isTLS}.String()
}

// WaitUntil fails the test unless isSatisfied returns true within 30 s.
func WaitUntil(t testing.TB, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isSatisfied(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout of %s expired before %s", waitTimeout, description)
		}
	}
}

// ReceiveValue returns the next value of channel, and fails the test unless one arrives within 30 s.
func ReceiveValue[T any](t testing.TB, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(waitTimeout):
		t.Fatalf("timeout of %s expired before a %T arrived", waitTimeout, value)
	}
	return value
}

// RequireSuccess fails the test if err is not nil.
func RequireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

// RequireError fails the test unless actual matches expected, which may be nil.
func RequireError(t testing.TB, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error is %v, expected %v", actual, expected)
	}
}
