package replication

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// An idle owner gets no tick, and is omitted from incremental status reports. Two things end that:
// an event of the group, which calls activateOwner, and a change of any peer's peerCondition.

// peerCondition is everything about a peer on which an idle owner's tick or status depends.
type peerCondition struct {
	record                 *wire.NodeRecord
	leaseStoreID           uint64
	hasLease, isResponsive bool
	isAvailable, isFull    bool
}

// activateOwner gives the owner ticks until it is idle again.
func (o *owner) activateOwner() {
	o.needsTick = true
	if !o.isActive {
		o.isActive, o.isReported = true, false
		o.engine.activeOwners = append(o.engine.activeOwners, o)
	}
}

// observePeers activates every owner if a peer's condition has changed since the last call.
func (e *Engine) observePeers(now time.Duration) {
	isChanged := false
	for _, p := range e.peerList {
		condition := peerCondition{}
		if p.streamCount > 0 {
			condition = peerCondition{
				record: p.record, leaseStoreID: p.leaseStoreID, hasLease: now < p.leaseExpiry,
				isResponsive: p.sender.isResponsive(now), isAvailable: p.isAvailable(now), isFull: p.isFullForCopies(),
			}
		}
		isChanged = isChanged || condition != p.condition
		p.condition = condition
	}
	if isChanged {
		for _, o := range e.owners {
			o.activateOwner()
		}
	}
}

// maxStepOwnerCount bounds the owners' ticks in one callback, for which the node's requests wait.
const maxStepOwnerCount = 64

// ownerPass is the progress of one tick through Engine.activeOwners.
type ownerPass struct {
	isRunning bool
	nextIndex int
}

// tickOwners starts a pass. On an overloaded loop it first finishes the previous one.
func (e *Engine) tickOwners(now time.Duration) {
	e.advanceOwnerPass(math.MaxInt, now)
	e.observePeers(now)
	if e.options.ChecksIdleGroups {
		for _, o := range e.owners {
			o.checkSkippedTick(now)
		}
	}
	e.ownerPass = ownerPass{isRunning: true}
	e.runOwnerPassStep()
}

func (e *Engine) runOwnerPassStep() {
	if !e.isStopped && e.advanceOwnerPass(maxStepOwnerCount, e.getTime()) {
		e.scheduler.PostCallback(e.runOwnerPassStep)
	}
}

// advanceOwnerPass runs the ticks of up to ownerCount active owners. A tick can activate more.
func (e *Engine) advanceOwnerPass(ownerCount int, now time.Duration) (hasMore bool) {
	pass := &e.ownerPass
	for ; pass.isRunning && ownerCount > 0; ownerCount-- {
		if pass.nextIndex == len(e.activeOwners) {
			pass.isRunning = false
			e.deactivateIdleOwners(now)
		} else if o := e.activeOwners[pass.nextIndex]; !o.isFenced {
			o.needsTick = false // A tick that activates its own owner is followed by another.
			o.runTick(now)
		}
		pass.nextIndex++
	}
	return pass.isRunning
}

// deactivateIdleOwners also forgets the fenced owners.
func (e *Engine) deactivateIdleOwners(now time.Duration) {
	hasFencedOwner := false
	e.activeOwners = slices.DeleteFunc(e.activeOwners, func(o *owner) bool {
		hasFencedOwner = hasFencedOwner || o.isFenced
		o.isActive = !o.isFenced && (o.needsTick || !o.isIdle(now))
		return !o.isActive
	})
	if hasFencedOwner {
		e.owners = slices.DeleteFunc(e.owners, func(o *owner) bool { return o.isFenced })
	}
}

// isIdle reports whether the passing of time alone can change neither the owner nor its status.
func (o *owner) isIdle(now time.Duration) bool {
	hasRequests := o.log.count > 0 || o.waitingWrites.count > 0 || len(o.heldReplies) > 0
	if hasRequests || o.isLoading || !o.isForkConfirmed {
		return false
	}
	if o.isInBreach || o.uncountedLag > 0 || o.isThrottled(now) {
		return false
	}
	for _, s := range o.getStreamSlots() {
		if s != nil && !s.isIdle() {
			return false
		}
	}
	s := o.standby
	return s.hasCopy() && s.isCurrent(now) && !s.isOutOfSpace() && !s.isSlow()
}

// isIdle reports whether the stream of an owner with an empty log has nothing to send or release.
func (s *stream) isIdle() bool {
	if s.isDivergent() || s.isFullWitness() && (!s.needsLogForCopy() || !s.hasCopy()) {
		return false
	}
	if s.isWitnessOrSpare() && !s.isFullWitness() {
		return s.isStarted && !s.isStopped && !s.isActive && s.end == 0
	}
	return s.isFlowing() && s.sentHorizon >= s.owner.getHorizon()
}

// tickEffects holds what an owner's tick can change, besides activating the owner.
type tickEffects struct {
	lagState
	horizon           store.Sequence
	isMirrorLeaving   bool
	witnessNeededTime time.Duration
}

func (o *owner) getTickEffects() tickEffects {
	return tickEffects{o.lagState, o.group.horizon, o.isMirrorLeaving, o.witnessNeededTime}
}

// checkSkippedTick runs the tick of an inactive owner, and panics if that has any effect.
func (o *owner) checkSkippedTick(now time.Duration) {
	if o.isActive {
		return
	}
	wasIdle, before := o.isIdle(now) && !o.isFenced, o.getTickEffects()
	o.runTick(now)
	if after := o.getTickEffects(); !wasIdle || o.isActive || after != before {
		panic(fmt.Sprintf("group %x: missed activation: wasIdle=%t isActive=%t before=%+v after=%+v",
			o.group.id, wasIdle, o.isActive, before, after))
	}
}

// activateMirror gives a mirror ticks until it is idle again. It ignores any other group.
func (g *group) activateMirror() {
	if g.mirror != nil && !g.mirrorCopy.isActive {
		g.mirrorCopy.isActive = true
		g.engine.mirrors.active = append(g.engine.mirrors.active, g)
	}
}

// isMirrorIdle reports whether advanceMirror has nothing to store, drop or raise.
func (g *group) isMirrorIdle() bool {
	m := g.mirror
	if m == nil {
		return true
	}
	isCopyBehind := g.holdsMirrorCopy() && g.end < m.getEnd()
	hasConfirmedRecords := m.start < min(m.horizon, m.getEnd())
	return !hasConfirmedRecords && !isCopyBehind && g.horizon >= min(m.horizon, g.end)
}

// tickMirrors resumes the copies that wait for space or for their resumeTime.
func (e *Engine) tickMirrors() {
	if e.options.ChecksIdleGroups {
		for _, g := range e.groups {
			if !g.mirrorCopy.isActive && !g.isMirrorIdle() {
				panic(fmt.Sprintf("group %x: missed activation of the mirror: end=%d tailEnd=%d",
					g.id, g.end, g.mirror.getEnd()))
			}
		}
	}
	for _, g := range e.mirrors.active {
		if g.mirror != nil && !g.isSealed() {
			g.advanceMirror(0)
		}
	}
	e.mirrors.active = slices.DeleteFunc(e.mirrors.active, func(g *group) bool {
		g.mirrorCopy.isActive = !g.isMirrorIdle()
		return !g.mirrorCopy.isActive
	})
}
