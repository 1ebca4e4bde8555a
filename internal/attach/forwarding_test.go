package attach

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
	"github.com/epochvol/epochvol/test/knownissue"
)

// throttledBackend delays each write-zeroes by 1.5 s, which start again on each connection.
type throttledBackend struct{ nbd.Backend }

type throttledExport struct{ nbd.Export }

func (b throttledBackend) OpenExport(ctx context.Context, name string, info nbd.ClientInfo, disconnect func()) (nbd.Export, error) {
	export, err := b.Backend.OpenExport(ctx, name, info, disconnect)
	return throttledExport{export}, err
}

func (throttledExport) ThrottleRequest(command nbd.Command, _ uint32, resume func()) bool {
	if command != nbd.CommandWriteZeroes {
		return false
	}
	time.AfterFunc(1500*time.Millisecond, resume)
	return true
}

// writeOnce opens a connection for one write, and closes it after the reply or the timeout.
func writeOnce(ctx context.Context, uri string, timeout time.Duration) error {
	writer, err := nbd.DialExport(ctx, uri, nbd.DialOptions{})
	if err != nil {
		return err
	}
	defer writer.Close()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return writer.WriteData(ctx, []byte("data"), 0)
}

func TestSlowWritesOfSharedAttachmentCompleteBesideNewWriters(t *testing.T) {
	for _, route := range []string{"same proxy", "killed at same proxy", "second proxy", "direct"} {
		for _, isRemote := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isRemote=%t", route, isRemote), func(t *testing.T) {
				t.Parallel()
				checkSlowWritesBesideNewWriters(t, route, isRemote)
			})
		}
	}
}

func checkSlowWritesBesideNewWriters(t *testing.T, route string, isRemote bool) {
	const slowWriteCount, writerInterval = 2, 100 * time.Millisecond
	controller, owner := nbdtest.StartController(t), nbdtest.NewBackend()
	owner.AddVolume("db", nbdtest.NewVolume(1<<20))
	writerURI := nbdtest.StartServer(t, nbd.ServerOptions{Backend: throttledBackend{owner}}).GetURI("db")
	controller.EditVolume("db", func(volume *epochvolv1.Volume) { volume.Uri = writerURI })
	proxyURI, writerTimeout := startSharedProxy(t, controller, isRemote).URI, time.Minute
	switch route {
	case "same proxy":
		writerURI = proxyURI
	case "killed at same proxy":
		writerURI, writerTimeout = proxyURI, writerInterval
	case "second proxy":
		writerURI = startSharedProxy(t, controller, isRemote).URI
	}

	guest, replies := dialWriter(t, proxyURI), make(chan error, slowWriteCount)
	for range slowWriteCount {
		guest.SubmitRequest(&nbd.Request{
			Command: nbd.CommandWriteZeroes, Length: 4096, OnComplete: func(request *nbd.Request) { replies <- request.Err },
		})
	}
	var writers sync.WaitGroup
	defer writers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	writers.Go(func() {
		for clock.SleepFor(ctx, writerInterval) {
			writers.Go(func() {
				if err := writeOnce(t.Context(), writerURI, writerTimeout); err != nil && writerTimeout != writerInterval {
					t.Errorf("a new writer failed: %v", err)
				}
			})
		}
	})
	for range slowWriteCount {
		nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, replies))
	}
}

func TestNewWriterDoesNotWaitForTheWholeQueueOfASharedAttachment(t *testing.T) {
	const slowWriteCount = 20
	controller, owner := nbdtest.StartController(t), nbdtest.NewBackend()
	owner.AddVolume("db", nbdtest.NewVolume(1<<20))
	uri := nbdtest.StartServer(t, nbd.ServerOptions{Backend: throttledBackend{owner}}).GetURI("db")
	controller.EditVolume("db", func(volume *epochvolv1.Volume) { volume.Uri = uri })
	guest, replies := dialWriter(t, startSharedProxy(t, controller, false).URI), make(chan error, slowWriteCount)
	for range slowWriteCount {
		guest.SubmitRequest(&nbd.Request{
			Command: nbd.CommandWriteZeroes, Length: 4096, OnComplete: func(request *nbd.Request) { replies <- request.Err },
		})
	}
	nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, replies))
	for range 3 {
		nbdtest.RequireSuccess(t, writeOnce(t.Context(), uri, 5*time.Second))
		nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, replies))
	}
}

// A new connection would restart each wait of a write: for its transfer, a limit or the owner's memory.
func TestNewWritersDoNotEndTheConnectionOfASharedAttachment(t *testing.T) {
	owner := startGatedOwner(t)
	proxy := startSharedProxy(t, owner.controller, false)
	guest, expected := dialWriter(t, proxy.URI), owner.backend.GetClients()[0]
	for _, uri := range []string{owner.getURI(), proxy.URI, startSharedProxy(t, owner.controller, false).URI} {
		dialWriter(t, uri)
		nbdtest.RequireSuccess(t, guest.WriteData(t.Context(), []byte("data"), 0))
	}
	if actual := owner.backend.GetClients(); !slices.Contains(actual, expected) {
		t.Errorf("the owner has the connections %v, expected %v among them", actual, expected)
	}
}

// checkWritesBeforeDisconnection closes a client after its writes and NBD_CMD_DISC, and calls injectFault
// before the owner reads them. It returns an error unless they take effect.
func checkWritesBeforeDisconnection(t *testing.T, isRemote bool, injectFault func(*gatedOwner)) error {
	const writeCount = 3
	owner := startGatedOwner(t)
	proxy := startSharedProxy(t, owner.controller, isRemote)
	// An earlier writer is no successor. The second write's reply follows the notice of the first.
	for _, uri := range []string{owner.getURI(), proxy.URI} {
		nbdtest.RequireSuccess(t, writeOnce(t.Context(), uri, time.Minute))
	}
	var socket net.Conn
	_, err := nbd.DialExport(t.Context(), proxy.URI, nbd.DialOptions{AdoptConnection: func(connection net.Conn) (net.Conn, error) {
		socket = connection
		return connection, nil
	}})
	nbdtest.RequireSuccess(t, err)

	// A header is magic(4) flags(2) command(2) cookie(8) offset(8) length(4).
	zeroes := "\x25\x60\x95\x13\x00\x00\x00\x06" + strings.Repeat("\x00", 19) + "\x04"
	disconnect := "\x25\x60\x95\x13\x00\x00\x00\x02" + strings.Repeat("\x00", 20)
	owner.closeGate()
	_, err = socket.Write([]byte(strings.Repeat(zeroes, writeCount) + disconnect))
	nbdtest.RequireSuccess(t, errors.Join(err, socket.Close()))
	owner.waitUntilHeld()
	injectFault(owner)
	owner.openGate()
	nbdtest.WaitUntil(t, "the proxy ended the connection", func() bool { return proxy.server.GetConnectionCount() == 0 })
	if actual := owner.countZeroes(); actual != writeCount {
		return fmt.Errorf("the owner executed %d of the client's writes, expected %d", actual, writeCount)
	}
	return nil
}

func TestSharedAttachmentFinishesWriteBeforeDisconnection(t *testing.T) {
	for _, isRemote := range []bool{false, true} {
		nbdtest.RequireSuccess(t, checkWritesBeforeDisconnection(t, isRemote, func(*gatedOwner) {}))
		nbdtest.RequireSuccess(t, checkWritesBeforeDisconnection(t, isRemote, (*gatedOwner).disconnectProxies))
	}
}

func TestSharedAttachmentFinishesWriteBeforeDisconnectionAtNextOwner(t *testing.T) {
	knownissue.ExpectFailure(t, "A change of owner discards the unanswered writes before a shared attachment's DISC",
		checkWritesBeforeDisconnection(t, false, (*gatedOwner).moveVolume))
}

// writeDuringFaults returns the result of a remote client's write, whose reply each of ten faults loses.
func writeDuringFaults(t *testing.T, injectFault func(*gatedOwner)) error {
	owner, results := startGatedOwner(t), make(chan error, 1)
	guest := dialWriter(t, startSharedProxy(t, owner.controller, true).URI)
	held := owner.volume.HoldRequests()
	go func() { results <- guest.WriteData(t.Context(), []byte("data"), 0) }()
	for range 10 {
		select {
		case request := <-held:
			injectFault(owner)
			request.CompleteRequest(nbd.ErrDisconnected)
		case err := <-results:
			return err
		}
	}
	owner.volume.ExecuteRequest(nbdtest.ReceiveValue(t, held))
	return nbdtest.ReceiveValue(t, results)
}

func TestRemoteClientSurvivesEightReconnectionsOfItsProxy(t *testing.T) {
	nbdtest.RequireSuccess(t, writeDuringFaults(t, (*gatedOwner).disconnectProxies))
}

func TestRemoteClientSurvivesEightChangesOfOwner(t *testing.T) {
	knownissue.ExpectFailure(t, "Eight changes of owner in one write disconnect a shared attachment's remote client",
		writeDuringFaults(t, (*gatedOwner).moveVolume))
}

// Such an owner asks for no confirmation, so the proxy must not wait for the other client's resent write.
func TestProxyDisconnectsAtOnceFromOwnerWithoutForwarding(t *testing.T) {
	owner := startGatedOwner(t)
	owner.refusesForwarding.Store(true)
	closed, live := dialConcurrentWriters(t, startSharedProxy(t, owner.controller, false).URI)
	held := owner.volume.HoldRequests()
	for _, guest := range []*nbd.Client{live, closed} {
		submitZeroes(guest, 0, 1)
		nbdtest.ReceiveValue(t, held)
	}
	owner.disconnectProxies()
	liveNumber := nbdtest.ReceiveValue(t, held).WriteNumber
	nbdtest.ReceiveValue(t, held)
	nbdtest.RequireSuccess(t, closed.Close())
	if actual := nbdtest.ReceiveValue(t, held).WriteNumber; actual != liveNumber {
		t.Errorf("the proxy resent write %d, expected %d", actual, liveNumber)
	}
	submitZeroes(live, 4096, 1)
	if actual := nbdtest.ReceiveValue(t, held).Offset; actual != 4096 {
		t.Errorf("the next write has offset=%d, expected the live client's 4096", actual)
	}
}

func TestClosedClientDoesNotOverwriteSuccessorAtOwnerWithoutForwarding(t *testing.T) {
	owner := startGatedOwner(t)
	owner.refusesForwarding.Store(true)
	proxy := startSharedProxy(t, owner.controller, false)
	closed := dialWriter(t, proxy.URI)
	owner.closeGate()
	submitZeroes(closed, 0, 2*maxConnectionRequestCount)
	nbdtest.WaitUntil(t, "the connection reached its limit", func() bool {
		return proxy.server.GetPooledBytes() >= maxConnectionRequestCount<<10
	})
	nbdtest.RequireSuccess(t, closed.Close())
	<-closed.GetClosedChannel()
	nbdtest.RequireSuccess(t, writeOnce(t.Context(), owner.getURI(), time.Minute))
	owner.openGate()
	nbdtest.WaitUntil(t, "the proxy ended the connection", func() bool { return proxy.server.GetConnectionCount() == 0 })
	var err error
	if actual := owner.countZeroes(); actual > 0 {
		err = fmt.Errorf("%d of the closed client's writes follow the successor's, expected 0", actual)
	}
	knownissue.ExpectFailure(t, "A closed client can overwrite its successor at a node of an earlier release", err)
}
