package coordinator

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/health"
	"github.com/epochvol/epochvol/internal/eventloop"
)

// This file holds what follows from the verdicts of node_health.go.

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
