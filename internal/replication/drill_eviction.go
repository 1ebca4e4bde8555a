package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A drill retains each block that its group overwrites. A node closes its drills below every limit
// of a write.

func (g *group) hasDrill() bool {
	return g.findTemporaryPin(func(pin *temporaryPin) bool { return pin.drillID != 0 }) != nil
}

func (g *group) trackDrills() {
	if v := &g.engine.evictor; !slices.Contains(v.drillGroups, g) {
		v.drillGroups = append(v.drillGroups, g)
	}
}

// appendDrills omits the drills at the end of their replica, which retain nothing.
func (e *Engine) appendDrills(candidates []evictionCandidate, now time.Duration) []evictionCandidate {
	v := &e.evictor
	v.drillGroups = slices.DeleteFunc(v.drillGroups, func(g *group) bool { return e.groups[g.id] != g || !g.hasDrill() })
	for _, g := range v.drillGroups {
		for _, pin := range g.temporaryPins {
			if pin.drillID == 0 || g.end <= pin.Sequence {
				continue
			}
			candidate := evictionCandidate{
				Kind: capacity.KindDrill, SizeBytes: v.drillBytes[pin], IsUndecided: !v.hasRecentSizes(now),
				Item: evictionItem{group: g, pin: pin, evictData: evictDrill},
			}
			if g.membership.GetLoadRole() == wire.Role_ROLE_WITNESS {
				candidate.Kind, candidate.IsUndecided = capacity.KindWitnessDrill, false
			}
			candidates = append(candidates, candidate)
		}
	}
	return candidates
}

// measureDrills returns what each evictable drill retains. A block that several drills retain
// counts for each, and one that a snapshot retains for none.
func (e *Engine) measureDrills(task *eventloop.Task) map[*temporaryPin]uint64 {
	drillBytes := map[*temporaryPin]uint64{}
	for _, drill := range e.appendDrills(nil, e.getTime()) {
		g, pin := drill.Item.group, drill.Item.pin
		volumes, snapshotPins := pin.drillRecord.GetVolumes(), g.listSnapshotPins()
		var err error
		task.RunBlocking(func() {
			for _, volume := range volumes {
				id := store.VolumeID(volume.Id)
				pinnedBytes, volumeError := e.store.EstimatePinnedBytes(g.id, id, pin.Sequence, snapshotPins)
				drillBytes[pin] += pinnedBytes
				err = cmp.Or(err, volumeError)
			}
		})
		_ = e.checkStoreError(err) // After any other error, the order is only less exact.
	}
	return drillBytes
}

// listSnapshotPins returns a sorted list.
func (g *group) listSnapshotPins() (sequences []store.Sequence) {
	for _, pin := range g.metadata.Pins {
		sequences = append(sequences, store.Sequence(pin.Sequence))
	}
	slices.Sort(sequences)
	return sequences
}

func evictDrill(item evictionItem) {
	g := item.group
	g.engine.logger.Warn("closed a drill, because writes need its space", "group", g.id, "sequence", item.pin.Sequence)
	g.removeTemporaryPin(item.pin)
}
