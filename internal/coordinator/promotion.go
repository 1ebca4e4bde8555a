package coordinator

import (
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replicaset"
	"github.com/epochvol/epochvol/internal/wire"
)

// The promotion of a mirror is the procedure of recovery.go with a candidate in the owner's region.
// This file holds the steps that differ. promotion_trigger.go decides when a failure starts one.

// findMirrorCandidate is findCopyHolder for the counted mirror.
func (c *Coordinator) findMirrorCandidate(record *wire.GroupRecord, now time.Duration) *node {
	return c.findCopyHolder(record.FindCountedFollower(wire.Role_ROLE_MIRROR), now)
}

// findCopyHolder returns the node of mirror, which may be nil, if the record gives it a full
// copy and it could serve now. Otherwise it returns nil.
func (c *Coordinator) findCopyHolder(mirror *wire.Follower, now time.Duration) *node {
	n := c.findStore(mirror.GetMember())
	if !mirror.GetHoldsCopy() || !n.isUp(now) || n.status.IsFull {
		return nil
	}
	return n
}

// findHandoverTarget returns the mirror's node if the owner reports that it can take over with a
// short pause, and it would get a lease. Otherwise it returns nil.
func (c *Coordinator) findHandoverTarget(g *group, now time.Duration) *node {
	status := c.getStatus(g, now)
	if g.isBusy || g.isDeleted || status.GetVersion() != g.record.Version {
		return nil
	}
	if !status.IsServing || !c.isMirrorComplete(g, status, now) {
		return nil
	}
	if mirror := c.findMirrorCandidate(g.record, now); c.canObtainLease(g.record, mirror, now) {
		return mirror
	}
	return nil
}

// HandOverGroup makes the mirror the owner of the volume or group called name, without pacing.
// With isOwnerSlow, no step waits for the old owner's disk.
func (c *Coordinator) HandOverGroup(task *eventloop.Task, name string, isOwnerSlow bool) error {
	g, err := c.findTarget(name)
	if err != nil {
		return err
	}
	if c.findHandoverTarget(g, c.getTime()) == nil {
		return createError(connect.CodeUnavailable, "%s has no mirror that can take over now", name)
	}
	cause := causeHandover
	if isOwnerSlow {
		cause = causeSlowOwner
	}
	r := c.newRecovery(g, cause)
	moves := []*recovery{r}
	if cause.isPlanned() {
		c.awaitDrainedLogs(task, c.nodes[g.record.Owner.Node], moves)
	}
	c.finishDrainedMoves(task, moves)
	return r.err
}

// isPlanned reports whether the cause is no failure, and so leaves no report.
func (cause recoveryCause) isPlanned() bool {
	return cause == causeRestart || cause == causeMove || cause == causeHandover
}

// skipsOwnerSeal reports whether the recovery must not wait for the old owner's disk.
func (cause recoveryCause) skipsOwnerSeal() bool {
	return cause == causeSilentOwner || cause == causeSlowOwner
}

// prefersMirror reports whether the group is to leave its owner and stay in its region.
func (cause recoveryCause) prefersMirror() bool {
	isOwnerLost := cause == causeNodeLoss || cause == causeDiskLoss
	return isOwnerLost || cause == causeHandover || cause.skipsOwnerSeal()
}

// findPromotableMirror returns the sealed r.localCopy if it can take over and its promotion keeps
// the generation. Otherwise it returns nil.
func (c *Coordinator) findPromotableMirror(r *recovery) *sealedReplica {
	needsComparison := isUnverified(r.record, r.localCopy) && !r.selectsReferenceMirror()
	if !r.choice.isLossless || needsComparison || c.findCopyHolder(r.localCopy, c.getTime()) == nil {
		return nil
	}
	mirror := r.findMirror()
	if mirror == nil || mirror.IsVolatile || !canTakeOver(r.localCopy, mirror.SealResult) {
		return nil
	}
	if !mirror.IsMirrorComplete && r.group.hasUnfinishedLocalFetch(c.getTime()) {
		return nil
	}
	return mirror
}

// preferReturnedMirror makes the mirror the candidate if it has returned from its region's failure,
// and the candidate would fetch the whole group from it across the WAN. The fork and the possible
// loss stay the same. The owner, which would lose nothing, first gets node_timeout to return too.
func (c *Coordinator) preferReturnedMirror(r *recovery) error {
	if r.cause != causeRegionLoss || r.localCopy == nil {
		return nil
	}
	mirror, now := r.findMirror(), c.getTime()
	if mirror == nil || mirror.isUnreadable || mirror.IsVolatile || !c.hasFormatVersion(4) {
		return nil
	}
	hasOnlyCopy := r.localCopy.HoldsCopy && mirror.getCompleteEnd() > 0 && r.candidate.getCompleteEnd() == 0
	if !hasOnlyCopy || !c.hasSpaceToFetch(r, mirror) {
		return nil
	}
	owner := c.findStore(r.record.Owner)
	if c.regions[mirror.member.Region].isFailed() || owner != nil && !c.isTimedOut(owner, now) {
		return &blockedError{fmt.Sprintf("recovery waits up to node_timeout for node %s, whose mirror %s has returned "+
			"with the only reachable full copy", r.record.Owner.Node, mirror.member.Node)}
	}
	if c.findCopyHolder(r.localCopy, now) != nil {
		r.candidate = mirror
	}
	return nil
}

func (r *recovery) findMirror() *sealedReplica {
	return findReplica(r.replicas, r.localCopy.GetMember())
}

func (r *recovery) isMirrorPromotion() bool { return r.candidate == r.findMirror() }

// getPromotionFloor returns the highest sequence that another region is known to have held. The
// mirror's tail beyond it is only in this region. A horizon is an earlier value of `confirmed`,
// which may come from a follower that is not sealed.
func (r *recovery) getPromotionFloor() uint64 {
	floor := r.choice.lastKnownSequence
	for _, replica := range r.replicas {
		floor = max(floor, replica.Horizon)
	}
	return min(floor, r.choice.fork)
}

// replaceMirror gives the old owner the role of the promoted mirror. Every remote follower stays,
// also a lost one: it may have confirmed a synchronous flush that the floor does not cover yet.
func (r *recovery) replaceMirror(edit *recordEdit, owner *node, p *placementBatch) {
	edit.applyAction(replicaset.Remove, replicaset.DecodeAssignment(edit.record.FindFollower(owner.record.Name)))
	edit.record.MirrorAbsenceNanoseconds = 0 // The old owner gets the whole rebuild_delay.
	if oldOwner := p.coordinator.nodes[r.record.Owner.Node]; oldOwner != nil {
		mirror := replicaset.Assignment{
			Member: replicaset.DecodeMember(oldOwner.getMember()), Role: replicaset.Mirror, Content: replicaset.Full,
		}
		edit.applyAction(replicaset.AddCounted, mirror)
		if r.cause != causeHandover || r.choice.intactOwner == nil || oldOwner.isStopping() {
			edit.applyAction(replicaset.Retire, mirror)
		}
	}
	p.addMissingFollowers(edit)
}

// fenceOldOwners asks the old owners that are not sealed to stop in memory, and returns the recoveries
// whose owner has. Every remote follower of each recovery is sealed, so no later
// process of a fenced owner gets a lease for the epoch. A fence says nothing about the owner's store.
func (c *Coordinator) fenceOldOwners(
	task *eventloop.Task, recoveries []*recovery, timeout time.Duration,
) map[*recovery]bool {
	var batches nodeBatches[*recovery]
	for _, r := range recoveries {
		if n := c.findStore(r.record.Owner); r.cause.skipsOwnerSeal() && n.hasReplied(c.getTime()) {
			batches.addItem(n, r)
		}
	}
	isFenced := map[*recovery]bool{}
	batches.runBatches(task, func(task *eventloop.Task, n *node, items []*recovery) {
		request := &wire.SealRequest{IsFence: true}
		for _, r := range items {
			request.Records = append(request.Records, r.record)
		}
		for index, result := range c.callSeal(task, n, request, timeout) {
			isFenced[items[index]] = !result.IsSuperseded
		}
	})
	return isFenced
}

// stopExpiredOwners fences the old owners whose leases have expired, and does not wait for them. One with a
// stalled disk requests no lease, and so hears of no seal. Once stopped, it closes its clients' connections,
// and tells its mirror which writes it has not answered. An intact owner that is sealed has stopped already,
// and its recovery may have left a remote follower unsealed.
func (c *Coordinator) stopExpiredOwners(recoveries []*recovery) {
	recoveries = slices.DeleteFunc(recoveries, func(r *recovery) bool {
		return r.isPreview || !r.cause.skipsOwnerSeal() || r.choice.intactOwner != nil
	})
	if len(recoveries) > 0 {
		c.SpawnTask(func(task *eventloop.Task) { c.fenceOldOwners(task, recoveries, sealTimeout) })
	}
}
