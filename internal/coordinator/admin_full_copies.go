package coordinator

import (
	"fmt"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/replicaset"
	"github.com/epochvol/epochvol/internal/wire"
)

// maxSteadyCopyCount is the owner, the mirror, the standby and the witness. A move adds to it.
const maxSteadyCopyCount = 4

// countFullCopies returns Volume.full_copy_count. It uses the owner's last report at any age, since
// a follower's copy outlasts the owner.
func (c *Coordinator) countFullCopies(g *group, now time.Duration) uint32 {
	record, status := g.record, g.status
	var copyCount uint32
	for _, r := range c.decodeReplicas(record, status).Replicas {
		isUsable := !r.IsLost && c.nodes[r.Node].isReachable(now)
		if isUsable && hasReportedCopy(&r, status) && !c.needsComparison(record, record.FindFollower(r.Node)) {
			copyCount++
		}
	}
	if c.findStore(record.Owner).isReachable(now) {
		copyCount++
	}
	return copyCount
}

// hasReportedCopy reports whether r holds every block according to status, which may be nil.
// A remote replica keeps its number through an exchange of roles, which status may precede.
func hasReportedCopy(r *replicaset.Replica, status *wire.GroupStatus) bool {
	switch {
	case status == nil || !r.ReceivesLog():
		return false
	case r.Role == replicaset.Mirror: // The status has no number of a mirror.
		return r.Content == replicaset.Full && r.Progress.IsComplete
	case r.Number == status.StandbyNumber:
		return status.IsStandbyComplete
	case r.Number == status.LearnerNumber:
		return status.IsLearnerReady
	}
	return r.Number == status.FullWitnessNumber && status.IsWitnessComplete
}

// describeFullCopies counts the volumes by their full copies, and warns of those with fewer than two.
func (c *Coordinator) describeFullCopies(response *epochvolv1.GetStatusResponse, now time.Duration) {
	counts := map[uint32]uint32{}
	for copyCount := range uint32(maxSteadyCopyCount + 1) {
		counts[copyCount] = 0
	}
	firstName := ""
	for _, g := range c.groups {
		copyCount := c.countFullCopies(g, now)
		counts[copyCount] += uint32(len(g.record.Volumes))
		if name := g.record.Volumes[0].Name; copyCount < 2 && (firstName == "" || name < firstName) {
			firstName = name
		}
	}
	response.FullCopyCounts = counts
	if firstName != "" {
		response.Warnings = append(response.Warnings, fmt.Sprintf(
			"volumes with fewer than two reachable full copies: %d, such as %s. "+
				"One more failure can block or destroy them", counts[0]+counts[1], firstName))
	}
}
