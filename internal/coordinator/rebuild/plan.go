// Package rebuild derives the content of a lost quorum from the records that the nodes have stored.
// It performs no I/O: the coordinator collects the dumps, and commits the plan.
package rebuild

import (
	"fmt"
	"slices"
	"strings"

	"github.com/epochvol/epochvol/internal/wire"
)

// Dump is one node's answer to a DumpRequest.
type Dump struct {
	*wire.DumpResult
	Status *wire.NodeStatus
}

// Plan is the content of a rebuilt quorum.
type Plan struct {
	// QuorumGeneration exceeds that of every node which has answered.
	QuorumGeneration uint64
	// Obstacles say why the plan may lack a group or an epoch. Only a forced rebuild ignores them.
	Obstacles []string
	Warnings  []string
	// IsFenced means that every node of two regions has its records, and has accepted the rebuild's fence.
	IsFenced bool

	nodes           map[string]*wire.NodeRecord
	groups          []*rebuiltGroup // Sorted by ID.
	deletedGroupIDs []uint64
	// regionStates omits the active regions.
	regionStates map[string]wire.RegionState
}

// HoldsForeignRecords reports whether the node would refuse the assignments of cluster's quorum.
func HoldsForeignRecords(cluster *wire.ClusterRecord, status *wire.NodeStatus) bool {
	return status.GetQuorumId() != 0 && status.QuorumId != cluster.QuorumId &&
		status.QuorumGeneration >= cluster.QuorumGeneration
}

// NewPlan modifies dumps. cluster and nodes are the records of the newly bootstrapped quorum.
func NewPlan(cluster *wire.ClusterRecord, nodes []*wire.NodeRecord, dumps []Dump) *Plan {
	newest := findNewestDirectory(cluster, dumps)
	discardRemovedNodeReplicas(dumps, newest)
	discardDeletedGroups(dumps)
	groupWarnings := relistGroups(dumps)
	nodes, regionWarnings := restoreNodeRegions(nodes, selectNewestRecords(dumps))
	members, warnings := omitRemovedNodes(nodes, dumps, newest)
	warnings = slices.Concat(warnings, groupWarnings, regionWarnings)
	plan := deriveRecords(nodes, dumps, cluster.QuorumId)
	plan.deriveRegionStates(newest.GetNode(), dumps)
	unknownNodes := plan.listUnknownNodes(newest.GetDirectory())
	for _, name := range unknownNodes {
		warnings = append(warnings, fmt.Sprintf("node %s is not in the configuration, so its records were not read", name))
	}
	plan.Obstacles = listObstacles(cluster, members, dumps, unknownNodes)
	plan.IsFenced = len(plan.Obstacles) == 0 && countUnfencedRegions(cluster, members, dumps) <= 1
	plan.Warnings = slices.Concat(warnings, plan.Warnings, plan.listWaitingGroups(dumps))
	plan.QuorumGeneration = max(cluster.QuorumGeneration+1, getNextGeneration(dumps))
	return plan
}

func getNextGeneration(dumps []Dump) (generation uint64) {
	for _, dump := range dumps {
		generation = max(generation, dump.Node.QuorumGeneration+1)
	}
	return generation
}

// countUnfencedRegions counts those with a node that is silent, has an empty store, or has ignored the fence.
func countUnfencedRegions(cluster *wire.ClusterRecord, nodes []*wire.NodeRecord, dumps []Dump) int {
	isFenced, regions := map[string]bool{}, map[string]bool{}
	for _, dump := range dumps {
		isFenced[dump.Node.NodeName] = dump.IsFenced && HoldsForeignRecords(cluster, dump.Status)
	}
	for _, n := range nodes {
		if !isFenced[n.Name] {
			regions[n.Region] = true
		}
	}
	return len(regions)
}

// listWaitingGroups returns a warning for each group whose recovery needs a node that has not answered.
func (p *Plan) listWaitingGroups(dumps []Dump) (warnings []string) {
	hasAnswered := map[string]bool{}
	for _, dump := range dumps {
		hasAnswered[dump.Node.NodeName] = true
	}
	for _, g := range p.groups {
		if owner := p.nodes[g.record.Owner.Node]; p.IsFenced && owner.GetProcessId() != 0 && owner.Incarnation == g.record.GetEpochIncarnation() {
			continue
		}
		var names []string
		for _, follower := range g.record.Followers {
			if follower.Member.Region != g.record.Owner.Region && follower.State == wire.FollowerState_FOLLOWER_STATE_COUNTED {
				names = append(names, follower.Member.Node)
			}
		}
		if len(names) > 0 && !slices.ContainsFunc(names, func(name string) bool { return hasAnswered[name] }) {
			warnings = append(warnings, fmt.Sprintf("volume %s waits until node %s answers, or for `epochvol volume promote --force`",
				g.record.Volumes[0].Name, strings.Join(names, " or ")))
		}
	}
	return warnings
}

// listObstacles relies on every epoch that has served being stored in two regions. So it suffices
// that the nodes which are silent or have an empty store are all in one region.
func listObstacles(
	cluster *wire.ClusterRecord, nodes []*wire.NodeRecord, dumps []Dump, unknownNodes []string,
) (obstacles []string) {
	statuses := map[string]*wire.NodeStatus{}
	for _, dump := range dumps {
		statuses[dump.Node.NodeName] = dump.Status
	}
	var missing []string
	incompleteRegions := map[string]bool{}
	for _, n := range nodes {
		if status := statuses[n.Name]; status == nil {
			missing, incompleteRegions[n.Region] = append(missing, n.Name+" does not answer"), true
		} else if !HoldsForeignRecords(cluster, status) {
			missing, incompleteRegions[n.Region] = append(missing, n.Name+" has no records"), true
		}
	}
	// If every node answers, an empty store hides nothing that waiting could recover.
	if len(incompleteRegions) > 1 && len(dumps) < len(nodes) {
		obstacles = append(obstacles, "the rebuild needs the records of every node of two regions, and "+
			strings.Join(missing, ", ")+": start the nodes that do not answer, and repeat the command")
	}
	if len(unknownNodes) > 0 {
		obstacles = append(obstacles, "the records name node "+strings.Join(unknownNodes, ", ")+
			", which the configuration lacked when the quorum was bootstrapped: add it, and bootstrap an empty quorum again")
	}
	return obstacles
}
