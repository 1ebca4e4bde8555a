package nbd_test

import (
	"bytes"
	"net"
	"sync/atomic"
	"testing"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

// inputCountingConnection adds the length of each read to receivedBytes.
type inputCountingConnection struct {
	net.Conn
	receivedBytes *atomic.Int64
}

func (c inputCountingConnection) Read(data []byte) (int, error) {
	byteCount, err := c.Conn.Read(data)
	c.receivedBytes.Add(int64(byteCount))
	return byteCount, err
}

func TestStructuredReadSendsBlocksOfZerosAsHoles(t *testing.T) {
	const blockBytes, alternatingOffset, alternatingCount, maxChunkHeaderBytes = 4096, 1 << 20, 1500, 32
	backend := nbdtest.NewBackend()
	backend.AddVolume("disk", nbdtest.NewVolume(nbd.MaxPayloadBytes))
	uri := nbdtest.StartServer(t, nbd.ServerOptions{Backend: backend}).GetURI("disk")
	var receivedBytes atomic.Int64
	countInput := func(socket net.Conn) (net.Conn, error) { return inputCountingConnection{socket, &receivedBytes}, nil }
	client, err := nbd.DialExport(t.Context(), uri, nbd.DialOptions{UseBlockStatus: true, AdoptConnection: countInput})
	nbdtest.RequireSuccess(t, err)
	defer client.Close()
	content := make([]byte, nbd.MaxPayloadBytes)
	content[3*blockBytes-1], content[3*blockBytes], content[len(content)-1] = 1, 2, 3
	for index := range alternatingCount {
		content[alternatingOffset+2*index*blockBytes+index] = 4
	}
	nbdtest.RequireSuccess(t, client.WriteData(t.Context(), content, 0))

	for _, test := range []struct{ offset, length, dataBytes, chunkCount int }{
		{0, 2 * blockBytes, 0, 1},
		{2 * blockBytes, 2 * blockBytes, 2 * blockBytes, 1},
		{0, 8 * blockBytes, 2 * blockBytes, 3},
		{7, 1, 1, 1},
		{100, 8 * blockBytes, 3 * blockBytes, 5},
		{0, len(content), (3 + alternatingCount) * blockBytes, 4 + 2*alternatingCount},
	} {
		receivedBytes.Store(0)
		actual := bytes.Repeat([]byte{0xff}, test.length)
		nbdtest.RequireSuccess(t, client.ReadData(t.Context(), actual, uint64(test.offset)))
		if !bytes.Equal(actual, content[test.offset:][:test.length]) {
			t.Errorf("offset=%d length=%d: the read differs from the written data", test.offset, test.length)
		}
		if maxBytes := test.dataBytes + test.chunkCount*maxChunkHeaderBytes; int(receivedBytes.Load()) > maxBytes {
			t.Errorf("offset=%d length=%d: the reply has %d bytes, expected at most %d",
				test.offset, test.length, receivedBytes.Load(), maxBytes)
		}
	}
}
