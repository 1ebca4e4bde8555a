package coordinator

import (
	"slices"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	// coldStartTimeout replaces region_timeout for a region that nobody has heard since the cluster started.
	coldStartTimeout = time.Minute
	// contactTimeout is the silence after which a link is shown as down.
	contactTimeout = 1500 * time.Millisecond
)

var regionStateNames = map[wire.RegionState]string{
	wire.RegionState_REGION_STATE_ACTIVE: "active", wire.RegionState_REGION_STATE_FAILED: "failed", wire.RegionState_REGION_STATE_RESYNCING: "resyncing",
}

func (r *region) isActive() bool { return r.state == wire.RegionState_REGION_STATE_ACTIVE }

func (r *region) isFailed() bool { return r.state == wire.RegionState_REGION_STATE_FAILED }

// getRegionsRevision returns the revision of the last change of a region's record.
func (c *Coordinator) getRegionsRevision() (revision int64) {
	for _, r := range c.regionList {
		revision = max(revision, r.revision)
	}
	return revision
}

// listInactiveRegions returns the states that the nodes store for a rebuild of the quorum.
func (c *Coordinator) listInactiveRegions() map[string]wire.RegionState {
	states := map[string]wire.RegionState{}
	for _, r := range c.regionList {
		if !r.isActive() {
			states[r.name] = r.state
		}
	}
	return states
}

// findContact returns the observer's most recent contact with a node of r, or nil.
func (c *Coordinator) findContact(observer *node, r *region) *wire.PeerContact {
	var latest *wire.PeerContact
	for _, contact := range observer.status.Contacts {
		if n := c.nodes[contact.Node]; n != nil && n.region == r && (latest == nil || contact.SilenceNanoseconds < latest.SilenceNanoseconds) {
			latest = contact
		}
	}
	return latest
}

// isRegionUnreachable reports whether the nodes of both other regions have heard no node of r for region_timeout.
// Each observer measures on its own clock, and only for as long as it has been running and connected.
func (c *Coordinator) isRegionUnreachable(r *region, now time.Duration) bool {
	timeout := c.options.Cluster.Timeouts.RegionTimeout
	// A new controller does not know yet whether a node is starting.
	if slices.ContainsFunc(r.nodes, func(n *node) bool { return !n.wasPolled || c.isNodeStarting(n, now) }) {
		return false
	}
	hasBeenHeard := false
	var observationTimes []time.Duration
	for _, other := range c.regionList {
		if other == r {
			continue
		}
		var observationTime time.Duration
		for _, observer := range other.nodes {
			if !observer.isUp(now) {
				continue
			}
			contact := c.findContact(observer, r)
			if contact != nil && time.Duration(contact.SilenceNanoseconds) < timeout {
				return false
			}
			hasBeenHeard = hasBeenHeard || contact != nil
			observationTime = max(observationTime, time.Duration(observer.status.ConnectedNanoseconds))
		}
		observationTimes = append(observationTimes, observationTime)
	}
	if !hasBeenHeard {
		timeout = max(timeout, coldStartTimeout)
	}
	return slices.Min(observationTimes) >= timeout
}

// isAwaitingVote keeps a region resyncing while its controllers rejoin, since `active` tells the operator that
// another region may be lost. A controller that stays away delays it by at most node_timeout.
func (c *Coordinator) isAwaitingVote(r *region, now time.Duration) bool {
	return c.options.IsRegionVoting != nil && now-r.changeTime < c.options.Cluster.Timeouts.NodeTimeout && !c.options.IsRegionVoting(r.name)
}

// isLostWithRegion reports whether n has not returned since its region failed.
func (n *node) isLostWithRegion(now time.Duration) bool {
	hasReturned := n.hasReplied(now) && !n.isInCrashLoop() || now-n.remoteContactTime < contactTimeout
	return !hasReturned && (n.region.isFailed() || slices.Contains(n.region.lostOwners, n.record.Name))
}

// listLostOwners returns RegionRecord.lost_owners for nextState.
func (r *region) listLostOwners(nextState wire.RegionState, now time.Duration) (names []string) {
	for _, n := range r.nodes {
		if nextState != wire.RegionState_REGION_STATE_FAILED && n.isLostWithRegion(now) {
			names = append(names, n.record.Name)
		}
	}
	return names
}

// planRegion moves a region through active, failed and resyncing.
func (c *Coordinator) planRegion(r *region, isResynchronized bool, now time.Duration) {
	state := r.state
	switch {
	case r.isBusy:
	case r.isFailed():
		if slices.ContainsFunc(r.nodes, func(n *node) bool { return n.isUp(now) && now-n.remoteContactTime < contactTimeout }) {
			state = wire.RegionState_REGION_STATE_RESYNCING
		}
	case c.isRegionUnreachable(r, now):
		state = wire.RegionState_REGION_STATE_FAILED
	case !r.isActive() && isResynchronized && slices.ContainsFunc(r.nodes, func(n *node) bool { return n.isUp(now) }) && !c.isAwaitingVote(r, now):
		state = wire.RegionState_REGION_STATE_ACTIVE
	}
	lostOwners := r.listLostOwners(state, now)
	if state == r.state && slices.Equal(lostOwners, r.lostOwners) {
		return
	}
	r.isBusy = true
	c.SpawnTask(func(task *eventloop.Task) {
		change := createPut(quorum.TableRegions.GetKey(r.name), r.revision, &wire.RegionRecord{State: state, LostOwners: lostOwners})
		if state == r.state {
			c.commitTransactions(task, change)
			r.isBusy = false
			return
		}
		event := &epochvolv1.Event{Type: epochvolv1.EventRegion, Region: r.name, State: regionStateNames[state]}
		if c.commitTransactions(task, c.addEvents(change, c.encodeEvent(event)))[0] == nil {
			c.logger.Warn("a region changed its state", "region", r.name, "state", regionStateNames[state])
			c.planChanges(len(c.groups)) // One plan lets each batch of a failover call few nodes.
		}
		r.isBusy = false
	})
}
