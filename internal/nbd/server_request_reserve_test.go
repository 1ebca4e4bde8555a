package nbd_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
	"github.com/epochvol/epochvol/test/knownissue"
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

// stalledClients is a host whose memory is held by clients that neither read nor write.
type stalledClients struct{ fixture }

const stalledRequestBytes = 8 << 20

func startStalledClients(t *testing.T, listener net.Listener, command uint16, requestBytes uint32) stalledClients {
	return startClientsWithPayload(t, listener, command, requestBytes, 0)
}

func startClientsWithPayload(t *testing.T, listener net.Listener, command uint16, requestBytes uint32, sentPayloadBytes int) stalledClients {
	clientCount := int(192 << 20 / requestBytes)
	backend := nbdtest.NewBackend()
	options := nbd.ServerOptions{
		Backend: backend, SharedBudget: nbd.NewSharedBudget(160<<20, nbd.DefaultMaxSocketBytes), Limits: nbd.Limits{TransferTimeout: time.Hour},
	}
	f := stalledClients{fixture{Server: nbdtest.StartServerOnListener(t, listener, options), backend: backend}}
	allSent := make(chan struct{})
	defer close(allSent)
	for index := range clientCount {
		name := fmt.Sprint("stalled-", index)
		if volume := f.addVolume(name); sentPayloadBytes > 0 { // A probe during the write below would find a running client.
			volume.SetInterceptor(func(request *nbd.Request) {
				go func() {
					<-allSent
					volume.ExecuteRequest(request)
				}()
			})
		}
		socket := f.dialSocket(t, listener.Addr().Network(), name)
		_, err := socket.Write(append(encodeRequest(0, command, 0, requestBytes), make([]byte, sentPayloadBytes)...))
		nbdtest.RequireSuccess(t, err)
	}
	nbdtest.WaitUntil(t, "each stalled request was admitted or waited", func() bool {
		return int(f.GetPooledBytes()/int64(requestBytes))+f.GetWaiterCount() == clientCount
	})
	return f
}

func (f stalledClients) dialSocket(t *testing.T, network, exportName string) net.Conn {
	socket, err := net.Dial(network, f.Address)
	nbdtest.RequireSuccess(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	_, err = socket.Write(encodeFields(uint32(3), encodeOption(1, exportName)))
	nbdtest.RequireSuccess(t, err)
	_, err = io.ReadFull(socket, make([]byte, 18+10))
	nbdtest.RequireSuccess(t, err)
	return socket
}

func (f stalledClients) addVolume(name string) *nbdtest.Volume {
	volume := nbdtest.NewVolume(stalledRequestBytes)
	volume.SetInfo(nbd.ExportInfo{SizeBytes: stalledRequestBytes, Tenant: "east-1", Volume: name})
	return f.backend.AddVolume(name, volume)
}

func TestRequestProceedsBesideStalledClientsOfItsNode(t *testing.T) {
	for _, network := range []string{"unix", "tcp"} {
		for name, command := range map[string]uint16{"readers": 0, "writers": 1} {
			t.Run(network+" "+name, func(t *testing.T) {
				t.Parallel()
				listener, err := net.Listen(network, map[string]string{"unix": "@" + rand.Text(), "tcp": "127.0.0.1:0"}[network])
				nbdtest.RequireSuccess(t, err)
				f := startStalledClients(t, listener, command, stalledRequestBytes)
				delayLargeRequests(f.addVolume("healthy"))
				uri := nbd.URI{Address: f.Address, ExportName: "healthy", IsUnix: network == "unix"}
				client, err := nbd.DialExport(t.Context(), uri.String(), nbd.DialOptions{UseBlockStatus: name == "readers"}) // That selects structured replies.
				nbdtest.RequireSuccess(t, err)
				defer client.Close()
				checkPipelinedRequests(t, client)
			})
		}
	}
}

// QEMU reads no reply before it has sent the whole payload. The stalled clients have sent a part of theirs.
func TestWriteOfClientThatReadsNothingProceedsBesideStalledWriters(t *testing.T) {
	for network, address := range map[string]string{"unix": "@" + rand.Text(), "tcp": "127.0.0.1:0"} {
		t.Run(network, func(t *testing.T) {
			t.Parallel()
			listener, err := net.Listen(network, address)
			nbdtest.RequireSuccess(t, err)
			f := startClientsWithPayload(t, listener, 1, stalledRequestBytes, 96<<10)
			f.addVolume("healthy")
			socket, expected := f.dialSocket(t, network, "healthy"), generateBytes(stalledRequestBytes)
			nbdtest.RequireSuccess(t, socket.SetDeadline(time.Now().Add(30*time.Second)))
			const replyBytes = 16
			replies := make([]byte, 2*replyBytes+stalledRequestBytes)
			_, err = socket.Write(append(encodeRequest(0, 1, 0, stalledRequestBytes), expected...))
			nbdtest.RequireSuccess(t, err)
			_, err = io.ReadFull(socket, replies[:replyBytes])
			nbdtest.RequireSuccess(t, err)
			_, err = socket.Write(encodeRequest(0, 0, 0, stalledRequestBytes))
			nbdtest.RequireSuccess(t, err)
			_, err = io.ReadFull(socket, replies[replyBytes:])
			nbdtest.RequireSuccess(t, err)
			if !bytes.Equal(replies[:replyBytes], replies[replyBytes:2*replyBytes]) || !bytes.Equal(replies[2*replyBytes:], expected) {
				t.Errorf("the read differs from the write, and the reply headers are %x", replies[:2*replyBytes])
			}
		})
	}
}

// Such requests get the overdraft only after a release, so it stays unused.
func TestSmallRequestProceedsBesideStalledClientsOfItsNode(t *testing.T) {
	const requestBytes = 2 << 20
	t.Parallel()
	listener, err := net.Listen("unix", "@"+rand.Text())
	nbdtest.RequireSuccess(t, err)
	f := startStalledClients(t, listener, 0, requestBytes)
	f.addVolume("healthy")
	client, err := nbd.DialExport(t.Context(), nbd.URI{Address: f.Address, ExportName: "healthy", IsUnix: true}.String(), nbd.DialOptions{})
	nbdtest.RequireSuccess(t, err)
	defer client.Close()
	nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, submitWrites(client, 1, make([]byte, requestBytes))).Err)
}

func delayLargeRequests(volume *nbdtest.Volume) {
	volume.SetInterceptor(func(request *nbd.Request) {
		if request.Length > 1 {
			time.AfterFunc(100*time.Millisecond, func() { volume.ExecuteRequest(request) })
		} else {
			volume.ExecuteRequest(request)
		}
	})
}

// checkPipelinedRequests follows each large request with small ones, whose replies must not interrupt the large one's.
func checkPipelinedRequests(t *testing.T, client *nbd.Client) {
	expected, actual := generateBytes(stalledRequestBytes), make([]byte, stalledRequestBytes)
	clear(expected[8192:16384]) // A structured reply has a hole here.
	for _, large := range []*nbd.Request{{Command: nbd.CommandWrite, Data: expected}, {Command: nbd.CommandRead, Data: actual}} {
		large.Length = stalledRequestBytes
		requests, replies := []*nbd.Request{large, {Command: nbd.CommandRead, Length: 1}, {Command: nbd.CommandFlush}}, make(chan error, 3)
		for _, request := range requests {
			request.OnComplete = func(request *nbd.Request) { replies <- request.Err }
			client.SubmitRequest(request)
		}
		for range requests {
			nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, replies))
		}
	}
	if !bytes.Equal(actual, expected) {
		t.Error("the read differs from the write")
	}
}

func TestRequestProceedsBesideStalledRemoteProcesses(t *testing.T) {
	t.Parallel()
	f := startStalledClients(t, nbdtest.OpenRemoteListener(t), 0, stalledRequestBytes)
	f.addVolume("healthy")
	client, data := f.dialExport(t, "healthy", nbd.DialOptions{}), make([]byte, stalledRequestBytes)
	var err error
	for deadline := time.Now().Add(30 * time.Second); err == nil && time.Now().Before(deadline); {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		err = client.WriteData(ctx, data, 0)
		cancel()
	}
	knownissue.ExpectFailure(t, "Hundreds of stopped remote clients delay a host's large requests", err, "deadline exceeded")
}

func TestWriteOfClientThatReadsNothingProceedsWithoutInputMemory(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("unix", "@"+rand.Text())
	nbdtest.RequireSuccess(t, err)
	f := startStalledClients(t, listener, 1, stalledRequestBytes)
	f.ExhaustInputCapacity()
	f.addVolume("healthy")
	socket := f.dialSocket(t, "unix", "healthy")
	nbdtest.RequireSuccess(t, socket.SetDeadline(time.Now().Add(3*time.Second)))
	_, err = socket.Write(append(encodeRequest(0, 1, 0, stalledRequestBytes), make([]byte, stalledRequestBytes)...))
	knownissue.ExpectFailure(t, "Stopped writers that fill a host's socket memory delay QEMU's large writes", err, "i/o timeout")
}
