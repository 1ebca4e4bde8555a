package replication

import (
	"crypto/sha3"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/replication/flow"
)

// The coordinator replaces an owner that its followers do not hear. A heartbeat therefore counts only
// if its sender could serve: its disk works (requestLease), its grants arrive in time, and its path
// carries the full-size packets of the log.

const (
	// heartbeatGapTimeout exceeds the time between two lease sessions of a peer that keeps trying.
	heartbeatGapTimeout = 3 * leaseHandshakeTimeout
	// paddingInterval is the longest time between two padded requests of a lease session.
	paddingInterval = 20 * time.Second
)

// heartbeatPadding is incompressible, and exceeds a jumbo frame.
var heartbeatPadding = sha3.SumSHAKE128(nil, 9216)

// heartbeatState describes the lease requests of one incarnation of a peer.
type heartbeatState struct {
	// attemptTime is that of the last request or new session, or 0.
	attemptTime time.Duration
	// leasedTime is that of the last request under a valid lease, or of the first attempt.
	leasedTime time.Duration
	// These three are those of the last request.
	needsNoRepair, omitsRepairState, requiresListedGrantor bool
}

func (h *heartbeatState) noteAttempt(hasLease bool, now time.Duration) {
	if hasLease || !h.hasRecentAttempt(now) {
		h.leasedTime = now
	}
	h.attemptTime = now
}

func (h *heartbeatState) hasRecentAttempt(now time.Duration) bool {
	return h.attemptTime != 0 && now-h.attemptTime < heartbeatGapTimeout
}

// getReportedSilence returns for how long the peer has been silent, or has needed this node's lease and lacked it.
func (p *peer) getReportedSilence(now time.Duration) time.Duration {
	h := &p.heartbeats
	needsLease := p.accepted[LaneLease] != nil || h.leasedTime < h.attemptTime
	if needsLease && h.hasRecentAttempt(now) {
		return now - h.leasedTime
	}
	return now - p.reportedContactTime
}

// isAwaitingLease reports whether this node requests the peer's lease and lacks it.
func (p *peer) isAwaitingLease(now time.Duration) bool {
	return p.heartbeatStartTime != 0 && now >= p.leaseExpiry
}

// isLackingLease extends isAwaitingLease to a remote peer that this node does not ask, while no remote peer grants a lease.
func (p *peer) isLackingLease(now time.Duration) bool {
	return p.isAwaitingLease(now) || p.isRemote() && now >= p.engine.remoteLeaseExpiry
}

// takePadding returns the padding of the next lease request, or nil. On a path that drops full-size
// packets, a padded request blocks its session. Each session begins with one, and each stall of the log
// adds one. A stall within the region tests every path, so that the mirror is not blamed for it.
func (p *peer) takePadding(now time.Duration) []byte {
	l := p.leaseLink
	hasNewStall := func(other *peer) bool {
		timeout := flow.SilenceTimeout
		if other.isRemote() {
			timeout = flow.StallTimeout
		}
		silence := other.sender.flow.GetSilence(now)
		return silence > timeout && now-l.paddingTime > silence-timeout && (other == p || !other.isRemote())
	}
	if l.paddingTime != 0 && now-l.paddingTime < paddingInterval && !slices.ContainsFunc(p.engine.peerList, hasNewStall) {
		return nil
	}
	l.paddingTime = now
	return heartbeatPadding
}
