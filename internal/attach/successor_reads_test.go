package attach

import (
	"fmt"
	"testing"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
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
	for _, route := range []string{"direct", "proxy"} {
		for _, successorRoute := range []string{"direct", "second proxy"} {
			t.Run(route+"/"+successorRoute, func(t *testing.T) { checkReadOfSuccessor(t, route, successorRoute) })
		}
	}
}

func checkReadOfSuccessor(t *testing.T, route, successorRoute string) {
	owner := startGatedOwner(t)
	proxy := startSharedProxy(t, owner.controller, false)
	secondProxy := startSharedProxy(t, owner.controller, false)
	uris := map[string]string{"direct": owner.getURI(), "second proxy": secondProxy.URI}
	first := dialWriter(t, owner.getURI())
	owner.closeGate()
	if route == "proxy" { // NBD_CMD_DISC keeps the proxy from canceling the write by itself.
		socket := dialSocket(t, proxy)
		sendInput(t, socket, encodeHeader(nbd.CommandWriteZeroes, 0, 4096)+encodeHeader(commandDisconnect, 0, 0))
		nbdtest.RequireSuccess(t, socket.Close())
	} else {
		submitZeroes(first, 0, 1)
	}
	owner.waitUntilHeld()
	nbdtest.RequireSuccess(t, first.Close())

	successor, err := nbd.DialExport(t.Context(), uris[successorRoute], nbd.DialOptions{})
	nbdtest.RequireSuccess(t, err)
	data := make([]byte, 1)
	nbdtest.RequireSuccess(t, successor.ReadData(t.Context(), data, 0))
	nbdtest.RequireSuccess(t, successor.Close())
	owner.openGate()
	nbdtest.WaitUntil(t, "only the two proxies were connected", func() bool {
		return len(owner.backend.GetClients()) == 2 && proxy.server.GetConnectionCount() == 0
	})
	if owner.volume.GetContent(0, 1)[0] != data[0] {
		t.Error("offset 0 changed after its only client had read it")
	}
}
