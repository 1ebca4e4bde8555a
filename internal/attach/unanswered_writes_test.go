package attach

import (
	"errors"
	"fmt"
	"testing"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
	"github.com/epochvol/epochvol/test/knownissue"
)

func TestOnlyOverlappingReadWaitsForEarlierClientsWrite(t *testing.T) {
	for _, isShared := range []bool{false, true} {
		t.Run(fmt.Sprint("isShared=", isShared), func(t *testing.T) {
			const offset = 4096
			owner := startGatedOwner(t)
			proxy := startProxy(t, owner.controller, client.AttachOptions{IsShared: isShared}, false)
			first, held := dialWriter(t, proxy.URI), make(chan *nbd.Request, 1)
			nbdtest.RequireSuccess(t, first.WriteData(t.Context(), []byte{1}, offset))
			owner.volume.SetInterceptor(func(request *nbd.Request) {
				if request.Command == nbd.CommandWriteZeroes {
					held <- request
				} else {
					owner.volume.ExecuteRequest(request)
				}
			})
			submitZeroes(first, offset, 1)
			zeroing := nbdtest.ReceiveValue(t, held)
			if !isShared { // A shared attachment would cancel the write.
				nbdtest.RequireSuccess(t, first.Close())
			}

			second, err := nbd.DialExport(t.Context(), proxy.URI, nbd.DialOptions{})
			nbdtest.RequireSuccess(t, err)
			defer second.Close()
			data, result := []byte{2}, make(chan error, 1)
			second.SubmitRequest(&nbd.Request{
				Command: nbd.CommandRead, Offset: offset, Length: 1, Data: data,
				OnComplete: func(request *nbd.Request) { result <- request.Err },
			})
			nbdtest.RequireSuccess(t, second.ReadData(t.Context(), make([]byte, offset), 0))
			nbdtest.RequireSuccess(t, second.ReadData(t.Context(), make([]byte, offset), 2*offset))
			owner.volume.ExecuteRequest(zeroing)
			nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, result))
			if data[0] != 0 {
				t.Fatalf("the read returned %d, expected the 0 of the earlier client's write", data[0])
			}
		})
	}
}

func TestClosedClientsQueuedWriteDoesNotFollowSuccessorsRead(t *testing.T) {
	owner := startGatedOwner(t)
	first := dialWriter(t, owner.getURI())
	owner.closeGate()
	submitZeroes(first, 0, 1)
	owner.waitUntilHeld()
	nbdtest.RequireSuccess(t, first.Close())

	second, err := nbd.DialExport(t.Context(), owner.getURI(), nbd.DialOptions{})
	nbdtest.RequireSuccess(t, err)
	defer second.Close()
	data := make([]byte, 1)
	nbdtest.RequireSuccess(t, second.ReadData(t.Context(), data, 0))
	owner.openGate()
	nbdtest.WaitUntil(t, "the owner released the closed client", func() bool { return len(owner.backend.GetClients()) == 1 })
	if owner.volume.GetContent(0, 1)[0] != data[0] {
		err = errors.New("offset 0 changed after its only client had read it")
	}
	knownissue.ExpectFailure(t, "A closed client's queued write can appear after its successor's read", err)
}
