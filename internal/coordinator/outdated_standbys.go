package coordinator

import (
	"fmt"

	"github.com/epochvol/epochvol/internal/wire"
)

// describeOutdatedStandby returns a warning if the region of n waits for a slow comparison, or "".
// A node of format version 1 computes no digest of a snapshot, and no region is active before that has matched.
func describeOutdatedStandby(n *node) string {
	if n.region.state != wire.RegionState_REGION_STATE_RESYNCING || n.status == nil || n.status.MaxFormatVersion >= 2 {
		return ""
	}
	for _, g := range n.groups {
		standby := g.record.FindCountedFollower(wire.Role_ROLE_STANDBY)
		if len(g.record.Snapshots) > 0 && standby.GetMember().GetNode() == n.record.Name {
			return fmt.Sprintf("region %s stays resyncing until node %s has sent its snapshots for comparison, or is upgraded",
				n.region.name, n.record.Name)
		}
	}
	return ""
}
