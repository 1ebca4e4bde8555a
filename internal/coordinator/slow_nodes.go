package coordinator

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/health"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replicaset"
	"github.com/epochvol/epochvol/internal/wire"
)

// This file holds what follows from the verdicts of node_health.go.

// planSlowMirror returns the next record if a slow node is to lose or to get the mirror's role, and otherwise nil.
// Without a mirror, one disk has the last writes, and the owner's failure blocks the group. A mirror answers
// from memory, so one with a slow disk delays no write. It has the role while no other node can.
func (c *Coordinator) planSlowMirror(record *wire.GroupRecord, p *placementBatch) *wire.GroupRecord {
	mirror, edit := record.FindCountedFollower(wire.Role_ROLE_MIRROR), recordEdit{record: record}
	if mirror == nil {
		n := p.findSlowMirrorNode(record)
		if n == nil || p.hasHealthyMirrorNode(record) {
			return nil
		}
		assignment := replicaset.Assignment{Member: replicaset.DecodeMember(n.getMember()), Role: replicaset.Mirror}
		if record.FindFollower(n.record.Name).GetHoldsCopy() {
			assignment.Content = replicaset.Full
		}
		edit.applyAction(replicaset.AddCounted, assignment)
		return edit.record
	}
	// The owner must first acknowledge the verdict. Its last status stays valid for replyTimeout after
	// a crash, and retiring the mirror in that interval would prevent the mirror's promotion.
	n := c.findStore(mirror.Member)
	if !n.isSlow() || !c.findStore(record.Owner).hasAppliedRevision(n.revision) {
		return nil
	}
	if n.hasOnlySlowDisk() && !p.hasHealthyMirrorNode(record) {
		return nil
	}
	edit.retireMirror(mirror)
	return edit.record
}

// hasHealthyMirrorNode reports whether the reconciler has a node for the mirror of record.
func (p *placementBatch) hasHealthyMirrorNode(record *wire.GroupRecord) bool {
	owner := p.coordinator.nodes[record.Owner.Node]
	return slices.ContainsFunc(owner.region.nodes, func(n *node) bool {
		return n.record.Name != record.VacatedNode && p.isEligible(n, owner, wire.Role_ROLE_MIRROR, nil)
	})
}

func (n *node) hasOnlySlowDisk() bool { return health.Cause(n.record.SlowCause) == health.DiskSlow }

// findSlowMirrorNode returns a node with a slow disk that the owner of record could use as its mirror, or nil.
func (p *placementBatch) findSlowMirrorNode(record *wire.GroupRecord) *node {
	owner := p.coordinator.nodes[record.Owner.Node]
	if !p.coordinator.options.Cluster.Replication.Mirror || record.FindLearner(wire.Role_ROLE_MIRROR) != nil {
		return nil
	}
	for _, n := range owner.region.nodes {
		if n == owner || !n.hasOnlySlowDisk() || !n.isUp(p.now) || n.isStopping() || isLeaving(record, n) {
			continue
		}
		entry := record.FindFollower(n.record.Name)
		isFree := entry == nil || entry.Role == wire.Role_ROLE_MIRROR && entry.Member.StoreId == n.record.StoreId
		if isFree && p.CanMirrorOwner(n.record.Name, owner.record.Name) {
			return n
		}
	}
	return nil
}

// hasAppliedRevision reports whether n, which may be nil, has acknowledged the quorum's revision.
func (n *node) hasAppliedRevision(revision int64) bool {
	return n != nil && n.status.GetRevision() >= revision
}

// planSlowOwnerHandover returns the recovery that takes g from a slow owner, or nil. An owner that
// still works keeps g if the mirror's node needs that space for the logs of absent standbys.
func (c *Coordinator) planSlowOwnerHandover(g *group, p *placementBatch) *recovery {
	if !c.canLeaveSlowOwner(g, p.now) {
		return nil
	}
	var releaseSpace func()
	switch health.Cause(c.findStore(g.record.Owner).record.SlowCause) {
	case health.DiskSlow, health.NetworkSlow, health.CPUStarved:
		if releaseSpace = p.ReserveHandover(c.findHandoverTarget(g, p.now).record.Name, g.record); releaseSpace == nil {
			return nil
		}
	default:
	}
	handover := c.newRecovery(g, causeSlowOwner)
	handover.releaseSpace = releaseSpace
	return handover
}

// startSlowOwnerHandovers runs one batch for each owner and set of remote followers. Each step of a
// batch waits for its last group and its last node, and disks often stall on several nodes at once.
func (c *Coordinator) startSlowOwnerHandovers(handovers []*recovery) {
	batches := map[string][]*recovery{}
	for _, r := range handovers {
		key := strings.Join(append(listRemoteNodes(r.record), r.record.Owner.Node), " ")
		batches[key] = append(batches[key], r)
	}
	for _, key := range slices.Sorted(maps.Keys(batches)) {
		for batch := range slices.Chunk(batches[key], maxRecoveryBatchSize) {
			c.SpawnTask(func(task *eventloop.Task) {
				defer releaseHandoverSpace(batch)
				c.recoverGroups(task, batch)
			})
		}
	}
}

func releaseHandoverSpace(recoveries []*recovery) {
	for _, r := range recoveries {
		if r.releaseSpace != nil {
			r.releaseSpace()
		}
	}
}

// canLeaveSlowOwner reports whether the owner of g is slow and a healthy mirror can take over now.
func (c *Coordinator) canLeaveSlowOwner(g *group, now time.Duration) bool {
	if !c.findStore(g.record.Owner).isSlow() || !c.findHandoverTarget(g, now).isHealthy(now) {
		return false
	}
	// A seal is irreversible, and without the owner's own seal every remote follower must answer.
	return len(c.listBlockingFollowers(g.record, now)) == 0
}

var healthExplanations = map[health.Cause]string{
	health.CrashLoop:    "its process ends within seconds of each start; read its log",
	health.DiskHung:     "its disk finishes no write, or no read",
	health.FilesMissing: "its data directory was deleted or unmounted; repair that, and restart the node",
	health.DiskSlow:     "its disk is much slower than the others of its region",
	health.NetworkSlow:  "its round trips are much longer than the others of its region",
	health.CPUStarved:   "its process gets little CPU time",
}

// listHealthWarnings returns nothing for a silent node, whose state already says that it is down.
func (n *node) listHealthWarnings(now time.Duration) []string {
	cause := n.getHealth(now)
	explanation, exists := healthExplanations[cause]
	if !exists {
		return nil
	}
	return []string{fmt.Sprintf("node %s is not healthy (%s): %s", n.record.Name, cause, explanation)}
}
