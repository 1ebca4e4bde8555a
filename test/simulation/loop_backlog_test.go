package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/health"
)

// addLoopBacklog makes each pass through the queue of p take passTime, until the faults end.
func (s *simulation) addLoopBacklog(p *process, passTime time.Duration) {
	isActive := true
	s.scheduleFaultEnd(untilEnd, func() { isActive = false })
	var runPass func()
	runPass = func() {
		if isActive {
			s.pauseProcess(p, passTime)
			p.PostCallback(runPass)
		}
	}
	p.PostCallback(runPass)
}

func TestBacklogOfEventLoopIsNoSlowNetwork(t *testing.T) {
	runScenario(t, 3, 5*time.Second, func(c *scenario) {
		c.waitUntilMirrorComplete()
		c.markRegionImpaired(east, untilEnd)
		c.addLoopBacklog(c.owner.instance.process, 40*time.Millisecond)
		for endTime := c.now + 2*maxSlowNodeTime; c.now < endTime; c.task.SleepFor(100 * time.Millisecond) {
			if cause := c.quorum.nodes[c.owner.name].SlowCause; cause == string(health.NetworkSlow) {
				c.reportFailure("node %s is %s, although only its event loop is busy", c.owner.name, cause)
				return
			}
		}
	})
}
