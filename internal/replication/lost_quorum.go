package replication

import (
	"errors"
	"slices"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A node that a rebuild has not read can hold an epoch or a follower that the rebuilt quorum lacks. Two rules
// keep both out of service. From the rebuild's read on, a node follows no epoch that only a lost quorum
// has, so its fork is never confirmed. And an owner takes no lease from a node of a later quorum.
// journal/bugs/forgotten-epoch-serves-after-rebuild.md has the argument.

var errQuorumEnded = errors.New("a rebuild has ended this quorum on the node: finish the rebuild, or restart the node")

// applyRebuildFence reports whether the node has accepted fence, which may be nil. The fence needs no disk
// write, since the node's next process serves only after an assignment of a running quorum.
func (e *Engine) applyRebuildFence(fence *wire.RebuildFence) bool {
	if fence == nil || fence.EndedQuorumId != e.identity.QuorumId { // A late copy must not end the rebuilt quorum.
		return false
	}
	e.rebuildFence = fence
	return true
}

// isEpochFenced reports whether record has an epoch that this node lacked when a running rebuild read it.
func (e *Engine) isEpochFenced(record *wire.GroupRecord) bool {
	g := e.groups[store.GroupID(record.Id)]
	return e.rebuildFence != nil && (g == nil || record.Epoch > g.metadata.Record.GetEpoch())
}

// trustsQuorum reports whether the node may follow an epoch that the quorum with quorumID has.
func (e *Engine) trustsQuorum(quorumID uint64) bool {
	return e.identity.QuorumGeneration == 0 || quorumID == e.identity.QuorumId
}

// adoptStreamRecord is adoptRecord for the start of a stream. It adopts no epoch of an untrusted quorum.
func (e *Engine) adoptStreamRecord(start *wire.StreamStart) *group {
	record, isTrusted := start.Record, e.trustsQuorum(start.QuorumId)
	if g := e.groups[store.GroupID(record.Id)]; !isTrusted && (g == nil || g.getEpoch() != store.Epoch(record.Epoch)) {
		return g
	}
	g := e.adoptRecord(record)
	if start.QuorumId == e.identity.QuorumId {
		g.noteEpochQuorum(record, start.QuorumId)
	}
	return g
}

// noteEpochQuorum notes that the quorum with quorumID has the epoch of record. g may be nil.
func (g *group) noteEpochQuorum(record *wire.GroupRecord, quorumID uint64) {
	if g != nil && g.getEpoch() == store.Epoch(record.Epoch) {
		g.epochQuorumID = quorumID
	}
}

// deferStreamStart notes a refused start that a later assignment may permit, such as one of 77829a80, which names no quorum.
func (r *receiver) deferStreamStart(start *wire.StreamStart) {
	if !r.engine.trustsQuorum(start.QuorumId) {
		if r.deferredEpochs == nil {
			r.deferredEpochs = map[uint64]uint64{}
		}
		r.deferredEpochs[start.Record.Id] = start.Record.Epoch
	}
}

// repeatDeferredStart closes the owner's log session if that has a deferred start of the assigned record's epoch.
// An owner repeats its starts only on a new session.
func (e *Engine) repeatDeferredStart(record *wire.GroupRecord) {
	if owner := e.peers[record.Owner.Node]; owner != nil {
		if l := owner.accepted[LaneLog]; l != nil && l.receiver.deferredEpochs[record.Id] == record.Epoch {
			e.closeLink(l)
		}
	}
}

// setGrantQuorum adds the quorum whose records p needs to use grant, if there has been a rebuild.
func (p *peer) setGrantQuorum(grant *wire.LeaseGrant) {
	switch fence, identity := p.engine.rebuildFence, p.engine.identity; {
	case slices.Contains(fence.GetAbsentNodeNames(), p.name):
		grant.QuorumId, grant.QuorumGeneration = fence.QuorumId, fence.QuorumGeneration
	case identity.QuorumGeneration > 0:
		grant.QuorumId, grant.QuorumGeneration = identity.QuorumId, identity.QuorumGeneration
	}
}

// lacksGrantQuorum reports whether grant comes from a rebuilt quorum whose records this node has not applied.
// Two rebuilds that have read different nodes can have the same generation.
func (e *Engine) lacksGrantQuorum(grant *wire.LeaseGrant) bool {
	return grant.QuorumId != 0 && grant.QuorumId != e.identity.QuorumId && grant.QuorumGeneration >= e.identity.QuorumGeneration
}
