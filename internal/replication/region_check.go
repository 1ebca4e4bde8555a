package replication

import (
	"fmt"

	"github.com/epochvol/epochvol/internal/wire"
)

// A replica counts for the region that the quorum has recorded for it. If the node's configuration
// names another region, either may be true, so the node refuses its records. It then grants no
// lease, confirms nothing and is down, with its store unchanged.

// checkRecordedRegion returns an error if assignment places this node outside Options.Region.
// A group's record can do so after a rebuild of the quorum, which reads the node's region from the
// configuration, or after the node was removed and added again with its store.
func (e *Engine) checkRecordedRegion(assignment *wire.Assignment) error {
	for _, node := range assignment.Nodes {
		if node.Name == e.options.NodeName && node.Region != e.options.Region {
			return e.refuseRegion(node.Region)
		}
	}
	for _, record := range assignment.Groups {
		members := []*wire.Member{record.Owner}
		for _, follower := range record.Followers {
			members = append(members, follower.Member)
		}
		for _, member := range members {
			isOwnStore := member.GetNode() == e.options.NodeName && member.GetStoreId() == e.identity.StoreId
			if isOwnStore && member.Region != e.options.Region {
				return e.refuseRegion(member.Region)
			}
		}
	}
	return nil
}

// refuseRegion returns the refusal, and logs the first one.
func (e *Engine) refuseRegion(recordedRegion string) error {
	err := fmt.Errorf("node %[1]s is recorded in region %[2]s, and its configuration says %[3]s. "+
		"If its machine is in %[2]s, restore its region in cluster.yaml and restart it. "+
		"If it is in %[3]s, run `epochvol node drain %[1]s` and `epochvol node remove %[1]s`, stop it, "+
		"empty its data directory, run `epochvol node add %[1]s` and start it",
		e.options.NodeName, recordedRegion, e.options.Region)
	if !e.hasRefusedRegion {
		e.hasRefusedRegion = true
		e.logger.Warn("the node refuses its records", "error", err)
	}
	return err
}
