package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// This file is the remote follower's part of tail_offer.go.

// A log session without a byte for logIdleTimeout has delivered what the owner's kernel still held.
// Batches are no such measure: stripes that share a slow link can complete none for seconds.
const logIdleTimeout = 250 * time.Millisecond

// acceptTailOffer starts to fetch the tails that the node lacks, oldest first, and replies with the others.
func (e *Engine) acceptTailOffer(l *link, offer *wire.TailList) {
	reply := &wire.TailList{}
	l.peer.tailOfferLink, l.peer.tailOfferTime = l, e.getTime()
	slices.SortStableFunc(offer.Tails, func(a, b *wire.GroupTail) int { return cmp.Compare(a.DeadlineNanoseconds, b.DeadlineNanoseconds) })
	for _, tail := range offer.Tails {
		g := e.groups[store.GroupID(tail.GroupId)]
		if g == nil || !g.isRemoteFollower() {
			continue
		}
		record := g.metadata.Record
		if g.isStoppedOwner(l, tail) {
			g.sealEpoch() // The controller's seal may never arrive.
		}
		// A new owner offers the tail of the previous epoch until it receives its record.
		if record.Epoch != tail.Epoch && (!l.isFromOwner(record) || g.inbound.receiver != nil) {
			continue
		}
		switch end := (tailReceiver{g}).GetValidEnd(tail); {
		case end == 0:
		case end <= g.end:
			reply.Tails = append(reply.Tails, tail)
		default:
			// The rest can be records without a reply, which are fetched seconds later.
			if g.isSealed() && record.Epoch == tail.Epoch && uint64(g.end) > tail.Start {
				reply.Tails = append(reply.Tails, &wire.GroupTail{GroupId: tail.GroupId, Epoch: tail.Epoch, Start: tail.Start, End: uint64(g.end)})
			}
			tail.End = uint64(end)
			if index := slices.IndexFunc(tail.LargeSequences, func(large uint64) bool { return large > uint64(g.end) }); index >= 0 {
				tail.End = min(tail.End, tail.LargeSequences[index]-1)
			}
			if tail.End == uint64(end) && !g.transfer.HasTailFetchFailed() {
				reply.FetchingGroupIds = append(reply.FetchingGroupIds, tail.GroupId)
			}
			tail.IsDuplicate = tail.IsDuplicate || g.isSupersededByOwner(l, tail)
			g.transfer.StartTailFetch(l.peer.name, tail, tailReceiver{g})
		}
	}
	if len(reply.Tails)+len(reply.FetchingGroupIds) > 0 {
		message := &wire.PeerMessage{Kind: &wire.PeerMessage_TailReply{TailReply: reply}}
		e.callWhenDurable(func() { l.sendMessage(message, nil) })
	}
}

// isSupersededByOwner reports whether tail is a mirror's without a report, while the owner's node offers its tails too.
// That node knows the recipient of each, so its own offer makes the fetch primary if this follower is that recipient.
func (g *group) isSupersededByOwner(l *link, tail *wire.GroupTail) bool {
	owner := g.engine.peers[g.metadata.Record.GetOwner().GetNode()]
	return tail.HeldDelayNanoseconds == 0 && owner != nil && owner != l.peer && owner.tailOfferLink != nil &&
		!owner.tailOfferLink.isClosed && g.engine.getTime()-owner.tailOfferTime < tailOfferInterval+tailReplyTimeout
}

// notePrimaryTailFetch takes the field is_fetching_primary_tail of a lease message from p.
func (p *peer) notePrimaryTailFetch(isFetching bool, now time.Duration) {
	if p.primaryTailExpiry = 0; isFetching && !p.isRemote() {
		p.primaryTailExpiry = now + tailSilenceTimeout
	}
}

func (n transferNode) IsLocalPeerFetchingPrimaryTail() bool {
	now := n.engine.getTime()
	return slices.ContainsFunc(n.engine.peerList, func(p *peer) bool { return now < p.primaryTailExpiry })
}

func (g *group) isRemoteFollower() bool { return g.membership != nil && g.mirror == nil }

// isStoppedOwner reports whether tail, from l, proves that nobody serves the replica's epoch.
func (g *group) isStoppedOwner(l *link, tail *wire.GroupTail) bool {
	record := g.metadata.Record
	return record.Epoch == tail.Epoch && record.Owner.Node == l.peer.name && !l.isSourceUnregistered
}

// tailReceiver implements transfer.TailReceiver.
type tailReceiver struct{ *group }

func (r tailReceiver) GetValidEnd(tail *wire.GroupTail) store.Sequence {
	if !r.isRemoteFollower() {
		return 0
	}
	return r.transfer.LimitToInheritedLog(store.Epoch(tail.Epoch), store.Sequence(tail.End))
}

func (r tailReceiver) IsLogArriving() bool { return r.hasReceivedLogWithin(logIdleTimeout) }

func (g *group) hasReceivedLogWithin(duration time.Duration) bool {
	receiver := g.inbound.receiver
	return g.inbound.isFlowing && !receiver.link.isClosed && receiver.link.session.HasReceivedWithin(duration)
}

func (r tailReceiver) CopyRecordPrefix(epoch store.Epoch, sequence store.Sequence) []byte {
	isMatch := func(record *store.Record) bool {
		return record != nil && record.Sequence == sequence && !isLargeRecord(record)
	}
	var data []byte
	if partial := r.inbound.partial; r.getEpoch() == epoch && isMatch(partial) {
		data = partial.Data[:max(len(partial.Data), r.inbound.prefixBytes)]
	}
	for _, kept := range r.engine.interruptedRecords {
		if kept.group == r.group && kept.epoch == epoch && isMatch(kept.record) {
			data = kept.record.Data
		}
	}
	return slices.Clone(data[:len(data)/store.BlockSizeBytes*store.BlockSizeBytes])
}

// GetTailEnd returns the last sequence that the replica of id would have after a seal, or 0 without a replica.
func (e *Engine) GetTailEnd(id store.GroupID) store.Sequence {
	if g := e.groups[id]; g != nil {
		return g.transfer.GetTailEnd()
	}
	return 0
}
