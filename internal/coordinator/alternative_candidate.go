package coordinator

import (
	"slices"
	"time"
)

// The first candidate of a failover is the copy with the older blocks. If its fetch outlasts fetchTimeout and the
// other remote follower lacks fewer bytes, that one fetches too, and the first to finish takes over. The two
// transfers use opposite directions of their link. No size alone can decide, since data compresses differently.
// The other follower also fetches while the first one's region may get no volume.

// slowFetchTimes holds, by node name, when an attempt in the group's epoch last left that node's fetch unfinished.
type slowFetchTimes map[string]time.Duration

func (r *recovery) noteSlowFetch(now time.Duration) {
	if r.group.slowFetchTimes == nil {
		r.group.slowFetchTimes = slowFetchTimes{}
	}
	r.group.slowFetchTimes[r.candidate.member.Node] = now
}

// hasRival reports whether another candidate may finish first, so that r must not wait long for its own.
func (r *recovery) hasRival() bool { return r.isAlternative || len(r.group.slowFetchTimes) > 1 }

// preferAlternativeCandidate replaces a remote candidate that cannot take over soon.
func (c *Coordinator) preferAlternativeCandidate(r *recovery) {
	first, times := r.candidate, r.group.slowFetchTimes
	follower := r.record.FindFollower(first.member.Node)
	if r.isAlternative = false; follower == nil || first.member.Region == r.record.Owner.Region || r.record.ReferenceCopy != nil {
		return
	}
	isExcluded := c.checkTargetRegion(r, first.member.Region) != nil && !c.needsComparison(r.record, follower)
	isSlow := times[first.member.Node] != 0 && first.getCompleteEnd() < r.choice.fork
	for _, other := range r.replicas {
		// The attempts take turns, while both fetches continue on their nodes.
		hasTurn := other.DataBytes > first.DataBytes && times[other.member.Node] < times[first.member.Node]
		isSooner := isExcluded || isSlow && (hasTurn || other.getCompleteEnd() >= r.choice.fork)
		if other != first && isSooner && c.canBeAlternative(r, other) {
			r.candidate, r.isAlternative = other, true
			return
		}
	}
}

// canBeAlternative requires that replica could take over with proven blocks only.
func (c *Coordinator) canBeAlternative(r *recovery, replica *sealedReplica) bool {
	follower := r.record.FindFollower(replica.member.Node)
	if follower == nil || !isRemote(follower) || replica.isUnreadable || !replica.canReachFork(r.choice.fork) {
		return false
	}
	isUncompared := func(source *sealedReplica) bool {
		entry := r.record.FindFollower(source.member.Node)
		return entry != nil && c.needsComparison(r.record, entry) && (source == replica || c.rankRemoteCopy(r, replica) == 0)
	}
	return c.hasSpaceToFetch(r, replica) && c.checkTargetRegion(r, replica.member.Region) == nil &&
		!slices.ContainsFunc(r.replicas, isUncompared)
}
