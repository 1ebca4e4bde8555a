package replication

import (
	"slices"

	"github.com/epochvol/epochvol/internal/store"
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

// findEvictableDrill returns the drill with the most records after it, or nil. A drill at the end
// of its replica retains nothing.
func (e *Engine) findEvictableDrill() (drillGroup *group, drill *temporaryPin) {
	s := &e.classSpace
	s.drillGroups = slices.DeleteFunc(s.drillGroups, func(g *group) bool { return e.groups[g.id] != g || !g.hasDrill() })
	var maxRecordCount store.Sequence
	for _, g := range s.drillGroups {
		for _, pin := range g.temporaryPins {
			if pin.drillID != 0 && g.end > pin.Sequence+maxRecordCount {
				drillGroup, drill, maxRecordCount = g, pin, g.end-pin.Sequence
			}
		}
	}
	return drillGroup, drill
}

func (g *group) evictDrill(drill *temporaryPin) {
	g.engine.logger.Warn("closed a drill, because writes need its space", "group", g.id, "sequence", drill.Sequence)
	g.removeTemporaryPin(drill)
}
