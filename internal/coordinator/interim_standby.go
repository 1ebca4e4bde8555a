package coordinator

import "github.com/epochvol/epochvol/internal/wire"

// What the witness receives while the standby's node is absent must cross a link between regions before
// a failover. After node_timeout, another node of the standby's region therefore receives the log too.
// That interim standby is a learner that copies no older block. No confirmation or lease depends on it,
// so no recovery waits for it. If the absent node does not return, it becomes an ordinary learner.

// maxAwaitedBacklogBytes is what the slowest supported link carries in a minute.
const maxAwaitedBacklogBytes = 30e6

// planInterimStandby replaces an absent standby with a retired copy of its region, or else names an interim standby.
func (c *Coordinator) planInterimStandby(g *group, status *wire.GroupStatus, edit *recordEdit, p *placementBatch) {
	const role = wire.Role_ROLE_STANDBY
	absent := c.findStore(c.findListedStandby(edit.record))
	if absent == nil || !c.isTimedOut(absent, p.now) || c.needsStandbyRebuild(edit.record, absent, p.now) {
		return
	}
	if !status.IsServing || edit.record.FindLearner(role) != nil {
		return
	}
	owner := c.nodes[g.record.Owner.Node]
	// The former mirror of a region that has returned needs only the changes, so it waits for nobody.
	successor := c.findRetiredCopy(edit.record, func(n *node) bool {
		return n.region == absent.region && canReuseCopy(edit.record, n, p)
	})
	if successor != nil {
		if standby := edit.record.FindCountedFollower(role); standby != nil {
			edit.beginRemoval(standby)
		}
		p.countChoice(owner, successor, role, edit.record)
		edit.addFollower(successor, role)
		return
	}
	if !c.expectsLargeBacklog(g, absent) {
		return
	}
	if c.hasCompleteWitness(g.record, status) {
		return // A failover would promote the witness.
	}
	if n := c.nodes[p.FindCopyNode(p.createRequest(owner, absent.region, role, edit.record))]; n != nil && canReuseCopy(edit.record, n, p) {
		p.countChoice(owner, n, role, edit.record)
		edit.addLearner(n, role)
		edit.record.FindLearner(role).AwaitedNode = absent.record.Name
	}
}

// planInterimEnd lets the interim standby start its copy if the awaited node needs a replacement.
// It retires an interim standby that is unusable, or whose awaited node has caught up or lost its role.
func (c *Coordinator) planInterimEnd(status *wire.GroupStatus, edit *recordEdit, p *placementBatch) {
	const role = wire.Role_ROLE_STANDBY
	standby := edit.record.FindCountedFollower(role)
	if standby.GetAwaitedNode() != "" {
		edit.editFollower(standby).AwaitedNode = "" // An earlier build of format version 3 counted its interim standby.
	}
	record, interim := edit.record, edit.record.FindLearner(role)
	if interim.GetAwaitedNode() == "" {
		return
	}
	n, awaited := c.findStore(interim.Member), c.findStore(record.FindFollower(interim.AwaitedNode).GetMember())
	needsCopy := awaited == nil || isLeaving(record, awaited) || c.needsStandbyRebuild(record, awaited, p.now)
	switch {
	case n == nil || c.isTimedOut(n, p.now) || isLeaving(record, n) || n.status.GetIsFirstCopyPaused(),
		needsCopy && !p.isAvailable(n),
		standby != nil && standby.Member.Node != interim.AwaitedNode,
		status.IsStandbyComplete && status.IsStandbyCurrent && awaited.isUp(p.now):
		edit.retireLearner()
	case needsCopy:
		edit.editFollower(interim).AwaitedNode = ""
	}
}

// expectsLargeBacklog reports whether the groups of absent, at the write rate of g, would exceed
// maxAwaitedBacklogBytes within rebuild_delay.
func (c *Coordinator) expectsLargeBacklog(g *group, absent *node) bool {
	bytesPerSecond := float64(c.getGroupLoad(g).WriteBytesPerSecond) * float64(len(absent.groups))
	return bytesPerSecond*c.options.Cluster.Timeouts.RebuildDelay.Seconds() > maxAwaitedBacklogBytes
}
