package network

import (
	"bufio"
	"crypto/tls"
	"net"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// maxRecordBytes is the largest plaintext of one TLS record.
	maxRecordBytes = 16 << 10
	// batchBytes is how many bytes of TLS records one system call writes.
	batchBytes = 256 << 10
)

var (
	plaintextWriters  = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, maxRecordBytes) }}
	ciphertextWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, batchBytes) }}
)

// batchingConnection lies under a tls.Conn, which otherwise makes one system call per record.
type batchingConnection struct {
	net.Conn
	// mutex is needed because tls.Conn.Read also writes: alerts and key updates.
	mutex sync.Mutex
	batch *bufio.Writer // Not nil during WriteBuffers.
}

func newBatchingConnection(connection net.Conn) *batchingConnection {
	return &batchingConnection{Conn: connection}
}

func (c *batchingConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.batch != nil {
		return c.batch.Write(data)
	}
	return c.Conn.Write(data)
}

func (c *batchingConnection) beginBatch() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batch = ciphertextWriters.Get().(*bufio.Writer)
	c.batch.Reset(c.Conn)
}

func (c *batchingConnection) endBatch() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := c.batch.Flush()
	ciphertextWriters.Put(c.batch)
	c.batch = nil
	return err
}

type batchingListener struct{ net.Listener }

func (l batchingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newBatchingConnection(connection), nil
}

// WriteBuffers writes the concatenation of buffers to a connection from Dial or Listen: with writev in
// plaintext, and as full records with few system calls under TLS. It modifies the elements of buffers
// but not their bytes. Calls on one connection must not overlap.
func WriteBuffers(connection net.Conn, buffers net.Buffers) error {
	tlsConnection, usesTLS := connection.(*tls.Conn)
	if !usesTLS {
		_, err := buffers.WriteTo(connection)
		return err
	}
	// A handshake inside the batch would wait for replies to records that were not yet sent.
	if err := tlsConnection.Handshake(); err != nil {
		return err
	}
	batching := tlsConnection.NetConn().(*batchingConnection)
	batching.beginBatch()
	writer := plaintextWriters.Get().(*bufio.Writer)
	defer plaintextWriters.Put(writer)
	writer.Reset(tlsConnection)
	for _, buffer := range buffers {
		_, _ = writer.Write(buffer) // Flush returns the error.
	}
	err := writer.Flush()
	if flushErr := batching.endBatch(); err == nil {
		err = flushErr
	}
	return err
}

// GetTCPConnection returns the socket under a connection from Dial or Listen.
func GetTCPConnection(connection net.Conn) *net.TCPConn {
	if tlsConnection, usesTLS := connection.(*tls.Conn); usesTLS {
		connection = tlsConnection.NetConn().(*batchingConnection).Conn
	}
	return connection.(*net.TCPConn)
}

// Abort closes a connection from Dial or Listen without the TLS alert, whose write can block.
func Abort(connection net.Conn) { _ = GetTCPConnection(connection).Close() }

// RequestBBR selects BBR congestion control. It fails if the kernel lacks BBR or does not allow it.
func RequestBBR(connection net.Conn) error {
	return controlSocket(connection, func(descriptor int) error {
		return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
	})
}

// LimitUnsentBytes makes a write block while the kernel holds more than byteCount bytes that it has not yet sent.
func LimitUnsentBytes(connection net.Conn, byteCount int) error {
	return controlSocket(connection, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
	})
}

func controlSocket(connection net.Conn, control func(descriptor int) error) error {
	socket, err := GetTCPConnection(connection).SyscallConn()
	if err != nil {
		return err
	}
	var controlErr error
	if err := socket.Control(func(descriptor uintptr) { controlErr = control(int(descriptor)) }); err != nil {
		return err
	}
	return controlErr
}
