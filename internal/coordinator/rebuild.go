package coordinator

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator/rebuild"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// A quorum that is lost for good is bootstrapped empty, and refilled from the records that the nodes have stored.
// This file holds the procedure, and the package rebuild derives the records.

const (
	dumpTimeout          = 10 * time.Second
	maxParallelDumpCount = 64
)

// holdsForeignRecords reports whether the node would refuse this quorum's assignments.
func (c *Coordinator) holdsForeignRecords(status *wire.NodeStatus) bool {
	return rebuild.HoldsForeignRecords(c.cluster, status)
}

// checkRebuilt returns an error while the quorum needs a rebuild. A quorum with groups of its own never does,
// so that one node with a foreign store cannot stop a working cluster.
func (c *Coordinator) checkRebuilt() error {
	if c.cluster.GetIsRebuilding() {
		return errors.New("the rebuild of the quorum is incomplete: run `epochvol quorum rebuild`")
	}
	for index := 0; c.cluster != nil && len(c.groups) == 0 && index < len(c.nodeList); index++ {
		if n := c.nodeList[index]; c.holdsForeignRecords(n.status) {
			return fmt.Errorf("the quorum is empty, and node %s holds the records of an earlier one: run `epochvol quorum rebuild`", n.record.Name)
		}
	}
	return nil
}

// isProbingNodes reports whether a new quorum has yet to learn if its nodes hold the records of an earlier one.
func (c *Coordinator) isProbingNodes() bool {
	return c.getTime()-c.observationStart < replyTimeout && len(c.groups) == 0 &&
		slices.ContainsFunc(c.nodeList, func(n *node) bool { return n.status == nil }) &&
		!slices.ContainsFunc(c.nodeList, func(n *node) bool { return n.record.StoreId != 0 })
}

// checkVolumesKnown returns `unavailable` while a bootstrapped quorum cannot tell a new cluster from one
// that needs a rebuild. A client takes an absent volume for a deleted one. Every volume is stored in two
// regions, so the cluster is new if the nodes that have never answered are all in one.
func (c *Coordinator) checkVolumesKnown() error {
	if len(c.groups) > 0 || len(c.deletions.groupIDsByKey) > 0 || c.cluster.GetQuorumGeneration() > 0 {
		return nil
	}
	var silent *node
	for _, n := range c.nodeList {
		if n.status != nil || n.record.StoreId != 0 {
			continue
		}
		if silent != nil && silent.region != n.region {
			return createError(connect.CodeUnavailable, "the quorum is new, and cannot know if volumes exist until every "+
				"node of two regions has answered: nodes %s and %s have not", silent.record.Name, n.record.Name)
		}
		silent = n
	}
	return nil
}

// isUnlistedSurvivor reports whether the process was registered by the lost quorum, and did not answer during the rebuild.
func (c *Coordinator) isUnlistedSurvivor(n *node) bool {
	return n.record.ProcessId == 0 && n.status.Revision != 0 && n.status.Incarnation >= n.getMinIncarnation() &&
		n.status.QuorumGeneration < c.cluster.GetQuorumGeneration()
}

// RebuildQuorum implements AdminService. The first transaction marks the quorum as incomplete, and every later one is
// conditional on that mark, so that an interrupted rebuild can be repeated and its late transactions have no effect.
func (c *Coordinator) RebuildQuorum(task *eventloop.Task, request *epochvolv1.RebuildQuorumRequest) (*epochvolv1.RebuildQuorumResponse, error) {
	if err := c.checkRecords(); err != nil {
		return nil, convertQuorumError(err)
	}
	switch {
	case c.cluster == nil || c.isRebuildRunning:
		return nil, createError(connect.CodeUnavailable, "the quorum is being initialized or rebuilt")
	case request.RequestId != 0 && request.RequestId == c.cluster.RebuildRequestId:
		return &epochvolv1.RebuildQuorumResponse{VolumeCount: c.countVolumes()}, nil
	case len(c.groups) > 0 && !c.cluster.IsRebuilding:
		return nil, createError(connect.CodeFailedPrecondition, "the quorum has %d volumes, and only a newly bootstrapped one can be rebuilt", c.countVolumes())
	}
	c.isRebuildRunning = true
	defer func() { c.isRebuildRunning = false }()
	cluster, clusterRevision := c.cluster, c.clusterRevision
	// The first read has no effect, so that a refused rebuild leaves the nodes as they were.
	plan, dumps, err := c.planRebuild(task, cluster, request.Force, c.nodeList, nil)
	if err != nil {
		return nil, err
	}
	fence := &wire.RebuildFence{QuorumId: c.generateID(), QuorumGeneration: plan.QuorumGeneration}
	nodes, fences := c.createRebuildFences(fence, dumps)
	if plan, dumps, err = c.planRebuild(task, cluster, request.Force, nodes, fences); err != nil {
		return nil, err
	}
	if len(dumps) < len(nodes) && !request.Force {
		return nil, createError(connect.CodeUnavailable, "%d nodes have stopped answering during the rebuild", len(nodes)-len(dumps))
	}
	if len(fence.AbsentNodeNames) > 0 {
		task.SleepFor(wire.ReadLeaseWait) // The absent nodes' leases have the duration of a read lease.
	}
	if len(c.groups) > 0 && !c.cluster.IsRebuilding {
		return nil, createError(connect.CodeFailedPrecondition, "a volume was created during the rebuild: bootstrap an empty quorum again")
	}
	next := proto.CloneOf(cluster)
	next.QuorumId, next.RebuildRequestId, next.IsRebuilding = fence.QuorumId, request.RequestId, false
	next.QuorumGeneration, next.IsRebuildFenced = plan.QuorumGeneration, plan.IsFenced
	if err := c.commitRebuild(task, clusterRevision, plan.ListValues(), next); err != nil {
		return nil, createError(connect.CodeUnavailable, "write the rebuilt records: %w", err)
	}
	c.logger.Warn("rebuilt the quorum", "group_count", len(c.groups), "answering_node_count", len(dumps), "quorum_generation", next.QuorumGeneration)
	warnings := slices.Concat(plan.Warnings, c.listLostTenantWarnings())
	return &epochvolv1.RebuildQuorumResponse{VolumeCount: c.countVolumes(), Warnings: warnings}, nil
}

// planRebuild reads the records of nodes. fences is nil, or has the fence for each node.
func (c *Coordinator) planRebuild(
	task *eventloop.Task, cluster *wire.ClusterRecord, isForced bool, nodes []*node, fences map[*node]*wire.RebuildFence,
) (*rebuild.Plan, []rebuild.Dump, error) {
	dumps, err := c.fetchDumps(task, nodes, fences)
	if err != nil {
		return nil, nil, createError(connect.CodeFailedPrecondition, "upgrade or stop each node that refuses the rebuild, and repeat the command: %w", err)
	}
	if !cluster.IsRebuilding && !slices.ContainsFunc(dumps, func(dump rebuild.Dump) bool { return c.holdsForeignRecords(dump.Status) }) {
		return nil, nil, createError(connect.CodeFailedPrecondition, "none of the %d nodes that answered holds the records of an earlier quorum", len(dumps))
	}
	plan := rebuild.NewPlan(cluster, c.listNodeRecords(), dumps)
	if len(plan.Obstacles) > 0 && !isForced {
		return nil, nil, createError(connect.CodeFailedPrecondition, "%s", strings.Join(plan.Obstacles, "; "))
	}
	return plan, dumps, nil
}

// createRebuildFences adds the nodes without a dump to fence. It returns the others, and a copy of fence for each.
func (c *Coordinator) createRebuildFences(fence *wire.RebuildFence, dumps []rebuild.Dump) (nodes []*node, fences map[*node]*wire.RebuildFence) {
	quorumIDs := map[string]uint64{}
	for _, dump := range dumps {
		quorumIDs[dump.Node.NodeName] = dump.Node.QuorumId
	}
	for _, n := range c.nodeList {
		if _, hasAnswered := quorumIDs[n.record.Name]; hasAnswered {
			nodes = append(nodes, n)
		} else {
			fence.AbsentNodeNames = append(fence.AbsentNodeNames, n.record.Name)
		}
	}
	fences = map[*node]*wire.RebuildFence{}
	for _, n := range nodes {
		fences[n] = proto.CloneOf(fence)
		fences[n].EndedQuorumId = quorumIDs[n.record.Name]
	}
	return nodes, fences
}

// areForgottenEpochsFenced reports whether no epoch that the rebuild has missed can serve, and whether a second
// rebuild without ownerRegion would learn of this one, and so choose other epoch numbers.
func (c *Coordinator) areForgottenEpochsFenced(ownerRegion *region) bool {
	return c.cluster.GetIsRebuildFenced() &&
		slices.ContainsFunc(c.nodeList, func(n *node) bool { return n.region != ownerRegion && c.hasStored(n, 1) })
}

func (c *Coordinator) countVolumes() (volumeCount uint32) {
	for _, g := range c.groups {
		volumeCount += uint32(len(g.record.Volumes))
	}
	return volumeCount
}

// fetchDumps returns the answers in the order of the nodes' names. It fails if a node refuses, as one
// of an earlier release does: that node would go on serving, unknown to the rebuilt quorum.
func (c *Coordinator) fetchDumps(task *eventloop.Task, nodes []*node, fences map[*node]*wire.RebuildFence) ([]rebuild.Dump, error) {
	dumps := make([]rebuild.Dump, len(nodes))
	var refusal error
	task.RunParallel(len(nodes), maxParallelDumpCount, func(task *eventloop.Task, index int) {
		request := &wire.DumpRequest{Fence: fences[nodes[index]]}
		response, err := c.callNode(task, nodes[index], &wire.NodeRequest{Kind: &wire.NodeRequest_Dump{Dump: request}}, dumpTimeout)
		switch {
		case response.GetError() != "":
			refusal = err
		case err != nil:
			c.logger.Warn("a node did not return its records", "error", err)
		case response.Dump.GetNode() != nil && response.Status != nil:
			dumps[index] = rebuild.Dump{DumpResult: response.Dump, Status: response.Status}
		}
	})
	return slices.DeleteFunc(dumps, func(dump rebuild.Dump) bool { return dump.DumpResult == nil }), refusal
}

// commitRebuild makes values the quorum's only content beside the cluster's record, and then replaces that with next.
func (c *Coordinator) commitRebuild(task *eventloop.Task, clusterRevision int64, values map[string]proto.Message, next *wire.ClusterRecord) error {
	clusterKey, marked := quorum.TableCluster.GetKey(""), proto.CloneOf(c.cluster)
	marked.IsRebuilding = true
	if err := c.commitUnchecked(task, createPut(clusterKey, clusterRevision, marked))[0]; err != nil {
		return err
	}
	mark := quorum.Condition{Key: clusterKey, Revision: c.clusterRevision}
	var transactions []quorum.Transaction
	addChange := func(change quorum.Change) {
		transactions = append(transactions, quorum.Transaction{Conditions: []quorum.Condition{mark}, Changes: []quorum.Change{change}})
	}
	for _, key := range slices.Sorted(maps.Keys(c.listKeys())) {
		if values[key] == nil && key != clusterKey {
			addChange(quorum.Change{Key: key, IsDelete: true})
		}
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		addChange(quorum.Change{Key: key, Value: wire.MarshalMessage(values[key])})
	}
	for _, err := range c.commitUnchecked(task, transactions...) {
		if err != nil {
			return err
		}
	}
	return c.commitUnchecked(task, createPut(clusterKey, mark.Revision, next))[0]
}
