package recovery

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/coordinator/clusterstate"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// The groups that may lack a working owner have a queue of their own, so no recovery and no retry waits
// for the planner's pass over the others. That pass queues any group that the triggers here have missed.

// MaxBatchSize bounds the groups of one batch, and so each of its steps on the loop. Batches run concurrently.
const MaxBatchSize = 1000

// queue holds the groups that each round visits beside those of the suspect nodes.
type queue struct {
	groups map[uint64]*clusterstate.Group
	// incarnations holds that of each node at the last round.
	incarnations map[*clusterstate.Node]uint64
}

// QueueGroup makes each round visit g until it is served and needs no recovery.
func (c *Recoverer) QueueGroup(g *clusterstate.Group) { c.queue.groups[g.Record.Id] = g }

// NeedsRecovery reports whether a round would begin a new epoch of g, or find that blocked.
func (c *Recoverer) NeedsRecovery(g *clusterstate.Group, now time.Duration) bool {
	cause := c.FindRecoveryCause(g, now)
	return cause != clusterstate.CauseNone || c.FindPromotionTarget(g, cause, now) != nil
}

// RunRound starts the recoveries that are due, and does not wait for them.
func (c *Recoverer) RunRound(task *eventloop.Task) {
	for groups := range slices.Chunk(c.listQueuedGroups(c.GetTime()), MaxBatchSize) {
		if c.Slicer.AwaitTurn(task, clusterstate.PriorityRecovery) && c.CheckQuorum() != nil {
			return
		}
		c.visitGroups(groups, c.GetTime())
	}
}

// isSuspect reports whether any group of n may need a recovery that no status announces.
func isSuspect(n *clusterstate.Node, now time.Duration) bool {
	hasReport := n.IsWithin(clusterstate.ReplyTimeout, n.Report.Time, now)
	return n.WasPolled && (!n.IsUp(now) || !hasReport) || n.Region.IsFailed()
}

// listQueuedGroups sorts by owner. An owner has few partners, so a batch then calls few nodes.
func (c *Recoverer) listQueuedGroups(now time.Duration) (groups []*clusterstate.Group) {
	q := &c.queue
	byOwner := map[string][]uint64{}
	maps.DeleteFunc(q.incarnations, func(n *clusterstate.Node, _ uint64) bool { return n.IsRemoved })
	for _, n := range c.NodeList {
		if previous, isKnown := q.incarnations[n]; isKnown && previous != n.Record.Incarnation {
			maps.Copy(q.groups, n.OwnedGroups)
		}
		q.incarnations[n] = n.Record.Incarnation
		if len(n.OwnedGroups) > 0 && isSuspect(n, now) {
			byOwner[n.Record.Name] = slices.Collect(maps.Keys(n.OwnedGroups))
		}
	}
	for id, g := range q.groups {
		if g.IsDeleted {
			delete(q.groups, id)
		} else {
			byOwner[g.Record.Owner.Node] = append(byOwner[g.Record.Owner.Node], id)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byOwner)) {
		slices.Sort(byOwner[name])
		for _, id := range slices.Compact(byOwner[name]) {
			groups = append(groups, c.Groups[id])
		}
	}
	return groups
}

// visitGroups starts the next step of each of groups that needs a recovery.
func (c *Recoverer) visitGroups(groups []*clusterstate.Group, now time.Duration) {
	var recoveries []*Attempt
	var promotions clusterstate.NodeBatches[*clusterstate.Group]
	var changed []*clusterstate.Group
	var transactions []quorum.Transaction
	for _, g := range groups {
		if g.IsDeleted || g.IsBusy || c.IsRetryDelayed(g, now) {
			continue
		}
		cause := c.FindRecoveryCause(g, now)
		mirror := c.FindPromotionTarget(g, cause, now)
		if cause == clusterstate.CauseNone && mirror == nil {
			if c.GetGroupStatus(g, now).GetIsServing() {
				delete(c.queue.groups, g.Record.Id)
			}
			continue
		}
		if next := c.PlanFailureRecord(g, cause, now); next != nil {
			changed, transactions = append(changed, g), append(transactions, clusterstate.CreateGroupPut(next))
		} else if mirror != nil {
			promotions.AddItem(mirror, g)
		} else if r := c.planRecovery(g, cause); r != nil {
			recoveries = append(recoveries, r)
		}
	}
	c.startPromotions(promotions)
	if len(recoveries) > 0 {
		c.SpawnTask(func(task *eventloop.Task) { c.RecoverGroups(task, recoveries) })
	}
	if len(changed) > 0 {
		c.SpawnTask(func(task *eventloop.Task) {
			clusterstate.SetBusy(changed, true)
			c.CommitTransactions(task, transactions...)
			clusterstate.SetBusy(changed, false)
		})
	}
}

// planRecovery returns the next attempt of g, or nil if that is postponed.
func (c *Recoverer) planRecovery(g *clusterstate.Group, cause clusterstate.RecoveryCause) *Attempt {
	r := c.NewRecovery(g, cause)
	r.mayBePostponed = true
	err := c.findBlocker(r)
	r.mayBePostponed = false
	if getBlocker(err).isPostponement() {
		c.recordPostponement(g, err)
		return nil
	}
	return r
}

// PlanFailureRecord brings what is remembered of the failure of g up to date with cause, which may be
// CauseNone. It returns the record that must be committed before any other step, or nil.
func (c *Recoverer) PlanFailureRecord(g *clusterstate.Group, cause clusterstate.RecoveryCause, now time.Duration) *wire.GroupRecord {
	if state := c.states[g]; state != nil && cause == clusterstate.CauseNone {
		state.isBlocked = false // A later cause needs its own attempt.
	}
	if c.GetGroupStatus(g, now) == nil {
		g.WaitReason = "" // It was derived from the status that has expired.
	}
	return cmp.Or(c.planCloneAbandonment(g, cause), c.planDetection(g, cause, now), c.planUncomparedCandidate(g))
}

// planCloneAbandonment returns the record that deletes a pending clone whose recovery is blocked,
// or nil.
func (c *Recoverer) planCloneAbandonment(g *clusterstate.Group, cause clusterstate.RecoveryCause) *wire.GroupRecord {
	isKept := func(volume *wire.VolumeRecord) bool { return !volume.IsDeleting() }
	if g.Record.PendingClone == nil || cause == clusterstate.CauseNone || !c.getState(g).isBlocked ||
		MayHaveServedClone(g.Record) || !slices.ContainsFunc(g.Record.Volumes, isKept) {
		return nil
	}
	c.Logger.Warn("a failure has blocked a clone that was never served, so it is deleted",
		"first_volume", g.Record.Volumes[0].Name, "reason", c.GetBlockedReason(g))
	next := proto.CloneOf(g.Record)
	for _, volume := range next.Volumes {
		if isKept(volume) {
			volume.DeletionRequestId = c.GenerateID()
		}
	}
	return next
}
