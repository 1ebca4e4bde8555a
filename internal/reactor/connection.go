package reactor

import (
	"bufio"
	"crypto/tls"
	"net"
	"sync"
)

// The functions of this file accept a Socket or any other connection, with or without TLS over a BatchingConnection.

const (
	// maxRecordBytes is the largest plaintext of one TLS record.
	maxRecordBytes = 16 << 10
	// batchBytes is how many bytes of TLS records one system call writes.
	batchBytes = 256 << 10
)

var (
	plaintextWriters  = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, maxRecordBytes) }}
	ciphertextBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, batchBytes+4*maxRecordBytes)) }}
)

// BatchingConnection lies under a tls.Conn, which otherwise makes one system call for each record.
type BatchingConnection struct {
	net.Conn
	// mutex is needed because tls.Conn.Read also writes: alerts and key updates.
	mutex sync.Mutex
	batch *[]byte // Not nil during WriteBuffers.
}

// Write implements net.Conn.
func (c *BatchingConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.batch == nil {
		return c.Conn.Write(data)
	}
	*c.batch = append(*c.batch, data...)
	return len(data), nil
}

func (c *BatchingConnection) beginBatch() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batch = ciphertextBuffers.Get().(*[]byte)
}

// endBatch holds the mutex while it waits, so that no later record overtakes the batch.
func (c *BatchingConnection) endBatch() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := WriteBuffers(c.Conn, net.Buffers{*c.batch})
	*c.batch = (*c.batch)[:0]
	ciphertextBuffers.Put(c.batch)
	c.batch = nil
	return err
}

// GetSocket returns the connection under any TLS.
func GetSocket(connection net.Conn) net.Conn {
	if tlsConnection, usesTLS := connection.(*tls.Conn); usesTLS {
		return tlsConnection.NetConn().(*BatchingConnection).Conn
	}
	return connection
}

// GetFibers returns the fibers on which to read and to write the connection. Call it once.
// Unless the connection is a Socket, they stay on their goroutines.
func GetFibers(connection net.Conn) (reader, writer *Fiber) {
	if socket, isPolled := GetSocket(connection).(*Socket); isPolled {
		return &socket.reader, &socket.writer
	}
	return &Fiber{}, &Fiber{}
}

// WriteBuffers writes the concatenation of buffers: with writev in plaintext, and as full records with few system
// calls under TLS, whose handshake must be complete. It modifies the elements of buffers, but not their bytes.
// Only the connection's writer calls it, and it may consume a pending wakeup.
func WriteBuffers(connection net.Conn, buffers net.Buffers) error {
	switch connection := connection.(type) {
	case *Socket:
		_, err := connection.writeBuffers(&connection.writer, buffers)
		return err
	case *tls.Conn:
		return writeRecords(connection, buffers)
	}
	unsent := buffers // Only this copy escapes to the heap.
	_, err := unsent.WriteTo(connection)
	return err
}

func writeRecords(connection *tls.Conn, buffers net.Buffers) error {
	batching := connection.NetConn().(*BatchingConnection)
	for len(buffers) > 0 {
		batching.beginBatch()
		writer := plaintextWriters.Get().(*bufio.Writer)
		writer.Reset(connection)
		for remainingBytes := batchBytes; remainingBytes > 0 && len(buffers) > 0; {
			byteCount := min(remainingBytes, len(buffers[0]))
			_, _ = writer.Write(buffers[0][:byteCount]) // Flush returns the error.
			if buffers[0], remainingBytes = buffers[0][byteCount:], remainingBytes-byteCount; len(buffers[0]) == 0 {
				buffers = buffers[1:]
			}
		}
		err := writer.Flush()
		writer.Reset(nil)
		plaintextWriters.Put(writer)
		if flushErr := batching.endBatch(); err == nil {
			err = flushErr
		}
		if err != nil {
			return err
		}
	}
	return nil
}
