package nbd

import (
	"fmt"
	"slices"
)

// maxProbeCount is the length of the prefix that all replies to modifications share: the magic number
// and the three high bytes of the error.
const maxProbeCount = 7

// arrangeProbes orders s.requests so that probes are followed by the rest of a modification's reply.
// Other replies are deferred until then.
func (s *replySender) arrangeProbes(isStopping bool) {
	s.requests = slices.DeleteFunc(s.requests, func(request *serverRequest) bool { return !s.admitReply(request) })
	if len(s.deferred) == 0 {
		return
	}
	if s.connection.probeCount.Load() > 0 {
		if !isStopping {
			return
		}
		s.connection.abortConnection() // Sending the deferred replies now only releases them.
	}
	s.requests, s.deferred = append(s.requests, s.deferred...), nil
}

// admitReply returns false if request is deferred, or is a probe that is not sent.
func (s *replySender) admitReply(request *serverRequest) bool {
	c := s.connection
	switch probeCount := uint8(c.probeCount.Load()); {
	case request.precedesAdmission: // The connection has no other request, so probeCount is 0.
		if request.header.command.IsModification() {
			c.probeCount.Store(1)
		}
	case request.replyPart == replyProbe:
		if probeCount == maxProbeCount {
			c.logFailure("NBD connection closed", fmt.Errorf(
				"no write of %q was answered during %d checks that its client is open", c.exportName, maxProbeCount))
			c.abortConnection()
		}
		if probeCount == maxProbeCount || c.unansweredWriteCount.Load() == 0 {
			request.releaseRequest()
			return false
		}
		request.probeIndex = probeCount
		c.probeCount.Add(1)
	case request.header.command.IsModification():
		c.unansweredWriteCount.Add(-1)
		if probeCount > 0 {
			request.replyPart, request.probeIndex = replyAfterProbe, probeCount-1
			c.probeCount.Store(0)
		}
	case probeCount > 0:
		s.deferred = append(s.deferred, request)
		return false
	}
	return true
}
