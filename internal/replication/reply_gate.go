package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/store"
)

// After the owner's crash, the mirror's offer delays the records that were reported as held, and
// stops before a large record. So one rule precedes each early reply:
//
//	The owner answers an unconfirmed write only if the mirror would offer it at once.
//
// Otherwise the owner reserves the write's budget, sends a new report (held_replies.go), and answers
// once the mirror has echoed that report.

// replyGate is what an owner knows of the mirror's last report. A limit of 0 is none.
type replyGate struct {
	// sentFirstHeld is the last value of reportHeldReplies since the stream's start.
	sentFirstHeld store.Sequence
	// sentChangeCount is admissionChangeCount at that report.
	sentChangeCount uint64
	// limit is the first sequence that the mirror may not offer at once.
	limit store.Sequence
	// While echoLink is not nil, a report on that session awaits its echo, after which nextLimit applies.
	echoLink  *link
	nextLimit store.Sequence
	// reportTime is 0 until that report is sent.
	reportTime time.Duration
}

// lowerLimit notes that the mirror may withhold the records from sequence on. It ignores 0.
func (g *replyGate) lowerLimit(sequence store.Sequence) {
	for _, limit := range [...]*store.Sequence{&g.limit, &g.nextLimit} {
		if sequence != 0 && (*limit == 0 || sequence < *limit) {
			*limit = sequence
		}
	}
}

// needsEcho reports whether the echo of a report of firstHeld would raise the limit.
func (g *replyGate) needsEcho(firstHeld store.Sequence) bool {
	return g.echoLink == nil && g.limit != 0 && (firstHeld == 0 || firstHeld > g.limit)
}

// mustAwaitEcho reports whether the reply to sequence waits for the mirror's echo of a report, or for the commit of a higher limit.
func (o *owner) mustAwaitEcho(sequence store.Sequence) bool {
	isWithheldByMirror := o.mirror != nil && o.mirror.gate.limit != 0 && sequence >= o.mirror.gate.limit
	return sequence > o.confirmed && (isWithheldByMirror || o.replyLimit.coversSequence(sequence))
}

// getExposedEnd returns the last sequence that counts in the budget.
func (o *owner) getExposedEnd() store.Sequence { return max(o.acknowledged, o.reserved) }

// reserveBudget follows mustAwaitEcho for the next write, which fits in the budget. It also reserves the later ones through end.
func (o *owner) reserveBudget(end store.Sequence, now time.Duration) {
	o.reserved = max(o.reserved, o.acknowledged+1)
	o.updateExposure()
	for o.reserved < end && !o.getEntry(o.reserved+1).needsConfirmation {
		if !o.isWithinLossWindow(o.reserved+1, now) {
			o.lastThrottleTime = now
			return
		}
		o.noteAdmission(o.reserved+1, now)
		o.reserved++
		o.updateExposure()
	}
}

// noteLargeReply follows the acknowledgement of a large record, of whose confirmation the mirror may not know.
func (o *owner) noteLargeReply(sequence store.Sequence) {
	if o.mirror != nil {
		o.mirror.gate.lowerLimit(sequence + 1)
	}
}

// applyEcho notes that the peer has received each report that its lease session has sent through reportTime.
// A report on an earlier session may be lost, so its owner repeats it.
func (p *peer) applyEcho(reportTime time.Duration) {
	p.echoStreams = slices.DeleteFunc(p.echoStreams, func(s *stream) bool {
		gate := &s.gate
		if gate.echoLink == p.leaseLink {
			if gate.reportTime == 0 || gate.reportTime > reportTime {
				return false
			}
			gate.limit = gate.nextLimit
		}
		gate.echoLink = nil
		if !s.isClosed {
			s.owner.scheduleAcknowledge()
		}
		return true
	})
}
