package coordinator

import (
	"errors"
	"fmt"
	"time"
)

// recoveryFailure orders the results of failed recoveries by severity.
type recoveryFailure int

const (
	recoveryFailureNone recoveryFailure = iota
	// recoveryFailureTransient: the next attempt may succeed without any other change.
	recoveryFailureTransient
	// recoveryFailureBlocked: an attempt has ended with a blockedError.
	recoveryFailureBlocked
)

// These are the values of Volume.recovery_state.
const (
	recoveryStateNone    = "none"
	recoveryStatePending = "pending"
	recoveryStateBlocked = "blocked"
)

// recordRecoveryFailure makes err the group's blocked reason, which then outlasts the owner's status.
func (g *group) recordRecoveryFailure(err error) {
	failure := recoveryFailureTransient
	if _, isBlocked := errors.AsType[*blockedError](err); isBlocked {
		failure = recoveryFailureBlocked
	}
	g.blockedReason, g.recoveryFailure = err.Error(), max(g.recoveryFailure, failure)
}

// notePostponedRecovery follows the restart of the owner, which outdates the result of an earlier attempt.
func (g *group) notePostponedRecovery() {
	if g.recoveryFailure == recoveryFailureBlocked {
		g.recoveryFailure = recoveryFailureTransient
		g.blockedReason = fmt.Sprintf("node %s has restarted, and waits up to node_timeout for its mirror and its starting followers", g.record.Owner.Node)
	}
}

// getRecoveryState returns recoveryStateBlocked only while g needs a recovery and an attempt has been
// blocked. An operator accepts a loss on that basis, so a blocked drain, move or flush never counts.
func (c *Coordinator) getRecoveryState(g *group, now time.Duration) string {
	needsRecovery := c.findRecoveryCause(g, now) != causeNone
	switch {
	case needsRecovery && g.recoveryFailure == recoveryFailureBlocked:
		return recoveryStateBlocked
	case needsRecovery || !c.findStore(g.record.Owner).isReachable(now):
		return recoveryStatePending
	}
	return recoveryStateNone
}
