package client

import (
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

func TestRequestBeyondOwnersSizeWaitsUntilOwnerHasGrown(t *testing.T) {
	const sizeBytes = 2 * deviceTestBytes
	f := startDeviceFixture(t)
	f.controller.EditVolume("db", func(volume *epochvolv1.Volume) { volume.SizeBytes = sizeBytes })
	if actual, err := f.device.RefreshSize(t.Context()); err != nil || actual != sizeBytes {
		t.Fatalf("RefreshSize returned %d and %v, expected %d", actual, err, sizeBytes)
	}
	completed := make(chan *Request, 2)
	for _, offset := range []uint64{sizeBytes - 1, 0} {
		f.device.SubmitRequest(&Request{
			Command: CommandWrite, Offset: offset, Length: 1, Data: []byte{7},
			OnComplete: func(request *Request) { completed <- request },
		})
	}
	nbdtest.WaitUntil(t, "the owner offered the old size twice more", func() bool {
		clients := f.owner.backend.GetClients()
		return len(clients) == 1 && clients[0].ConnectionNumber >= 3
	})
	if len(completed) > 0 {
		t.Fatalf("a write completed with %v before the owner had grown", (<-completed).Err)
	}

	f.owner.volume.SetInfo(nbd.ExportInfo{SizeBytes: sizeBytes})
	sequencesByOffset := map[uint64]uint64{}
	for range cap(completed) {
		request := nbdtest.ReceiveValue(t, completed)
		nbdtest.RequireSuccess(t, request.Err)
		sequencesByOffset[request.Offset] = request.Sequence
	}
	if first, second := sequencesByOffset[sizeBytes-1], sequencesByOffset[0]; first+1 != second {
		t.Errorf("the writes have the sequences %d and %d, expected consecutive ones", first, second)
	}
}
