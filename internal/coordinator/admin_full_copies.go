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
	copyCount := c.decodeReplicas(record, status).CountFullCopies(func(r *replicaset.Replica) bool {
		return isDescribedBy(r, status) && c.nodes[r.Node].isReachable(now) &&
			!c.needsComparison(record, record.FindFollower(r.Node))
	})
	if c.findStore(record.Owner).isReachable(now) {
		copyCount++
	}
	return copyCount
}

// isDescribedBy is false if status is about the replica that r has replaced.
func isDescribedBy(r *replicaset.Replica, status *wire.GroupStatus) bool {
	switch {
	case r.Role == replicaset.Witness:
		return r.Number == status.FullWitnessNumber
	case r.Role == replicaset.Standby && r.Status == replicaset.Learner:
		return r.Number == status.LearnerNumber
	case r.Role == replicaset.Standby:
		return r.Number == status.StandbyNumber
	}
	return true // The status has no number of a mirror.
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
