package replication

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication/transfer"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// temporaryPin keeps the state at a sequence for a digest or a drill. It ends with the process.
type temporaryPin struct {
	transfer.Pin
	// drillID is 0 for a digest.
	drillID         uint64
	unixNanoseconds int64
	// drillRecord is the group's record when the drill opened.
	drillRecord *wire.GroupRecord
}

func newTemporaryPin(sequence store.Sequence, expiry time.Duration) *temporaryPin {
	return &temporaryPin{Pin: transfer.Pin{Sequence: sequence, Expiry: expiry}}
}

func (g *group) applyPins() { g.engine.store.SetPins(g.id, g.listPins()) }

func (g *group) listPins() []store.Sequence {
	var sequences []store.Sequence
	for _, pin := range g.metadata.Pins {
		sequences = append(sequences, store.Sequence(pin.Sequence))
	}
	for _, pin := range g.temporaryPins {
		sequences = append(sequences, pin.Sequence)
	}
	slices.Sort(sequences)
	return slices.Compact(sequences)
}

// findSnapshotPin returns the sequence of a snapshot's marker, or 0 if the replica knows none.
func (g *group) findSnapshotPin(snapshotID uint64) store.Sequence {
	for _, pin := range g.metadata.Pins {
		if pin.SnapshotId == snapshotID {
			return store.Sequence(pin.Sequence)
		}
	}
	return 0
}

func (g *group) isSnapshotDeleted(snapshotID uint64) bool {
	return snapshotID <= g.metadata.Record.LastSnapshotId && g.metadata.Record.FindSnapshotByID(snapshotID) == nil
}

// pinSnapshot keeps the state at a snapshot's marker. Snapshot ID 0 is a marker without meaning.
func (g *group) pinSnapshot(snapshotID uint64, sequence store.Sequence) {
	if g.isSnapshotDeleted(snapshotID) || g.findSnapshotPin(snapshotID) != 0 {
		return
	}
	g.metadata.Pins = append(g.metadata.Pins, &wire.SnapshotPin{SnapshotId: snapshotID, Sequence: uint64(sequence)})
	g.saveMetadata()
	g.applyPins()
}

// applySnapshots makes the pins match the record.
func (g *group) applySnapshots() {
	g.metadata.Pins = slices.DeleteFunc(g.metadata.Pins, func(pin *wire.SnapshotPin) bool { return g.isSnapshotDeleted(pin.SnapshotId) })
	for _, snapshot := range g.metadata.Record.Snapshots {
		if snapshot.Sequence != 0 {
			g.pinSnapshot(snapshot.Id, store.Sequence(snapshot.Sequence))
		}
	}
	g.applyPins()
}

// checkPinLimit limits drills and digests separately, since a region's return needs a digest. It
// accepts a pin without an expiry, which a failover needs. A fetch and an offer have one each.
func (g *group) checkPinLimit(pin *temporaryPin) error {
	isDrill, sameKindCount := pin.drillID != 0, 0
	for _, held := range g.temporaryPins {
		if (held.drillID != 0) == isDrill {
			sameKindCount++
		}
	}
	switch {
	case sameKindCount < maxTemporaryPinCount || pin.Expiry == math.MaxInt64:
		return nil
	case isDrill:
		return fmt.Errorf("the group has reached the limit of %d drills at a time", maxTemporaryPinCount)
	}
	return fmt.Errorf("the group has reached the limit of %d verifications at a time", maxTemporaryPinCount)
}

// addTemporaryPin pins pin.Sequence, which is at or above the horizon, until pin.Expiry.
// A digest's pin retains each overwritten block, so it also ends before writes need that space.
func (g *group) addTemporaryPin(pin *temporaryPin) error {
	if err := g.checkPinLimit(pin); err != nil {
		return err
	}
	g.temporaryPins = append(g.temporaryPins, pin)
	g.applyPins()
	g.engine.scheduler.SpawnTask(func(task *eventloop.Task) {
		interval, maxLiveBytes := time.Second, uint64(math.MaxUint64)
		if isDigest := pin.drillID == 0 && pin.Expiry != math.MaxInt64; isDigest {
			usage := g.engine.store.GetUsage()
			interval, maxLiveBytes = tickInterval, capacity.GetDigestLimitBytes(usage.LiveBytes, usage.UsableBytes)
		}
		for g.hasTemporaryPin(pin) && g.engine.getTime() < pin.Expiry && !pin.IsEvicted {
			task.SleepFor(interval)
			pin.IsEvicted = g.horizon > pin.Sequence && g.engine.store.GetUsage().LiveBytes > maxLiveBytes
		}
		g.removeTemporaryPin(pin)
	})
	return nil
}

func (g *group) hasTemporaryPin(pin *temporaryPin) bool { return slices.Contains(g.temporaryPins, pin) }

func (g *group) findTemporaryPin(isMatch func(*temporaryPin) bool) *temporaryPin {
	if index := slices.IndexFunc(g.temporaryPins, isMatch); index >= 0 {
		return g.temporaryPins[index]
	}
	return nil
}

func (g *group) removeTemporaryPin(pin *temporaryPin) {
	if index := slices.Index(g.temporaryPins, pin); index >= 0 {
		g.temporaryPins = slices.Delete(g.temporaryPins, index, index+1)
		g.applyPins()
		g.closeInvalidHandles()
	}
}

// canOpenDrill reports whether the first range is the replica's latest state. A round of the relay
// begins with an empty range at its end, and the first range stays that state until the round ends.
func (g *group) canOpenDrill() bool {
	if g.metadata.UndoneDeletions != nil {
		return false
	}
	ranges := g.getRanges()
	isInRelayRound := g.transfer.IsRelayPending() && len(ranges) == 2 && ranges[1].Start == ranges[1].End &&
		ranges[0].End > 0 && !g.engine.store.HasUnpinnedRanges(g.id)
	return (len(ranges) == 1 || isInRelayRound) && uint64(ranges[0].End) >= g.metadata.Record.Floor
}

// convertOwnerTime converts a time of the owner's wall clock to this node's. 0 means unknown.
// The owner read its clock after the grant, so that the result is early rather than late.
func (g *group) convertOwnerTime(unixNanoseconds int64) int64 {
	times := g.describeSealTimes(g.engine.getTime())
	if unixNanoseconds == 0 || times.GetOwnerUnixNanoseconds() == 0 {
		return 0
	}
	grantAge := time.Duration(times.NowNanoseconds - times.GrantNanoseconds)
	grantTime := g.engine.scheduler.GetWallTime().Add(-grantAge)
	return unixNanoseconds + grantTime.UnixNano() - times.OwnerUnixNanoseconds
}

// updateDrill opens, renews or closes a read-only copy of the replica's present state.
func (e *Engine) updateDrill(request *wire.DrillRequest) (*wire.DrillResult, error) {
	g := e.groups[store.GroupID(request.GroupId)]
	if g == nil || g.metadata.Record == nil || request.DrillId == 0 {
		return nil, fmt.Errorf("node %s holds no replica for drill %x", e.options.NodeName, request.DrillId)
	}
	pin := g.findTemporaryPin(func(pin *temporaryPin) bool { return pin.drillID == request.DrillId })
	expiry := e.getTime() + time.Duration(request.LifetimeNanoseconds)
	switch {
	case request.LifetimeNanoseconds <= 0:
		g.removeTemporaryPin(pin)
		return &wire.DrillResult{}, nil
	case pin != nil:
		pin.Expiry = expiry
	case request.IsRenewal:
		return nil, fmt.Errorf("drill %x has closed on node %s: it has expired, or the node has run short of space, "+
			"restarted or dropped its copy", request.DrillId, e.options.NodeName)
	case !g.canOpenDrill():
		return nil, fmt.Errorf("the replica on node %s is not complete yet", e.options.NodeName)
	default:
		pin = newTemporaryPin(g.getCompleteEnd(), expiry)
		pin.drillID, pin.drillRecord = request.DrillId, g.metadata.Record
		if pin.Sequence == g.end {
			pin.unixNanoseconds = g.convertOwnerTime(e.store.GetReplica(g.id).EndUnixNanoseconds)
		}
		if err := g.addTemporaryPin(pin); err != nil {
			return nil, err
		}
		g.trackDrills()
	}
	return &wire.DrillResult{Sequence: uint64(pin.Sequence), UnixNanoseconds: pin.unixNanoseconds}, nil
}

// closePinnedReaders ends every drill and digest of the replica, and disconnects the drills' clients.
func (g *group) closePinnedReaders() {
	for _, pin := range slices.Clone(g.temporaryPins) {
		if pin != g.witnessRelay.pin {
			g.removeTemporaryPin(pin)
		}
	}
}
