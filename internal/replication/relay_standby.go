package replication

import (
	"cmp"
	"math"
	"slices"

	"github.com/epochvol/epochvol/internal/replication/transfer"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A hole is relayed beside its backfill only if the witness may be relayAdvantage times as fast.
const relayAdvantage = 2

// maxExpectedRelayBytesPerSecond keeps a relay from starting beside a fast backfill without a rate limit.
const maxExpectedRelayBytesPerSecond = 256 << 20

// peerRelay is the relay's state for one peer, in each role that the peer can have.
type peerRelay struct {
	// The peer is a standby, and this node a witness.
	isMeasuring            bool
	reportedBytesPerSecond uint64
	// The peer is a witness, and this node an owner. The key is the standby.
	writeBuckets map[*peer]*tokenBucket
}

// acceptOffer starts to fetch from the witness at l, and reports the progress once that is durable.
func (e *Engine) acceptOffer(l *link, offer *wire.FetchRequest) {
	report := &wire.RelayReport{BytesPerSecond: l.peer.source.GetSustainedBytesPerSecond()}
	for _, fetch := range offer.Groups {
		g := e.groups[store.GroupID(fetch.GroupId)]
		if g.isUnsealedStandby(fetch.Epoch) && len(fetch.Sources) == 1 {
			report.Groups = append(report.Groups, g.acceptGroupOffer(l.peer, fetch))
		}
	}
	message := &wire.PeerMessage{Kind: &wire.PeerMessage_RelayReport{RelayReport: report}}
	e.callWhenDurable(func() { l.sendMessage(message, nil) })
}

// isUnsealedStandby accepts a nil group.
func (g *group) isUnsealedStandby(epoch uint64) bool {
	return g != nil && g.getEpoch() == store.Epoch(epoch) && g.isStandby() && !g.isSealed()
}

func (g *group) acceptGroupOffer(witness *peer, fetch *wire.GroupFetch) *wire.RelayProgress {
	source, completeEnd := fetch.Sources[0], g.getCompleteEnd()
	source.Node = witness.name
	fetch.Fork = wire.GetChainEnd(append(transfer.EncodeRanges(g.getRanges()), source.Ranges...))
	hasSpace := g.getMaxPieceBytes() > 0
	isSupplied := g.isSuppliedByOwner(witness)
	switch {
	case isSupplied && g.transfer.IsFetching():
		g.transfer.StopFetch()
	case !isSupplied && hasSpace && store.Sequence(fetch.Fork) > completeEnd:
		g.startRelay(witness, fetch)
	}
	progress := &wire.RelayProgress{
		GroupId: uint64(g.id), Version: g.metadata.Record.Version, CompleteEnd: uint64(completeEnd),
		IsWitnessAwaited: slices.Contains(g.transfer.GetDamage().GetAwaitedNodes(), witness.name),
	}
	if len(source.Ranges) > 0 {
		g.retainWitnessLog(source.Ranges[0].Start)
		progress.IsCatchingUp = g.isCatchingUpWith(witness, source.Ranges)
	}
	if g.metadata.OptionalCopy != nil {
		progress.CompleteEnd = 0 // The witness must keep what this node may evict.
	}
	hasHole := len(g.metadata.Holes) > 0
	if hasHole {
		progress.ReceivedBytes = g.transfer.GetReceivedHoleBytes()
	}
	// A hole is fetched from the witness after a failover, even if the owner fills it until then.
	dependsOnWitness := !isSupplied || hasHole && witness.source.GetBytesPerSecond() > 0
	progress.IsRelayed = dependsOnWitness && hasSpace && fetch.Fork >= source.Horizon
	return progress
}

// isCatchingUpWith reports whether the standby is about to make offered, the ranges of witness, redundant.
func (g *group) isCatchingUpWith(witness *peer, offered []*wire.SequenceRange) bool {
	held, start := transfer.EncodeRanges(g.getRanges()), offered[0].Start
	if start < g.metadata.OptionalCopy.GetEnd() {
		return false
	}
	isFirstCopy := g.getCompleteEnd() == 0 && len(g.metadata.Holes) > 0
	if isFirstCopy && (witness.isRemote() || len(held) == 0 || start < held[len(held)-1].Start) {
		return false // The release waits for the whole copy.
	}
	hasOffer := slices.ContainsFunc(held, func(outer *wire.SequenceRange) bool { return containsRanges(outer, offered) })
	isFollowingLog := len(g.metadata.Holes) == 0 && g.inbound.isFlowing
	return hasOffer || isFollowingLog || g.getMaxPieceBytes() > 0 || g.engine.isShortageTransient()
}

// isSuppliedByOwner reports whether the owner delivers what the standby lacks, so that a relay
// from witness would be no faster.
func (g *group) isSuppliedByOwner(witness *peer) bool {
	r, now := g.inbound.receiver, g.engine.getTime()
	if !g.inbound.isFlowing || r.link.isClosed || !r.link.peer.isReachable(now) {
		return false
	}
	if len(g.metadata.Holes) == 0 {
		return now-r.lastBatchTime < suspicionTimeout
	}
	// A backfill without a measurement has not been limited by its link.
	ownerRate := cmp.Or(r.link.peer.source.GetBytesPerSecond(), math.MaxUint64)
	// A relay pauses the backfill, and may itself leave a backlog of targetBacklogTime.
	// It therefore starts only beside a backfill that has lasted longer, or that has stalled.
	isBackfillShort := now-g.transfer.GetBackfillStartTime() < targetBacklogTime
	if isBackfillShort && ownerRate >= minRelayBytesPerSecond && !g.transfer.IsFetching() {
		return true
	}
	witnessRate := cmp.Or(witness.source.GetBytesPerSecond(), math.MaxUint64)
	maxRate := cmp.Or(g.engine.options.BackfillBytesPerSecond, maxExpectedRelayBytesPerSecond)
	return ownerRate >= min(witnessRate, maxRate)/relayAdvantage
}

// startRelay queues a fetch of the offer, unless an earlier one is in progress. A seal ends it.
func (g *group) startRelay(witness *peer, fetch *wire.GroupFetch) {
	if g.transfer.IsRelayPending() {
		return
	}
	g.transfer.StartRelay(witness.source, fetch, func() bool {
		return g.isUnsealedStandby(fetch.Epoch) && !g.isSuppliedByOwner(witness)
	})
}
