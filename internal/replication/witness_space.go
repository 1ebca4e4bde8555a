package replication

import (
	"math"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
)

// A witness's ranges grow for as long as the standby is unreachable. They stop at capacity.CopyLimit, so that the node's own volumes
// stay writable, unless they are below capacity.WitnessReserve, so that a node full of other data still covers a short outage.
// The owners apply the limit. A witness stores whatever it is sent, since the loss window depends on that.

// witnessSpace is the last measurement of a store's use.
type witnessSpace struct {
	// nonWitnessBytes is the live bytes of the node's owned groups and standbys. It includes the rest while that cannot affect the limit.
	nonWitnessBytes     uint64
	nextMeasurementTime time.Duration
}

// getWitnessLimitBytes returns the live bytes at which the store takes no more writes as a witness.
func (e *Engine) getWitnessLimitBytes(usage store.Usage) uint64 {
	return max(capacity.CopyLimit.GetBytes(usage.UsableBytes), e.witnessSpace.nonWitnessBytes+capacity.WitnessReserve.GetBytes(usage.UsableBytes))
}

// measureWitnessSpace updates nonWitnessBytes.
func (e *Engine) measureWitnessSpace(usage store.Usage) {
	w, now := &e.witnessSpace, e.getTime()
	if now < w.nextMeasurementTime {
		return
	}
	if usage.LiveBytes <= (capacity.CopyLimit - capacity.WitnessReserve).GetBytes(usage.UsableBytes) {
		w.nonWitnessBytes = usage.LiveBytes
		return
	}
	w.nextMeasurementTime = math.MaxInt64
	witnesses := slices.DeleteFunc(e.listGroups(), func(g *group) bool { return g.end == 0 || g.isNamedOwner() || g.isStandby() })
	e.scheduler.SpawnTask(func(task *eventloop.Task) {
		dataBytes, err := e.estimateDataBytes(task, witnesses)
		if w.nextMeasurementTime = now + loadInterval; err == nil {
			w.nonWitnessBytes = usage.LiveBytes
			for _, groupBytes := range dataBytes {
				w.nonWitnessBytes -= min(w.nonWitnessBytes, groupBytes)
			}
		}
	})
}

// getFreeBytes returns the space that the follower has reported for new writes of the group.
func (s *stream) getFreeBytes(now time.Duration) uint64 {
	if s == s.owner.witness && !s.owner.standby.isCurrent(now) {
		return s.peer.getWitnessFreeBytes()
	}
	return s.peer.space.GetFreeBytes()
}

func (p *peer) getWitnessFreeBytes() uint64 {
	return p.space.GetFreeBytes() - min(p.space.GetFreeBytes(), p.space.GetReservedBytes())
}

// isWitnessFull is false until the peer has reported its space.
func (p *peer) isWitnessFull() bool { return p.space != nil && p.getWitnessFreeBytes() == 0 }
