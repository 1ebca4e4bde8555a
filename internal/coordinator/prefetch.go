package coordinator

import (
	"errors"
	"fmt"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// A local copy that lacks confirmed writes fetches them before its takeover seals anything. The
// fetch can take any time, since all groups of the node share the link. Meanwhile, an owner that was
// only starved can resume. If node_timeout passes first, the standby takes over instead.
//
// Only a group with writes in no other region is sealed at once, since its mirror then offers them
// to the remote followers. Its owner can still resume, by a recovery to itself.

// prefetchFormatVersion is the first version whose nodes accept GroupFetch.IsPrefetch.
const prefetchFormatVersion = 4

// hasUnfinishedLocalFetch reports whether the standby would serve sooner than an incomplete local copy.
func (g *group) hasUnfinishedLocalFetch(now time.Duration) bool {
	return g.unfinishedFetchTime != 0 && now-g.unfinishedFetchTime < fetchTimeout
}

// startPrefetches runs one task for each node that holds a local copy of recoveries.
func (c *Coordinator) startPrefetches(recoveries []*recovery) {
	var batches nodeBatches[*recovery]
	for _, r := range recoveries {
		if n := c.findStore(r.localCopy.Member); n != nil {
			r.group.isBusy = true
			batches.addItem(n, r)
		}
	}
	for _, n := range batches.nodes {
		c.SpawnTask(func(task *eventloop.Task) {
			c.promoteLocalCopies(task, c.prefetchCopies(task, n, batches.items[n]))
		})
	}
}

// prefetchCopies makes one call to n, and returns the takeovers that may now seal their groups.
// It returns the other groups to the planner, whose next attempt renews their fetch.
func (c *Coordinator) prefetchCopies(task *eventloop.Task, n *node, takeovers []*recovery) (ready []*recovery) {
	previews := make([]*recovery, len(takeovers))
	for index, r := range takeovers {
		previews[index] = new(*r)
		previews[index].isPreview = true
	}
	c.sendSeals(task, previews)
	var exposed []*recovery
	for index, r := range previews {
		if r.err == nil {
			r.err = r.planPrefetch(n, c.getTime())
		}
		if r.err == nil && r.hasWritesInOneRegion() {
			exposed = append(exposed, takeovers[index])
		}
	}
	c.sendSeals(task, exposed)
	isFetching := map[*recovery]bool{}
	if pending := listPending(previews); len(pending) > 0 {
		response, err := c.callFetch(task, n, pending)
		for index, r := range pending {
			r.err = getResultError(response, err, index)
			if index < len(response.GetResults()) {
				r.err, isFetching[r] = c.notePrefetchResult(n, r, response.Results[index]), response.Results[index].IsPending
			}
		}
	}
	for index, r := range takeovers {
		g, now := r.group, c.getTime()
		g.isBusy, g.promotionRetryTime = false, 0
		// The owner may have resumed during the fetch.
		isDue := !g.isDeleted && g.record == r.record && c.findPromotionTarget(g, c.findRecoveryCause(g, now), now) != nil
		if !isFetching[previews[index]] { // The node's delay of such a reply paces the attempts.
			g.promotionRetryTime = now + retryInterval
		}
		switch err := previews[index].err; {
		case !isDue:
		case err == nil:
			ready = append(ready, r)
		default:
			g.unfinishedFetchTime = now
			g.recordRecoveryFailure(errors.New("recovery waits for the copy on node " + n.record.Name + ": " + err.Error()))
		}
	}
	c.stateChanged.NotifyWaiters()
	return ready
}

// planPrefetch sets the fork of the preview r to the last confirmed sequence that n can obtain.
// Every fork includes that, unless it is forced.
func (r *recovery) planPrefetch(n *node, now time.Duration) error {
	if r.candidate = r.findMirror(); r.candidate == nil {
		return fmt.Errorf("node %s did not describe its replica", n.record.Name)
	}
	var confirmed uint64
	for _, replica := range r.replicas {
		name := replica.member.Node
		replica.isUnreadable = n.hasFailedToRead(name, now) && n.getPeerSilence(name) >= contactTimeout
		confirmed = max(confirmed, replica.Horizon)
	}
	r.choice.fork = min(confirmed, computeFork(r.replicas))
	return nil
}

func (r *recovery) hasWritesInOneRegion() bool {
	var localEnd, remoteEnd uint64
	for _, replica := range r.replicas {
		if replica.member.Region == r.record.Owner.Region {
			localEnd = max(localEnd, replica.getEnd())
		} else {
			remoteEnd = max(remoteEnd, replica.getEnd())
		}
	}
	return localEnd > remoteEnd
}

// notePrefetchResult returns nil for a lack of space, since a sealed replica may use more of it.
func (c *Coordinator) notePrefetchResult(n *node, r *recovery, result *wire.GroupResult) error {
	if result.IsOutOfSpace {
		return nil
	}
	return n.noteFetchResult(result, r.err, r, c.getTime())
}
