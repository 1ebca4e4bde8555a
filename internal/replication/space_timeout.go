package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/store"
)

// followerSpaceTimeout is how long a request that has a sequence waits for space in another region.
const followerSpaceTimeout = 30 * time.Second

// endUnstorableRequests closes the connections of a volume whose request waits behind a record for which
// no remote follower has space. An error reply would be wrong, since the record can still be confirmed.
func (o *owner) endUnstorableRequests(now time.Duration) {
	if o.confirmed == o.appended || now-o.progressTime < followerSpaceTimeout || !o.isLogUnstorable(now) {
		return
	}
	checkedTime := o.spaceTimeoutCheckTime
	o.spaceTimeoutCheckTime = now
	endIfExpired := func(request *blockio.Request) {
		if request == nil {
			return
		}
		if deadline := request.StartTime + followerSpaceTimeout; checkedTime < deadline && deadline <= now {
			o.group.disconnectVolume(store.VolumeID(request.VolumeID), request.StartTime)
		}
	}
	for sequence := o.acknowledged + 1; sequence <= o.appended; sequence++ {
		endIfExpired(o.getEntry(sequence).request)
	}
	for _, held := range o.heldReplies {
		endIfExpired(held.request)
	}
}

// disconnectVolume closes the volume's writable handles that were open at openTime.
func (g *group) disconnectVolume(volume store.VolumeID, openTime time.Duration) {
	for _, h := range slices.Clone(g.handles.all) {
		if h.volume == volume && h.owner != nil && h.openTime <= openTime {
			h.closeConnection()
		}
	}
}

// isLogUnstorable reports whether the first unconfirmed record fits in no follower that grants a lease.
func (o *owner) isLogUnstorable(now time.Duration) bool {
	dataBytes := uint64(len(o.getEntry(o.confirmed + 1).record.Data))
	for _, s := range [...]*stream{o.standby, o.witness} {
		if s.hasLease(now) && dataBytes < s.peer.getFreeBytesWithReserve() {
			return false
		}
	}
	return o.canServe(now)
}

// isBlockedBySpace reports whether the group's unconfirmed log waits for space, and not for the link. If it counted
// toward the link's limit, later writes would get neither a sequence nor their refusal.
func (s *stream) isBlockedBySpace() bool {
	o := s.owner
	return s.isStopped && o.isForkConfirmed && o.confirmed < o.appended && o.isLogUnstorable(o.engine.lastTickTime)
}
