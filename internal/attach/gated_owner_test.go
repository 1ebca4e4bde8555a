package attach

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

// gatedOwner serves the volume db at one of two servers, and records its modifications.
// While its gate is closed, it stops reading a connection at a write-zeroes.
type gatedOwner struct {
	t          *testing.T
	controller *nbdtest.Controller
	backend    *nbdtest.Backend
	volume     *nbdtest.Volume
	uris       [2]string

	hasPreviousVersion, refusesConnections, hasRefusedConnection atomic.Bool
	// ignoresConnections leaves each new connection unanswered until the test ends.
	ignoresConnections atomic.Bool

	mutex            sync.Mutex
	epoch            uint64
	isGateClosed     bool
	resumes          []func()
	proxyDisconnects []func()
	executions       []execution
}

type execution struct {
	command nbd.Command
	offset  uint64
}

type gatedBackend struct {
	nbd.Backend
	owner       *gatedOwner
	serverIndex uint64
}

type gatedExport struct {
	nbd.Export
	owner *gatedOwner
	epoch uint64
}

// gatedListener makes its server refuse version 3 of the forwarding option while hasPreviousVersion is true.
type gatedListener struct {
	*net.TCPListener
	owner *gatedOwner
}

type previousVersionSocket struct{ *net.TCPConn }

func (l gatedListener) Accept() (net.Conn, error) {
	socket, err := l.AcceptTCP()
	if l.owner.ignoresConnections.Load() {
		<-l.owner.t.Context().Done()
	}
	for err == nil && l.owner.refusesConnections.Load() {
		_ = socket.Close()
		l.owner.hasRefusedConnection.Store(true)
		socket, err = l.AcceptTCP()
	}
	if l.owner.hasPreviousVersion.Load() {
		return previousVersionSocket{socket}, err
	}
	return socket, err
}

func (s previousVersionSocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.TCPConn.Read(buffer)
	if string(buffer[:byteCount]) == "\x00\x00\x00\x03" { // No other option has this version.
		buffer[0] = 1
	}
	return byteCount, err
}

func startGatedOwner(t *testing.T) *gatedOwner {
	o := &gatedOwner{t: t, controller: nbdtest.StartController(t), backend: nbdtest.NewBackend()}
	o.volume = o.backend.AddVolume("db", nbdtest.NewVolume(1<<30))
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	for index := range o.uris {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		nbdtest.RequireSuccess(t, err)
		o.uris[index] = nbd.URI{Address: listener.Addr().String(), ExportName: "db"}.String()
		server := nbd.NewServer(nbd.ServerOptions{Backend: gatedBackend{o.backend, o, uint64(index)}, Logger: slog.New(slog.DiscardHandler)})
		serving.Go(func() { _ = server.ServeConnections(t.Context(), gatedListener{listener, o}) })
	}
	o.moveVolume()
	return o
}

func (b gatedBackend) OpenExport(ctx context.Context, name string, info nbd.ClientInfo, disconnect func()) (nbd.Export, error) {
	o := b.owner
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.epoch%2 != b.serverIndex {
		return nil, nbd.ErrUnknownExport
	}
	if info.SessionID != 0 {
		o.proxyDisconnects = append(o.proxyDisconnects, disconnect)
	}
	export, err := b.Backend.OpenExport(ctx, name, info, disconnect)
	return gatedExport{export, o, o.epoch}, err
}

func (e gatedExport) GetInfo() nbd.ExportInfo {
	info := e.Export.GetInfo()
	info.Epoch = e.epoch
	return info
}

func (e gatedExport) ThrottleRequest(command nbd.Command, _ uint32, resume func()) bool {
	e.owner.mutex.Lock()
	defer e.owner.mutex.Unlock()
	isDelayed := e.owner.isGateClosed && command == nbd.CommandWriteZeroes
	if isDelayed {
		e.owner.resumes = append(e.owner.resumes, resume)
	}
	return isDelayed
}

func (e gatedExport) SubmitRequest(request *nbd.Request) {
	e.owner.mutex.Lock()
	defer e.owner.mutex.Unlock()
	if e.epoch != e.owner.epoch {
		request.CompleteRequest(nbd.ErrDisconnected)
		return
	}
	e.owner.executions = append(e.owner.executions, execution{request.Command, request.Offset})
	e.Export.SubmitRequest(request)
}

func (o *gatedOwner) getURI() string {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.uris[o.epoch%2]
}

// moveVolume starts the next epoch at the other server.
func (o *gatedOwner) moveVolume() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.epoch++
	o.backend.DisconnectClients()
	o.controller.EditVolume("db", func(volume *epochvolv1.Volume) { volume.Uri, volume.Epoch = o.uris[o.epoch%2], o.epoch })
}

func (o *gatedOwner) disconnectProxies() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, disconnect := range o.proxyDisconnects {
		disconnect()
	}
	o.proxyDisconnects = nil
}

func (o *gatedOwner) closeGate() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isGateClosed = true
}

func (o *gatedOwner) openGate() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, resume := range o.resumes {
		resume()
	}
	o.isGateClosed, o.resumes = false, nil
}

func (o *gatedOwner) waitUntilHeld() {
	nbdtest.WaitUntil(o.t, "a request reached the gate", func() bool {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		return len(o.resumes) > 0
	})
}

// admitHeldRequest lets one request pass the closed gate.
func (o *gatedOwner) admitHeldRequest() {
	o.waitUntilHeld()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.resumes[0]()
	o.resumes = o.resumes[1:]
}

func (o *gatedOwner) listExecutions() []execution {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.Clone(o.executions)
}

func (o *gatedOwner) countZeroes() int {
	return len(slices.DeleteFunc(o.listExecutions(), func(e execution) bool { return e.command != nbd.CommandWriteZeroes }))
}
