package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// The engine chooses what is compressed, and the transport compresses it outside the engine's
// steps. flow/compression.go has the effect on the budget.

// framesFormatVersion is the first format of the cluster in which every node decodes pool.EncodingFrames.
const framesFormatVersion = 5

// peerCompression is the state of one peer.
type peerCompression struct {
	// lacksFrames is the inverse of the peer's last LeaseGrant.sends_frames.
	lacksFrames bool
	// waitingOwners have a write that may fit in the link's budget after its next report of saved bytes.
	waitingOwners []*owner
}

// sendsFrames reports whether the node sends every tail and repair in pool.EncodingFrames.
func (e *Engine) sendsFrames() bool {
	return e.options.Compression != config.CompressionOff && e.identity.FormatVersion >= framesFormatVersion
}

// updateCompressionCredit runs at each tick. A write may count with its compressed size only if the
// mirror would send it as compactly after this node's loss.
func (e *Engine) updateCompressionCredit() {
	isMirrorWithoutFrames := func(p *peer) bool {
		return p.compression.lacksFrames && p.streamCount > 0 && !p.isRemote()
	}
	isCredited := e.sendsFrames() && !slices.ContainsFunc(e.peerList, isMirrorWithoutFrames)
	e.admission.flow.SetCompressionCredited(isCredited)
}

// planCompression completes the plan of message, which is the encoding of header and its payload.
func (l *link) planCompression(header *wire.PeerMessage, message *pool.Vector) {
	plan := &message.Compression
	switch logBatch := header.GetLogBatch(); {
	case !l.peer.isRemote():
	case logBatch != nil && l.peer.sender.shouldCompress():
		plan.Encoding, plan.Tag = l.peer.engine.selectEncoding(), logBatch.SentBytes
	case header.GetSourceReply() != nil:
		// A reply holds one group's data, and a piece of a large record is part of its header.
		plan.Encoding, plan.Sections = l.peer.engine.selectEncoding(), plan.Sections[:0]
		for _, data := range message.Slices {
			plan.AppendSection(0, len(data))
		}
	}
}

func (e *Engine) selectEncoding() pool.Encoding {
	switch {
	case e.sendsFrames():
		return pool.EncodingFrames
	case e.options.Compression == config.CompressionOff:
		return pool.EncodingNone
	}
	return pool.EncodingS2
}

// shouldCompress applies to the log. Without credit, compression lowers the measured rate and the
// budget with it, which only a link that lacks bandwidth repays.
func (s *sender) shouldCompress() bool {
	e := s.peer.engine
	return e.admission.flow.IsCompressionCredited() || e.options.Compression == config.CompressionAlways ||
		s.flow.IsCongested(e.getTime())
}

// awaitCompression follows the refusal of sequence by isWithinLossWindow. A link on which compression may
// make room for it sends its backlog without the usual interval, and HandleCompression then resumes the owner.
func (o *owner) awaitCompression(sequence store.Sequence, now time.Duration) {
	for _, s := range [...]*stream{o.standby, o.witness} {
		if s == nil || !s.isFlowing() || sequence <= s.end {
			continue
		}
		sender, waiting := &s.peer.sender, &s.peer.compression.waitingOwners
		if sender.flow.IsAwaitingCompression(s.describeWrite(sequence, now), now) && !slices.Contains(*waiting, o) {
			*waiting = append(*waiting, o)
			sender.isUrgent = sender.isUrgent || sender.ready.GetItemCount() > 0
			sender.scheduleSend()
		}
	}
}

// HandleCompression reports that compression has removed savedBytes from the message of session
// whose plan has tag. Each chunk of a message has its own report.
func (e *Engine) HandleCompression(session Session, tag uint64, savedBytes int) {
	l := e.sessions[session]
	if l == nil || l != l.peer.sender.link {
		return
	}
	sender := &l.peer.sender
	sender.flow.RecordSavedBytes(tag, uint64(savedBytes))
	l.peer.compression.resumeOwners()
	e.resumeWaitingWrites()
	if sender.ready.GetItemCount() > 0 {
		sender.scheduleSend()
	}
}

// resumeOwners also runs at each tick, so that the list keeps no owner of an ended epoch.
func (c *peerCompression) resumeOwners() {
	for _, o := range c.waitingOwners {
		if !o.isFenced {
			o.scheduleAcknowledge()
		}
	}
	c.waitingOwners = slices.Delete(c.waitingOwners, 0, len(c.waitingOwners))
}
