package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A node whose disk stalls answers a seal from memory. Its next process may lack that seal, and three rules
// make that harmless. The epoch commits only while the quorum lists the process that has answered. A later process
// therefore gets the new epoch before it confirms anything. And an owner takes no lease from a later process until
// its directory lists one, which it receives together with the new epoch.

// replyWithVolatileSeals is replyWithSeals, but answers from memory if the disk has stalled, or once the request or
// the running disk write is as old as the request's timeout. The request has arrived at startTime.
func (e *Engine) replyWithVolatileSeals(
	request *wire.SealRequest, results []*wire.SealResult, startTime time.Duration, reply func(*wire.NodeResponse),
) {
	isAnswered := false
	replyOnce := func(response *wire.NodeResponse) {
		if !isAnswered && !e.isStopped {
			isAnswered = true
			reply(response)
		}
	}
	replyFromMemory := func() {
		if isAnswered || e.isStopped {
			return
		}
		response := &wire.NodeResponse{StorePosition: uint64(e.commit.durablePosition)}
		for index, record := range request.Records {
			result := results[index]
			if g := e.groups[store.GroupID(record.Id)]; g == nil || g.metadata.Record.GetVersion() != record.Version {
				result = &wire.SealResult{IsSuperseded: true}
			} else if !result.IsSuperseded {
				result = g.describeVolatileReplica(e.getTime())
			}
			response.Seals = append(response.Seals, result)
		}
		replyOnce(response)
	}
	if now := e.getTime(); e.isDiskStalled(now) {
		replyFromMemory()
	} else {
		age := max(now-startTime, e.getDiskWriteAge(now))
		e.scheduler.PostAfter(max(0, time.Duration(request.VolatileTimeoutNanoseconds)-age), replyFromMemory)
		e.replyWithSeals(results, replyOnce)
	}
}

// describeVolatileReplica describes the end of a remote follower, or the tail of a mirror, which needs no disk.
// The result has no ranges if no recovery may rely on it.
func (g *group) describeVolatileReplica(now time.Duration) *wire.SealResult {
	e, record := g.engine, g.metadata.Record
	result := &wire.SealResult{}
	switch owner, tail := e.peers[record.Owner.Node], g.mirror; {
	case tail != nil && tail.getEnd() >= g.end && e.health.filesError == nil:
		result = g.describeMirror()
		result.Ranges = []*wire.SequenceRange{{Start: uint64(tail.start), End: uint64(tail.getEnd())}}
		if tail.start > 0 {
			result.Ranges = []*wire.SequenceRange{{}, result.Ranges[0]}
		}
		result.Horizon, result.IsMirrorComplete = uint64(tail.start), false
	case tail == nil && record.Owner.Node != e.options.NodeName && owner.requiresListedGrantor(record.GetEpochIncarnation()):
		result = g.describeReplica(now)
	}
	result.IsVolatile, result.Incarnation, result.UndoneDeletions = true, e.identity.Incarnation, g.metadata.UndoneDeletions
	return result
}

// requiresListedGrantor reports whether the process of p with incarnation, or a later one, has promised
// the third rule for the successors of this process. An owner of 77829a80 has not. p may be nil.
func (p *peer) requiresListedGrantor(incarnation uint64) bool {
	return p != nil && p.incarnation >= incarnation && p.heartbeats.requiresListedGrantor
}

// noteVolatileSeals reads the node's own record. A record that `node add` has created lacks the earlier seals, so every
// incarnation below min_incarnation may have lost one. After a rebuild, lacksGrantQuorum has that function.
func (e *Engine) noteVolatileSeals(own *wire.NodeRecord) {
	e.minListedIncarnation = max(e.minListedIncarnation, min(own.MinIncarnation, e.identity.Incarnation))
	if sealer := own.VolatileSealIncarnation; sealer != 0 && sealer < e.identity.Incarnation {
		e.minListedIncarnation = max(e.minListedIncarnation, sealer+1)
	}
}

// isGrantorListed reports whether the directory and the records are recent enough for grant to be a lease.
func (p *peer) isGrantorListed(grant *wire.LeaseGrant) bool {
	minIncarnation := grant.MinListedIncarnation
	if grant.Incarnation == 0 && p.grantorIncarnation != 0 {
		// The peer was rolled back to 77829a80, which does not say whether it may have lost a seal.
		minIncarnation = p.grantorIncarnation + 1
	}
	return !p.isRemote() || minIncarnation <= p.record.GetIncarnation() && !p.engine.lacksGrantQuorum(grant)
}
