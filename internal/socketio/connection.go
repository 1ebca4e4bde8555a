package socketio

import (
	"bufio"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
)

// The functions of this file accept a PolledSocket or any other connection, with or without TLS over a BatchingConnection.

const (
	// maxRecordBytes is the largest plaintext of one TLS record.
	maxRecordBytes = 16 << 10
	// batchBytes is how many bytes of TLS records one system call writes.
	batchBytes = 256 << 10
	// MaxCiphertextBytes is the size of the buffer for those records.
	MaxCiphertextBytes = batchBytes + 4*maxRecordBytes
	// A blocked connection keeps a buffer of at most maxBufferRatio times its unsent bytes.
	maxBufferRatio = 4
)

var (
	plaintextWriters  = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, maxRecordBytes) }}
	ciphertextBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, MaxCiphertextBytes)) }}
)

// GetCiphertextBytes returns the memory that a blocked TLS write of plaintextBytes can keep.
func GetCiphertextBytes(plaintextBytes int) int {
	return min(maxBufferRatio*plaintextBytes, MaxCiphertextBytes)
}

// BatchingConnection lies under a tls.Conn, which otherwise makes one system call for each record.
type BatchingConnection struct {
	net.Conn
	// mutex is needed because tls.Conn.Read also writes: alerts and key updates.
	mutex sync.Mutex
	// batch holds the unsent records, and is nil if there are none.
	batch *[]byte
}

// Write implements net.Conn. On the loop it never waits: a record that the socket does not
// accept precedes the next batch.
func (c *BatchingConnection) Write(record []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	unsent := record
	if c.batch == nil {
		byteCount, err := c.Conn.Write(record)
		if !errors.Is(err, ErrWouldBlock) {
			return byteCount, err
		}
		c.batch, unsent = ciphertextBuffers.Get().(*[]byte), record[byteCount:]
	}
	if len(*c.batch) > 2*batchBytes {
		return 0, errors.New("the peer requests TLS key updates and does not read them")
	}
	*c.batch = append(*c.batch, unsent...)
	return len(record), nil
}

func (c *BatchingConnection) beginBatch() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.batch == nil {
		c.batch = ciphertextBuffers.Get().(*[]byte)
	}
}

// sendBatch keeps what the socket does not accept.
func (c *BatchingConnection) sendBatch() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.batch == nil {
		return nil
	}
	byteCount, err := c.Conn.Write(*c.batch)
	buffer, unsent := c.batch, (*c.batch)[byteCount:]
	switch {
	case !errors.Is(err, ErrWouldBlock):
		c.batch = nil
	case cap(*buffer) > maxBufferRatio*len(unsent):
		c.batch = new(slices.Clone(unsent))
	default:
		*buffer = append((*buffer)[:0], unsent...)
		return err
	}
	if cap(*buffer) >= MaxCiphertextBytes {
		*buffer = (*buffer)[:0]
		ciphertextBuffers.Put(buffer)
	}
	return err
}

// GetSocket returns the connection under any TLS.
func GetSocket(connection net.Conn) net.Conn {
	if tlsConnection, usesTLS := connection.(*tls.Conn); usesTLS {
		return tlsConnection.NetConn().(*BatchingConnection).Conn
	}
	return connection
}

// GetHandlers returns the handlers that read and write the connection. Call it once.
// Unless the connection is a PolledSocket, their steps stay on their goroutines and block there.
func GetHandlers(connection net.Conn) (reader, writer *Handler) {
	if socket, isPolled := GetSocket(connection).(PolledSocket); isPolled {
		return socket.GetHandlers()
	}
	return &Handler{}, &Handler{}
}

// WriteBuffers writes the concatenation of buffers: with writev in plaintext, and as full records
// with few system calls under TLS, whose handshake must be complete. It modifies the elements of
// buffers, but not their bytes. After ErrWouldBlock, the writer's next step must call it with
// unsent, even if that is empty.
func WriteBuffers(connection net.Conn, buffers net.Buffers) (unsent net.Buffers, err error) {
	switch connection := connection.(type) {
	case PolledSocket:
		return connection.WriteBuffers(buffers)
	case *tls.Conn:
		return writeRecords(connection, buffers)
	}
	remaining := buffers // Only this copy escapes to the heap.
	_, err = remaining.WriteTo(connection)
	return remaining, err
}

func writeRecords(connection *tls.Conn, buffers net.Buffers) (unsent net.Buffers, err error) {
	batching := connection.NetConn().(*BatchingConnection)
	for err == nil {
		if err = batching.sendBatch(); err != nil || len(buffers) == 0 {
			break
		}
		if !fitsOneRecord(buffers) { // A single record needs no copy to the batch.
			batching.beginBatch()
		}
		writer := plaintextWriters.Get().(*bufio.Writer)
		writer.Reset(connection)
		for remainingBytes := batchBytes; remainingBytes > 0 && len(buffers) > 0; {
			byteCount := min(remainingBytes, len(buffers[0]))
			_, _ = writer.Write(buffers[0][:byteCount]) // Flush returns the error.
			remainingBytes -= byteCount
			buffers = ConsumeBytes(buffers, byteCount)
		}
		err = writer.Flush()
		writer.Reset(nil)
		plaintextWriters.Put(writer)
	}
	return buffers, err
}

func fitsOneRecord(buffers net.Buffers) bool {
	remainingBytes := maxRecordBytes
	for _, buffer := range buffers {
		if remainingBytes -= len(buffer); remainingBytes < 0 {
			return false
		}
	}
	return true
}

// ConsumeBytes removes the first byteCount bytes from buffers, and the empty buffers after them.
func ConsumeBytes(buffers net.Buffers, byteCount int) net.Buffers {
	for len(buffers) > 0 && len(buffers[0]) <= byteCount {
		byteCount -= len(buffers[0])
		buffers[0], buffers = nil, buffers[1:]
	}
	if byteCount > 0 {
		buffers[0] = buffers[0][byteCount:]
	}
	return buffers
}
