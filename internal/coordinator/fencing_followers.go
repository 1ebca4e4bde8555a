package coordinator

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// One rule decides who blocks a recovery. Each follower that isRemote accepts can keep an unreachable owner in
// service alone, so each must answer a seal. A stalled disk does not prevent that: replication/volatile_seal.go.
// The reconciler stops counting a follower that cannot answer, for as long as the owner can acknowledge that.

// volatileReplyMargin is the part of a seal's timeout that remains for an answer from memory.
const volatileReplyMargin = 500 * time.Millisecond

// canAnswerSeal reports whether the registered process of n, which may be nil, answers at least from memory.
func (n *node) canAnswerSeal(now time.Duration) bool {
	return n.hasReplied(now) && n.status.ProcessId == n.record.ProcessId && n.status.Revision != 0 && n.lastError == ""
}

// listBlockingFollowers returns the nodes that a recovery of record without its owner would wait for.
func (c *Coordinator) listBlockingFollowers(record *wire.GroupRecord, now time.Duration) (names []string) {
	for _, follower := range record.Followers {
		if isRemote(follower) && !c.findStore(follower.Member).canAnswerSeal(now) {
			names = append(names, follower.Member.Node)
		}
	}
	return names
}

// hasReachableRemoteFollower reports whether a remote follower of record could store a seal, and grant a lease.
func (c *Coordinator) hasReachableRemoteFollower(record *wire.GroupRecord, now time.Duration) bool {
	return slices.ContainsFunc(record.Followers, func(follower *wire.Follower) bool {
		return isRemote(follower) && c.findStore(follower.Member).isReachable(now)
	})
}

// acceptsVolatileSeal reports whether r can use an answer from the memory of the named node. A planned
// recovery has its owner's seal, and need not wait for a stalled follower.
func (r *recovery) acceptsVolatileSeal(nodeName string) bool {
	follower := r.record.FindFollower(nodeName)
	return follower != nil && !r.cause.isPlanned() &&
		(isRemote(follower) || follower == r.record.FindCountedFollower(wire.Role_ROLE_MIRROR))
}

// permitVolatileSeals lets the node answer request from memory, if one of recoveries can use that. A repeated
// attempt gives a slow disk the whole timeout, since it may have failed for lack of the durable answer.
func permitVolatileSeals(request *wire.SealRequest, nodeName string, recoveries []*recovery) {
	if !slices.ContainsFunc(recoveries, func(r *recovery) bool { return r.acceptsVolatileSeal(nodeName) }) {
		return
	}
	request.VolatileTimeoutNanoseconds = int64(getSealTimeout(request))
	if !slices.ContainsFunc(recoveries, func(r *recovery) bool { return r.group.recoveryFailure != recoveryFailureNone }) {
		request.VolatileTimeoutNanoseconds -= int64(volatileReplyMargin)
	}
}

// addVolatileSeal keeps a mirror's tail as a source of the fork. A remote follower supplies nothing.
func (r *recovery) addVolatileSeal(replica *sealedReplica) {
	switch name := replica.member.Node; {
	case len(replica.Ranges) == 0 || !r.acceptsVolatileSeal(name):
	case isRemote(r.record.FindFollower(name)):
		r.stalledFollowers = append(r.stalledFollowers, replica)
	default:
		r.replicas = append(r.replicas, replica)
	}
}

// listSealedReplicas returns every answer to the seals of r.
func (r *recovery) listSealedReplicas() []*sealedReplica {
	return slices.Concat(r.replicas, r.stalledFollowers)
}

// recordVolatileSeals tells the later processes of each stalled follower of recoveries that they may lack a seal.
func (c *Coordinator) recordVolatileSeals(task *eventloop.Task, recoveries []*recovery) {
	var nodes []*node
	var transactions []quorum.Transaction
	for _, r := range listPending(recoveries) {
		for _, replica := range r.stalledFollowers {
			n := c.findStore(replica.member)
			if r.isPreview || n == nil || n.record.VolatileSealIncarnation >= replica.Incarnation || slices.Contains(nodes, n) {
				continue
			}
			next := proto.CloneOf(n.record)
			next.VolatileSealIncarnation = replica.Incarnation
			nodes, transactions = append(nodes, n), append(transactions, createPut(quorum.TableNodes.GetKey(next.Name), n.revision, next))
		}
	}
	if len(transactions) > 0 {
		c.commitTransactions(task, transactions...) // guardVolatileSeals finds a failure.
	}
}

// guardVolatileSeals returns the conditions that no node has been registered again since it answered from memory.
func (c *Coordinator) guardVolatileSeals(r *recovery) (guard quorum.Transaction, err error) {
	for _, replica := range r.listSealedReplicas() {
		if !replica.IsVolatile {
			continue
		}
		n := c.findStore(replica.member)
		if n == nil || n.record.Incarnation != replica.Incarnation {
			return guard, errConflict
		}
		if !r.isPreview && slices.Contains(r.stalledFollowers, replica) && n.record.VolatileSealIncarnation != replica.Incarnation {
			return guard, errConflict
		}
		guard.Conditions = append(guard.Conditions, quorum.Condition{Key: quorum.TableNodes.GetKey(n.record.Name), Revision: n.revision})
	}
	return guard, nil
}

// canRestartWithoutFollowers reports whether r gives the next epoch to the process that has served this one.
// Its disk cannot have been restored, so its seal suffices. But a rebuild may have missed a later epoch,
// which only a follower would reveal.
func (c *Coordinator) canRestartWithoutFollowers(r *recovery) bool {
	owner := c.findStore(r.record.Owner)
	return r.cause == causeRestart && owner != nil && owner.record.Incarnation == r.record.GetEpochIncarnation() &&
		(r.record.MinNextEpoch == 0 || c.areForgottenEpochsFenced(owner.region))
}

func listRemoteNodes(record *wire.GroupRecord) (names []string) {
	for _, follower := range record.Followers {
		if isRemote(follower) {
			names = append(names, follower.Member.Node)
		}
	}
	return names
}
