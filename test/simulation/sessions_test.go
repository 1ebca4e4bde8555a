package simulation

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/node/exports"
	"github.com/epochvol/epochvol/internal/wire"
)

// clientSession resends its unanswered writes to the present owner, as client.Device does.
type clientSession struct {
	group  *groupModel
	volume *wire.VolumeRecord
	// client is that of connection, the newest one.
	client     exports.Client
	connection *connection
	lastNumber uint64
	// unanswered holds the last attempt of each write without a reply, in order.
	unanswered []*operation
	// isLosingReplies lasts until the next connection.
	isLosingReplies bool
	// host is nil unless the session is that of openHostSession.
	host *hostModel
}

func (s *simulation) openSession(g *groupModel, volume *wire.VolumeRecord) *clientSession {
	return s.openAttachedSession(g, volume, s.chooseAttachmentID(volume))
}

func (s *simulation) openAttachedSession(g *groupModel, volume *wire.VolumeRecord, attachmentID uint64) *clientSession {
	s.clients.lastSessionID++
	session := &clientSession{group: g, volume: volume}
	session.client.SessionID, session.client.AttachmentID = s.clients.lastSessionID, attachmentID
	session.client.CanAnswerFlushes = !isOfEarlierRelease(attachmentID)
	s.reconnectSession(session)
	return session
}

// reconnectSession abandons the previous connection without telling its node.
func (s *simulation) reconnectSession(session *clientSession) {
	session.client.ConnectionNumber++
	session.client.MinResentSequence = uint64(min(len(session.unanswered), 1))
	session.isLosingReplies = false
	session.host.dropPermission()
	g, volume := session.group, session.volume
	c := s.openExportAs(session.client, s.findNode(g.record.Owner.Node), g, volume, volume.GetExportName(), func(c *connection) {
		if c != session.connection {
			c.closeConnection()
			return
		}
		s.watchPermission(session.host, c)
		c.instance.observeAppends()
		for index, previous := range session.unanswered {
			session.unanswered[index] = s.resendWrite(c, previous)
		}
	})
	c.session, session.connection = session, c
}

// resendWrite requires that c's node has closed the session's earlier connections.
func (s *simulation) resendWrite(c *connection, previous *operation) *operation {
	o := &operation{connection: c, id: previous.id, request: previous.request}
	o.request.Epoch, o.request.Sequence = 0, 0
	o.sequence = uint64(1 + slices.IndexFunc(c.epoch.log, func(entry *logEntry) bool {
		return entry.operation != nil && entry.operation.id == o.id
	}))
	o.isDuplicate = o.sequence != 0
	s.writeTrace("%s is resent to %s, whose log has it at sequence %d", o, c.instance.name, o.sequence)
	o.submitOperation()
	return o
}

// addWrite accepts a nil session.
func (session *clientSession) addWrite(o *operation) {
	if session != nil && o.isWrite() {
		session.lastNumber++
		session.unanswered = append(session.unanswered, o)
		o.request.WriteNumber = session.lastNumber
		o.request.OldestUnanswered = session.unanswered[0].request.WriteNumber
	}
}

// receiveReply accepts a nil session.
func (session *clientSession) receiveReply(o *operation) {
	if session != nil && o.connection == session.connection && !session.isLosingReplies {
		session.unanswered = slices.DeleteFunc(session.unanswered, func(other *operation) bool { return other == o })
	}
}

// checkDuplicateAcknowledgement checks the reply to a resent write that the log already had.
func (i *instance) checkDuplicateAcknowledgement(o *operation) {
	s, e := i.simulation, o.connection.epoch
	entry := e.log[o.sequence-1]
	switch {
	case o.sequence > e.acknowledged:
		s.countPath("resent write waited for its first attempt")
		entry.operation = o
		i.checkAcknowledgement(o)
		return
	case entry.epoch == e.number:
		s.countPath("resent write had lost its reply")
	case entry.operation.connection.instance.node == i.node:
		s.countPath("resent write inherited by the same node")
	default:
		s.countPath("resent write inherited by another node")
	}
	if o.request.Epoch != entry.epoch || o.request.Sequence != o.sequence {
		s.reportFailure("resent %s was acknowledged with epoch %d and sequence %d, expected %d and %d",
			o, o.request.Epoch, o.request.Sequence, entry.epoch, o.sequence)
	}
	for _, later := range e.log[o.sequence:] {
		other := later.operation
		if other != nil && other.connection == o.connection && other.isAcknowledged && other.id > o.id {
			s.reportFailure("resent %s was acknowledged after the later %s", o, other)
		}
	}
	if o.request.IsFUA && o.isSynchronous() {
		e.promised = max(e.promised, o.sequence)
	}
	if first := entry.operation; !first.isAcknowledged {
		first.isAcknowledged, first.acknowledgeTime = true, s.now
	}
}

// runSessions uses one session after another. Each lasts until its volume's generation ends,
// or an attachment excludes it.
func (s *simulation) runSessions(task *eventloop.Task) {
	var session *clientSession
	for ; !s.clients.isStopped; task.SleepFor(s.chooseDuration(time.Millisecond, 6*s.operationInterval)) {
		if session != nil && !session.hasEnded() && !s.isExcluded(session.connection) {
			s.continueSession(session)
		} else if g := chooseItem(s, s.listLiveGroups()...); g != nil {
			session = s.openSession(g, chooseItem(s, g.record.Volumes...))
		}
	}
}

func (s *simulation) continueSession(session *clientSession) {
	if session.connection.isEnded() {
		s.reconnectSession(session)
	} else {
		s.runSessionStep(session)
	}
}

func (session *clientSession) hasEnded() bool {
	current := session.group.record.FindVolumeByID(session.volume.Id)
	return session.group.isDeleted || current.GetGeneration() != session.volume.Generation
}

func (s *simulation) runSessionStep(session *clientSession) {
	c := session.connection
	for range chooseItem(s, 1, 2, 4) {
		if c.isUsable() && max(c.pendingCount, len(session.unanswered)) < maxPendingCount {
			s.submitRandomRequest(c)
		}
	}
	if s.hasChance(15) {
		session.isLosingReplies = true
	} else if s.hasChance(15) {
		s.reconnectSession(session)
	}
}
