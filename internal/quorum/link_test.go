package quorum

import (
	"bytes"
	"net"
	"sync/atomic"
	"time"
)

// testLink measures and restricts the peer connections of a testCluster.
type testLink struct {
	// bytesPerSecond limits each stream, unless it is 0.
	bytesPerSecond atomic.Int64
	// Streams are HTTP responses. Without one, etcd sends each message as a request.
	streamBytes, requestBytes atomic.Int64
	refusesAppendStreams      atomic.Bool
}

type linkListener struct {
	net.Listener
	link *testLink
}

func (l linkListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return linkConnection{connection, l.link}, err
}

type linkConnection struct {
	net.Conn
	link *testLink
}

func (c linkConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.link.requestBytes.Add(int64(count))
	if c.link.refusesAppendStreams.Load() && bytes.HasPrefix(buffer[:count], []byte("GET /raft/stream/msgapp/")) {
		return 0, c.Close()
	}
	return count, err
}

func (c linkConnection) Write(data []byte) (int, error) {
	c.link.streamBytes.Add(int64(len(data)))
	if rate := c.link.bytesPerSecond.Load(); rate > 0 {
		time.Sleep(time.Duration(len(data)) * time.Second / time.Duration(rate))
	}
	return c.Conn.Write(data)
}
