package coordinator

import (
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// previewFollower asks the counted follower with role for its ranges, and seals nothing.
// It returns nil if the store that record names does not answer, or has a later record.
func (c *Coordinator) previewFollower(task *eventloop.Task, record *wire.GroupRecord, role wire.Role) *sealedReplica {
	member := record.FindCountedFollower(role).GetMember()
	n := c.findStore(member)
	if !n.isReachable(c.getTime()) {
		return nil
	}
	results := c.callSeal(task, n, &wire.SealRequest{IsPreview: true, Records: []*wire.GroupRecord{record}}, pollTimeout)
	if len(results) == 0 || len(results[0].Ranges) == 0 {
		return nil
	}
	return &sealedReplica{member: member, SealResult: results[0]}
}

// countLostWrites returns how many of the writes that the owner had acknowledged at status a failover
// would lose. A write after drillSequence survives if it was confirmed and the followers still hold it.
func (c *Coordinator) countLostWrites(
	task *eventloop.Task, record *wire.GroupRecord, status *wire.GroupStatus, drillSequence uint64,
) uint64 {
	fork := drillSequence
	if status.IsWitnessNeeded && status.Confirmed > fork {
		fork = max(fork, min(status.Confirmed, c.previewRemoteFork(task, record)))
	}
	return status.Acknowledged - min(status.Acknowledged, fork)
}

// previewRemoteFork returns the fork of the witness and the standby, or 0 unless both answer.
func (c *Coordinator) previewRemoteFork(task *eventloop.Task, record *wire.GroupRecord) uint64 {
	var replicas []*sealedReplica
	// The witness answers first, so that the standby's answer includes every range that the witness has discarded.
	for _, role := range []wire.Role{wire.Role_ROLE_WITNESS, wire.Role_ROLE_STANDBY} {
		replica := c.previewFollower(task, record, role)
		if replica == nil {
			return 0
		}
		replicas = append(replicas, replica)
	}
	return computeFork(replicas)
}
