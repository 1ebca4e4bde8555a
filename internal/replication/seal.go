package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication/transfer"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// pendingSeal is a seal that every lease grant to its owner carries, until the owner acknowledges it.
type pendingSeal struct {
	number uint64
	group  *group
	seal   *wire.PendingSeal
}

// A seal discards the log in flight, which can be seconds of a slow link. So it waits for the log of a silent
// owner. The budget has left maxSealDelay after the owner's suspicion, and the controller's call allows 2 s.
const maxSealDelay, sealPollInterval = 1250 * time.Millisecond, 20 * time.Millisecond

// sealGroups serves every kind of SealRequest.
func (e *Engine) sealGroups(request *wire.SealRequest, reply func(*wire.NodeResponse)) {
	if request.IsFence {
		reply(e.fenceGroups(request.Records))
		return
	}
	if request.DrainsLog {
		e.scheduler.SpawnTask(func(task *eventloop.Task) { reply(e.drainLogs(task, request.Records)) })
		return
	}
	startTime := e.getTime()
	isReceiving := func(record *wire.GroupRecord) bool {
		g := e.groups[store.GroupID(record.Id)]
		return g != nil && g.isSilentOwnerLogArriving()
	}
	if !request.MeasuresData && (request.IsPreview || !slices.ContainsFunc(request.Records, isReceiving)) {
		e.sealAndDescribeGroups(request, startTime, reply)
		return
	}
	e.scheduler.SpawnTask(func(task *eventloop.Task) {
		if request.MeasuresData {
			e.measureReplicas(task, request.Records)
		}
		for deadline := startTime + maxSealDelay; e.getTime() < deadline && slices.ContainsFunc(request.Records, isReceiving); {
			task.SleepFor(sealPollInterval)
		}
		e.sealAndDescribeGroups(request, startTime, reply)
	})
}

// measureReplicas leaves the last sizes unchanged after an error.
func (e *Engine) measureReplicas(task *eventloop.Task, records []*wire.GroupRecord) {
	var groups []*group
	for _, record := range records {
		if g := e.groups[store.GroupID(record.Id)]; g != nil {
			groups = append(groups, g)
		}
	}
	_, _ = e.estimateDataBytes(task, groups)
}

// isSilentOwnerLogArriving reports whether a suspected owner's kernel is still sending the log to this remote follower.
// Its last packets can queue behind other sessions, and a follower that still lacks a tail waits longer for them.
func (g *group) isSilentOwnerLogArriving() bool {
	return g.followsSilentRemoteOwner() &&
		(g.hasReceivedLogWithin(logIdleTimeout) || g.engine.transfers.IsFetchingPrimaryTail() && g.hasReceivedLogWithin(maxSealDelay))
}

func (g *group) followsSilentRemoteOwner() bool {
	e := g.engine
	return g.isRemoteFollower() && e.peers[g.metadata.Record.Owner.Node].isSuspected(e.getTime())
}

// sealAndDescribeGroups seals each record's epoch and describes the replicas, in one step of the loop.
// The reply waits until the seals, and everything that it describes, are durable, unless request permits otherwise.
func (e *Engine) sealAndDescribeGroups(request *wire.SealRequest, startTime time.Duration, reply func(*wire.NodeResponse)) {
	now := e.getTime()
	results := make([]*wire.SealResult, len(request.Records))
	for index, record := range request.Records {
		g := e.adoptRecord(record)
		if g == nil || g.metadata.Record.Version != record.Version {
			results[index] = &wire.SealResult{IsSuperseded: true}
			continue
		}
		if !request.IsPreview {
			g.sealEpoch()
		}
		results[index] = g.describeReplica(now)
		results[index].UndoneDeletions, results[index].Incarnation = g.metadata.UndoneDeletions, e.identity.Incarnation
		if request.StoresMirrorTail && g.mirror != nil {
			g.storeMirrorTail()
			results[index].IsMirrorTailStored = g.end >= g.mirror.getEnd()
		}
	}
	if request.VolatileTimeoutNanoseconds > 0 {
		e.replyWithVolatileSeals(request, results, startTime, reply)
		return
	}
	e.replyWithSeals(results, reply)
}

func (e *Engine) replyWithSeals(results []*wire.SealResult, reply func(*wire.NodeResponse)) {
	e.callWhenDurable(func() { reply(&wire.NodeResponse{Seals: results, StorePosition: uint64(e.commit.durablePosition)}) })
}

func (g *group) sealEpoch() {
	if g.isSealed() {
		return
	}
	e, record := g.engine, g.metadata.Record
	g.metadata.SealedEpoch = record.Epoch
	g.metadata.SealedEnd = uint64(g.end)
	bufferedRecords := g.transfer.TakeTailBuffer()
	if g.followsSilentRemoteOwner() {
		e.closeLink(e.peers[record.Owner.Node].accepted[LaneLog]) // A paused owner's kernel would keep sending what the seal discards.
	}
	g.keepInterruptedRecord()
	g.inbound = inboundStream{}
	g.changeCount++
	g.stopOwner()
	g.closeInvalidHandles()
	if g.mirror != nil {
		g.offerMirrorTail(sealedOfferDelay)
	}
	// A mirror tells the owner too, or a recovery that sealed nothing else would leave the group without one.
	if record.Owner.Node != e.options.NodeName {
		g.addPendingSeal(nil)
	}
	g.saveMetadata()
	// A crash keeps a prefix of the mutations. Without the seal, these records would count as confirmed.
	g.transfer.StoreSealedTail(bufferedRecords)
}

func (g *group) describeReplica(now time.Duration) *wire.SealResult {
	if g.mirror != nil {
		return g.describeMirror()
	}
	replica := g.engine.store.GetReplica(g.id)
	result := &wire.SealResult{
		Ranges: transfer.EncodeRanges(replica.Ranges), Horizon: uint64(replica.Horizon), EndUnixNanoseconds: replica.EndUnixNanoseconds,
		HasUnpinnedRanges:         g.engine.store.HasUnpinnedRanges(g.id),
		LeaseRemainingNanoseconds: int64(max(0, g.leaseExpiry-now)), Times: g.describeSealTimes(now),
		OwnerConfirmed: g.endProof.ownerConfirmed, IsEndUnproven: !g.endProof.isProven, DataBytes: g.size.dataBytes,
		LargeRecordSequences: g.listOwnedLargeRecords(), TimelyTailEnd: uint64(g.transfer.GetTimelyTailEnd()),
		FirstUnansweredSequence: g.getFirstUnanswered(),
	}
	if result.HasUnpinnedRanges {
		result.SnapshotSequence = uint64(g.findLastHeldSnapshot())
	}
	if g.isSealed() {
		result.FetchedRecordCount = uint64(g.end - min(g.end, max(store.Sequence(g.metadata.SealedEnd), g.horizon)))
	}
	return result
}

// addPendingSeal adds a seal to every later grant to the owner. Without a catalog, it ends the epoch.
func (g *group) addPendingSeal(catalog *wire.ExportCatalog) {
	e, record := g.engine, g.metadata.Record
	p := e.getPeer(record.Owner.Node)
	seal := &wire.PendingSeal{OwnerNode: p.name, OwnerIncarnation: record.OwnerIncarnation, Epoch: record.Epoch, Catalog: catalog}
	g.metadata.PendingSeals = append(g.metadata.PendingSeals, seal)
	g.leaseExpiry = p.getLastGrantTime(record.OwnerIncarnation) + leaseWait
	p.addSeal(g, seal)
}

func (p *peer) addSeal(g *group, seal *wire.PendingSeal) {
	p.engine.sealNumber++
	p.seals = append(p.seals, pendingSeal{number: p.engine.sealNumber, group: g, seal: seal})
	p.raiseIncarnation(seal.OwnerIncarnation)
}

// forgetSeals drops the seals through number. Their owner has applied them, and no later
// incarnation of it serves the sealed epochs.
func (p *peer) forgetSeals(number uint64) {
	for len(p.seals) > 0 && p.seals[0].number <= number {
		g, seal := p.seals[0].group, p.seals[0].seal
		p.seals = p.seals[1:]
		g.metadata.PendingSeals = slices.DeleteFunc(g.metadata.PendingSeals, func(other *wire.PendingSeal) bool { return other == seal })
		if g.metadata.Record == nil && !g.isUnlisted() {
			p.engine.removeGroup(g)
		} else {
			g.saveMetadata()
		}
	}
}

// applySeal fences this process's ownership of an epoch, now or when it adopts that epoch.
func (e *Engine) applySeal(id store.GroupID, epoch store.Epoch) {
	g := e.groups[id]
	if g != nil && g.getEpoch() > epoch {
		return
	}
	e.sealedOwnerEpochs[id] = max(e.sealedOwnerEpochs[id], epoch)
	if g != nil {
		g.stopOwner()
		g.closeInvalidHandles()
	}
}
