package transfer

import "time"

// A fetch is urgent while its group has no working owner. It then has its own part of each commit
// and its own window, its task precedes the loop's backlog, and the backfills from its source pause.
// journal/recovery-under-overload.md has the measurements.

const (
	// An urgentWindow is what its source delivers in urgentWindowTime, including the round trip.
	urgentWindowTime = time.Second
	// maxWindowGrowthFactor bounds the growth in one round trip.
	maxWindowGrowthFactor = 4
	// urgentWindowLifetime counts from the last reply.
	urgentWindowLifetime = 2 * urgentWindowTime
)

func (g *Group) isFetchUrgent() bool {
	f := &g.fetch
	return f.recoveryJob.isPending() || f.prefetchJob.isPending() ||
		f.relayJob.isPending() && g.replica.IsOwnerSuspected(g.manager.getTime())
}

// urgentWindow follows the latency of the replies. The measured rate cannot replace it: that may be
// the rate of a paced backfill, and a window of fetchWindowTime never raises it if a round trip takes as long.
type urgentWindow struct {
	sizeBytes  int
	expiryTime time.Duration
}

func (w *urgentWindow) getSizeBytes(now time.Duration) int {
	if now >= w.expiryTime {
		return minSourceBytes
	}
	return w.sizeBytes
}

// recordReply takes a reply with dataBytes to a request for maxBytes.
func (w *urgentWindow) recordReply(dataBytes, maxBytes int, latency, now time.Duration) {
	factor := min(urgentWindowTime.Seconds()/max(latency, time.Microsecond).Seconds(), maxWindowGrowthFactor)
	if dataBytes < maxBytes/2 {
		factor = min(factor, 1) // The window has not limited this reply.
	}
	sizeBytes := w.getSizeBytes(now) + int((factor-1)*float64(dataBytes))
	w.sizeBytes, w.expiryTime = min(max(sizeBytes, minSourceBytes), maxFetchBytes), now+urgentWindowLifetime
}

// yieldsToRecovery reports whether the backfill of g would share a session with a recovery's fetch of another group.
func (g *Group) yieldsToRecovery() bool {
	source := g.manager.node.GetSource(g.selectBackfillSource())
	return source.recoveryFetches.runningCount > 0 && !g.isFetchUrgent() && !g.backfill.priority.isAwaitedByFlushes
}
