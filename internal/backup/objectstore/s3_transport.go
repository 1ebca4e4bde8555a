package objectstore

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	dialTimeout = 5 * time.Second
	// stallTimeout ends a request whose connection has moved no byte in either direction.
	stallTimeout = 20 * time.Second
)

func createTransport(isSecure bool) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	transport.IdleConnTimeout = stallTimeout / 2
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return stallDetector{connection}, nil
	}
	return transport, nil
}

// stallDetector extends both deadlines with each call, since a read for the response is pending
// throughout an upload. A failure to set them means that the connection is closed.
type stallDetector struct{ net.Conn }

func (c stallDetector) Read(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(stallTimeout))
	return c.Conn.Read(data)
}

func (c stallDetector) Write(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(stallTimeout))
	return c.Conn.Write(data)
}
