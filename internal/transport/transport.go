// Package transport carries ordered messages between nodes, in sessions that are striped over several TCP
// connections because one connection cannot fill a link between regions. format.go specifies the wire format.
//
// A session behaves like one TCP connection: each side receives a prefix of what the other sent, and the
// failure of any stripe closes the session permanently. A stripe that only stalls is bypassed (resend.go).
package transport

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/security"
)

const (
	handshakeTimeout       = 5 * time.Second
	maxHandshakesPerClient = 1024
	acceptRetryDelay       = 50 * time.Millisecond
)

var (
	// ErrClosed is the cause of a session that Session.Close or Transport.Close ended.
	ErrClosed = errors.New("session closed locally")
	// ErrQueueFull is the cause of a session whose unsent messages exceeded the limit.
	ErrQueueFull = errors.New("send queue is full")
)

// Handler receives the events of one session. Only HandleCompression overlaps other calls.
type Handler interface {
	// HandleMessage takes over the reference to message. It runs on the reactor, and pauses the
	// reception by returning socketio.BlockingWork, which must finish the handling.
	// Any other error closes the session. savedBytes is what compression removed from message.
	HandleMessage(message *pool.Buffer, savedBytes int) error
	// HandleCompression reports that compression has removed savedBytes from one chunk of the sent
	// message whose plan has tag. It precedes the chunk's transmission, and must not block.
	HandleCompression(tag uint64, savedBytes int)
	// HandleClose is the last call, and is made exactly once, also after Session.Close.
	HandleClose(cause error)
}

// Options configures a Transport.
type Options struct {
	// Dial is network.Network.Dial.
	Dial func(ctx context.Context, server security.Identity, region, address string) (net.Conn, error)
	// Accept returns the handler of a session that a peer opened. It must not block.
	Accept func(*Session) Handler
	// IsAccepting may block. While it returns false, handshakes are refused, so a peer sends no message.
	IsAccepting func() bool
	Region      string
	Logger      *slog.Logger
}

// Destination describes a session to open.
type Destination struct {
	// Server is the node whose certificate every stripe requires.
	Server          security.Identity
	Region, Address string
	// MaxStripeCount is between 1 and the constant MaxStripeCount. A session starts with one stripe,
	// and opens more only while one of its sides has a backlog.
	MaxStripeCount int
}

// Statistics holds a Transport's counters. Bytes include chunk headers, after compression and before TLS.
type Statistics struct {
	CrossRegionSentBytes, CrossRegionReceivedBytes uint64
	SameRegionSentBytes, SameRegionReceivedBytes   uint64
	CompressionSavedBytes, ResentBytes             uint64
	SessionCount, StripeCount                      int
}

type trafficCounters struct{ sentBytes, receivedBytes atomic.Uint64 }

// Transport holds one node's sessions.
type Transport struct {
	options Options
	ctx     context.Context
	cancel  context.CancelCauseFunc

	crossRegionTraffic, sameRegionTraffic trafficCounters
	compressionSavedBytes, resentBytes    atomic.Uint64
	sessionCount, stripeCount             atomic.Int64

	mutex            sync.Mutex
	acceptedSessions map[sessionID]*Session
}

// NewTransport returns a transport without sessions.
func NewTransport(options Options) *Transport {
	ctx, cancel := context.WithCancelCause(context.Background())
	return &Transport{options: options, ctx: ctx, cancel: cancel, acceptedSessions: make(map[sessionID]*Session)}
}

// Close closes every session, including later ones, and ends ServeConnections. It does not wait.
func (t *Transport) Close() { t.cancel(ErrClosed) }

// GetStatistics returns the current counters.
func (t *Transport) GetStatistics() Statistics {
	return Statistics{
		CrossRegionSentBytes:     t.crossRegionTraffic.sentBytes.Load(),
		CrossRegionReceivedBytes: t.crossRegionTraffic.receivedBytes.Load(),
		SameRegionSentBytes:      t.sameRegionTraffic.sentBytes.Load(),
		SameRegionReceivedBytes:  t.sameRegionTraffic.receivedBytes.Load(),
		CompressionSavedBytes:    t.compressionSavedBytes.Load(),
		ResentBytes:              t.resentBytes.Load(),
		SessionCount:             int(t.sessionCount.Load()),
		StripeCount:              int(t.stripeCount.Load()),
	}
}

// OpenSession returns at once, and connects in the background. It never calls handler itself.
func (t *Transport) OpenSession(destination Destination, handler Handler) *Session {
	if destination.MaxStripeCount < 1 || destination.MaxStripeCount > MaxStripeCount {
		panic(fmt.Sprintf("MaxStripeCount=%d is outside [1, %d]", destination.MaxStripeCount, MaxStripeCount))
	}
	parameters := hello{isCrossRegion: destination.Region != t.options.Region, maxStripeCount: destination.MaxStripeCount}
	_, _ = rand.Read(parameters.sessionID[:]) // It never fails.
	session := newSession(t, parameters, destination.Address)
	session.destination = &destination
	session.receiver.handler = handler
	go session.runSession(func() {
		connection, err := session.dialStripe(false)
		if err != nil {
			session.cancel(err)
			return
		}
		session.serveStripe(connection)
	})
	return session
}

// ServeConnections accepts sessions from a listener of package network until Close, which closes the listener.
func (t *Transport) ServeConnections(listener net.Listener) error {
	defer context.AfterFunc(t.ctx, func() { _ = listener.Close() })()
	limiter := network.NewClientLimiter(maxHandshakesPerClient)
	for {
		connection, err := listener.Accept()
		switch {
		case err == nil:
			go t.acceptStripe(connection, limiter)
		case t.ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept peer connection: %w", err)
		default: // For example EMFILE.
			t.options.Logger.Warn("accepting a peer connection failed", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (t *Transport) acceptStripe(connection net.Conn, limiter *network.ClientLimiter) {
	defer network.AbortConnection(connection)
	if !limiter.AddConnection(connection) {
		limiter.RemoveConnection(connection)
		return
	}
	_ = connection.SetDeadline(time.Now().Add(handshakeTimeout))
	parameters, err := readHello(connection)
	limiter.RemoveConnection(connection)
	if err == nil && !t.options.IsAccepting() {
		_, _ = connection.Write(encodeReply(statusRefused))
		return
	}
	var session *Session
	if err == nil {
		session, err = t.reserveStripe(parameters, connection)
	}
	if err != nil {
		t.options.Logger.Warn("refused a peer connection", "address", connection.RemoteAddr().String(), "error", err)
		_, _ = connection.Write(encodeReply(statusRefused))
		return
	}
	serve := func() {
		if _, err := connection.Write(encodeReply(statusAccepted)); err != nil {
			session.cancel(fmt.Errorf("reply to hello: %w", err))
			return
		}
		session.serveStripe(connection)
	}
	if parameters.isJoin {
		defer session.goroutines.Done()
		serve()
		return
	}
	session.runSession(serve)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.acceptedSessions, parameters.sessionID)
}

// reserveStripe creates the session of a first stripe, or counts a further stripe in session.goroutines.
func (t *Transport) reserveStripe(parameters hello, connection net.Conn) (*Session, error) {
	certificateName := network.GetPeerCertificateName(connection)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	session, exists := t.acceptedSessions[parameters.sessionID]
	if exists != parameters.isJoin {
		return nil, fmt.Errorf("isJoin=%t, but sessionExists=%t", parameters.isJoin, exists)
	}
	if exists && certificateName != session.peerCertificateName {
		return nil, fmt.Errorf("certificateName=%q cannot join a session of %q", certificateName, session.peerCertificateName)
	}
	if exists {
		return session, session.reserveAcceptedStripe()
	}
	session = newSession(t, parameters, connection.RemoteAddr().String())
	session.peerCertificateName = certificateName
	session.receiver.handler = t.options.Accept(session)
	t.acceptedSessions[parameters.sessionID] = session
	return session, nil
}
