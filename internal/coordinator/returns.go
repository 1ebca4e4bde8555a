package coordinator

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// A group that a node's failure or restart has displaced returns by itself: to that node through
// preferred_owner, or to its region through return_region.

// trackStability notes which nodes are not healthy now.
func (c *Coordinator) trackStability(now time.Duration) {
	for _, n := range c.nodeList {
		if !n.isHealthy(now) {
			n.health.lastUnhealthyTime = now
		}
		if n.isSlow() {
			n.health.probation.Extend(now, c.options.Cluster.Timeouts.RebuildDelay)
		}
		// A slow disk can be reported as hung before its verdict, or during it.
		if isDiskLate := n.hasReplied(now) && n.status.IsDiskStalled; !n.isUp(now) && !isDiskLate || n.isStopping() {
			n.health.lastFailureTime = now
		}
	}
}

// isOnProbation reports whether n has been slow recently, and has not had a planned restart since.
func (n *node) isOnProbation(now time.Duration) bool {
	return n.health.probation.IsActive(now) && !n.isBackFromPlannedRestart()
}

// isStable reports whether the process of n, which may be nil, has been healthy for node_timeout.
// Groups return only to such a node, so that one that fails repeatedly stays without them.
func (c *Coordinator) isStable(n *node, now time.Duration) bool {
	return n.isHealthy(now) &&
		now-max(n.health.lastUnhealthyTime, n.processTime) >= c.options.Cluster.Timeouts.NodeTimeout
}

// canTakeGroupsBack is isStable, but leaves the wait after a slow verdict to the probation.
func (c *Coordinator) canTakeGroupsBack(n *node, now time.Duration) bool {
	return n.isBackFromPlannedRestart() ||
		now-max(n.health.lastFailureTime, n.processTime) >= c.options.Cluster.Timeouts.NodeTimeout
}

// isBackFromPlannedRestart reports whether the previous process of n handed its roles over, and the
// present one has been healthy since it connected. Its groups then return at once, since clients
// with a fixed URI wait for them.
func (n *node) isBackFromPlannedRestart() bool {
	stopped := n.record.StoppingIncarnation
	return stopped != 0 && stopped+1 == n.record.Incarnation &&
		n.health.lastUnhealthyTime < n.processTime+connectTimeout
}

// noteDisplacement records in next, the record of the new epoch, where the group is to return.
func (c *Coordinator) noteDisplacement(r *recovery, next *wire.GroupRecord, now time.Duration) {
	previous := r.record.Owner
	switch {
	case next.Owner.Node == previous.Node:
	case next.Owner.Region != previous.Region:
		if next.ReturnRegion == next.Owner.Region {
			next.ReturnRegion = ""
		} else if next.ReturnRegion == "" && r.record.TargetRegion == "" && c.isNodeFailure(r, now) {
			next.ReturnRegion = previous.Region
		}
	case next.Owner.Node == next.PreferredOwner:
		next.PreferredOwner, next.IsPreferredForLoad = "", false
	case next.PreferredOwner == "" && (r.cause != causeHandover || r.purpose == purposeShutdown):
		next.PreferredOwner = previous.Node
	}
}

// carryPreferredOwner runs when the group of edit moves from previousRegion to owner. A handover
// that was pending when the group left its home region is resumed when it returns.
func (p *placementBatch) carryPreferredOwner(edit *recordEdit, previousRegion string, owner *node) {
	next := edit.editRecord()
	if previousRegion == next.HomeRegion {
		next.HomePreferredOwner = next.PreferredOwner
	}
	next.PreferredOwner, next.IsPreferredForLoad = "", false
	preferred := p.coordinator.nodes[next.HomePreferredOwner]
	if preferred == nil || preferred.region != owner.region {
		return
	}
	next.HomePreferredOwner = ""
	if preferred == owner || !p.coordinator.options.Cluster.Replication.Mirror {
		return
	}
	next.PreferredOwner = preferred.record.Name
	// A node that the record still names as a retired mirror returns through the reconciler.
	if p.isEligible(preferred, owner, wire.Role_ROLE_MIRROR, next) {
		p.countChoice(owner, preferred, wire.Role_ROLE_MIRROR, next)
		edit.addFollower(preferred, wire.Role_ROLE_MIRROR)
	}
}

// isNodeFailure reports whether r replaces a failed owner in a region that has not failed.
// That includes an operator's promotion of a volume that was waiting for its node.
func (c *Coordinator) isNodeFailure(r *recovery, now time.Duration) bool {
	if recoveryCause(r.report.Reason).isPlanned() || !c.regions[r.record.Owner.Region].isActive() {
		return false
	}
	return r.cause != causePromote || !c.findStore(r.record.Owner).isUp(now)
}

// planRegionReturn begins the move to return_region once the follower there is stable.
// After the loss of that region, the operator decides.
func (c *Coordinator) planRegionReturn(edit *recordEdit, now time.Duration) {
	record := edit.record
	if record.ReturnRegion == "" {
		return
	}
	if !c.regions[record.ReturnRegion].isActive() {
		edit.editRecord().ReturnRegion = ""
		return
	}
	for _, role := range [...]wire.Role{wire.Role_ROLE_STANDBY, wire.Role_ROLE_WITNESS} {
		n := c.findStore(record.FindCountedFollower(role).GetMember())
		if record.TargetRegion == "" && c.isStable(n, now) && n.region.name == record.ReturnRegion {
			edit.editRecord().TargetRegion = record.ReturnRegion
		}
	}
}

// cancelMovesInto returns the transactions that keep displaced and moving groups out of an evacuated region.
func (c *Coordinator) cancelMovesInto(regionName string) (transactions []quorum.Transaction) {
	if regionName == "" {
		return nil
	}
	for _, g := range c.listGroups() {
		isArriving := g.record.ReturnRegion == regionName || g.record.TargetRegion == regionName
		if isArriving && g.record.Owner.Region != regionName {
			next := proto.CloneOf(g.record)
			next.ReturnRegion, next.TargetRegion = "", ""
			settleHomeRegion(next)
			transactions = append(transactions, createGroupPut(next))
		}
	}
	return transactions
}

// planPreferredOwner prefers the mirror of a group that is to leave a hot node, and drops a
// preference that no handover can meet.
func (c *Coordinator) planPreferredOwner(edit *recordEdit, isHot bool) {
	mirror := edit.record.FindCountedFollower(wire.Role_ROLE_MIRROR)
	switch {
	case edit.record.PreferredOwner != "" && !c.isPreferenceUseful(edit.record):
		edit.editRecord().PreferredOwner = ""
		edit.record.IsPreferredForLoad = false
	case edit.record.PreferredOwner == "" && isHot && mirror.GetHoldsCopy():
		edit.editRecord().PreferredOwner = mirror.Member.Node
		edit.record.IsPreferredForLoad = true
	}
}

func (c *Coordinator) isPreferenceUseful(record *wire.GroupRecord) bool {
	n, mirror := c.nodes[record.PreferredOwner], record.FindCountedFollower(wire.Role_ROLE_MIRROR)
	switch {
	case n == nil || isLeaving(record, n):
		return false
	case !record.NeedsMirrorCopy() || !c.options.Cluster.Replication.Mirror:
		return false
	case mirror.GetMember().GetNode() == record.PreferredOwner:
		// A mirror gets its copy only once the group is measured.
		return mirror.HoldsCopy || c.fleet.GetGroupLoad(record.Id).MeasuredCount == 0
	}
	canBecomeMirror := mirror == nil || record.FindFollower(record.PreferredOwner) != nil
	return canBecomeMirror && !record.IsPreferredForLoad
}

// describeDisplacedVolumes counts the volumes that have yet to return to their region.
func (c *Coordinator) describeDisplacedVolumes(response *epochvolv1.GetStatusResponse) {
	var example *group
	for _, g := range c.listGroups() {
		if g.record.ReturnRegion == "" {
			continue
		}
		response.DisplacedVolumeCount += uint32(len(g.record.Volumes))
		if example == nil || example.findMismatchedReturnStandby() == nil {
			example = g
		}
	}
	if example == nil {
		return
	}
	record := example.record
	outcome := fmt.Sprintf("returns by itself once a healthy node of %s has a complete copy, unless its move is blocked", record.ReturnRegion)
	if standby := example.findMismatchedReturnStandby(); standby != nil {
		outcome = "cannot return, because " + describeMismatch(record, standby)
	}
	response.Warnings = append(response.Warnings, fmt.Sprintf(
		"volumes outside their region after a node failure: %d. Volume %s is served from %s, and %s",
		response.DisplacedVolumeCount, record.Volumes[0].Name, record.Owner.Region, outcome))
}

// findMismatchedReturnStandby returns the standby in return_region if its comparison has failed, or nil.
func (g *group) findMismatchedReturnStandby() *wire.Follower {
	standby := g.record.FindCountedFollower(wire.Role_ROLE_STANDBY)
	if g.hasFailedComparison(standby) && standby.Member.Region == g.record.ReturnRegion {
		return standby
	}
	return nil
}
