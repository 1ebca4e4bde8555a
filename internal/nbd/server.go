package nbd

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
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
	// minHandshakeLimit lets a server with few connections accept them all at once.
	minHandshakeLimit = 64
	// transferStepBytes of progress restart the TransferTimeout, so that a trickle of bytes does not.
	transferStepBytes = 1 << 20
)

var errHandshakeReplaced = errors.New("the server has too many connections, and this is the oldest handshake")

// The defaults of the Limits that depend on the available memory.
const (
	DefaultMaxConnectionCount = 20000
	DefaultMaxRequestBytes    = 512 << 20
	DefaultMaxSocketBytes     = 256 << 20
)

// Limits bounds what clients can take from a Server. A field that is not positive has its default.
type Limits struct {
	// HandshakeTimeout bounds the whole negotiation, including TLS. Default: 10 s.
	HandshakeTimeout time.Duration
	// TransferTimeout bounds the receipt of one request and the sending of one batch of replies,
	// or of each transferStepBytes of those. Default: 30 s.
	TransferTimeout time.Duration
	// MaxConnectionCount bounds the connections. A quarter of them may be in their handshake.
	MaxConnectionCount int
	// MaxConnectionRequestCount bounds the unanswered requests of a connection. Default: 1,024.
	MaxConnectionRequestCount int
	// MaxConnectionBytes and MaxRequestBytes bound the unanswered requests of a connection, by default
	// to 28 MiB, which the buffer pool can recycle, and of the server. One request always fits.
	MaxConnectionBytes, MaxRequestBytes int64
	// MaxSocketBytes bounds what can accumulate in the kernel's buffers, beyond 32 KiB for each connection.
	MaxSocketBytes int64
}

func (l Limits) applyDefaults() Limits {
	return Limits{
		HandshakeTimeout:          cmp.Or(max(l.HandshakeTimeout, 0), 10*time.Second),
		TransferTimeout:           cmp.Or(max(l.TransferTimeout, 0), 30*time.Second),
		MaxConnectionCount:        cmp.Or(max(l.MaxConnectionCount, 0), DefaultMaxConnectionCount),
		MaxConnectionRequestCount: cmp.Or(max(l.MaxConnectionRequestCount, 0), 1024),
		MaxConnectionBytes:        cmp.Or(max(l.MaxConnectionBytes, 0), 28<<20),
		MaxRequestBytes:           max(cmp.Or(max(l.MaxRequestBytes, 0), DefaultMaxRequestBytes), maxRequestCostBytes),
		MaxSocketBytes:            cmp.Or(max(l.MaxSocketBytes, 0), DefaultMaxSocketBytes),
	}
}

// ServerOptions configures a Server. Only Backend or Relay is required.
type ServerOptions struct {
	Backend Backend
	// Relay, if not nil, replaces Backend and TLSConfig.
	Relay *Relay
	// TLSConfig, if not nil, makes TLS mandatory.
	TLSConfig *tls.Config
	Logger    *slog.Logger
	Limits    Limits
	// SharedBudget, if not nil, replaces the Limits on requests and socket buffers.
	SharedBudget *SharedBudget
	// ReportSocketBytes is called four times a second with the kernel's memory that clients can fill.
	ReportSocketBytes func(byteCount int64)
}

// Server serves the exports of a Backend.
type Server struct {
	backend   Backend
	relay     *Relay
	tlsConfig *tls.Config
	logger    *slog.Logger
	limits    Limits
	budget    *serverBudget
	warnings  rate.Sometimes
	// reportSocketBytes may be nil.
	reportSocketBytes func(int64)
	// scanCount is the clock of the slow-request log.
	scanCount atomic.Uint64
	// listingSemaphores has a *semaphore.Weighted for the name of each certificate that has listed the exports.
	listingSemaphores sync.Map
	// acceptCount is the acceptNumber of the newest connection, or client of a proxy.
	acceptCount atomic.Uint64

	mutex           sync.Mutex
	connectionCount int
	// handshakes holds each *connection that is still negotiating, oldest first.
	handshakes list.List
	watched    map[*connection]struct{}
	// orders has an entry for each ExportInfo.Volume with a connection.
	orders   map[string]*writeOrder
	sessions map[sessionKey]*sessionAccount
}

// NewServer returns a server that is not yet listening.
func NewServer(options ServerOptions) *Server {
	limits := options.Limits.applyDefaults()
	budget := newServerBudget(&limits)
	if options.SharedBudget != nil {
		budget = options.SharedBudget.budget
	}
	return &Server{
		backend:   options.Backend,
		relay:     options.Relay,
		tlsConfig: options.TLSConfig,
		logger:    cmp.Or(options.Logger, slog.Default()),
		limits:    limits,
		budget:    budget,
		warnings:  rate.Sometimes{First: 10, Interval: warningInterval},
		watched:   map[*connection]struct{}{},
		orders:    map[string]*writeOrder{},
		sessions:  map[sessionKey]*sessionAccount{},

		reportSocketBytes: options.ReportSocketBytes,
	}
}

// GetConnectionCount returns the connections that are open, or closed with requests still pending.
func (s *Server) GetConnectionCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.connectionCount
}

// CloseConnections disconnects each client that has an export of the Backend.
func (s *Server) CloseConnections() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for c := range s.watched {
		c.abortConnection()
	}
}

// GetPooledBytes returns the usage that Limits.MaxRequestBytes bounds.
func (s *Server) GetPooledBytes() int64 { return s.budget.getRequestBytes() }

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
	connections.Go(func() { s.runScans(ctx) })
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
	c := newConnection(s, socket)
	if err := s.addConnection(c); err != nil {
		s.logWarning("NBD connection refused", socket.RemoteAddr(), err)
		c.abortConnection()
		return
	}
	connections.Go(func() { c.serveClient(ctx) })
}

func (s *Server) logWarning(message string, address net.Addr, err error) {
	s.warnings.Do(func() { s.logger.Warn(message, "address", fmt.Sprint(address), "error", err) })
}

// addConnection closes the oldest handshake to make room. A handshake has no tenant yet, so
// refusing the new connection instead would let stalled clients lock out all others.
func (s *Server) addConnection(c *connection) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isFull := s.connectionCount >= s.limits.MaxConnectionCount
	if isFull || s.handshakes.Len() >= max(s.limits.MaxConnectionCount/4, minHandshakeLimit) {
		if s.handshakes.Len() == 0 {
			return fmt.Errorf("the server is at its limit of %d connections", s.limits.MaxConnectionCount)
		}
		oldest := s.handshakes.Remove(s.handshakes.Front()).(*connection)
		s.logWarning("NBD connection closed", oldest.socket.RemoteAddr(), errHandshakeReplaced)
		oldest.abortConnection()
	}
	s.connectionCount++
	c.handshakeElement = s.handshakes.PushBack(c)
	return nil
}

// admitConnection charges c to the tenant of its export, after which no new connection replaces it.
func (s *Server) admitConnection(c *connection, info ExportInfo) error {
	budget, err := s.budget.openAccount(info)
	return s.finishAdmission(c, budget, err)
}

// finishAdmission takes the results of openAccount.
func (s *Server) finishAdmission(c *connection, budget *connectionBudget, err error) error {
	c.budget = budget
	if err != nil {
		s.logWarning("NBD connection refused", c.socket.RemoteAddr(), err)
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.handshakes.Remove(c.handshakeElement)
	return nil
}

func (s *Server) removeConnection(c *connection) {
	if c.budget != nil {
		c.budget.closeAccount()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connectionCount--
	s.removeSession(c)
	s.handshakes.Remove(c.handshakeElement)
}
