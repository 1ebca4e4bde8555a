package recovery

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/clusterstate"
	"github.com/epochvol/epochvol/internal/wire"
)

// Blocker is the kind of condition for which a recovery waits. The log names it.
type Blocker string

// These postpone an automatic recovery. They end without an operator, and no attempt counts as failed.
const (
	blockerFirstPoll Blocker = "first_poll"
	blockerRestart   Blocker = "restart"
)

// These end an attempt. An operator can accept the loss that the first three prevent.
const (
	blockerVoidGuarantee  Blocker = "void_guarantee"
	blockerAbsentOwner    Blocker = "absent_owner"
	blockerUncomparedCopy Blocker = "uncompared_copy"
	blockerNoFullCopy     Blocker = "no_full_copy"
	blockerAwaitedNode    Blocker = "awaited_node"
	blockerNoLease        Blocker = "no_lease"
	blockerInactiveRegion Blocker = "inactive_region"
	blockerNoCandidate    Blocker = "no_candidate"
	blockerNoSpace        Blocker = "no_space"
	blockerUnreadable     Blocker = "unreadable_source"
	blockerLostClone      Blocker = "lost_clone"
	blockerWorseOutcome   Blocker = "worse_outcome"
)

func (b Blocker) isPostponement() bool { return b == blockerFirstPoll || b == blockerRestart }

// advisesPromotion reports whether the message of b names promoteCommand.
func (b Blocker) advisesPromotion() bool {
	return b == blockerVoidGuarantee || b == blockerAbsentOwner || b == blockerUncomparedCopy
}

// BlockedError is a condition that retrying does not remove until something else changes.
type BlockedError struct {
	Blocker Blocker
	message string
}

func (e *BlockedError) Error() string { return e.message }

// getBlocker returns "" unless err is a BlockedError.
func getBlocker(err error) Blocker {
	if blocked, isBlocked := errors.AsType[*BlockedError](err); isBlocked {
		return blocked.Blocker
	}
	return ""
}

// findBlocker returns why r must not send its seals now, or nil. It refuses every recovery that is
// known to fail, since a seal stops a working owner. The later steps block r only on what its replicas answer.
func (c *Recoverer) findBlocker(r *Attempt) error {
	now := c.GetTime()
	blocking, hasRemote := c.ListBlockingFollowers(r.Record, now), c.hasReachableRemoteFollower(r.Record, now)
	isOwnerReachable := c.FindStore(r.Record.Owner).IsReachable(now) && !r.Cause.SkipsOwnerSeal()
	mirror := c.FindStore(r.Record.FindCountedFollower(wire.Role_ROLE_MIRROR).GetMember())
	switch {
	case r.IsForced:
	case r.mayBePostponed && c.isAwaitingRestart(r, now):
		return &BlockedError{blockerRestart, fmt.Sprintf("node %s has restarted, and waits up to node_timeout "+
			"for its mirror and its starting followers", r.Record.Owner.Node)}
	case r.mayBePostponed && slices.ContainsFunc(blocking, c.isAwaitingFirstPoll):
		return &BlockedError{blockerFirstPoll, "recovery waits for the first answers of the nodes"}
	case !isOwnerReachable && len(blocking) > 0:
		return c.createForceError(r, []string{describeUnsealed(blocking)})
	case !hasRemote && c.hasRemoteStore(r.Record) && !c.canRestartWithoutFollowers(r):
		return c.createForceError(r, []string{describeUnsealed(ListRemoteNodes(r.Record))})
	case r.Cause == clusterstate.CauseNodeLoss && !isOwnerReachable && !CanAnswerSeal(mirror, now):
		return unpreviewedError{c.createNodeWaitError(r)} // A suspended standby may have the only other copy.
	case r.Cause == clusterstate.CausePromote && c.FindRecoveryCause(r.Group, now) == clusterstate.CauseNone:
		return c.checkTargetRegion(r, r.Record.FindCountedFollower(wire.Role_ROLE_STANDBY).GetMember().GetRegion())
	}
	return nil
}

// isAwaitingRestart reports whether a starting process may have writes or evidence that r needs.
func (c *Recoverer) isAwaitingRestart(r *Attempt, now time.Duration) bool {
	if r.Cause == clusterstate.CauseRestart {
		return c.HasStartingFollower(r.Group, now) || c.isAwaitingLocalReplica(r.Record, now)
	}
	// Each process of a crash loop would begin the wait for the local replica again.
	return !c.FindStore(r.Record.Owner).IsInCrashLoop() && c.isAwaitingLocalReplica(r.Record, now)
}

func (c *Recoverer) isAwaitingFirstPoll(nodeName string) bool {
	return c.Nodes[nodeName] != nil && !c.Nodes[nodeName].WasPolled
}
