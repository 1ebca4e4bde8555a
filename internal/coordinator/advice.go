package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// An operator runs the command that a message names. This file holds the evidence that is required
// before a message names one that can lose data. One unanswered call is never such evidence.

const promoteCommand = "epochvol volume promote"

// errCacheOutdated means that a node has applied a later revision than the cache. Either another
// coordinator has succeeded this one, or the quorum has lost records; probeQuorumRevision decides.
var errCacheOutdated = errors.New("this controller's copy of the quorum's records is outdated")

// checkNodeRevisions returns an error unless the cache descends from every node's records.
func (c *Coordinator) checkNodeRevisions() error {
	var outdatedErr error
	for _, n := range c.nodeList {
		switch {
		case c.holdsLostRecords(n.status):
			return fmt.Errorf("node %s has records of revision %d that the quorum, at revision %d, "+
				"lacks: bootstrap an empty quorum and run `epochvol quorum rebuild`",
				n.record.Name, n.status.QuorumRevision, c.revision)
		case outdatedErr == nil && c.isAheadOfCache(n.status):
			outdatedErr = fmt.Errorf("%w: it has revision %d, and node %s has a later one",
				errCacheOutdated, c.revision, n.record.Name)
		}
	}
	return outdatedErr
}

func (c *cache) isAheadOfCache(status *wire.NodeStatus) bool {
	return status.GetQuorumId() == c.cluster.QuorumId && status.QuorumRevision > c.revision
}

// holdsLostRecords reports whether the node has applied a revision that the quorum is proven to lack.
func (c *Coordinator) holdsLostRecords(status *wire.NodeStatus) bool {
	if status.GetQuorumId() != c.cluster.QuorumId {
		return false
	}
	if c.isAheadOfCache(status) {
		return status.QuorumRevision == c.lostRevision
	}
	termID := c.findTermID(status.QuorumRevision)
	return termID != 0 && status.QuorumTermId != 0 && status.QuorumTermId != termID
}

// probeQuorumRevision sets lostRevision if a majority of the quorum evaluates a transaction
// below a revision that a node had reported before that transaction was proposed.
func (c *Coordinator) probeQuorumRevision(task *eventloop.Task) {
	var nodeRevision int64
	for _, n := range c.nodeList {
		if c.isAheadOfCache(n.status) {
			nodeRevision = max(nodeRevision, n.status.QuorumRevision)
		}
	}
	probe := quorum.Transaction{Conditions: []quorum.Condition{{Key: quorum.TableCluster.GetKey("")}}}
	outcome := c.proposeTransactions(task, probe)[0]
	if outcome.Err == nil && outcome.Revision < nodeRevision {
		c.lostRevision = nodeRevision
	}
}

// convertQuorumError gives an error of checkQuorum its code. After an outdated
// cache the client tries another controller.
func convertQuorumError(err error) error {
	if errors.Is(err, errCacheOutdated) {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return connect.NewError(connect.CodeFailedPrecondition, err)
}

// isStoreLost reports whether the store no longer exists, or failure detection has declared
// its node or its region down and the node has not returned since.
func (c *Coordinator) isStoreLost(member *wire.Member, now time.Duration) bool {
	n := c.findStore(member)
	if n == nil {
		return true
	}
	hasReturned := n.isReachable(now) || n.isConnecting(now)
	return !hasReturned && (n.region.isFailed() || c.isTimedOut(n, now))
}

// listAbsentNodes returns the nodes whose stores exist and whose replicas the recovery lacks.
// awaited has those of them that are not known to be lost.
func (c *Coordinator) listAbsentNodes(r *recovery) (absent, awaited []string) {
	now := c.getTime()
	members := []*wire.Member{r.record.Owner}
	for _, follower := range r.record.Followers {
		members = append(members, follower.Member)
	}
	for _, member := range members {
		hasAnswered := c.findStore(member).isReachable(now)
		if r.hasSentSeals {
			hasAnswered = findReplica(r.replicas, member) != nil
		}
		if hasAnswered || c.findStore(member) == nil {
			continue
		}
		absent = append(absent, member.Node)
		if !c.isStoreLost(member, now) {
			awaited = append(awaited, member.Node)
		}
	}
	return absent, awaited
}

// describeLeaseWait returns why no owner of record could get a lease, or "" if nodes of two regions
// are reachable that have a role in record or can be given one.
func (c *Coordinator) describeLeaseWait(record *wire.GroupRecord) string {
	now := c.getTime()
	var onlyRegion *region
	for _, n := range c.nodeList {
		hasRole := n.record.Name == record.Owner.Node || record.FindFollower(n.record.Name) != nil
		if n.wasPolled && !n.isReachable(now) || n.record.IsDraining && !hasRole {
			continue
		}
		if onlyRegion != nil && onlyRegion != n.region {
			return ""
		}
		onlyRegion = n.region
	}
	if onlyRegion == nil {
		return ""
	}
	names := slices.DeleteFunc(record.ListNodes(), func(name string) bool {
		return c.nodes[name] == nil || c.nodes[name].region == onlyRegion
	})
	return fmt.Sprintf("no node outside region %s is available, and an owner needs a lease from another region. "+
		"Start %s", onlyRegion.name, strings.Join(append(names, "any other node outside that region"), " or "))
}

// advisePromotion blocks r, with advice as the reason if checkPromotionAdvisable passes.
func (c *Coordinator) advisePromotion(r *recovery, advice string) error {
	if err := c.checkPromotionAdvisable(r); err != nil {
		return err
	}
	return &blockedError{advice}
}

// checkPromotionAdvisable returns a blockedError unless every replica that r lacks is known to be
// lost, and the new owner could serve.
func (c *Coordinator) checkPromotionAdvisable(r *recovery) error {
	if _, awaited := c.listAbsentNodes(r); len(awaited) > 0 {
		return &blockedError{"recovery waits for an answer from node " + strings.Join(awaited, " and ")}
	}
	if reason := c.describeLeaseWait(r.record); reason != "" {
		return &blockedError{"recovery waits, because " + reason}
	}
	return nil
}

// unpreviewedError blocks a recovery before its seals, so the outcome of a forced one is unknown.
type unpreviewedError struct{ error }

func (e unpreviewedError) Unwrap() error { return e.error }

// createForceError blocks r, which would void guarantees. It advises a forced promotion
// only if the replicas' answers show that the volume would keep data.
func (c *Coordinator) createForceError(r *recovery, guarantees []string) error {
	wait, remedy := "recovery waits", "Restore the volume from a backup"
	if absent, _ := c.listAbsentNodes(r); len(absent) > 0 {
		wait += " for the absent replicas on " + strings.Join(absent, " and ")
		remedy = "Start the absent nodes with their disks, or restore the volume from a backup"
	}
	reason := fmt.Sprintf("%s, because otherwise %s", wait, strings.Join(guarantees, "; "))
	switch {
	case !r.hasSentSeals:
		if err := c.checkPromotionAdvisable(r); err != nil {
			return err
		}
		return unpreviewedError{&blockedError{reason}}
	case r.choice.fork == 0 && r.choice.lastKnownSequence > 0:
		return c.advisePromotion(r, fmt.Sprintf("%s, because no reachable node has a full copy, "+
			"and a forced promotion would serve an empty volume. %s", wait, remedy))
	}
	return c.advisePromotion(r, fmt.Sprintf("%s. If no absent node can return, `%s --force` accepts that", reason, promoteCommand))
}

// previewBlockedRecoveries replaces each unpreviewedError with the advice that a preview supports.
// A preview seals nothing, so an owner that still works is not stopped.
func (c *Coordinator) previewBlockedRecoveries(task *eventloop.Task, recoveries []*recovery) {
	var blocked, previews []*recovery
	for _, r := range recoveries {
		if _, isUnpreviewed := errors.AsType[unpreviewedError](r.err); isUnpreviewed {
			blocked = append(blocked, r)
			previews = append(previews, &recovery{group: r.group, record: r.record, cause: causePromote, isPreview: true})
		}
	}
	c.sendSeals(task, previews)
	for index, preview := range previews {
		preview.choice = chooseFork(preview.record, blocked[index].floor, preview.replicas, preview.stalledFollowers...)
		if guarantees := preview.choice.listVoidGuarantees(); preview.err == nil && len(guarantees) > 0 {
			blocked[index].err = c.createForceError(preview, guarantees)
		}
	}
}

func (c *Coordinator) createNodeWaitError(r *recovery) error {
	return c.advisePromotion(r, fmt.Sprintf("recovery waits for node %s, since no synchronized mirror holds "+
		"its last writes. If it cannot return, `%s` accepts their loss", r.record.Owner.Node, promoteCommand))
}

// withdrawPromotionAdvice is called once a recovery has the replicas that it needs.
// Its lease wait and its fetch can take much longer.
func (g *group) withdrawPromotionAdvice() {
	if strings.Contains(g.blockedReason, promoteCommand) {
		g.blockedReason = ""
	}
}
