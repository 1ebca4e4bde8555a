package nbd

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	acceptRetryDelay = 100 * time.Millisecond
	// warningInterval keeps a misbehaving client from flooding the log.
	warningInterval = time.Second
	// DefaultMaxClientBytes is the default of Limits.MaxClientBytes. That of Limits.MaxServerBytes is twice the client's limit.
	DefaultMaxClientBytes = 256 << 20
)

// Limits bounds what clients can take from a Server. A field that is not positive has its default.
// A client is a TLS certificate's identity, or else a source IP address.
type Limits struct {
	// HandshakeTimeout bounds the whole negotiation, including TLS. Default: 10 s.
	HandshakeTimeout time.Duration
	// TransferTimeout bounds the receipt of one request and the sending of one batch of replies. Default: 30 s.
	TransferTimeout time.Duration
	// MaxConnectionCount and MaxClientConnectionCount close further connections at once. Defaults: 32,768 and 20,000.
	MaxConnectionCount, MaxClientConnectionCount int
	// MaxConnectionRequestCount bounds the unanswered requests of a connection. Default: 1,024.
	MaxConnectionRequestCount int
	// MaxConnectionBytes, MaxClientBytes and MaxServerBytes bound the unanswered requests beyond
	// each connection's reserve of 128 KiB. Each is raised to hold one request of MaxPayloadBytes.
	// Defaults: 64 MiB, 256 MiB and twice MaxClientBytes.
	MaxConnectionBytes, MaxClientBytes, MaxServerBytes int64
}

func (l Limits) applyDefaults() Limits {
	maxClientBytes := max(cmp.Or(max(l.MaxClientBytes, 0), DefaultMaxClientBytes), maxRequestCostBytes)
	return Limits{
		HandshakeTimeout:          cmp.Or(max(l.HandshakeTimeout, 0), 10*time.Second),
		TransferTimeout:           cmp.Or(max(l.TransferTimeout, 0), 30*time.Second),
		MaxConnectionCount:        cmp.Or(max(l.MaxConnectionCount, 0), 32768),
		MaxClientConnectionCount:  cmp.Or(max(l.MaxClientConnectionCount, 0), 20000),
		MaxConnectionRequestCount: cmp.Or(max(l.MaxConnectionRequestCount, 0), 1024),
		MaxConnectionBytes:        max(cmp.Or(max(l.MaxConnectionBytes, 0), 64<<20), maxRequestCostBytes),
		MaxClientBytes:            maxClientBytes,
		MaxServerBytes:            max(cmp.Or(max(l.MaxServerBytes, 0), 2*maxClientBytes), maxRequestCostBytes),
	}
}

// ServerOptions configures a Server. Only Backend is required.
type ServerOptions struct {
	Backend Backend
	// TLSConfig, if not nil, makes TLS mandatory.
	TLSConfig *tls.Config
	Logger    *slog.Logger
	Limits    Limits
}

// Server serves the exports of a Backend.
type Server struct {
	backend   Backend
	tlsConfig *tls.Config
	logger    *slog.Logger
	limits    Limits
	bytePool  *bytePool
	warnings  rate.Sometimes
	// scanCount is the clock of logSlowRequests.
	scanCount atomic.Uint64

	mutex           sync.Mutex
	connectionCount int
	accounts        map[string]*clientAccount
	watched         map[*connection]struct{}
}

// clientAccount is what the connections of one client share.
type clientAccount struct {
	name     string
	bytePool *bytePool
	// connectionCount is guarded by Server.mutex.
	connectionCount int
}

// NewServer returns a server that is not yet listening.
func NewServer(options ServerOptions) *Server {
	limits := options.Limits.applyDefaults()
	return &Server{
		backend:   options.Backend,
		tlsConfig: options.TLSConfig,
		logger:    cmp.Or(options.Logger, slog.Default()),
		limits:    limits,
		bytePool:  newBytePool(limits.MaxServerBytes),
		warnings:  rate.Sometimes{First: 10, Interval: warningInterval},
		accounts:  map[string]*clientAccount{},
		watched:   map[*connection]struct{}{},
	}
}

// GetConnectionCount returns the connections that are open, or closed with requests still pending.
func (s *Server) GetConnectionCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.connectionCount
}

// GetPooledBytes returns the usage that Limits.MaxServerBytes bounds.
func (s *Server) GetPooledBytes() int64 {
	return s.limits.MaxServerBytes - s.bytePool.freeBytes.Load()
}

// ServeConnections accepts connections until ctx ends, and then returns nil. Before it returns, it closes
// listener, every connection and every export. It does not wait for pending requests.
// A server has one listener at a time.
func (s *Server) ServeConnections(ctx context.Context, listener net.Listener) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	defer listener.Close()
	connections.Go(func() { s.logSlowRequests(ctx) })
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			s.startConnection(ctx, socket, &connections)
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept NBD connection on %s: %w", listener.Addr(), err)
		default:
			// A shortage of descriptors or memory ends when other connections close.
			s.logWarning("NBD accept failed", listener.Addr(), err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (s *Server) startConnection(ctx context.Context, socket net.Conn, connections *sync.WaitGroup) {
	account, err := s.addConnection(getAddressIdentity(socket.RemoteAddr()))
	if err != nil {
		s.logWarning("NBD connection refused", socket.RemoteAddr(), err)
		_ = socket.Close()
		return
	}
	connections.Go(func() { newConnection(s, socket, account).serveClient(ctx) })
}

func (s *Server) logWarning(message string, address net.Addr, err error) {
	s.warnings.Do(func() { s.logger.Warn(message, "address", fmt.Sprint(address), "error", err) })
}

func getAddressIdentity(address net.Addr) string {
	if tcpAddress, isTCP := address.(*net.TCPAddr); isTCP {
		return "address " + tcpAddress.IP.String()
	}
	return "local socket"
}

// getCertificateIdentity is the same for every certificate that is issued to one tenant.
func getCertificateIdentity(certificate *x509.Certificate) string {
	return fmt.Sprint("certificate ", certificate.Subject, certificate.URIs)
}

func (s *Server) addConnection(clientName string) (*clientAccount, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connectionCount >= s.limits.MaxConnectionCount {
		return nil, fmt.Errorf("the server is at its limit of %d connections", s.limits.MaxConnectionCount)
	}
	account, err := s.retainAccount(clientName)
	if err == nil {
		s.connectionCount++
	}
	return account, err
}

// transferConnection charges a connection of oldAccount to clientName instead. An error changes nothing.
func (s *Server) transferConnection(oldAccount *clientAccount, clientName string) (*clientAccount, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	account, err := s.retainAccount(clientName)
	if err == nil {
		s.releaseAccount(oldAccount)
	}
	return account, err
}

func (s *Server) removeConnection(account *clientAccount) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connectionCount--
	s.releaseAccount(account)
}

// retainAccount requires s.mutex.
func (s *Server) retainAccount(clientName string) (*clientAccount, error) {
	account := s.accounts[clientName]
	if account == nil {
		account = &clientAccount{name: clientName, bytePool: newBytePool(s.limits.MaxClientBytes)}
		s.accounts[clientName] = account
	}
	if account.connectionCount >= s.limits.MaxClientConnectionCount {
		return nil, fmt.Errorf("client %q is at its limit of %d connections", clientName, s.limits.MaxClientConnectionCount)
	}
	account.connectionCount++
	return account, nil
}

// releaseAccount requires s.mutex.
func (s *Server) releaseAccount(account *clientAccount) {
	if account.connectionCount--; account.connectionCount == 0 {
		delete(s.accounts, account.name)
	}
}
