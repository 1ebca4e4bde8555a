package attach

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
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
	owner.closeGate()
	nbdtest.SendZeroesAndDisconnect(t, proxy.URI, writeCount)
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
		checkWritesBeforeDisconnection(t, false, (*gatedOwner).moveVolume),
		"the owner executed 0 of the client's writes")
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

// The owner answers no write-zeroes until ten local clients have closed, each beside a new writer.
func TestRemoteClientSurvivesClosedWritersOfItsProxy(t *testing.T) {
	const writerCount, reconnectionTime = 10, 150 * time.Millisecond
	owner, results := startGatedOwner(t), make(chan error, 1)
	received, released := make(chan struct{}, 1024), make(chan struct{})
	owner.volume.SetInterceptor(func(request *nbd.Request) {
		go func() {
			if request.Command == nbd.CommandWriteZeroes {
				received <- struct{}{}
				<-released
			}
			owner.volume.ExecuteRequest(request)
		}()
	})
	proxy, err := createOpener(t, owner.controller).OpenProxy(t.Context(),
		Target{Name: "db", Address: "127.0.0.1:0"}, client.AttachOptions{IsShared: true})
	nbdtest.RequireSuccess(t, err)
	nbdtest.RequireSuccess(t, proxy.listener.Close())
	proxy.listener = nbdtest.OpenMixedListener(t, writerCount)
	proxy.URI = nbd.URI{Address: proxy.listener.Addr().String(), ExportName: "db"}.String()
	var serving sync.WaitGroup
	serving.Go(func() { _ = proxy.ServeClients(t.Context()) })
	t.Cleanup(serving.Wait)
	writers := make([]*nbd.Client, writerCount)
	for index := range writers {
		writers[index] = dialWriter(t, proxy.URI)
		submitZeroes(writers[index], 0, 1)
		nbdtest.ReceiveValue(t, received)
	}
	guest := dialWriter(t, proxy.URI)
	go func() {
		results <- guest.ExecuteRequest(t.Context(), &nbd.Request{Command: nbd.CommandWriteZeroes, Length: 4096})
	}()
	nbdtest.ReceiveValue(t, received)
	for _, writer := range writers {
		dialWriter(t, owner.getURI())
		nbdtest.RequireSuccess(t, writer.Close())
		time.Sleep(reconnectionTime)
	}
	close(released)
	nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, results))
	nbdtest.WaitUntil(t, "the proxy released the closed clients", func() bool { return proxy.server.GetConnectionCount() == 1 })
}

func TestRemoteClientSurvivesEightChangesOfOwner(t *testing.T) {
	knownissue.ExpectFailure(t, "Eight changes of owner in one write disconnect a shared attachment's remote client",
		writeDuringFaults(t, (*gatedOwner).moveVolume), "connection closed before the reply")
}

func TestSharedAttachmentKeepsOrderAndProgressAfterAClosedClient(t *testing.T) {
	owner := startGatedOwner(t)
	proxy := startSharedProxy(t, owner.controller, false)
	nbdtest.RequireSuccess(t, checkSuccessorOfClosedClient(t, owner, proxy))
	guest := dialWriter(t, proxy.URI)
	dialWriter(t, owner.getURI())
	requireWrite(t, guest)
}

func TestOwnerWithoutThePresentForwardingVersionIsRefusedWithTheUpgradeStep(t *testing.T) {
	owner := startGatedOwner(t)
	owner.hasPreviousVersion.Store(true)
	options := nbd.DialOptions{SessionID: 1, UseWriteNumbers: true, UseForwarding: true}
	_, err := nbd.DialExport(t.Context(), owner.getURI(), options)
	if expected := "forwarding option, so upgrade it"; err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("the handshake returned %v, expected an error with %q", err, expected)
	}
}

func TestSharedAttachmentConfirmsWritesWhileOwnerRefusesConnections(t *testing.T) {
	owner := startGatedOwner(t)
	guest := dialWriter(t, startSharedProxy(t, owner.controller, false).URI)
	for _, isRefusing := range []bool{true, true, false, true} {
		owner.refusesConnections.Store(false)
		dialWriter(t, owner.getURI())
		owner.refusesConnections.Store(isRefusing)
		requireWrite(t, guest)
	}
}

func TestSharedAttachmentConfirmsWritesWhileOwnerIgnoresConnections(t *testing.T) {
	const timeout = 20 * time.Second // A dial fails after 30 s.
	owner := startGatedOwner(t)
	guest := dialWriter(t, startSharedProxy(t, owner.controller, false).URI)
	dialWriter(t, owner.getURI())
	owner.ignoresConnections.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	nbdtest.RequireSuccess(t, guest.WriteData(ctx, []byte("data"), 0))
}

func requireWrite(t *testing.T, guest *nbd.Client) {
	results := make(chan error, 1)
	go func() { results <- guest.WriteData(t.Context(), []byte("data"), 0) }()
	nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, results))
}

// closeWriterAtRefusingOwner closes a client with an unanswered write, and returns another client of its proxy.
func closeWriterAtRefusingOwner(t *testing.T, owner *gatedOwner, hasLaterWriter bool) *nbd.Client {
	guest, writer := dialConcurrentWriters(t, startSharedProxy(t, owner.controller, false).URI)
	owner.closeGate()
	submitZeroes(writer, 0, 1)
	owner.waitUntilHeld()
	if hasLaterWriter {
		dialWriter(t, owner.getURI())
	}
	owner.refusesConnections.Store(true)
	nbdtest.RequireSuccess(t, writer.Close())
	<-writer.GetClosedChannel()
	nbdtest.WaitUntil(t, "the owner refused a connection of the proxy", owner.hasRefusedConnection.Load)
	owner.openGate()
	return guest
}

func TestClosedWriterDoesNotEndConnectionThatCannotBeReplaced(t *testing.T) {
	requireWrite(t, closeWriterAtRefusingOwner(t, startGatedOwner(t), false))
}

func TestSharedAttachmentDiscardsWriteWhileOwnerRefusesConnections(t *testing.T) {
	owner := startGatedOwner(t)
	requireWrite(t, closeWriterAtRefusingOwner(t, owner, true))
	if actual := owner.countZeroes(); actual != 0 {
		t.Errorf("the owner executed %d writes of the closed client, expected 0", actual)
	}
}

func TestFullConnectionConfirmsWritesWhileOwnerRefusesConnections(t *testing.T) {
	const writeBytes = 20 << 20 // Two exceed the limit of the proxy's connection.
	owner := startGatedOwner(t)
	proxy := startSharedProxy(t, owner.controller, false)
	first, second := dialConcurrentWriters(t, proxy.URI)
	owner.closeGate()
	submitZeroes(first, 2*writeBytes, 1)
	owner.waitUntilHeld()
	results := make(chan error, 2)
	for index, guest := range []*nbd.Client{first, second} {
		guest.SubmitRequest(&nbd.Request{
			Command: nbd.CommandWrite, Offset: uint64(index) * writeBytes, Length: writeBytes,
			Data:       slices.Repeat([]byte{1}, writeBytes),
			OnComplete: func(request *nbd.Request) { results <- request.Err },
		})
		guest.SubmitRequest(&nbd.Request{Command: nbd.CommandFlush, OnComplete: func(*nbd.Request) {}})
	}
	const overheadBytes = 5 << 10 // The proxy reads a flush only after it has forwarded the write before it.
	nbdtest.WaitUntil(t, "the proxy had forwarded both writes",
		func() bool { return proxy.server.GetPooledBytes() == 2*writeBytes+overheadBytes })
	dialWriter(t, owner.getURI())
	owner.refusesConnections.Store(true)
	owner.openGate()
	nbdtest.RequireSuccess(t, errors.Join(nbdtest.ReceiveValue(t, results), nbdtest.ReceiveValue(t, results)))
	if offset := slices.Index(owner.volume.GetContent(0, 2*writeBytes), 0); offset >= 0 {
		t.Errorf("offset=%d was not written", offset)
	}
}

func TestSkippedWriteIsChargedOnce(t *testing.T) {
	owner := startGatedOwner(t)
	guest, results := dialWriter(t, startSharedProxy(t, owner.controller, false).URI), make(chan error, 2)
	owner.closeGate()
	for range 2 {
		guest.SubmitRequest(&nbd.Request{
			Command: nbd.CommandWriteZeroes, Length: 4096,
			OnComplete: func(request *nbd.Request) { results <- request.Err },
		})
	}
	owner.waitUntilHeld()
	dialWriter(t, owner.getURI())
	// The first write needs a confirmation, which is behind the second at the gate.
	for range 2 {
		owner.admitHeldRequest()
		nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, results))
	}
}

// checkSuccessorOfClosedClient returns an error if a write of a closed client of proxy follows a direct successor's.
func checkSuccessorOfClosedClient(t *testing.T, owner *gatedOwner, proxy *Proxy) error {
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
	if actual := owner.countZeroes(); actual > 0 {
		return fmt.Errorf("%d of the closed client's writes follow the successor's, expected 0", actual)
	}
	return nil
}
