package nbd_test

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

func FuzzParseURI(f *testing.F) {
	f.Add("nbds://[::1]:7/db@2")
	f.Add("nbd+unix:///a%20b?socket=/run/a+b")
	f.Fuzz(func(t *testing.T, text string) {
		uri, err := nbd.ParseURI(text)
		if err != nil {
			return
		}
		if actual, err := nbd.ParseURI(uri.String()); err != nil || actual != uri {
			t.Fatalf("%q parses as %#v, whose text parses as %#v with error %v", text, uri, actual, err)
		}
	})
}

// scriptedSocket returns fixed input, and discards output.
type scriptedSocket struct {
	net.Conn
	input  io.Reader
	closed chan struct{}
	isDone atomic.Bool
}

func newScriptedSocket(input io.Reader) *scriptedSocket {
	return &scriptedSocket{input: input, closed: make(chan struct{})}
}

func (s *scriptedSocket) Read(buffer []byte) (int, error)  { return s.input.Read(buffer) }
func (s *scriptedSocket) Write(buffer []byte) (int, error) { return len(buffer), nil }
func (s *scriptedSocket) RemoteAddr() net.Addr             { return nil }
func (s *scriptedSocket) SetDeadline(time.Time) error      { return nil }
func (s *scriptedSocket) SetReadDeadline(time.Time) error  { return nil }
func (s *scriptedSocket) SetWriteDeadline(time.Time) error { return nil }

func (s *scriptedSocket) Close() error {
	if !s.isDone.Swap(true) {
		close(s.closed)
	}
	return nil
}

// singleListener accepts one socket, and fails once that is closed.
type singleListener struct {
	socket     *scriptedSocket
	isAccepted bool
}

func (l *singleListener) Addr() net.Addr { return &net.TCPAddr{} }
func (l *singleListener) Close() error   { return nil }

func (l *singleListener) Accept() (net.Conn, error) {
	if l.isAccepted {
		<-l.socket.closed
		return nil, net.ErrClosed
	}
	l.isAccepted = true
	return l.socket, nil
}

func FuzzServer(f *testing.F) {
	f.Add(encodeFields(uint32(1), encodeOption(3), encodeOption(1, "disk"), encodeRequest(1, 1, 1, 2), "ab", encodeRequest(0, 0, 0, 9), encodeRequest(0, 2, 0, 0)))
	f.Add(encodeFields(uint32(3), encodeOption(8), encodeOption(10, uint32(4), "disk", uint32(1), uint32(15), "base:allocation"),
		encodeOption(0x45505653, uint32(1), uint64(1), uint64(1)), encodeOption(7, uint32(4), "disk", uint16(0)),
		encodeRequest(8, 7, 0, 8192), encodeRequest(0, 4, 0, 8192), encodeRequest(0, 2, 0, 0)))
	f.Fuzz(func(t *testing.T, input []byte) {
		backend := nbdtest.NewBackend()
		// The volume panics on a payload that is shorter than its request.
		backend.AddVolume("disk", nbdtest.NewVolume(1<<20))
		server := nbd.NewServer(nbd.ServerOptions{Backend: backend, Logger: slog.New(slog.DiscardHandler)})
		nbdtest.RequireError(t, server.ServeConnections(t.Context(), &singleListener{socket: newScriptedSocket(bytes.NewReader(input))}), net.ErrClosed)
		if server.GetConnectionCount() != 0 || server.GetPooledBytes() != 0 || len(backend.GetClients()) != 0 {
			t.Fatalf("connectionCount=%d pooledBytes=%d exportCount=%d, expected 0", server.GetConnectionCount(), server.GetPooledBytes(), len(backend.GetClients()))
		}
	})
}

func FuzzClient(f *testing.F) {
	encodeReply := func(option, replyType uint32, fields ...any) []byte {
		data := encodeFields(fields...)
		return encodeFields(uint64(0x3e889045565a9), option, replyType, uint32(len(data)), data)
	}
	handshake := encodeFields("NBDMAGICIHAVEOPT", uint16(1), encodeReply(0x45505653, 1), encodeReply(8, 1),
		encodeReply(10, 4, uint32(1), "base:allocation"), encodeReply(10, 1), encodeReply(7, 3, uint16(0), uint64(4096), uint16(1)), encodeReply(7, 1))
	const readCookie, writeCookie, statusCookie uint64 = 1 << 20, 2<<20 | 1, 3<<20 | 2
	const chunkMagic uint32 = 0x668e33ef
	f.Add(handshake, encodeFields(uint32(0x67446698), uint32(0), readCookie, "12345678", "EPVR", uint32(0), writeCookie, uint64(1), uint64(1)))
	f.Add(handshake, encodeFields(chunkMagic, uint16(0), uint16(1), readCookie, uint32(12), uint64(8), "1234",
		chunkMagic, uint16(1), uint16(2), readCookie, uint32(12), uint64(12), uint32(4),
		chunkMagic, uint16(1), uint16(5), statusCookie, uint32(12), uint32(1), uint32(8), uint32(3),
		chunkMagic, uint16(1), uint16(1<<15|1), writeCookie, uint32(6), uint32(5), uint16(0)))
	f.Fuzz(func(t *testing.T, handshake, replies []byte) {
		replyReader, replyWriter := io.Pipe()
		defer replyReader.Close()
		handshakeReader := bytes.NewReader(handshake)
		socket := newScriptedSocket(handshakeReader)
		options := nbd.DialOptions{UseBlockStatus: true, DialContext: func(context.Context, string, string) (net.Conn, error) { return socket, nil }}
		// A first handshake shows whether the input suffices, so that the second cannot block on the pipe.
		client, err := nbd.DialExport(t.Context(), "nbd://scripted/disk", options)
		if err != nil {
			return
		}
		nbdtest.ReceiveValue(t, client.GetClosedChannel())
		socket = newScriptedSocket(io.MultiReader(bytes.NewReader(handshake), replyReader))
		client, err = nbd.DialExport(t.Context(), "nbd://scripted/disk", options)
		nbdtest.RequireSuccess(t, err)
		var completionCount atomic.Int32
		for _, command := range []nbd.Command{nbd.CommandRead, nbd.CommandWrite, nbd.CommandBlockStatus} {
			client.SubmitRequest(&nbd.Request{Command: command, Offset: 8, Length: 8, Data: make([]byte, 8), OnComplete: func(*nbd.Request) { completionCount.Add(1) }})
		}
		go func() {
			_, _ = replyWriter.Write(replies)
			_ = replyWriter.Close()
		}()
		nbdtest.ReceiveValue(t, client.GetClosedChannel())
		if actual := completionCount.Load(); actual != 3 {
			t.Fatalf("3 requests completed %d times", actual)
		}
	})
}
