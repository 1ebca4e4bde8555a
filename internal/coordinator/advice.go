package coordinator

import (
	"errors"
	"fmt"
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

// listAwaitedNodes returns the nodes whose replicas the recovery lacks, and that are not known to be lost.
func (c *Coordinator) listAwaitedNodes(r *recovery) (names []string) {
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
		if !hasAnswered && !c.isStoreLost(member, now) {
			names = append(names, member.Node)
		}
	}
	return names
}

// advisePromotion blocks r. The reason is advice only if every replica that r lacks is known to be lost.
func (c *Coordinator) advisePromotion(r *recovery, advice string) error {
	if awaited := c.listAwaitedNodes(r); len(awaited) > 0 {
		return &blockedError{"recovery waits for an answer from node " + strings.Join(awaited, " and ")}
	}
	return &blockedError{advice}
}

func (c *Coordinator) createForceError(r *recovery, guarantees []string) error {
	return c.advisePromotion(r, fmt.Sprintf("recovery waits, because otherwise %s. "+
		"If no absent node can return, `%s --force` accepts that", strings.Join(guarantees, "; "), promoteCommand))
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
