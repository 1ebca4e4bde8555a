package coordinator

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// An owner that no controller reaches may never have received its epoch. Its heartbeats then continue,
// and it cannot serve. Its followers know that, since an owner starts a stream to each of them.

// listUnansweringOwners returns the owners that do not answer this controller, and that another region hears.
func (c *Coordinator) listUnansweringOwners(now time.Duration) (names []string) {
	for _, n := range c.nodeList {
		if len(n.ownedGroups) > 0 && n.wasPolled && !n.hasReplied(now) && now-n.remoteContactTime < contactTimeout {
			names = append(names, n.record.Name)
		}
	}
	return names
}

// getUnstartedEpochAge returns for how long every counted remote follower of g has been connected
// without a stream of the epoch. It returns 0 unless all are reachable and the owner does not answer.
func (c *Coordinator) getUnstartedEpochAge(g *group, now time.Duration) time.Duration {
	var ages []time.Duration
	for _, follower := range g.record.Followers {
		switch n := c.findStore(follower.Member); {
		case !isRemote(follower) || follower.State != wire.FollowerState_FOLLOWER_STATE_COUNTED:
		case !n.isReachable(now) || n.status.UnstartedEpochs[g.record.Id] != g.record.Epoch:
			return 0
		default:
			ages = append(ages, min(n.replyTime-max(g.epochTime, c.observationStart), time.Duration(n.status.ConnectedNanoseconds)))
		}
	}
	if len(ages) == 0 {
		return 0
	}
	return slices.Min(ages)
}
