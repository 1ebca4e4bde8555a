package replication

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication/transfer"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// The relay carries the log from the witness to a standby that the owner cannot supply. The witness
// offers its ranges (this file). The standby fetches them and reports its progress (relay_standby.go).
// The witness discards what the standby holds, and tells the owner how much remains (relay_owner.go).
//
// The relay needs no controller and decides nothing: within one epoch a sequence has one record, and
// the witness has only what the owner could have sent to the standby.

const (
	// A witness sends its offers and statuses at every offerTickCount ticks.
	offerTickCount = 5
	// Until the standby has measured the rate, the throttle assumes defaultRelayBytesPerSecond.
	// The recovery estimate must be an upper bound, so it assumes the least that a link must carry.
	defaultRelayBytesPerSecond = 10e6
	minLinkBytesPerSecond      = 0.5e6
	// A standby that fetches less than minRelayBytesPerSecond counts as unreachable, and slows no writer.
	minRelayBytesPerSecond = minLinkBytesPerSecond / 32
)

// witnessRelay is a witness's state for one group.
type witnessRelay struct {
	// pin keeps the offered state until the standby holds it, while the horizon continues to rise.
	pin *temporaryPin
	// progress is the standby's last report, or nil.
	progress *wire.RelayProgress
	// storedBytes is the last measurement of the data beyond the standby's complete end.
	storedBytes uint64
}

// isRelaySource reports whether the replica is a witness, counted or retired, with ranges to offer.
// A sealed one may have fetched records that the owner's disk lacks. A complete one is promoted itself.
func (g *group) isRelaySource() bool {
	if g.end == 0 || g.isSealed() {
		return false
	}
	entry := g.metadata.Record.FindFollower(g.engine.options.NodeName)
	isWitness := entry.GetBaseRole() == wire.Role_ROLE_WITNESS
	return isWitness && entry.Member.StoreId == g.engine.identity.StoreId && g.getCompleteEnd() < g.end
}

// getRelayProgress returns nil unless the standby has reported under the present record. Under
// another one the roles may differ, and two replicas could each discard what the other reported.
func (g *group) getRelayProgress() *wire.RelayProgress {
	if progress := g.witnessRelay.progress; progress.GetVersion() == g.metadata.Record.Version {
		return progress
	}
	return nil
}

func (g *group) getBacklogBytes() uint64 {
	storedBytes := g.witnessRelay.storedBytes
	return storedBytes - min(storedBytes, g.getRelayProgress().GetReceivedBytes())
}

// advanceRelays does the periodic work of this node's witnesses.
func (e *Engine) advanceRelays(now time.Duration) {
	if e.tickCount%offerTickCount != 0 {
		return
	}
	groupsByStandby := map[*peer][]*group{}
	for _, g := range e.getRoleIndex().witnesses {
		if g.end == 0 && len(g.temporaryPins) == 0 {
			continue
		}
		var standby *peer
		if g.isRelaySource() {
			standby = g.findFollowerPeer(wire.Role_ROLE_STANDBY)
			groupsByStandby[standby] = append(groupsByStandby[standby], g)
		}
		// A sealed witness keeps its pin, so that the recovery's fetch continues the relay's scan.
		if !g.isSealed() && (standby == nil || standby.getSilence(now) > transfer.SourceTimeout) {
			g.removeTemporaryPin(g.witnessRelay.pin)
		}
	}
	for _, p := range e.peerList {
		if groups := groupsByStandby[p]; len(groups) > 0 && !p.relay.isMeasuring {
			e.scheduler.SpawnTask(func(task *eventloop.Task) { p.advanceRelay(task, groups) })
		}
	}
}

// advanceRelay serves the groups whose standby is p.
func (p *peer) advanceRelay(task *eventloop.Task, groups []*group) {
	p.relay.isMeasuring = true
	err := p.engine.measureBacklogs(task, groups)
	p.relay.isMeasuring = false
	groups = slices.DeleteFunc(groups, func(g *group) bool {
		return !g.isRelaySource() || g.findFollowerPeer(wire.Role_ROLE_STANDBY) != p
	})
	if err != nil || len(groups) == 0 {
		return
	}
	now := p.engine.getTime()
	p.keepSessionsOpen(now)
	// An owner learns what the standby holds before any confirmation that no longer lists it.
	p.sendRelayStatuses(groups, now)
	if p.isSuspected(now) {
		return
	}
	offer := &wire.FetchRequest{}
	for _, g := range groups {
		g.discardRelayedRanges()
		offer.Groups = append(offer.Groups, g.createOffer(now))
	}
	p.getSourceLink().sendMessage(&wire.PeerMessage{Kind: &wire.PeerMessage_Offer{Offer: offer}}, nil)
}

// measureBacklogs updates storedBytes. It needs a task because the store's index may block.
func (e *Engine) measureBacklogs(task *eventloop.Task, groups []*group) error {
	spans := make([]store.Range, len(groups))
	for index, g := range groups {
		spans[index].Start = store.Sequence(g.getRelayProgress().GetCompleteEnd())
		spans[index].End = math.MaxInt64
	}
	storedBytes := make([]uint64, len(groups))
	var err error
	task.RunBlocking(func() {
		for index := 0; index < len(groups) && err == nil; index++ {
			storedBytes[index], err = e.store.EstimateTransferBytes(groups[index].id, spans[index])
		}
	})
	for index, g := range groups {
		g.witnessRelay.storedBytes = storedBytes[index]
	}
	return e.checkStoreError(err)
}

// sendRelayStatuses describes the backlog for the standby p to each owner of groups.
func (p *peer) sendRelayStatuses(groups []*group, now time.Duration) {
	rate := cmp.Or(p.relay.reportedBytesPerSecond, defaultRelayBytesPerSecond)
	fetchRate := cmp.Or(p.relay.reportedBytesPerSecond, minLinkBytesPerSecond)
	canFetch := !p.isSuspected(now) && rate >= minRelayBytesPerSecond
	var totalBytes, relayedBytes uint64
	for _, g := range groups {
		totalBytes += g.getBacklogBytes()
		if g.getRelayProgress().GetIsRelayed() {
			relayedBytes += g.getBacklogBytes()
		}
	}
	entries := map[*link][]*wire.RelayedGroup{}
	for _, g := range groups {
		if g.inbound.receiver == nil || g.inbound.receiver.link.isClosed {
			continue
		}
		// The groups share the link equally until this one is finished.
		fetchBytes := min(totalBytes, g.getBacklogBytes()*uint64(len(groups)))
		progress, ownerLink := g.getRelayProgress(), g.inbound.receiver.link
		entries[ownerLink] = append(entries[ownerLink], &wire.RelayedGroup{
			GroupId: uint64(g.id), Epoch: uint64(g.getEpoch()),
			StandbyNumber:      g.metadata.Record.FindCountedFollower(wire.Role_ROLE_STANDBY).Number,
			StandbyCompleteEnd: progress.GetCompleteEnd(),
			IsRelayed:          progress.GetIsRelayed() && canFetch,
			FetchNanoseconds:   int64(float64(fetchBytes) / float64(fetchRate) * float64(time.Second)),
		})
	}
	for _, ownerPeer := range p.engine.peerList {
		if l := ownerPeer.accepted[LaneLog]; len(entries[l]) > 0 {
			status := &wire.RelayStatus{
				Groups: entries[l], BacklogBytes: relayedBytes, BytesPerSecond: rate,
				OwnerCount: uint32(len(entries)),
			}
			l.sendMessage(&wire.PeerMessage{Kind: &wire.PeerMessage_RelayStatus{RelayStatus: status}}, nil)
		}
	}
}

// discardRelayedRanges frees what the standby has reported as complete and durable.
// A retired witness keeps its ranges, since it cannot tell the owner.
func (g *group) discardRelayedRanges() {
	progress := g.getRelayProgress()
	end := min(store.Sequence(progress.GetCompleteEnd()), g.horizon)
	hasRelayedData := slices.ContainsFunc(g.getRanges(), func(held store.Range) bool {
		return held.Start < min(held.End, end)
	})
	if !hasRelayedData || !progress.GetIsRelayed() {
		return
	}
	if permit := g.requestDiscard(discardRelayedLog); permit != nil {
		g.closePinnedReaders() // A former standby may have some, and they read the prefix.
		g.transfer.EndWitnessBackfill()
		permit.dropPrefix(end)
		g.closeInvalidHandles() // A former owner may have readers of its snapshots.
	}
}

// createOffer describes a part of the replica that does not change while the standby fetches it.
func (g *group) createOffer(now time.Duration) *wire.GroupFetch {
	r := &g.witnessRelay
	relayedEnd := store.Sequence(g.getRelayProgress().GetCompleteEnd())
	// A pin that a full standby does not use would keep trimmed and overwritten versions.
	isUnused := r.pin == nil || r.pin.Sequence <= relayedEnd || r.progress != nil && !r.progress.IsRelayed
	if !g.hasTemporaryPin(r.pin) || isUnused && r.pin.Sequence < g.horizon {
		g.removeTemporaryPin(r.pin)
		r.pin = newTemporaryPin(g.horizon, math.MaxInt64)
		// A pin without an expiry is never refused.
		_ = g.addTemporaryPin(r.pin)
	}
	// The records above the horizon are offered only while no owner raises it.
	end := r.pin.Sequence
	if end == g.horizon && (!g.inbound.isFlowing || g.isOwnerSuspected(now)) {
		end = g.end
	}
	source := &wire.FetchSource{Horizon: uint64(r.pin.Sequence)}
	for _, held := range g.getRanges() {
		if held.End = min(held.End, end); held.Start < held.End {
			source.Ranges = append(source.Ranges, encodeRange(held))
		}
	}
	return &wire.GroupFetch{
		GroupId: uint64(g.id), Epoch: uint64(g.getEpoch()), Sources: []*wire.FetchSource{source},
	}
}

// getScanHorizon returns the highest sequence whose write may have discarded a version that a scan
// through end needs. That is end itself if the replica keeps the state there.
func (g *group) getScanHorizon(end store.Sequence) store.Sequence {
	if pin := g.witnessRelay.pin; g.hasTemporaryPin(pin) && pin.Sequence == end {
		return end
	}
	if slices.ContainsFunc(g.getRanges(), func(held store.Range) bool { return held.End == end }) {
		return end
	}
	return g.horizon
}

// applyRelayReport stores the answer of the standby p to an offer.
func (p *peer) applyRelayReport(report *wire.RelayReport) {
	p.relay.reportedBytesPerSecond = report.BytesPerSecond
	p.source.ResetIdleTime()
	for _, progress := range report.Groups {
		g := p.engine.groups[store.GroupID(progress.GroupId)]
		if g != nil && g.isRelaySource() && g.findFollowerPeer(wire.Role_ROLE_STANDBY) == p {
			g.witnessRelay.progress = progress
		}
	}
}
