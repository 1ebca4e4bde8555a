package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/wire"
)

// A first remote copy that needs the space of second copies waits. Each remote copy that another
// node completes turns a second copy into a third one, which is evictable. Only the controller sees
// whether any is being built (placement.RebuildStall), so the node reports its progress and its wait.

const (
	// copyActivityTime is for how long a copy's last progress or delay is reported. It exceeds the
	// interval at which a transfer repeats its request.
	copyActivityTime = 1500 * time.Millisecond
	// maxCopySilence is for how long an admitted copy without progress counts as being built. Its
	// link may be busy or briefly cut, but its owner may also be lost.
	maxCopySilence = time.Minute
	// stallFormatVersion is the first whose controllers all grant permissions.
	stallFormatVersion = 5
)

// copyStall is the recent activity of the node's first remote copies.
type copyStall struct {
	progress, delay activity
	// silenceStartTime is the last time with progress, or without a reservation.
	silenceStartTime time.Duration
	// permissionExpiry ends the controller's permission, if no copy has used it.
	permissionExpiry time.Duration
}

// activity follows a counter.
type activity struct {
	count  uint64
	expiry time.Duration
}

func (a *activity) applyCount(count uint64, now time.Duration) {
	if count != a.count {
		a.count, a.expiry = count, now+copyActivityTime
	}
}

func (a *activity) isRecent(now time.Duration) bool { return now < a.expiry }

func (e *Engine) hasRemoteReservation() bool {
	return e.allocator.HasReservation(capacity.ClassRemoteCopy)
}

// updateCopyStall follows the transfers' requests of a tick.
func (e *Engine) updateCopyStall(now time.Duration) {
	s := &e.copyStall
	s.progress.applyCount(e.transfers.GetRemoteCopyBytes(), now)
	s.delay.applyCount(e.allocator.GetDelayCount(), now)
	if s.progress.isRecent(now) || !e.hasRemoteReservation() {
		s.silenceStartTime = now
	}
	if e.identity.FormatVersion < stallFormatVersion {
		e.allocator.PermitSecondCopyEviction()
	} else if now >= s.permissionExpiry {
		e.allocator.WithdrawPermission()
	}
}

func (e *Engine) applyEvictionPermission(isGranted bool) {
	if isGranted {
		e.copyStall.permissionExpiry = e.getTime() + copyActivityTime
		e.allocator.PermitSecondCopyEviction()
	}
}

// isRemoteCopyWaiting reports whether a first remote copy lacks space while the node has admitted none.
func (e *Engine) isRemoteCopyWaiting(now time.Duration) bool {
	return !e.hasRemoteReservation() &&
		(e.copyStall.delay.isRecent(now) || e.transfers.IsAwaitingReservation(capacity.ClassRemoteCopy))
}

// isRemoteCopyPaused reports whether the node lacks the space for a group's first remote copy, and
// does not merely wait for other copies, an eviction or transient bytes.
func (e *Engine) isRemoteCopyPaused(now time.Duration) bool {
	isRefused := e.isRemoteCopyWaiting(now) && !e.copyStall.delay.isRecent(now)
	return (e.updateBackfillSpace(capacity.ClassRemoteCopy) == 0 || isRefused) && !e.isShortageTransient()
}

// describeCopyStall asks for the space of witnesses' copies before that of second copies.
func (e *Engine) describeCopyStall(status *wire.NodeStatus, now time.Duration) {
	s, v := &e.copyStall, &e.evictor
	s.delay.applyCount(e.allocator.GetDelayCount(), now)
	isDelayed := s.delay.isRecent(now) && !e.hasRemoteReservation()
	hasWitnessCopy := v.evictableBytes[capacity.KindWitnessCopy] > 0
	status.IsFirstCopyPaused = e.isRemoteCopyPaused(now)
	canContinue := e.hasRemoteReservation() && e.updateBackfillSpace(capacity.ClassRemoteCopy) > 0
	status.IsBuildingRemoteCopy = s.progress.isRecent(now) || canContinue && now-s.silenceStartTime < maxCopySilence
	status.AwaitsSecondCopySpace = isDelayed && !hasWitnessCopy
	status.NeedsWitnessCopySpace = v.witnesses.isRequested ||
		isDelayed && hasWitnessCopy && len(v.witnesses.releasedCopies) == 0
}
