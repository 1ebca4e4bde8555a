package network

import (
	"context"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync"
	"time"

	"github.com/epochvol/epochvol/internal/security"
)

const (
	maxIdleConnectionsPerHost = 32
	// Further calls wait for a connection, so that one process cannot use up maxConnectionsPerClient.
	maxConnectionsPerHost = 1024
)

// GetURL returns the base URL of the node or controller at address.
func (n *Network) GetURL(address string) string {
	if n.UsesClusterTLS() {
		return "https://" + address
	}
	return "http://" + address
}

// NewHTTPClient returns a client that connects only to server, in region. It ignores proxy environment
// variables and follows no redirect. Each call's context supplies its timeout.
//
// It uses HTTP/1.1, in which a call that times out closes its connection. With HTTP/2, later calls
// would share a connection that a partition has left in retransmission backoff.
func (n *Network) NewHTTPClient(server security.Identity, region string) *http.Client {
	return NewHTTPClientWithDialer(func(ctx context.Context, _, address string) (net.Conn, error) {
		return n.DialAddress(ctx, server, region, address)
	})
}

// NewHTTPClientWithDialer is NewHTTPClient for the connections that dial returns.
func NewHTTPClientWithDialer(dial func(ctx context.Context, network, address string) (net.Conn, error)) *http.Client {
	return &http.Client{
		Transport:     &hostTransports{transports: make(map[string]*http.Transport), dial: dial},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// hostTransports keeps one connection pool per host, so that a failed call can discard that host's
// idle connections, which are probably unusable too, and no other host's.
type hostTransports struct {
	dial       func(ctx context.Context, network, address string) (net.Conn, error)
	mutex      sync.Mutex
	transports map[string]*http.Transport // Bounded by the addresses that the server has had.
}

func (h *hostTransports) RoundTrip(request *http.Request) (*http.Response, error) {
	transport := h.getTransport(request.URL.Host)
	hasConnection := false
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { hasConnection = true }}
	ctx := request.Context()
	trace.Got1xxResponse = func(int, textproto.MIMEHeader) error {
		ReportProgress(ctx)
		return nil
	}
	request = request.Clone(httptrace.WithClientTrace(ctx, trace))
	hasProgressTimeout := ctx.Value(progressKey{}) != nil
	if hasProgressTimeout {
		request.Header.Set(progressHeader, "1")
	}
	response, err := transport.RoundTrip(request)
	if err == nil && hasProgressTimeout {
		response.Body = &progressBody{ReadCloser: response.Body, onProgress: func() { ReportProgress(ctx) }}
	}
	// CloseIdleConnections would also cancel a handshake that has outlasted its call, and that the next call can use.
	if err != nil && hasConnection {
		transport.CloseIdleConnections()
	}
	return response, err
}

func (h *hostTransports) getTransport(host string) *http.Transport {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	transport := h.transports[host]
	if transport == nil {
		transport = &http.Transport{
			DialContext:            h.dial,
			DialTLSContext:         h.dial,
			MaxConnsPerHost:        maxConnectionsPerHost,
			MaxIdleConnsPerHost:    maxIdleConnectionsPerHost,
			IdleConnTimeout:        serverIdleTimeout - 30*time.Second, // The client closes first.
			MaxResponseHeaderBytes: maxHeaderBytes,
			DisableCompression:     true,
		}
		h.transports[host] = transport
	}
	return transport
}

// CloseIdleConnections serves http.Client.CloseIdleConnections.
func (h *hostTransports) CloseIdleConnections() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, transport := range h.transports {
		transport.CloseIdleConnections()
	}
}
