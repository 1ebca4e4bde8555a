package replication

import (
	"cmp"
	"slices"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A drill retains each block that its group overwrites. Those blocks are optional data, so a node
// closes its drills at the limit of optional copies, which is below every limit of a write.

func (g *group) hasDrill() bool {
	return g.findTemporaryPin(func(pin *temporaryPin) bool { return pin.drillID != 0 }) != nil
}

func (g *group) trackDrills() {
	if s := &g.engine.classSpace; !slices.Contains(s.drillGroups, g) {
		s.drillGroups = append(s.drillGroups, g)
	}
}

type evictableDrill struct {
	group         *group
	pin           *temporaryPin
	retainedBytes uint64
}

// listEvictableDrills omits the drills at the end of their replica, which retain nothing.
func (e *Engine) listEvictableDrills() (drills []evictableDrill) {
	s := &e.classSpace
	s.drillGroups = slices.DeleteFunc(s.drillGroups, func(g *group) bool { return e.groups[g.id] != g || !g.hasDrill() })
	for _, g := range s.drillGroups {
		for _, pin := range g.temporaryPins {
			if pin.drillID != 0 && g.end > pin.Sequence {
				drills = append(drills, evictableDrill{group: g, pin: pin})
			}
		}
	}
	return drills
}

// measureDrills returns the evictable drills in descending order of retainedBytes. A block that
// several drills retain counts for each, and one that a snapshot retains for none.
func (e *Engine) measureDrills(task *eventloop.Task) []evictableDrill {
	drills := e.listEvictableDrills()
	for index, drill := range drills {
		g, volumes := drill.group, drill.pin.drillRecord.GetVolumes()
		snapshotPins := g.listSnapshotPins()
		var err error
		task.RunBlocking(func() {
			for _, volume := range volumes {
				pinnedBytes, volumeError := e.store.EstimatePinnedBytes(g.id, store.VolumeID(volume.Id), drill.pin.Sequence, snapshotPins)
				drills[index].retainedBytes += pinnedBytes
				err = cmp.Or(err, volumeError)
			}
		})
		_ = e.checkStoreError(err) // After any other error, the order is only less exact.
	}
	slices.SortStableFunc(drills, func(a, b evictableDrill) int { return cmp.Compare(b.retainedBytes, a.retainedBytes) })
	return drills
}

// listSnapshotPins returns a sorted list.
func (g *group) listSnapshotPins() (sequences []store.Sequence) {
	for _, pin := range g.metadata.Pins {
		sequences = append(sequences, store.Sequence(pin.Sequence))
	}
	slices.Sort(sequences)
	return sequences
}

// evictWitnessDrills applies a lower limit than a standby's. The controller replaces the witness of a
// nearly full node by an empty one, although it may have the only remote copy.
func (e *Engine) evictWitnessDrills() {
	for _, drill := range e.listEvictableDrills() {
		isWitness := drill.group.membership.GetLoadRole() == wire.Role_ROLE_WITNESS
		if usage := e.store.GetUsage(); isWitness && usage.LiveBytes > capacity.PlacementLimit.GetBytes(usage.UsableBytes) {
			drill.group.evictDrill(drill.pin)
		}
	}
}

func (g *group) evictDrill(drill *temporaryPin) {
	g.engine.logger.Warn("closed a drill, because writes need its space", "group", g.id, "sequence", drill.Sequence)
	g.removeTemporaryPin(drill)
}
