package node

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/semaphore"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/security"
	"github.com/epochvol/epochvol/internal/socketio"
	"github.com/epochvol/epochvol/internal/transport"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	// decodedMessageOverheadBytes is added to a message's size, so that maxPostedBytes also bounds small messages.
	decodedMessageOverheadBytes = 1024
	// maxPostedBytes bounds one session's messages in the loop's queue. At the bound, the session stops reading.
	maxPostedBytes = transport.MaxMessageBytes + decodedMessageOverheadBytes
)

// maxStripeCounts holds the limits of each lane. journal/transport.md has the measurements.
var maxStripeCounts = map[replication.Lane]struct{ sameRegion, crossRegion int }{
	replication.LaneLease: {1, 1},
	replication.LaneLog:   {2, 32},
	replication.LaneBulk:  {2, 16},
}

// peerSession is a replication.Session, and the transport.Handler that passes its events to the loop.
type peerSession struct {
	*transport.Session
	instance    *instance
	peerAddress string
	// certificateName is that of a peer that opened the session with TLS.
	certificateName string
	postedBytes     *semaphore.Weighted
}

func (i *instance) newPeerSession(peerAddress string) *peerSession {
	return &peerSession{instance: i, peerAddress: peerAddress, postedBytes: semaphore.NewWeighted(maxPostedBytes)}
}

// OpenSession implements replication.Network.
func (i *instance) OpenSession(peer *wire.NodeRecord, lane replication.Lane) replication.Session {
	destination := transport.Destination{
		Server: security.GetNodeIdentity(peer.GetName()), Region: peer.GetRegion(),
		Address: peer.GetPeerAddress(), MaxStripeCount: maxStripeCounts[lane].crossRegion,
	}
	if destination.Region == i.settings.Region {
		destination.MaxStripeCount = maxStripeCounts[lane].sameRegion
	}
	session := i.newPeerSession(destination.Address)
	session.Session = i.transport.OpenSession(destination, session)
	return session
}

// isAcceptingSessions returns false until the engine is ready or has tails to offer.
// The engine would close each session only after the peer's first messages,
// which include a padded lease request, and a peer retries at every tick.
func (i *instance) isAcceptingSessions() bool {
	if !i.wasEngineReady.Load() {
		ctx, cancel := context.WithTimeout(i.ctx, probeTimeout)
		defer cancel()
		isAccepting, _ := callEngine(ctx, i, func(reply func(bool)) {
			i.wasEngineReady.Store(i.engine.IsReady())
			reply(i.engine.IsReady() || i.engine.HasUnregisteredTails())
		})
		return isAccepting
	}
	return true
}

func (i *instance) acceptSession(accepted *transport.Session) transport.Handler {
	session := i.newPeerSession(accepted.GetPeerAddress())
	session.Session, session.certificateName = accepted, accepted.GetPeerCertificateName()
	return session
}

// SendMessage implements replication.Session.
func (s *peerSession) SendMessage(vector *pool.Vector) {
	if queue := &s.instance.slowdown.Outbound; queue.IsActive() {
		queue.AddDelivery(func() { s.SendVector(vector) })
		return
	}
	s.SendVector(vector)
}

// postEvent runs callback on the loop, after the session's earlier events.
func (s *peerSession) postEvent(callback func()) {
	if queue := &s.instance.slowdown.Inbound; queue.IsActive() {
		queue.AddDelivery(func() { s.instance.loop.PostCallback(callback) })
		return
	}
	s.instance.loop.PostCallback(callback)
}

// HandleMessage decodes in the socket's step, which a saturated loop runs beside the engine's.
// Verifying checksums is most of a message's cost.
func (s *peerSession) HandleMessage(buffer *pool.Buffer, savedBytes int) error {
	message, err := replication.DecodeMessage(buffer)
	if err == nil {
		err = s.checkClaimedNode(message)
	}
	if err != nil {
		s.instance.Logger.Error("a peer sent an invalid message", "peer_address", s.peerAddress, "error", err)
		return err
	}
	message.SavedBytes = savedBytes
	byteCount := int64(len(buffer.Data) + decodedMessageOverheadBytes)
	if s.postedBytes.TryAcquire(byteCount) {
		s.postMessage(message, byteCount)
		return nil
	}
	return socketio.BlockingWork(func() error {
		if err := s.postedBytes.Acquire(s.instance.ctx, byteCount); err != nil {
			return transport.ErrClosed
		}
		s.postMessage(message, byteCount)
		return nil
	})
}

// postedMessage is a message in the loop's queue.
type postedMessage struct {
	pool.Counter
	session   *peerSession
	message   *replication.Message
	byteCount int64
	// onLoop is deliverMessage, bound once for all uses of the object.
	onLoop func()
}

var postedMessages pool.Pool[postedMessage, *postedMessage]

// ResetObject implements pool.Object.
func (p *postedMessage) ResetObject() { *p = postedMessage{onLoop: p.onLoop} }

func (s *peerSession) postMessage(message *replication.Message, byteCount int64) {
	p := postedMessages.AllocateObject()
	if p.onLoop == nil {
		p.onLoop = p.deliverMessage
	}
	p.session, p.message, p.byteCount = s, message, byteCount
	s.postEvent(p.onLoop)
}

func (p *postedMessage) deliverMessage() {
	p.session.postedBytes.Release(p.byteCount)
	p.session.instance.engine.HandleMessage(p.session, p.message)
	postedMessages.ReleaseObject(p)
}

// checkClaimedNode keeps the certificate of one node, such as a removed one, from acting as another node.
func (s *peerSession) checkClaimedNode(message *replication.Message) error {
	name, isHello := message.GetClaimedNode()
	if claimed := security.GetNodeIdentity(name); isHello && s.certificateName != "" && s.certificateName != claimed.String() {
		return fmt.Errorf("the peer claims to be %s, but its certificate names %s", claimed, s.certificateName)
	}
	return nil
}

// HandleCompression implements transport.Handler.
func (s *peerSession) HandleCompression(tag uint64, savedBytes int) {
	s.instance.loop.PostCallback(func() { s.instance.engine.HandleCompression(s, tag, savedBytes) })
}

func (s *peerSession) HandleClose(cause error) {
	s.postEvent(func() { s.instance.engine.HandleClose(s) })
	if !errors.Is(cause, transport.ErrClosed) {
		s.instance.sessionWarnings.Do(func() { s.instance.Logger.Info("a peer session closed", "peer_address", s.peerAddress, "cause", cause) })
	}
}
