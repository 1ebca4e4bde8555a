package nbd_test

import (
	"bytes"
	"math"
	"testing"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

func TestInvalidRequestsGetSpecifiedErrors(t *testing.T) {
	f := startFixture(t, nbd.ServerOptions{})
	f.backend.AddVolume("snapshot", nbdtest.NewVolume(0)).SetInfo(nbd.ExportInfo{SizeBytes: 4096, IsReadOnly: true})
	const eperm, einval, enospc = 1, 22, 28
	for name, test := range map[string]struct {
		export         string
		flags, command uint16
		offset         uint64
		length, errno  uint32
	}{
		"read past the end":           {"disk", 0, 0, volumeBytes - 1, 2, einval},
		"oversized read":              {"disk", 0, 0, 0, nbd.MaxPayloadBytes + 1, einval},
		"empty read":                  {"disk", 0, 0, 0, 0, einval},
		"write past the end":          {"disk", 0, 1, volumeBytes, 100000, enospc},
		"write whose end overflows":   {"disk", 0, 1, math.MaxUint64, 2, enospc},
		"oversized write":             {"disk", 0, 1, 0, nbd.MaxPayloadBytes + 1, einval},
		"write with unknown flag":     {"disk", 1 << 9, 1, 0, 512, einval},
		"flush with a length":         {"disk", 0, 3, 0, 1, einval},
		"flush with FUA":              {"disk", 1, 3, 0, 0, 0},
		"trim past the end":           {"disk", 0, 4, volumeBytes, 1, einval},
		"write-zeroes past the end":   {"disk", 0, 6, volumeBytes, 1, enospc},
		"block status not negotiated": {"disk", 0, 7, 0, 512, einval},
		"unknown command":             {"disk", 0, 99, 0, 512, einval},
		"read-only write":             {"snapshot", 0, 1, 0, 512, eperm},
		"read-only trim":              {"snapshot", 0, 4, 0, 512, eperm},
	} {
		t.Run(name, func(t *testing.T) {
			client := f.dialRawExport(t, test.export)
			client.sendFields(encodeRequest(test.flags, test.command, test.offset, test.length))
			if test.command == 1 {
				client.sendFields(bytes.Repeat([]byte{1}, int(test.length)))
			}
			client.expectSimpleReply(test.errno)
			client.sendFields(encodeRequest(0, 0, 0, 4))
			client.expectSimpleReply(0)
			client.expectFields(uint32(0))
		})
	}
	if _, sequence := f.volume.GetPosition(); sequence != 0 {
		t.Fatalf("invalid requests took %d sequences", sequence)
	}
}

func TestInvalidOptionsLeaveHandshakeUsable(t *testing.T) {
	const unsupported, policy, invalid, unknown = 1<<31 | 1, 1<<31 | 2, 1<<31 | 3, 1<<31 | 6
	client := startFixture(t, nbd.ServerOptions{}).dialRaw(t)
	for _, test := range []struct {
		option, replyType uint32
		data              []byte
	}{
		{11, unsupported, nil},
		{5, policy, nil},
		{3, invalid, []byte{0}},
		{7, invalid, encodeFields(uint32(math.MaxUint32), "disk")},
		{7, invalid, encodeFields(uint32(4), "disk", uint16(1))},
		{7, unknown, encodeFields(uint32(1), "x", uint16(0))},
		{10, invalid, encodeFields(uint32(4), "disk", uint32(0))},
		{9, invalid, encodeFields(uint32(4), "disk", uint32(math.MaxUint32))},
		{0x45505653, unsupported, encodeFields(uint32(2), uint64(0), uint64(0))},
		{0x45505653, invalid, encodeFields(uint32(1))},
		{2, 1, nil},
	} {
		client.sendFields(encodeOption(test.option, test.data))
		client.expectOptionReply(test.option, test.replyType)
	}
	client.expectClose()
}

func TestMalformedInputClosesConnection(t *testing.T) {
	f := startFixture(t, nbd.ServerOptions{})
	for _, input := range [][]byte{make([]byte, 16), encodeOption(1, "absent")} {
		client := f.dialRaw(t)
		client.sendFields(input)
		client.expectClose()
	}
	client := f.dialRaw(t)
	client.sendFields("IHAVEOPT", uint32(7), uint32(math.MaxUint32))
	client.expectOptionReply(7, 1<<31|9)
	client.expectClose()

	client = f.dialRawExport(t, "disk")
	client.sendFields(make([]byte, 28))
	client.expectClose()
}

func TestSessionOptionAddsSequenceToReplies(t *testing.T) {
	client := startFixture(t, nbd.ServerOptions{}).dialRaw(t)
	client.sendFields(encodeOption(0x45505653, uint32(1), uint64(5), uint64(1)))
	client.expectOptionReply(0x45505653, 1)
	client.sendFields(encodeOption(1, "disk"))
	client.expectFields(uint64(volumeBytes), uint16(0b1001_0110_1101))
	// NO_HOLE and FAST_ZERO.
	client.sendFields(encodeRequest(1<<1|1<<4, 6, 0, 4096))
	client.expectFields("EPVR", uint32(0), uint64(77), uint64(1), uint64(1))
}

func TestRequestSplitAtEveryByte(t *testing.T) {
	f := startFixture(t, nbd.ServerOptions{})
	client := f.dialRawExport(t, "disk")
	for _, value := range encodeFields(encodeRequest(0, 1, 3, 5), "hello") {
		client.sendFields(value)
	}
	client.expectSimpleReply(0)
	if actual := f.volume.GetContent(3, 5); string(actual) != "hello" {
		t.Fatalf("content is %q, expected hello", actual)
	}
}

func TestDisconnectCommandFinishesOutstandingRequests(t *testing.T) {
	f := startFixture(t, nbd.ServerOptions{})
	held := f.volume.HoldRequests()
	client := f.dialRawExport(t, "disk")
	client.sendFields(encodeRequest(0, 1, 0, 1), "x", encodeRequest(0, 2, 0, 0))
	nbdtest.RequireSuccess(t, client.socket.CloseWrite())
	f.volume.ExecuteRequest(nbdtest.ReceiveValue(t, held))
	client.expectSimpleReply(0)
	client.expectClose()
	f.waitForConnectionCount(t, 0)
}

func TestAbruptCloseClosesExportWithPendingRequests(t *testing.T) {
	f := startRemoteFixture(t, nbd.ServerOptions{}) // A local client's close could discard its request.
	held := f.volume.HoldRequests()
	// Some of these closes share a poller event with their request.
	const clientCount = 50
	for range clientCount {
		client := f.dialRawExport(t, "disk")
		client.sendFields(encodeRequest(0, 0, 0, 1<<20))
		nbdtest.RequireSuccess(t, client.socket.Close())
	}
	nbdtest.WaitUntil(t, "every export was closed", func() bool { return len(f.backend.GetClients()) == 0 })
	if actual := f.GetConnectionCount(); actual != clientCount {
		t.Fatalf("connection count is %d, expected %d while requests are pending", actual, clientCount)
	}
	for range clientCount {
		f.volume.ExecuteRequest(nbdtest.ReceiveValue(t, held))
	}
	f.waitForConnectionCount(t, 0)
	if actual := f.GetPooledBytes(); actual != 0 {
		t.Fatalf("%d pooled bytes remain", actual)
	}
}

// Without a successor, the request of a closed local client is not discarded either.
func TestAbruptCloseOfLocalClientClosesExportWithPendingRequest(t *testing.T) {
	f := startFixture(t, nbd.ServerOptions{})
	held := f.volume.HoldRequests()
	for range 50 {
		client := f.dialRawExport(t, "disk")
		client.sendFields(encodeRequest(0, 0, 0, 1<<20))
		nbdtest.RequireSuccess(t, client.socket.Close())
		request := nbdtest.ReceiveValue(t, held)
		nbdtest.WaitUntil(t, "the export was closed", func() bool { return len(f.backend.GetClients()) == 0 })
		if actual := f.GetConnectionCount(); actual != 1 {
			t.Fatalf("connection count is %d, expected 1 while the request is pending", actual)
		}
		f.volume.ExecuteRequest(request)
		f.waitForConnectionCount(t, 0)
	}
	if actual := f.GetPooledBytes(); actual != 0 {
		t.Fatalf("%d pooled bytes remain", actual)
	}
}

func TestMalformedExportResultBecomesEIO(t *testing.T) {
	f := startFixture(t, nbd.ServerOptions{})
	f.volume.SetInterceptor(func(request *nbd.Request) { request.CompleteRequest(nil) })
	client := f.dialExport(t, "disk", nbd.DialOptions{UseBlockStatus: true})
	for _, command := range []nbd.Command{nbd.CommandRead, nbd.CommandBlockStatus} {
		nbdtest.RequireError(t, client.ExecuteRequest(t.Context(), &nbd.Request{Command: command, Length: 512}), nbd.ErrIO)
	}
}
