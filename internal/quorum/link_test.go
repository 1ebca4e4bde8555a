package quorum

import (
	"fmt"
	"io"
	"net"
	"slices"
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
	// stalledMemberID selects a member whose stream of appends delivers nothing, unless it is 0.
	stalledMemberID atomic.Uint64
	// A stream of appends from an earlier generation is half-open: it discards what is written.
	generation atomic.Int64
	// smallMTUAddress selects a member whose streams deliver nothing after their first large write.
	smallMTUAddress atomic.Value
}

type linkListener struct {
	net.Listener
	link *testLink
}

func (l linkListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &linkConnection{TCPConn: connection.(*net.TCPConn), link: l.link, generation: l.link.generation.Load()}, nil
}

type linkConnection struct {
	*net.TCPConn
	link *testLink
	// receiverID is 0 unless this is a stream of appends.
	receiverID    atomic.Uint64
	generation    int64
	hasLostPacket atomic.Bool
}

func (c *linkConnection) Read(buffer []byte) (int, error) {
	count, err := c.TCPConn.Read(buffer)
	c.link.requestBytes.Add(int64(count))
	var receiverID uint64
	if _, scanError := fmt.Sscanf(string(buffer[:count]), "GET /raft/stream/msgapp/%x", &receiverID); scanError == nil {
		if c.receiverID.Store(receiverID); c.link.refusesAppendStreams.Load() {
			return 0, io.EOF
		}
	}
	return count, err
}

func (c *linkConnection) Write(data []byte) (writtenBytes int, err error) {
	if len(data) > 1400 && c.link.smallMTUAddress.Load() == c.LocalAddr().String() {
		c.hasLostPacket.Store(true)
	}
	if c.hasLostPacket.Load() || c.receiverID.Load() != 0 && c.generation < c.link.generation.Load() {
		return len(data), nil
	}
	for c.receiverID.Load() != 0 && c.receiverID.Load() == c.link.stalledMemberID.Load() {
		time.Sleep(statePollInterval)
	}
	for packet := range slices.Chunk(data, 4096) {
		if rate := c.link.bytesPerSecond.Load(); rate > 0 {
			time.Sleep(time.Duration(len(packet)) * time.Second / time.Duration(rate))
		}
		count, err := c.TCPConn.Write(packet)
		c.link.streamBytes.Add(int64(count))
		if writtenBytes += count; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}
