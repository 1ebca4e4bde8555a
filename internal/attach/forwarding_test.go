package attach

import (
	"context"
	"errors"
	"fmt"
	"net"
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

// blockingBackend answers no handshake while its mutex is locked.
type blockingBackend struct {
	nbd.Backend
	mutex sync.Mutex
}

func (b *blockingBackend) OpenExport(ctx context.Context, name string, info nbd.ClientInfo, disconnect func()) (nbd.Export, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.Backend.OpenExport(ctx, name, info, disconnect)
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
	// The first new writer makes the proxy reconnect, and reserve its whole queue.
	var err error
	for index := 0; index < 3 && err == nil; index++ {
		err = writeOnce(t.Context(), uri, 5*time.Second)
		nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, replies))
	}
	knownissue.ExpectFailure(t, "A new writer waits for the queued writes of a shared attachment", err)
}

func TestSharedAttachmentFinishesWriteBeforeDisconnection(t *testing.T) {
	controller, owner := nbdtest.StartController(t), nbdtest.NewBackend()
	volume, blocking := owner.AddVolume("db", nbdtest.NewVolume(1<<20)), &blockingBackend{Backend: owner}
	uri := nbdtest.StartServer(t, nbd.ServerOptions{Backend: blocking}).GetURI("db")
	controller.EditVolume("db", func(volume *epochvolv1.Volume) { volume.Uri = uri })
	proxy := startSharedProxy(t, controller, false)
	var socket net.Conn
	_, err := nbd.DialExport(t.Context(), proxy.URI, nbd.DialOptions{AdoptConnection: func(connection net.Conn) (net.Conn, error) {
		socket = connection
		return connection, nil
	}})
	nbdtest.RequireSuccess(t, err)

	// A header is magic(4) flags(2) command(2) cookie(8) offset(8) length(4).
	write := "\x25\x60\x95\x13\x00\x00\x00\x01" + strings.Repeat("\x00", 19) + "\x04data"
	disconnect := "\x25\x60\x95\x13\x00\x00\x00\x02" + strings.Repeat("\x00", 20)
	blocking.mutex.Lock()
	_, err = socket.Write([]byte(write + disconnect))
	err = errors.Join(err, socket.Close())
	blocking.mutex.Unlock()
	nbdtest.RequireSuccess(t, err)
	nbdtest.WaitUntil(t, "the proxy ended the connection", func() bool { return proxy.server.GetConnectionCount() == 0 })
	if actual := string(volume.GetContent(0, 4)); actual != "data" {
		err = fmt.Errorf("the volume has %q, expected %q", actual, "data")
	}
	knownissue.ExpectFailure(t, "A shared attachment discards the unanswered writes before a DISC", err)
}
