package store

// A crash undoes the garbage collection since the last checkpoint, so a saturated store restarts with
// a deficit far above maxDeficitBytes. Callers do not wait for that excess: they get half of what
// collection frees, and the other half repays it. The thresholds of free segments still apply.

// inheritDeficit follows recovery.
func (s *Store) inheritDeficit() {
	s.space.inheritedDeficit.Store(max(s.getFreeDeficit()-s.getLimits().maxDeficitBytes, 0))
}

// setFreeDeficit needs maintenanceMutex.
func (g *spaceGauges) setFreeDeficit(deficitBytes int64) {
	freedBytes := max(g.freeDeficit.Swap(deficitBytes)-deficitBytes, 0)
	g.inheritedDeficit.Store(max(g.inheritedDeficit.Load()-freedBytes/2, 0))
}
