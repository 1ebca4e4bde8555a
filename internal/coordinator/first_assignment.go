package coordinator

import "time"

// A node sends no heartbeat before it has its records, which can take long on a slow link. Their
// transfer counts as contact with its region, since a call continues only while it makes progress.

// firstAssignment describes the consecutive calls that carry the records to a node that has none.
type firstAssignment struct {
	isRunning bool
	// startTime is that of the first call. endTime is that of the last one, or 0 once a call has succeeded.
	startTime, endTime time.Duration
}

// isRecent reports whether a call is running, or has failed within timeout.
func (a *firstAssignment) isRecent(timeout, now time.Duration) bool {
	return a.isRunning || a.endTime != 0 && now-a.endTime < timeout
}

func (a *firstAssignment) beginCall(regionTimeout, now time.Duration) {
	if !a.isRecent(regionTimeout, now) {
		a.startTime = now
	}
	a.isRunning = true
}

// endCall accepts the end of any call.
func (a *firstAssignment) endCall(isAnswered bool, now time.Duration) {
	switch {
	case !a.isRunning:
	case isAnswered:
		*a = firstAssignment{}
	default:
		a.isRunning, a.endTime = false, now
	}
}

// isNodeStarting reports whether n has just started, and may have been waiting for the quorum or for its records.
// Those get coldStartTimeout, so that the volumes of a region that never serves recover in time.
func (c *Coordinator) isNodeStarting(n *node, now time.Duration) bool {
	timeout, isRunning := c.options.Cluster.Timeouts.RegionTimeout, n.hasReplied(now)
	if n.firstAssignment.isRecent(timeout, now) && n.status.Revision == 0 {
		isRunning = now-max(n.firstAssignment.startTime, c.observationStart) < coldStartTimeout
	}
	return isRunning && time.Duration(n.status.UptimeNanoseconds) < timeout && n.lastError == "" && !n.isInCrashLoop()
}
