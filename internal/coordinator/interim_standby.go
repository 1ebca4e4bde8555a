package coordinator

import "github.com/epochvol/epochvol/internal/wire"

// What the witness receives while the standby's node is absent must cross a link between regions before
// a failover. After node_timeout, another node of the standby's region therefore takes the log. That
// interim standby copies no older block until rebuild_delay, and planStandbyReuse replaces it with the returning node.

// maxAwaitedBacklogBytes is what the slowest supported link carries in a minute.
const maxAwaitedBacklogBytes = 30e6

// planInterimStandby names a successor for an absent standby, and lets it start its copy once the wait has ended.
func (c *Coordinator) planInterimStandby(g *group, status *wire.GroupStatus, edit *recordEdit, p *placementBatch) {
	const role = wire.Role_ROLE_STANDBY
	for _, follower := range edit.record.Followers {
		if follower.AwaitedNode != "" && !c.isAwaitingFormerStandby(edit.record, follower, p) {
			edit.editFollower(follower).AwaitedNode = ""
		}
	}
	c.planUnsuppliedInterimStandby(status, edit, p)
	absent := c.findStore(c.findListedStandby(edit.record))
	if absent == nil || !c.isTimedOut(absent, p.now) || c.needsStandbyRebuild(edit.record, absent, p.now) {
		return
	}
	if !status.IsServing || edit.record.FindLearner(role) != nil {
		return
	}
	standby, awaitedNode := edit.record.FindCountedFollower(role), ""
	// The former mirror of a region that has returned needs only the changes, so it waits for nobody.
	successor := c.findRetiredCopy(edit.record, func(n *node) bool {
		return n.region == absent.region && canReuseCopy(edit.record, n, p)
	})
	if successor == nil && c.hasFormatVersion(3) && c.expectsLargeBacklog(g, absent) {
		request := p.createRequest(c.nodes[g.record.Owner.Node], absent.region, role, edit.record)
		successor, awaitedNode = c.nodes[p.FindCopyNode(request)], absent.record.Name
	}
	if successor == nil {
		return
	}
	p.countChoice(c.nodes[g.record.Owner.Node], successor, role, edit.record)
	edit.addFollower(successor, role)
	if standby.GetAwaitedNode() == "" { // After a second absence, the copy starts at once.
		edit.record.FindFollower(successor.record.Name).AwaitedNode = awaitedNode
	}
	if standby != nil {
		edit.beginRemoval(standby)
	}
}

// planUnsuppliedInterimStandby gives the returned node its role at once if the owner's log does not reach the
// interim standby. A learner needs the owner's link too, and the relay supplies only a counted standby that has the older blocks.
func (c *Coordinator) planUnsuppliedInterimStandby(status *wire.GroupStatus, edit *recordEdit, p *placementBatch) {
	interim := edit.record.FindCountedFollower(wire.Role_ROLE_STANDBY)
	if interim.GetAwaitedNode() == "" || status.IsStandbyCurrent || status.IsStandbyComplete {
		return
	}
	former := edit.record.FindFollower(interim.AwaitedNode)
	n := c.findStore(former.Member)
	if former.State == wire.FollowerState_FOLLOWER_STATE_REMOVING || !canReuseCopy(edit.record, n, p) {
		return
	}
	edit.addFollower(n, wire.Role_ROLE_STANDBY)
	edit.beginRemoval(interim)
	// It has only a part of the log, which it relays like any retired witness.
	source := edit.editFollower(interim)
	source.Role, source.AwaitedNode = wire.Role_ROLE_WITNESS, ""
}

// expectsLargeBacklog reports whether the groups of absent, at the write rate of g, would exceed
// maxAwaitedBacklogBytes within rebuild_delay.
func (c *Coordinator) expectsLargeBacklog(g *group, absent *node) bool {
	bytesPerSecond := float64(c.getGroupLoad(g).WriteBytesPerSecond) * float64(len(absent.groups))
	return bytesPerSecond*c.options.Cluster.Timeouts.RebuildDelay.Seconds() > maxAwaitedBacklogBytes
}

// isAwaitingFormerStandby reports whether interim is still the standby, and its awaited node may still replace it.
func (c *Coordinator) isAwaitingFormerStandby(record *wire.GroupRecord, interim *wire.Follower, p *placementBatch) bool {
	former := record.FindFollower(interim.AwaitedNode)
	n := c.findStore(former.GetMember())
	switch {
	case interim.Number != record.FindCountedFollower(wire.Role_ROLE_STANDBY).GetNumber():
		return false
	case n == nil || isLeaving(record, n) || c.needsStandbyRebuild(record, n, p.now):
		return false
	}
	// A node that has returned slow or full does not become a learner.
	isUnusable := n.isUp(p.now) && p.now-n.processTime >= c.options.Cluster.Timeouts.NodeTimeout && !canReuseCopy(record, n, p)
	return !isUnusable
}
