package nbd_test

import (
	"bytes"
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

func TestURIRoundTrip(t *testing.T) {
	for text, expected := range map[string]nbd.URI{
		"nbd://host:1/db@2":                {Address: "host:1", ExportName: "db@2"},
		"nbds://[::1]:7/db+daily":          {Address: "[::1]:7", ExportName: "db+daily", IsTLS: true},
		"nbd+unix:///?socket=/run/a%20b.s": {Address: "/run/a b.s", IsUnix: true},
	} {
		if actual, err := nbd.ParseURI(text); err != nil || actual != expected || actual.String() != text {
			t.Errorf("ParseURI(%q) returned %#v (%s) and %v, expected %#v", text, actual, actual, err, expected)
		}
	}
	if actual, _ := nbd.ParseURI("nbd://host"); actual.Address != "host:10809" {
		t.Errorf("address is %q, expected the default port", actual.Address)
	}
	for _, text := range []string{"", "http://host/a", "nbd:///a", "nbd+unix:///a", "nbd://host:port/a"} {
		if _, err := nbd.ParseURI(text); err == nil {
			t.Errorf("ParseURI(%q) succeeded, expected an error", text)
		}
	}
}

func TestReadsReturnWritesOfAnyAlignment(t *testing.T) {
	for _, useBlockStatus := range []bool{false, true} {
		client := startFixture(t, nbd.ServerOptions{}).dialExport(t, "disk", nbd.DialOptions{UseBlockStatus: useBlockStatus})
		for index, length := range []int{1, 511, 4096, 65536 - 28, 65536, 200001, nbd.MaxPayloadBytes} {
			write := nbd.Request{Command: nbd.CommandWrite, IsFUA: true, Offset: uint64(index * 333), Length: uint32(length), Data: generateBytes(length)}
			nbdtest.RequireSuccess(t, client.ExecuteRequest(t.Context(), &write))
			if write.Epoch != 1 || write.Sequence != uint64(index+1) {
				t.Fatalf("write has epoch=%d sequence=%d, expected 1 and %d", write.Epoch, write.Sequence, index+1)
			}
			actual := make([]byte, length)
			nbdtest.RequireSuccess(t, client.ReadData(t.Context(), actual, write.Offset))
			if !bytes.Equal(actual, write.Data) {
				t.Fatalf("read of length=%d differs from the write", length)
			}
		}
		nbdtest.RequireSuccess(t, client.FlushWrites(t.Context()))
		nbdtest.RequireError(t, client.ReadData(t.Context(), make([]byte, 2), volumeBytes-1), nbd.ErrInvalid)
		nbdtest.RequireError(t, client.WriteData(t.Context(), make([]byte, 2), volumeBytes-1), nbd.ErrNoSpace)
	}
}

func TestPipelinedWritesKeepTheirOrder(t *testing.T) {
	client := startFixture(t, nbd.ServerOptions{}).dialExport(t, "disk", nbd.DialOptions{})
	const writeCount = 20000
	completed := submitWrites(client, writeCount, generateBytes(700))
	for index := range uint64(writeCount) {
		if request := nbdtest.ReceiveValue(t, completed); request.Err != nil || request.Offset != index || request.Sequence != index+1 {
			t.Fatalf("completion %d has offset=%d sequence=%d error=%v", index, request.Offset, request.Sequence, request.Err)
		}
	}
}

func TestBlockStatusFollowsTrim(t *testing.T) {
	client := startFixture(t, nbd.ServerOptions{}).dialExport(t, "disk", nbd.DialOptions{UseBlockStatus: true})
	nbdtest.RequireSuccess(t, client.WriteData(t.Context(), generateBytes(16384), 0))
	nbdtest.RequireSuccess(t, client.ExecuteRequest(t.Context(), &nbd.Request{Command: nbd.CommandTrim, Length: 4096}))
	status := nbd.Request{Command: nbd.CommandBlockStatus, Length: 20000}
	nbdtest.RequireSuccess(t, client.ExecuteRequest(t.Context(), &status))
	expected := []nbd.Extent{{LengthBytes: 4096, IsZero: true}, {LengthBytes: 12288}, {LengthBytes: 3616, IsZero: true}}
	if !slices.Equal(status.Extents, expected) {
		t.Fatalf("extents are %v, expected %v", status.Extents, expected)
	}
}

func TestHandshakeErrorCarriesServerText(t *testing.T) {
	_, err := nbd.DialExport(t.Context(), startFixture(t, nbd.ServerOptions{}).GetURI("absent"), nbd.DialOptions{})
	nbdtest.RequireError(t, err, nbd.ErrUnknownExport)
	if !strings.Contains(err.Error(), `no volume is named "absent"`) {
		t.Fatalf("error %q lacks the server's text", err)
	}
}

func TestDialEndsWithItsContext(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	nbdtest.RequireSuccess(t, err)
	defer listener.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err = nbd.DialExport(ctx, "nbd://"+listener.Addr().String(), nbd.DialOptions{})
	nbdtest.RequireError(t, err, context.DeadlineExceeded)
}

func TestDisconnectDeliversCompletedRepliesAndFailsTheRest(t *testing.T) {
	for _, isByRequest := range []bool{false, true} {
		f := startFixture(t, nbd.ServerOptions{})
		held := f.volume.HoldRequests()
		client := f.dialExport(t, "disk", nbd.DialOptions{})
		// The server's limits leave most of these unread in the socket.
		completed := submitWrites(client, 3000, generateBytes(512))
		f.volume.ExecuteRequest(nbdtest.ReceiveValue(t, held))
		if second := nbdtest.ReceiveValue(t, held); isByRequest {
			second.CompleteRequest(nbd.ErrDisconnected)
		} else {
			f.backend.DisconnectClients()
		}
		nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, completed).Err)
		for index := uint64(1); index < 3000; index++ {
			request := nbdtest.ReceiveValue(t, completed)
			nbdtest.RequireError(t, request.Err, nbd.ErrDisconnected)
			if request.Offset != index {
				t.Fatalf("completion %d has offset=%d", index, request.Offset)
			}
		}
		nbdtest.RequireError(t, client.FlushWrites(t.Context()), nbd.ErrDisconnected)
	}
}

func TestSessionReachesBackend(t *testing.T) {
	f := startFixture(t, nbd.ServerOptions{})
	first := f.dialExport(t, "disk", nbd.DialOptions{SessionID: 9, ConnectionNumber: 1})
	f.dialExport(t, "disk", nbd.DialOptions{SessionID: 9, ConnectionNumber: 2})
	nbdtest.ReceiveValue(t, first.GetClosedChannel())
	f.waitForConnectionCount(t, 1)
	if actual, expected := f.backend.GetClients(), []nbd.ClientInfo{{SessionID: 9, ConnectionNumber: 2}}; !slices.Equal(actual, expected) {
		t.Fatalf("clients are %v, expected %v", actual, expected)
	}
}

// BenchmarkWrite measures both ends of 4 KiB writes to an export that does nothing.
func BenchmarkWrite(b *testing.B) {
	for name, shape := range map[string]struct{ connectionCount, depth int }{"32x32": {32, 32}, "4000x1": {4000, 1}} {
		b.Run(name, func(b *testing.B) {
			f := startFixture(b, nbd.ServerOptions{})
			f.volume.SetInterceptor(func(request *nbd.Request) { request.CompleteRequest(nil) })
			clients := make([]*nbd.Client, shape.connectionCount)
			for index := range clients {
				clients[index] = f.dialExport(b, "disk", nbd.DialOptions{})
			}
			data := generateBytes(4096)
			b.ReportAllocs()
			b.ResetTimer()
			var streams sync.WaitGroup
			streamCount := shape.connectionCount * shape.depth
			for index := range min(streamCount, b.N) {
				client, remainingCount := clients[index%len(clients)], (b.N-index+streamCount-1)/streamCount
				streams.Add(1)
				client.SubmitRequest(&nbd.Request{Command: nbd.CommandWrite, Length: 4096, Data: data, OnComplete: func(request *nbd.Request) {
					if request.Err != nil {
						b.Error(request.Err)
					} else if remainingCount--; remainingCount > 0 {
						client.SubmitRequest(request)
						return
					}
					streams.Done()
				}})
			}
			streams.Wait()
			b.StopTimer()
		})
	}
}
