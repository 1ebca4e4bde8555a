package attach

import (
	"context"
	"sync"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
	"github.com/epochvol/epochvol/test/knownissue"
)

const prepaidWriteBytes = 16 << 20

// largeWriteBackend throttles each request of prepaidWriteBytes forever, and sends it to throttled.
type largeWriteBackend struct {
	nbd.Backend
	throttled chan nbd.Command
}

type largeWriteExport struct {
	nbd.Export
	throttled chan nbd.Command
}

func (b largeWriteBackend) OpenExport(ctx context.Context, name string, info nbd.ClientInfo, disconnect func()) (nbd.Export, error) {
	export, err := b.Backend.OpenExport(ctx, name, info, disconnect)
	return largeWriteExport{export, b.throttled}, err
}

func (e largeWriteExport) ThrottleRequest(command nbd.Command, length uint32, _ func()) bool {
	if length == prepaidWriteBytes {
		e.throttled <- command
	}
	return length == prepaidWriteBytes
}

// readAfterClosedPrepayments returns the result of a read after three writers have closed during a prepayment.
func readAfterClosedPrepayments(t *testing.T, options client.AttachOptions, isRemote bool, timeout time.Duration) error {
	const writerCount, maxRequestBytes = 3, 256 << 20
	controller, owner, throttled := nbdtest.StartController(t), nbdtest.NewBackend(), make(chan nbd.Command, 2*writerCount)
	server := nbdtest.StartServer(t, nbd.ServerOptions{Backend: largeWriteBackend{owner, throttled}})
	opener := createOpener(t, controller)
	opener.budget = nbd.NewSharedBudget(maxRequestBytes, maxRequestBytes/2)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	attachVolume := func(name string, volume *nbdtest.Volume, maxBandwidthBytes uint64) string {
		owner.AddVolume(name, volume).SetInfo(nbd.ExportInfo{SizeBytes: nbd.MaxPayloadBytes, Tenant: name, Volume: name})
		controller.EditVolume(name, func(volume *epochvolv1.Volume) {
			volume.Uri, volume.Node, volume.MaxBandwidthBytes = server.GetURI(name), name, maxBandwidthBytes
		})
		proxy, err := opener.OpenProxy(t.Context(), Target{Name: name, Address: "127.0.0.1:0"}, options)
		nbdtest.RequireSuccess(t, err)
		if isRemote {
			nbdtest.RequireSuccess(t, proxy.listener.Close())
			proxy.listener = nbdtest.OpenRemoteListener(t)
		}
		serving.Go(func() { _ = proxy.ServeClients(t.Context()) })
		return nbd.URI{Address: proxy.listener.Addr().String(), ExportName: name}.String()
	}
	for _, name := range []string{"stalled-1", "stalled-2", "stalled-3"} {
		volume := nbdtest.NewVolume(nbd.MaxPayloadBytes)
		reader := dialWriter(t, attachVolume(name, volume, 0))
		volume.HoldRequests()
		reader.SubmitRequest(&nbd.Request{Command: nbd.CommandRead, Length: 24 << 20, OnComplete: func(*nbd.Request) {}})
	}
	nbdtest.WaitUntil(t, "the host's memory was scarce", opener.budget.IsMemoryScarce)

	uri, data := attachVolume("db", nbdtest.NewVolume(nbd.MaxPayloadBytes), 1<<20), make([]byte, prepaidWriteBytes)
	guest, writers := dialWriter(t, uri), make([]*nbd.Client, writerCount)
	for index := range writers {
		writers[index] = dialWriter(t, uri)
	}
	for _, writer := range writers {
		writer.SubmitRequest(&nbd.Request{Command: nbd.CommandWrite, Length: prepaidWriteBytes, Data: data, OnComplete: func(*nbd.Request) {}})
	}
	nbdtest.ReceiveValue(t, throttled)
	for _, writer := range writers {
		nbdtest.RequireSuccess(t, writer.Close())
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return guest.ReadData(ctx, make([]byte, 4096), 0)
}

func TestPrepaymentsOfClosedClientsAreCanceled(t *testing.T) {
	for _, isShared := range []bool{true, false} {
		nbdtest.RequireSuccess(t, readAfterClosedPrepayments(t, client.AttachOptions{IsShared: isShared}, false, 20*time.Second))
	}
}

func TestPrepaymentsOfClosedRemoteClientsAreCanceled(t *testing.T) {
	knownissue.ExpectFailure(t, "A killed remote client's large write delays a host's limited volume",
		readAfterClosedPrepayments(t, client.AttachOptions{IsShared: true}, true, 2*time.Second))
}
