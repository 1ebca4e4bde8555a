package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/socketio"
)

const (
	// crossRegionTenant has the share of the loop for all traffic between regions.
	crossRegionTenant = "(cross-region)"
	// maxQueuedBytes bounds the unsent messages of one session.
	maxQueuedBytes = 512 << 20
	// messageOverheadBytes is added to a message's size, so that the limits also bound empty messages.
	messageOverheadBytes = 128

	// backlogDelay is how long the send queue must stay non-empty to count as a backlog.
	backlogDelay       = 10 * time.Millisecond
	stripeGrowthFactor = 4
	stripeRetryDelay   = time.Second
	// Between regions, the queue gets one more stripe for each bytesPerStripe of its size or timePerStripe of its age.
	bytesPerStripe = 1 << 20
	timePerStripe  = 50 * time.Millisecond
	// rateAverageTime is the time constant of Session.sendRate.
	rateAverageTime = 500 * time.Millisecond
	// maxUnsentBytes keeps chunks out of a stripe that is backed up, where the kernel would queue megabytes.
	maxUnsentBytes = crossRegionChunkBytes
)

// Session is an ordered, bidirectional stream of messages. Its methods never block, on any goroutine.
type Session struct {
	transport   *Transport
	parameters  hello
	peerAddress string
	destination *Destination // Nil if the peer opened the session.
	traffic     *trafficCounters
	ctx         context.Context
	cancel      context.CancelCauseFunc
	goroutines  sync.WaitGroup
	receiver    receiver

	peerCertificateName string
	// lastReceiveOffset is the time from startTime to the last chunk's header.
	startTime         time.Time
	lastReceiveOffset atomic.Int64

	mutex sync.Mutex
	queue sendQueue
	// queueStartTime is when the queue last became non-empty.
	queueStartTime time.Time
	writers        []*stripeWriter
	// stripeCount includes the stripes whose handshake is in progress.
	stripeCount int
	// sendRate is a moving average in bytes per second, as of sendRateTime.
	sendRate     float64
	sendRateTime time.Time
	limiter      stripeLimiter
	resendState
}

func newSession(transport *Transport, parameters hello, peerAddress string) *Session {
	session := &Session{transport: transport, parameters: parameters, peerAddress: peerAddress, stripeCount: 1}
	session.ctx, session.cancel = context.WithCancelCause(transport.ctx)
	session.acknowledgementDelay, session.minAcknowledgementDelay = initialAcknowledgementDelay, initialAcknowledgementDelay
	session.startTime = time.Now()
	session.traffic = &transport.sameRegionTraffic
	if parameters.isCrossRegion {
		session.traffic = &transport.crossRegionTraffic
	}
	session.receiver.initializeReceiver(parameters)
	return session
}

// GetPeerAddress returns the address of the other side, for logs.
func (s *Session) GetPeerAddress() string { return s.peerAddress }

// GetPeerCertificateName returns the ROLE:NAME of the peer that opened the session with TLS, and otherwise "".
func (s *Session) GetPeerCertificateName() string { return s.peerCertificateName }

// SendMessage is SendVector for memory that is not pooled. The caller must not modify the bytes afterwards.
func (s *Session) SendMessage(buffers [][]byte) {
	vector := pool.AllocateVector()
	for _, data := range buffers {
		vector.AppendSlice(data, nil)
	}
	s.SendVector(vector)
}

// SendVector queues the concatenation of vector's slices as one message, and takes over the caller's
// reference. A message above MaxMessageBytes or a full queue closes the session, and a closed
// session discards the message.
func (s *Session) SendVector(vector *pool.Vector) {
	messageBytes := 0
	for _, buffer := range vector.Slices {
		messageBytes += len(buffer)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.ctx.Err() != nil:
	case messageBytes > MaxMessageBytes:
		s.cancel(fmt.Errorf("send: messageBytes=%d exceeds %d", messageBytes, MaxMessageBytes))
	case s.queue.queuedBytes+messageBytes > maxQueuedBytes:
		s.cancel(fmt.Errorf("send: queuedBytes=%d messageBytes=%d: %w", s.queue.queuedBytes, messageBytes, ErrQueueFull))
	case s.queue.isEmpty():
		s.queueStartTime = time.Now()
		s.queue.pushMessage(vector, messageBytes)
		s.wakeWriter()
	default: // A writer is already awake, and wakes the next if it leaves chunks in the queue.
		s.queue.pushMessage(vector, messageBytes)
		if s.parameters.isCrossRegion {
			s.wakeWriter() // The queue may now be large or old enough for another stripe.
		}
		if s.needsMoreStripes() {
			s.openStripes()
		}
	}
}

// AddStripe opens one more stripe of a session that this node opened, unless it has none yet or all that it may.
// Only the caller can know that the other side's chunks are late, and that side cannot open one.
func (s *Session) AddStripe() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.growStripes(s.stripeCount + 1)
}

// Close ends the session, and discards the messages that are not yet sent.
func (s *Session) Close() { s.cancel(ErrClosed) }

// runSession calls serveFirstStripe, which returns only when the session is closed, and then reports the close.
func (s *Session) runSession(serveFirstStripe func()) {
	s.transport.sessionCount.Add(1)
	context.AfterFunc(s.ctx, s.receiver.closeReceiver)
	serveFirstStripe()
	// Goroutines are added under the mutex while ctx is not done, so none is added after this.
	s.mutex.Lock()
	s.queue, s.lateChunks = sendQueue{}, nil
	s.mutex.Unlock()
	s.goroutines.Wait()
	s.transport.sessionCount.Add(-1)
	s.receiver.handler.HandleClose(context.Cause(s.ctx))
}

// hasBacklog reports whether the queue could use more than stripeCount stripes. It requires the mutex.
func (s *Session) hasBacklog(stripeCount int) bool {
	return !s.queue.isEmpty() && time.Since(s.queueStartTime) >= backlogDelay && s.countRequiredStripes() > stripeCount
}

// needsMoreStripes requires the mutex.
func (s *Session) needsMoreStripes() bool {
	return len(s.writers) < s.getStripeLimit() && s.hasBacklog(len(s.writers))
}

// countRequiredStripes returns how many stripes the queue could use. It requires the mutex.
func (s *Session) countRequiredStripes() int {
	if !s.parameters.isCrossRegion {
		return MaxStripeCount + 1
	}
	// Without the rate's term, a fast session would need a standing queue to keep its stripes in use.
	queueStripeCount := max(s.queue.queuedBytes/bytesPerStripe, int(time.Since(s.queueStartTime)/timePerStripe))
	return 1 + max(queueStripeCount, int(s.sendRate/bytesPerSecondPerStripe))
}

// getStripeLimit returns how many stripes the session's rate justifies. It requires the mutex.
func (s *Session) getStripeLimit() int {
	if !s.parameters.isCrossRegion {
		return s.parameters.maxStripeCount
	}
	return min(s.limiter.getLimit(s.sendRate), s.parameters.maxStripeCount)
}

// listUsableStripes returns the stripes that may take chunks now. They are few, since a stripe with little traffic
// repairs a loss by a timeout instead of in one round trip. A late stripe is usable only if all are late.
// It requires the mutex.
func (s *Session) listUsableStripes() []*stripeWriter {
	return s.writers[:min(s.countRequiredStripes(), s.getStripeLimit(), cmp.Or(s.countTimelyStripes(), len(s.writers)))]
}

// hasChunks reports whether a usable stripe would find a chunk to send. It requires the mutex.
func (s *Session) hasChunks() bool {
	return !s.queue.isEmpty() || s.canResendChunk() && s.countTimelyStripes() > 0
}

// measureSendRate requires the mutex.
func (s *Session) measureSendRate(byteCount int) {
	now := time.Now()
	s.sendRate = s.sendRate*math.Exp(-now.Sub(s.sendRateTime).Seconds()/rateAverageTime.Seconds()) + float64(byteCount)/rateAverageTime.Seconds()
	s.sendRateTime = now
	stripeLimit := s.getStripeLimit()
	s.limiter.updateLimit(s.sendRate, stripeLimit < s.parameters.maxStripeCount && s.hasBacklog(stripeLimit), now)
}

// wakeWriter wakes the usable idle writer that has waited longest, so that no stripe builds a queue
// while another is empty. Light traffic has one usable stripe. It requires the mutex.
func (s *Session) wakeWriter() {
	var next *stripeWriter
	for _, writer := range s.listUsableStripes() {
		if writer.isIdle && (next == nil || writer.lastBatchTime.Before(next.lastBatchTime)) {
			next = writer
		}
	}
	if next != nil {
		next.isIdle = false
		next.handler.SendWakeup()
	}
}

// openStripes multiplies the stripes of a session that this node opened, unless a handshake is in progress.
// It requires the mutex.
func (s *Session) openStripes() {
	if s.stripeCount == len(s.writers) {
		s.growStripes(s.stripeCount * stripeGrowthFactor)
	}
}

// growStripes requires the mutex.
func (s *Session) growStripes(stripeCount int) {
	if s.destination == nil || len(s.writers) == 0 || s.ctx.Err() != nil {
		return
	}
	for range min(stripeCount, s.parameters.maxStripeCount) - s.stripeCount {
		s.stripeCount++
		s.goroutines.Go(s.joinStripe)
	}
}

// joinStripe leaves the session open if the handshake fails, since this side has sent no chunk on the stripe.
// A refusal means that the peer no longer has the session.
func (s *Session) joinStripe() {
	connection, err := s.dialStripe(true)
	if err == nil {
		s.serveStripe(connection)
		return
	}
	if errors.Is(err, errStripeRefused) {
		s.cancel(err)
	}
	select {
	case <-s.ctx.Done():
	case <-time.After(stripeRetryDelay):
		s.transport.options.Logger.Warn("opening a further stripe failed", "error", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stripeCount--
}

func (s *Session) reserveAcceptedStripe() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := context.Cause(s.ctx); err != nil {
		return fmt.Errorf("join session: %w", err)
	}
	if s.stripeCount == s.parameters.maxStripeCount {
		return fmt.Errorf("join session: stripeCount=%d maxStripeCount=%d", s.stripeCount, s.parameters.maxStripeCount)
	}
	s.stripeCount++
	s.goroutines.Add(1)
	return nil
}

func (s *Session) dialStripe(isJoin bool) (net.Conn, error) {
	connection, err := s.transport.options.Dial(s.ctx, s.destination.Server, s.destination.Region, s.destination.Address)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(s.ctx, func() { network.AbortConnection(connection) })()
	parameters := s.parameters
	parameters.isJoin = isJoin
	_ = connection.SetDeadline(time.Now().Add(handshakeTimeout))
	if _, err = connection.Write(encodeHello(parameters)); err == nil {
		err = readReply(connection)
	}
	if err != nil {
		network.AbortConnection(connection)
		return nil, fmt.Errorf("handshake with %s: %w", s.peerAddress, err)
	}
	return connection, nil
}

// serveStripe carries chunks until the session is closed. An error of the stripe closes the session.
func (s *Session) serveStripe(connection net.Conn) {
	s.transport.stripeCount.Add(1)
	defer s.transport.stripeCount.Add(-1)
	context.AfterFunc(s.ctx, func() { network.AbortConnection(connection) })
	_ = connection.SetDeadline(time.Time{})
	readHandler, writeHandler := socketio.GetHandlers(connection)
	if s.parameters.isCrossRegion {
		readHandler.Tenant.Store(new(crossRegionTenant))
		writeHandler.Tenant.Store(new(crossRegionTenant))
		network.TuneForPacketLoss(connection)
		_ = network.LimitUnsentBytes(connection, maxUnsentBytes) // Fails only on a closed socket.
	}
	writer := &stripeWriter{session: s, connection: connection, handler: writeHandler}
	s.mutex.Lock()
	if s.ctx.Err() == nil {
		s.writers = slices.Insert(s.writers, s.getJoinIndex(), writer)
		s.goroutines.Go(func() {
			defer context.AfterFunc(s.ctx, writeHandler.SendWakeup)()
			err := writeHandler.RunSteps(writer.writeChunks)
			s.cancel(fmt.Errorf("send to %s: %w", s.peerAddress, err))
		})
	}
	s.mutex.Unlock()
	err := s.receiver.readChunks(connection, readHandler, s.observeHeader)
	s.cancel(fmt.Errorf("receive from %s: %w", s.peerAddress, err))
}

func (s *Session) observeHeader(header chunkHeader) {
	s.lastReceiveOffset.Store(int64(time.Since(s.startTime)))
	s.traffic.receivedBytes.Add(uint64(headerBytes + header.payloadBytes))
	if header.flags&chunkFlagBacklog != 0 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.openStripes()
	}
}
