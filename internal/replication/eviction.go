package replication

import (
	"math"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
)

// At each tick the node lists all that it may evict, and capacity.SelectEvictions picks from that
// list. The same list is what reservations count on, and what writes wait for instead of failing.

// candidateSources append the candidates of one or two kinds each.
var candidateSources = [...]func(*Engine, []evictionCandidate, time.Duration) []evictionCandidate{
	(*Engine).appendDrills, (*Engine).appendMirrorCopies, (*Engine).appendWitnessCopies, (*Engine).appendRebuiltCopies,
}

const (
	// freeingDelay is the time that the store gets to start freeing evicted data.
	freeingDelay = time.Second
	// maxSizeAge is for how long the sizes may decide the eviction of a drill, or of a later kind.
	maxSizeAge = 2 * tickInterval
)

type evictionCandidate = capacity.Candidate[evictionItem]

type evictionItem struct {
	group *group
	// pin is nil unless the item is a drill.
	pin *temporaryPin
	// evictData is nil if only the controller can evict the item.
	evictData func(evictionItem)
}

// evictor is the state of the node's evictions.
type evictor struct {
	// candidates is the last list, and evictableBytes and hasKind describe it.
	candidates     []evictionCandidate
	evictableBytes [capacity.KindCount]uint64
	hasKind        [capacity.KindCount]bool
	// mirrorCopyBytes also includes the mirrors' copies that are no candidates at present.
	mirrorCopyBytes uint64

	// freeingCount evicted items of freeingBytes are not free yet.
	freeingCount    int
	freeingBytes    uint64
	freeingDeadline time.Duration
	// reliefTime is when the live bytes last left the rebuilt copies within their limit.
	reliefTime time.Duration

	// isMeasured is false from the start of the process until the first measurement of the copies.
	isMeasured          bool
	nextMeasurementTime time.Duration
	// sizeExpiry is maxSizeAge after the last measurement of all candidates.
	sizeExpiry            time.Duration
	isMeasuringCandidates bool

	// drillGroups includes each group that has a drill, and rebuiltGroups each that has optional data.
	drillGroups, rebuiltGroups []*group
	drillBytes                 map[*temporaryPin]uint64
	witnesses                  witnessEviction
}

func (v *evictor) hasRecentSizes(now time.Duration) bool { return now < v.sizeExpiry }

// runEvictions evicts the store's excess.
func (e *Engine) runEvictions(now time.Duration) {
	v := &e.evictor
	e.listCandidates(now)
	usage := e.getSpaceUsage()
	selected := capacity.SelectEvictions(usage, e.updateFill(usage, now), v.candidates)
	v.witnesses.isRequested = false
	for _, candidate := range selected {
		switch {
		case candidate.IsUndecided:
			if candidate.Kind >= capacity.KindDrill && !v.hasRecentSizes(now) {
				e.startCandidateMeasurement()
			}
		case candidate.Item.evictData == nil:
			v.witnesses.isRequested = candidate.Item.group.holdsRemoteCopy()
		default:
			e.evictCandidate(candidate, now)
		}
	}
	if len(selected) > 0 {
		e.listCandidates(now)
	}
	e.startCopyMeasurement(now)
}

func (e *Engine) listCandidates(now time.Duration) {
	v := &e.evictor
	clear(v.candidates)
	v.candidates = v.candidates[:0]
	for _, appendCandidates := range candidateSources {
		v.candidates = appendCandidates(e, v.candidates, now)
	}
	clear(v.evictableBytes[:])
	clear(v.hasKind[:])
	for _, candidate := range v.candidates {
		v.evictableBytes[candidate.Kind] += candidate.SizeBytes
		v.hasKind[candidate.Kind] = true
	}
	v.mirrorCopyBytes = e.sumMirrorCopyBytes()
}

// updateFill counts the transient bytes as settled once writes have waited maxLogShortage for them.
// A record that is not in the index can stay transient until its owner sends more, and that owner
// may be waiting for the eviction of a rebuilt copy.
func (e *Engine) updateFill(usage capacity.Usage, now time.Duration) capacity.Fill {
	v := &e.evictor
	fill := capacity.Fill{LiveBytes: usage.LiveBytes}
	fill.SettledBytes, fill.LastingBytes = e.getSettledBytes(), e.getLastingBytes(now)
	if !e.mayEvictKind(usage, usage.LiveBytes, capacity.KindRebuiltCopy) {
		v.reliefTime = now
	}
	if now-v.reliefTime > maxLogShortage {
		fill.SettledBytes = usage.LiveBytes
	}
	return fill
}

// mayEvictKind reports whether the node evicts some of kind unless a part of fillBytes is freed first.
func (e *Engine) mayEvictKind(usage capacity.Usage, fillBytes uint64, kind capacity.Kind) bool {
	fill := capacity.Fill{LiveBytes: fillBytes, SettledBytes: fillBytes, LastingBytes: fillBytes}
	return e.evictor.hasKind[kind] && usage.GetExcessBytes(fill, kind) > 0
}

func (e *Engine) evictCandidate(candidate evictionCandidate, now time.Duration) {
	v := &e.evictor
	candidate.Item.evictData(candidate.Item)
	v.freeingCount++
	v.freeingBytes += candidate.SizeBytes
	v.freeingDeadline = now + freeingDelay
	e.scheduler.SpawnTask(func(task *eventloop.Task) {
		err := candidate.Item.group.freeEvictedVersions(task)
		_ = e.checkStoreError(err) // After an error, maintenance frees the rest.
		v.freeingCount--
		v.freeingBytes -= candidate.SizeBytes
	})
}

// freeEvictedVersions returns once the live bytes no longer include what the replica has released.
func (g *group) freeEvictedVersions(task *eventloop.Task) (err error) {
	for isDone := false; !isDone && err == nil; {
		task.RunBlocking(func() { isDone, err = g.engine.store.FreeDroppedVersions(g.id) })
	}
	return err
}

// isFreeingSpace reports whether evictable or transient data is giving way, so that a write should
// wait and not fail.
func (e *Engine) isFreeingSpace() bool {
	v, claimedBytes := &e.evictor, e.store.GetClaimedBytes()
	switch {
	case e.isShortageTransient():
		return true
	case claimedBytes <= capacity.EvictionLimit.GetBytes(e.store.GetUsableBytes()):
		return false
	case v.freeingCount > 0, e.getTime() < v.freeingDeadline, e.areMirrorCopiesUnmeasured():
		return true
	}
	usage := e.getSpaceUsage()
	for kind := range capacity.KindCount {
		if e.mayEvictKind(usage, claimedBytes, kind) {
			return true
		}
	}
	return false
}

func (e *Engine) isShortOnlyForRebuiltCopies() bool {
	return e.evictor.hasKind[capacity.KindRebuiltCopy] &&
		e.getSpaceUsage().IsShortOnlyForRebuiltCopies(capacity.Fill{SettledBytes: e.getSettledBytes()})
}

// startCopyMeasurement measures the copies once in each loadInterval.
func (e *Engine) startCopyMeasurement(now time.Duration) {
	v, index := &e.evictor, e.getRoleIndex()
	v.isMeasured = v.isMeasured || len(index.mirrors) == 0
	copyCount := len(index.mirrors) + len(index.evictableWitnesses) + len(v.rebuiltGroups)
	if now < v.nextMeasurementTime || copyCount == 0 {
		return
	}
	v.nextMeasurementTime = math.MaxInt64
	e.scheduler.SpawnTask(func(task *eventloop.Task) {
		e.measureCopies(task)
		v.nextMeasurementTime = now + loadInterval
		e.listCandidates(e.getTime())
	})
}

// measureCopies measures the copies that can become candidates. After an error, their sizes stay.
func (e *Engine) measureCopies(task *eventloop.Task) {
	v, roles := &e.evictor, e.getRoleIndex()
	dataBytes, err := e.estimateDataBytes(task, slices.Concat(roles.mirrors, roles.evictableWitnesses, v.rebuiltGroups))
	if err != nil {
		return
	}
	for index, g := range roles.mirrors {
		g.mirrorCopy.sizeBytes = dataBytes[index]
	}
	v.isMeasured = true
}

// startCandidateMeasurement precedes a costly eviction. The earlier kinds may have grown since
// their last measurement, and would then cover the excess.
func (e *Engine) startCandidateMeasurement() {
	v := &e.evictor
	if v.isMeasuringCandidates {
		return
	}
	v.isMeasuringCandidates = true
	e.scheduler.SpawnTask(func(task *eventloop.Task) {
		v.drillBytes = e.measureDrills(task)
		e.measureCopies(task)
		v.isMeasuringCandidates, v.sizeExpiry = false, e.getTime()+maxSizeAge
		if e.IsReady() { // The next tick of a busy loop may come after sizeExpiry.
			e.runEvictions(e.getTime())
		}
	})
}

// measureGrowingCandidates measures the drills and the rebuilt copies. It omits what it cannot read.
func (e *Engine) measureGrowingCandidates(task *eventloop.Task) {
	if v := &e.evictor; v.hasKind[capacity.KindRebuiltCopy] || len(v.drillGroups) > 0 {
		_, _ = e.estimateDataBytes(task, e.listEvictableRebuiltCopies())
		v.drillBytes = e.measureDrills(task)
		e.listCandidates(e.getTime())
	}
}
