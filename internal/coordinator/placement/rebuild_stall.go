package placement

import (
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// rebuildStallTimeout exceeds the time from a remote copy's last data until its group's mirror has
// become evictable, and the copy that needs that space has reported its first data.
const rebuildStallTimeout = 3 * time.Second

// RebuildStall detects that remote copies wait for each other. A node that is full of second copies
// has room only once their groups have remote copies, whose nodes may be full of second copies too.
// While any node builds a remote copy, waiting can end that. Otherwise each waiting node evicts
// second copies for a few remote copies, whose completion frees mirrors' space on other nodes. With
// a permission for only one node, the whole cluster would build one copy at a time.
//
// The zero value is ready for use.
type RebuildStall struct {
	// progressTime is that of the last report of progress, and stallTime that of the last stall.
	progressTime, stallTime time.Duration
	// waitTimes has, for each waiting node, the start of its wait or its last permission.
	waitTimes map[string]time.Duration
}

// ApplyStatus follows each report of the node called name.
func (s *RebuildStall) ApplyStatus(name string, status *wire.NodeStatus, now time.Duration) {
	if status.IsBuildingRemoteCopy {
		s.progressTime = now
	}
	switch _, isWaiting := s.waitTimes[name]; {
	case !status.AwaitsSecondCopySpace:
		delete(s.waitTimes, name)
	case s.waitTimes == nil:
		s.waitTimes = map[string]time.Duration{name: now}
	case !isWaiting:
		s.waitTimes[name] = now
	}
}

// TakePermission reports whether the node called name may evict second copies for remote copies.
// The nodes that have waited through most of a stall get that also if another has just used its own.
func (s *RebuildStall) TakePermission(name string, now time.Duration) bool {
	waitTime, isWaiting := s.waitTimes[name]
	if !isWaiting {
		return false
	}
	if now-max(waitTime, s.progressTime) >= rebuildStallTimeout {
		s.stallTime = now
	}
	if s.stallTime-waitTime < rebuildStallTimeout/2 || now-s.stallTime > rebuildStallTimeout/2 {
		return false
	}
	s.waitTimes[name] = now
	return true
}
