package coordinator

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/epochvol/epochvol/internal/wire"
)

// A replica with corrupt blocks is complete by its ranges, but replaces no replica that may have
// a good copy of those blocks. The owner's status names the nodes of such replicas.

// isRepairSource reports whether the replica of follower, which may be nil, must be kept for a repair.
func (c *Coordinator) isRepairSource(status *wire.GroupStatus, follower *wire.Follower) bool {
	return follower != nil && storesReplica(follower) && c.findStore(follower.Member) != nil &&
		slices.Contains(status.GetDamage().GetAwaitedNodes(), follower.Member.Node)
}

func storesReplica(follower *wire.Follower) bool {
	return follower.Role != wire.Role_ROLE_MIRROR || follower.HoldsCopy
}

// listDamageWarnings describes the first group that has corrupt blocks.
// It adds the reason for which a draining node stays in a record to blockedReasons.
func (c *Coordinator) listDamageWarnings(blockedReasons map[string]string, now time.Duration) []string {
	damaged := slices.DeleteFunc(slices.Clone(c.listGroups()), func(g *group) bool { return c.getStatus(g, now).GetDamage() == nil })
	if len(damaged) == 0 {
		return nil
	}
	for _, g := range damaged {
		for _, follower := range g.record.Followers {
			if name := follower.Member.Node; c.isRepairSource(g.status, follower) && c.nodes[name].record.IsDraining {
				blockedReasons[name] = describeRepairSource(name, g)
			}
		}
	}
	damage, advice := damaged[0].status.Damage, "No replica has a good copy: overwrite or trim the blocks that the nodes log"
	if len(damage.AwaitedNodes) > 0 {
		advice = "Their repair waits for node " + strings.Join(damage.AwaitedNodes, " and ")
	}
	return []string{fmt.Sprintf("groups with corrupt blocks: %d. The group of volume %s has %d. %s",
		len(damaged), damaged[0].record.Volumes[0].Name, damage.BlockCount, advice)}
}

func describeRepairSource(nodeName string, g *group) string {
	return fmt.Sprintf("node %s may have the last good copy of a corrupt block in the group of volume %s. Start the node. "+
		"If it cannot return, `epochvol node remove --abandon-lost-writes` accepts that loss", nodeName, g.record.Volumes[0].Name)
}

// checkRepairSources returns how many records name n only as a retired repair source.
// It fails if there are any, unless their blocks are abandoned.
func (c *Coordinator) checkRepairSources(n *node, isAbandoned bool) (roleCounts [roleCount]int, err error) {
	for _, g := range c.listGroups() {
		follower := g.record.FindFollower(n.record.Name)
		if !c.isRepairSource(g.status, follower) || follower.State != wire.FollowerState_FOLLOWER_STATE_RETIRED {
			continue
		}
		if !isAbandoned {
			return roleCounts, createError(connect.CodeFailedPrecondition, "%s", describeRepairSource(n.record.Name, g))
		}
		roleCounts[follower.GetBaseRole()]++
	}
	return roleCounts, nil
}
