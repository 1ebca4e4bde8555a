package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
)

const (
	// HandoverTimeout bounds HandOverRoles. With the shutdown that follows, it fits into the
	// TimeoutStopSec of the systemd unit.
	HandoverTimeout = time.Minute
	// Only a controller can move a role, so HandOverRoles ends after pollSilenceTimeout without one.
	pollSilenceTimeout = 2 * time.Second
)

// stopState is the node's part of the exchange in coordinator/polling/stopping.go.
type stopState struct {
	isRequested, isPermitted bool
	lastPollTime             time.Duration
}

// HandOverRoles asks the controller to move the node's owner and mirror roles, and calls done once
// none is left that could move, or after a timeout. The node serves as usual meanwhile.
// It also calls done if the engine stops.
func (e *Engine) HandOverRoles(done func()) {
	if e.isStopped || !e.IsReady() {
		done()
		return
	}
	e.stop.isRequested = true
	e.scheduler.SpawnTask(func(task *eventloop.Task) {
		defer e.scheduler.PostCallback(done)
		task.WaitUntil(&e.stateChanged, HandoverTimeout, func() bool {
			return e.stop.isPermitted || e.getTime()-e.stop.lastPollTime >= pollSilenceTimeout
		})
		e.logger.Info("the handover of the node's roles has ended", "is_complete", e.stop.isPermitted)
	})
}
