package coordinator

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/reconciler"
	"github.com/epochvol/epochvol/internal/replicaset"
	"github.com/epochvol/epochvol/internal/wire"
)

// The reconciler decides how long a group waits for an absent follower. This file measures that
// time, and answers for the rest of the coordinator which follower is awaited.

// absenceCheckpointCount is how often the record gets the elapsed time during one rebuild_delay.
const absenceCheckpointCount = 10

func hasUncountedMirrorCopy(record *wire.GroupRecord) bool {
	return slices.ContainsFunc(record.GetFollowers(), func(follower *wire.Follower) bool {
		isLocalCopy := follower.HoldsCopy && follower.Member.Region == record.Owner.Region
		return isLocalCopy && follower.State != wire.FollowerState_FOLLOWER_STATE_COUNTED
	})
}

// getMirrorAbsence returns for how long an uncounted mirror of g has held a copy.
func (g *group) getMirrorAbsence(now time.Duration) time.Duration {
	if !hasUncountedMirrorCopy(g.record) {
		return 0
	}
	return time.Duration(g.record.MirrorAbsenceNanoseconds) + now - g.mirrorAbsenceTime
}

// saveMirrorAbsence stores getMirrorAbsence in the record, since a later coordinator has another
// clock.
func (c *Coordinator) saveMirrorAbsence(g *group, edit *recordEdit, now time.Duration) {
	saved, delay := time.Duration(edit.record.MirrorAbsenceNanoseconds), c.options.Cluster.Timeouts.RebuildDelay
	var elapsed time.Duration
	if hasUncountedMirrorCopy(edit.record) {
		elapsed = g.getMirrorAbsence(now)
	}
	isCheckpointDue := saved < delay && elapsed-saved >= delay/absenceCheckpointCount
	if isCheckpointDue || elapsed < saved {
		edit.editRecord().MirrorAbsenceNanoseconds = int64(elapsed)
	}
}

// findListedStandby returns the counted standby, or else the suspended one, or else nil.
func (c *Coordinator) findListedStandby(record *wire.GroupRecord) *wire.Member {
	if standby := record.FindCountedFollower(replicaset.Standby); standby != nil {
		return standby.Member
	}
	view := &clusterView{coordinator: c, now: c.getTime(), edit: &recordEdit{record: record}}
	if suspended := reconciler.FindSuspendedStandby(c.describeRecord(record), view); suspended != nil {
		return record.FindFollower(suspended.Node).Member
	}
	return nil
}

// findReturningStandbyRegion returns the region of a former standby that has returned, or that
// would get its role back if it did, until the reconciler has decided. That region must not become
// active meanwhile. The result is nil if there is no such standby, or if its region is active.
func (c *Coordinator) findReturningStandbyRegion(g *group, p *placementBatch) *region {
	formerName := g.record.FindCountedFollower(replicaset.Standby).GetReplacedNode()
	n := c.findStore(g.record.FindFollower(formerName).GetMember())
	if n == nil || n.region.isActive() {
		return nil
	}
	status := c.getStatus(g, p.now)
	if status == nil {
		return nil
	}
	input := c.describeReportedGroup(g, g.record, status, p.now)
	if !reconciler.IsFormerStandbyExpected(input, p.createView(&recordEdit{record: g.record})) {
		return nil
	}
	return n.region
}

// findChosenStandbyRegion returns the resyncing region that has the witness of g, and that gets the
// standby next, or nil. The owner contacts a new witness only once it has read the record. If it has
// no contact or no lease by the time that the node is stable, the region does not wait.
func (c *Coordinator) findChosenStandbyRegion(g *group, p *placementBatch) *region {
	n := c.findStore(g.record.FindCountedFollower(replicaset.Witness).GetMember())
	if n == nil || n.region.isActive() || n.region.name != g.record.GetTargetStandbyRegion() {
		return nil
	}
	status, view := c.getStatus(g, p.now), p.createView(&recordEdit{record: g.record})
	if status == nil || c.isStable(n, p.now) && (!status.IsServing || !view.IsReachedByOwner(n.record.Name)) {
		return nil
	}
	if !reconciler.IsStandbyReturning(c.describeReportedGroup(g, g.record, status, p.now), view) {
		return nil
	}
	return n.region
}

// findReturningWitnessRegion returns the resyncing region to which the witness of g has yet to move
// from its standby's region, or nil. `active` tells the operator that another region may be lost.
func (c *Coordinator) findReturningWitnessRegion(g *group, p *placementBatch) *region {
	standby, witness := g.record.FindCountedFollower(replicaset.Standby), g.record.FindCountedFollower(replicaset.Witness)
	sharesRegion := witness != nil && witness.Member.Region == standby.GetMember().GetRegion()
	status := c.getStatus(g, p.now)
	if !sharesRegion || status == nil {
		return nil
	}
	// An owner without a lease gets one from the new witness, so it is awaited until a node is stable.
	isAwaited := func(n *node) bool { return p.isAvailable(n) && (status.IsServing || !c.isStable(n, p.now)) }
	for _, r := range c.regionList {
		isUnused := r.name != g.record.Owner.Region && r.name != witness.Member.Region
		if isUnused && !r.isActive() && slices.ContainsFunc(r.nodes, isAwaited) {
			return r
		}
	}
	return nil
}
