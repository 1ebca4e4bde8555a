package nbd_test

import (
	"fmt"
	"testing"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

func TestLargeRequestProceedsBesideLargeStalledRequests(t *testing.T) {
	checkReadBesideStalledRequests(t, 40, 4, 16<<20, nbd.MaxPayloadBytes)
}

func TestSmallRequestProceedsBesideManyStalledShares(t *testing.T) {
	checkReadBesideStalledRequests(t, 200, 200, 4<<20, 4<<20)
}

func checkReadBesideStalledRequests(t *testing.T, stalledCount, nodeCount int, stalledBytes, readBytes uint32) {
	f := startFixture(t, nbd.ServerOptions{SharedBudget: nbd.NewSharedBudget(nbd.DefaultMaxRequestBytes, nbd.DefaultMaxSocketBytes)})
	addVolume := func(name, node string) *nbdtest.Volume {
		volume := nbdtest.NewVolume(nbd.MaxPayloadBytes)
		volume.SetInfo(nbd.ExportInfo{SizeBytes: nbd.MaxPayloadBytes, Tenant: node, Volume: name})
		return f.backend.AddVolume(name, volume)
	}
	held := make(chan *nbd.Request, stalledCount)
	for index := range stalledCount {
		name := fmt.Sprint("stalled-", index)
		addVolume(name, fmt.Sprint("east-", index%nodeCount)).SetInterceptor(func(request *nbd.Request) {
			if request.Length > 1 {
				held <- request
			}
		})
		f.dialRawExport(t, name).sendFields(encodeRequest(0, 0, 0, stalledBytes))
	}
	nbdtest.WaitUntil(t, "each stalled request was admitted or waited", func() bool { return len(held)+f.GetWaiterCount() == stalledCount })
	if readBytes > stalledBytes { // The healthy node's own share is in use too.
		busy := addVolume("busy", "north-1").HoldRequests()
		f.dialRawExport(t, "busy").sendFields(encodeRequest(0, 0, 0, 16<<20))
		nbdtest.ReceiveValue(t, busy)
	}

	addVolume("healthy", "north-1")
	client, replies := f.dialExport(t, "healthy", nbd.DialOptions{}), make(chan error, 1)
	for range 2 {
		client.SubmitRequest(&nbd.Request{
			Command: nbd.CommandRead, Length: readBytes, OnComplete: func(request *nbd.Request) { replies <- request.Err },
		})
		nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, replies))
	}
}
