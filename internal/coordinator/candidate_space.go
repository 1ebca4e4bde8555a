package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
)

// Only a candidate can measure what a fetch adds to its store, and it refuses one that does not fit.
// The coordinator orders the attempts. Even a full standby is first: its fetch may free space, and as the only
// follower of a promoted witness it would take no write.

// spaceRefusals holds, by node name, when a fetch of the group's epoch last failed for lack of space.
type spaceRefusals map[string]time.Duration

// spaceRefusalError is the first refusal of a candidate. The next attempt may have another one.
type spaceRefusalError struct{ error }

// noteSpaceRefusal returns the error of r, whose fetch has failed with err.
func (c *Coordinator) noteSpaceRefusal(r *recovery, err error) error {
	if r.group.spaceRefusals == nil {
		r.group.spaceRefusals = spaceRefusals{}
	}
	isRepeated := c.getRefusalTime(r, r.candidate) > 0
	r.group.spaceRefusals[r.candidate.member.Node] = c.getTime()
	if isRepeated {
		return &blockedError{"recovery waits, because " + err.Error()}
	}
	return spaceRefusalError{err}
}

// getRefusalTime returns 0 unless replica lacks writes, and has refused them within the last fetchTimeout.
func (c *Coordinator) getRefusalTime(r *recovery, replica *sealedReplica) time.Duration {
	if replica.getCompleteEnd() >= r.choice.fork {
		return 0
	}
	refusalTime := r.group.spaceRefusals[replica.member.Node]
	if c.getTime()-refusalTime >= fetchTimeout {
		return 0
	}
	return refusalTime
}

// hasSpaceToFetch reports whether nothing suggests that replica lacks space as the candidate of r.
func (c *Coordinator) hasSpaceToFetch(r *recovery, replica *sealedReplica) bool {
	return c.getRefusalTime(r, replica) == 0 || replica.getCompleteEnd() >= r.choice.fork
}

// isBetterCandidate prefers the older refusal, then a node with space, and then the replica that has less to fetch.
func (c *Coordinator) isBetterCandidate(r *recovery, replica, other *sealedReplica) bool {
	if order := cmp.Compare(c.getRefusalTime(r, replica), c.getRefusalTime(r, other)); order != 0 {
		return order < 0
	}
	if hasSpace := c.hasSpaceToFetch(r, replica); hasSpace != c.hasSpaceToFetch(r, other) {
		return hasSpace
	}
	if order := cmp.Compare(c.rankRemoteCopy(r, replica), c.rankRemoteCopy(r, other)); order != 0 {
		return order > 0
	}
	return replica.getCompleteEnd() > other.getCompleteEnd()
}

// replaceInvalidCandidate promotes a source of the fork instead of a candidate that cannot reach it.
// Emptying that candidate first would destroy ranges that a recovery with more replicas could use.
func (c *Coordinator) replaceInvalidCandidate(r *recovery) error {
	fork, invalid := r.choice.fork, r.candidate
	if invalid.canReachFork(fork) {
		return nil
	}
	isRemote := func(replica *sealedReplica) bool { return replica.member.Region != r.record.Owner.Region }
	r.candidate = nil
	for _, replica := range r.replicas {
		canOwn := isRemote(replica) || replica.member.Node == r.record.Owner.Node || replica == r.findMirror()
		switch {
		case !canOwn || replica.isUnreadable || replica.IsVolatile || !replica.canReachFork(fork):
		case r.candidate == nil, isRemote(replica) && !isRemote(r.candidate),
			isRemote(replica) == isRemote(r.candidate) && c.isBetterCandidate(r, replica, r.candidate):
			r.candidate = replica
		}
	}
	if r.candidate == nil {
		return &blockedError{fmt.Sprintf("recovery waits, because node %s has overwritten the state at sequence %d, "+
			"and no other reachable replica can own the group", invalid.member.Node, fork)}
	}
	return nil
}

// getMaxFill lets a candidate take the space of its node's own volumes only after its first refusal, and so after the others'.
func (c *Coordinator) getMaxFill(r *recovery) capacity.Percent {
	hasLessToFetch := func(replica *sealedReplica) bool {
		return replica.member.Region != r.record.Owner.Region && replica.getCompleteEnd() > r.candidate.getCompleteEnd()
	}
	switch {
	case c.getRefusalTime(r, r.candidate) > 0:
		return 100
	case slices.ContainsFunc(r.replicas, hasLessToFetch):
		return capacity.CopyLimit
	}
	return capacity.OwnerLimit
}

// getCapacityBytes prefers the node's last status. Its record has the capacity at its start, which the filesystem may have lowered.
func (n *node) getCapacityBytes() uint64 {
	return cmp.Or(n.status.GetCapacityBytes(), n.record.CapacityBytes)
}
