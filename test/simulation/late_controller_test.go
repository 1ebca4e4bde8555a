package simulation

import (
	"time"
)

// delayController makes each pass through the leader's queue take up to maxPassTime, and ends a slice
// at every step. So any state can change within a plan, a round or a listing.
func (s *simulation) delayController(maxPassTime, duration time.Duration) {
	t, isActive := s.quorum.leader, true
	t.coordinator.Slicer.YieldsAlways = true
	s.scheduleFaultEnd(duration, func() { isActive, t.coordinator.Slicer.YieldsAlways = false, false })
	var runPass func()
	runPass = func() {
		if isActive {
			if s.hasQuorum(t.host.region) {
				t.lastQuorumTime = s.now // The process itself runs, so its heartbeats continue.
			}
			s.pauseProcess(t.process, s.chooseDuration(maxPassTime/10, maxPassTime))
			t.PostCallback(runPass)
		}
	}
	t.PostCallback(runPass)
}
