package nbd_test

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

const volumeBytes = 64 << 20

type fixture struct {
	*nbdtest.Server
	backend *nbdtest.Backend
	// volume is exported as "disk".
	volume *nbdtest.Volume
}

func startFixture(t testing.TB, options nbd.ServerOptions) fixture {
	backend := nbdtest.NewBackend()
	options.Backend = backend
	return fixture{nbdtest.StartServer(t, options), backend, backend.AddVolume("disk", nbdtest.NewVolume(volumeBytes))}
}

// startRemoteFixture starts a server that must probe its clients, as if they were on another machine.
func startRemoteFixture(t testing.TB, options nbd.ServerOptions) fixture {
	backend := nbdtest.NewBackend()
	options.Backend = backend
	server := nbdtest.StartServerOnListener(t, nbdtest.OpenRemoteListener(t), options)
	return fixture{server, backend, backend.AddVolume("disk", nbdtest.NewVolume(volumeBytes))}
}

func (f fixture) dialExport(t testing.TB, name string, options nbd.DialOptions) *nbd.Client {
	t.Helper()
	client, err := nbd.DialExport(t.Context(), f.GetURI(name), options)
	nbdtest.RequireSuccess(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func (f fixture) waitForConnectionCount(t testing.TB, expectedCount int) {
	t.Helper()
	nbdtest.WaitUntil(t, "the server reached the expected connection count", func() bool { return f.GetConnectionCount() == expectedCount })
}

func generateBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.Read(data)
	return data
}

// submitWrites submits count writes of data, and returns the channel of their completions.
func submitWrites(client *nbd.Client, count int, data []byte) <-chan *nbd.Request {
	completed := make(chan *nbd.Request, count)
	for index := range count {
		client.SubmitRequest(&nbd.Request{
			Command: nbd.CommandWrite, Offset: uint64(index), Length: uint32(len(data)), Data: data,
			OnComplete: func(request *nbd.Request) { completed <- request },
		})
	}
	return completed
}

// encodeFields concatenates strings and big-endian integers. The tests spell the protocol's
// numbers themselves, so that a wrong constant in the package fails them.
func encodeFields(fields ...any) []byte {
	var encoded bytes.Buffer
	for _, field := range fields {
		if text, isString := field.(string); isString {
			field = []byte(text)
		}
		if err := binary.Write(&encoded, binary.BigEndian, field); err != nil {
			panic(err)
		}
	}
	return encoded.Bytes()
}

func encodeOption(option uint32, fields ...any) []byte {
	data := encodeFields(fields...)
	return encodeFields("IHAVEOPT", option, uint32(len(data)), data)
}

func encodeRequest(flags, command uint16, offset uint64, length uint32) []byte {
	return encodeFields(uint32(0x25609513), flags, command, uint64(77), offset, length)
}

// rawClient sends arbitrary bytes to a server.
type rawClient struct {
	t      *testing.T
	socket *net.TCPConn
}

// dialRaw returns a client in the option phase.
func (f fixture) dialRaw(t *testing.T) rawClient {
	t.Helper()
	socket, err := net.Dial("tcp", f.Address)
	nbdtest.RequireSuccess(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	nbdtest.RequireSuccess(t, socket.SetDeadline(time.Now().Add(30*time.Second)))
	client := rawClient{t, socket.(*net.TCPConn)}
	client.expectFields("NBDMAGICIHAVEOPT", uint16(3))
	client.sendFields(uint32(3))
	return client
}

// dialRawExport returns a client in the transmission phase.
func (f fixture) dialRawExport(t *testing.T, name string) rawClient {
	t.Helper()
	client := f.dialRaw(t)
	client.sendFields(encodeOption(1, name))
	client.receiveBytes(10)
	return client
}

func (c rawClient) sendFields(fields ...any) {
	c.t.Helper()
	_, err := c.socket.Write(encodeFields(fields...))
	nbdtest.RequireSuccess(c.t, err)
}

func (c rawClient) receiveBytes(length int) []byte {
	c.t.Helper()
	data := make([]byte, length)
	_, err := io.ReadFull(c.socket, data)
	nbdtest.RequireSuccess(c.t, err)
	return data
}

func (c rawClient) expectFields(fields ...any) {
	c.t.Helper()
	expected := encodeFields(fields...)
	if actual := c.receiveBytes(len(expected)); !bytes.Equal(actual, expected) {
		c.t.Fatalf("received %x, expected %x", actual, expected)
	}
}

func (c rawClient) expectOptionReply(option, replyType uint32) {
	c.t.Helper()
	c.expectFields(uint64(0x3e889045565a9), option, replyType)
	c.receiveBytes(int(binary.BigEndian.Uint32(c.receiveBytes(4))))
}

func (c rawClient) expectSimpleReply(errno uint32) {
	c.t.Helper()
	c.expectFields(uint32(0x67446698), errno, uint64(77))
}

func (c rawClient) expectClose() {
	c.t.Helper()
	remainder, err := io.ReadAll(c.socket)
	if netError, isNetError := errors.AsType[net.Error](err); len(remainder) > 0 || isNetError && netError.Timeout() {
		c.t.Fatalf("received %x and error %v, expected a close", remainder, err)
	}
}
