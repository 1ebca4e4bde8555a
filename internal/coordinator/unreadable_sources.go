package coordinator

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/wire"
)

// The controller can seal a replica that the candidate cannot read, as behind a firewall rule. A
// fork that includes such a replica can never be fetched, so a later attempt computes it without.

// unreadableSourceError is the first failure of a candidate to read from a source. Another attempt may omit that source.
type unreadableSourceError struct{ error }

// noteFetchResult returns the error of a recovery whose fetch on n has ended with result and err.
func (n *node) noteFetchResult(result *wire.GroupResult, err error, r *recovery, now time.Duration) error {
	source := result.GetUnreadableNode()
	if source == "" {
		return err
	}
	if n.readFailureTimes == nil {
		n.readFailureTimes = map[string]time.Duration{}
	}
	n.readFailureTimes[source] = now
	if r.neededUnreadableNodes[source] {
		return &blockedError{"recovery waits, because node " + n.record.Name + " cannot " + err.Error()}
	}
	return unreadableSourceError{err}
}

// hasFailedToRead reports whether a fetch of n from source has failed within the last fetchTimeout.
func (n *node) hasFailedToRead(source string, now time.Duration) bool {
	failureTime, hasFailed := n.readFailureTimes[source]
	return hasFailed && now-failureTime < fetchTimeout
}

// acceptsLoss reports whether r may give up writes that only the old owner's region holds.
// The failure of one node never does that without an operator.
func (c *Coordinator) acceptsLoss(r *recovery, now time.Duration) bool {
	isOwnerUp := c.findStore(r.record.Owner).isUp(now)
	return r.isForced || r.cause == causeRegionLoss || r.cause == causePromote && !isOwnerUp
}

// omitUnreadableSources chooses the fork of r again without the replicas that its candidate has
// failed to read. It leaves the choice unchanged unless r may commit the new one.
func (c *Coordinator) omitUnreadableSources(r *recovery) error {
	candidate, now := c.findStore(r.candidate.member), c.getTime()
	reduced := *r
	reduced.replicas, r.neededUnreadableNodes = nil, map[string]bool{}
	isReduced := false
	for _, replica := range r.replicas {
		name := replica.member.Node
		r.neededUnreadableNodes[name] = candidate != nil && candidate.hasFailedToRead(name, now)
		// A source that the candidate hears may only have restarted.
		isUnreadable := r.neededUnreadableNodes[name] && (r.isForced || candidate.getPeerSilence(name) >= contactTimeout)
		isReduced = isReduced || isUnreadable
		reduced.replicas = append(reduced.replicas, new(*replica))
		reduced.replicas[len(reduced.replicas)-1].isUnreadable = isUnreadable
	}
	if !isReduced || r.cause.isPlanned() {
		return nil
	}
	for _, replica := range reduced.replicas {
		replica.SealResult = proto.CloneOf(replica.SealResult) // computeFork can change it.
	}
	err := c.chooseForkAndCandidate(&reduced)
	switch {
	case err != nil && r.isForced:
		return err
	case err == nil && reduced.candidate.member == r.candidate.member && (reduced.choice.isLossless || c.acceptsLoss(r, now)):
		r.replicas, r.choice, r.candidate, r.neededUnreadableNodes = reduced.replicas, reduced.choice, reduced.candidate, nil
	}
	return nil
}
