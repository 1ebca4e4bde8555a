package attach

import (
	"context"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

func TestStalledVolumesShareOneBudgetAndLeaveSomeToOthers(t *testing.T) {
	checkWritesBesideWaitingVolumes(t, 12, "east-1", 0, 0)
}

func TestLimitedVolumesLeaveMemoryToUnlimitedVolumeOfTheirNode(t *testing.T) {
	checkWritesBesideWaitingVolumes(t, 128, "north-1", 64<<10, 0)
}

func TestStalledVolumesWithDistinctLimitsLeaveMemoryToOtherNodes(t *testing.T) {
	checkWritesBesideWaitingVolumes(t, 128, "east-1", 1<<30, 1<<20)
}

// checkWritesBesideWaitingVolumes writes to a volume of north-1 while stalledCount others get no reply.
func checkWritesBesideWaitingVolumes(t *testing.T, stalledCount int, stalledNode string, stalledBandwidthBytes, bandwidthStepBytes uint64) {
	nbdtest.RequireSuccess(t, writeBesideWaitingVolumes(t, stalledCount, stalledNode, stalledBandwidthBytes, bandwidthStepBytes, 0, time.Minute))
}

func TestLimitedVolumesLeaveMemoryToFasterLimitedVolume(t *testing.T) {
	nbdtest.RequireSuccess(t, writeBesideWaitingVolumes(t, 128, "north-1", 64<<10, 0, 7<<20, 5*time.Second))
}

func TestLimitedVolumesOfStalledNodeLeaveMemoryToLimitedVolume(t *testing.T) {
	nbdtest.RequireSuccess(t, writeBesideWaitingVolumes(t, 128, "east-1", 64<<10, 0, 7<<20, 5*time.Second))
}

// exhaustedBackend throttles the requests of each volume but "healthy" forever.
type exhaustedBackend struct{ nbd.Backend }

type exhaustedExport struct{ nbd.Export }

func (b exhaustedBackend) OpenExport(ctx context.Context, name string, info nbd.ClientInfo, disconnect func()) (nbd.Export, error) {
	export, err := b.Backend.OpenExport(ctx, name, info, disconnect)
	return exhaustedExport{export}, err
}

func (e exhaustedExport) ThrottleRequest(nbd.Command, uint32, func()) bool {
	return e.GetInfo().Volume != "healthy"
}

// writeBesideWaitingVolumes returns an error unless the volume with maxBandwidthBytes completes its writes within timeout.
func writeBesideWaitingVolumes(
	t *testing.T, stalledCount int, stalledNode string, stalledBandwidthBytes, bandwidthStepBytes, maxBandwidthBytes uint64, timeout time.Duration,
) error {
	const maxRequestBytes, writeCount, writeBytes = 128 << 20, 24, 1 << 20
	controller, owners := nbdtest.StartController(t), nbdtest.NewBackend()
	options := nbd.ServerOptions{Backend: owners}
	if maxBandwidthBytes > 0 && stalledNode == "north-1" { // The volumes share a node that answers, so only their limits delay them.
		options.Backend = exhaustedBackend{owners}
	}
	server := nbdtest.StartServer(t, options)
	clusterClient, err := client.NewClient(controller.Cluster)
	nbdtest.RequireSuccess(t, err)
	t.Cleanup(clusterClient.Close)
	previousLimit := debug.SetMemoryLimit(maxRequestBytes / 2 * 7)
	opener, err := NewOpener(controller.Cluster, clusterClient, slog.New(slog.DiscardHandler))
	debug.SetMemoryLimit(previousLimit)
	nbdtest.RequireSuccess(t, err)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	attachVolume := func(name, node string, maxBandwidthBytes uint64, volume *nbdtest.Volume) (*Proxy, *nbd.Client) {
		volume.SetInfo(nbd.ExportInfo{SizeBytes: writeBytes, Tenant: node, Volume: name})
		owners.AddVolume(name, volume)
		controller.EditVolume(name, func(volume *epochvolv1.Volume) {
			volume.Uri, volume.Node, volume.MaxBandwidthBytes = server.GetURI(name), node, maxBandwidthBytes
		})
		proxy, err := opener.OpenProxy(t.Context(), Target{Name: name, Address: "127.0.0.1:0"}, client.AttachOptions{})
		nbdtest.RequireSuccess(t, err)
		serving.Go(func() { _ = proxy.ServeClients(t.Context()) })
		guest, err := nbd.DialExport(t.Context(), proxy.URI, nbd.DialOptions{})
		nbdtest.RequireSuccess(t, err)
		t.Cleanup(func() { _ = guest.Close() })
		return proxy, guest
	}

	data := make([]byte, writeBytes)
	for index := range stalledCount {
		volume := nbdtest.NewVolume(writeBytes)
		volume.HoldRequests()
		_, guest := attachVolume(fmt.Sprint("stalled-", index), stalledNode, stalledBandwidthBytes+uint64(index)*bandwidthStepBytes, volume)
		for range writeCount {
			guest.SubmitRequest(&nbd.Request{Command: nbd.CommandWrite, Length: writeBytes, Data: data, OnComplete: func(*nbd.Request) {}})
		}
	}
	proxy, guest := attachVolume("healthy", "north-1", maxBandwidthBytes, nbdtest.NewVolume(writeBytes))
	nbdtest.WaitUntil(t, "the stalled writes were charged to the host", func() bool {
		return proxy.server.GetPooledBytes() >= maxRequestBytes/4
	})
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	for range writeCount {
		if err := guest.WriteData(ctx, data, 0); err != nil {
			return err
		}
	}
	if actual := proxy.server.GetPooledBytes(); actual > maxRequestBytes {
		t.Errorf("the proxies hold %d bytes, expected at most %d", actual, maxRequestBytes)
	}
	return nil
}
