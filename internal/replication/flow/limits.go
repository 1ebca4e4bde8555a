package flow

import "time"

// These constants govern the loss window. journal/flow.md explains the values.
const (
	// LossWindow is the promised bound of the lag.
	LossWindow = 5 * time.Second
	// It holds while the bandwidth is at least minPairRate, in bytes per second, and the load divided by maxFallFactor.
	minPairRate, maxFallFactor = 500_000, 16
	// BudgetTime is how long a link may need for its backlog at its measured rate. At a sixteenth
	// of that rate it needs 4.2 s. The rest of LossWindow covers resends, the witness's takeover or
	// the owner's crash (journal/loss-window-worst-cases.md).
	BudgetTime = 260 * time.Millisecond
	// MinBudgetBytes is the budget that needs no measured rate. It takes 3.1 s at the documented
	// minimum of 0.5 MB/s. A node's links to one region share it.
	MinBudgetBytes = 1536 << 10
	// unconfirmedLogTime is how long a link may need for all log that has sequences. It covers the
	// owner's commit and the link's window, so the link stays busy.
	unconfirmedLogTime = 750 * time.Millisecond
	// maxShortLogBytes holds one unaligned write of 2 MiB. A group with more unconfirmed log has a long log.
	maxShortLogBytes = 2<<20 + 16<<10
	// SizeClassCount is the number of values of GetSizeClass. The largest write is in the last class.
	SizeClassCount = 5
	// lateFraction of the average budget remains while a batch is late without a standing queue,
	// which is the first sign that the bandwidth has fallen.
	lateFraction = 0.5
	// averagingTime is the time constant of a link's measurements.
	averagingTime = 500 * time.Millisecond
	// loadTime is the time constant of the load, which must span many large writes.
	loadTime = 4 * time.Second
	// A link below minSustainedRate, in bytes per second, counts as partly idle. MinBudgetBytes covers such a load.
	minSustainedRate = 1e6
	// sustainedFraction of the rate behind a lasting queue counts as load, and the rest as catching up.
	sustainedFraction = 0.7

	// A saturated link's window is what it delivers in one round trip plus QueueTime, plus
	// MinWindowBytes. That time is below BudgetTime, so a full window leaves budget for light groups.
	QueueTime      = 125 * time.Millisecond
	MinWindowBytes = 128 << 10
	// The window of a link within the region, which has no budget.
	localWindowTime     = 20 * time.Millisecond
	minLocalWindowBytes = 4 << 20
	// While groups share such a link, its window is two round trips plus minSharedWindowBytes.
	minSharedWindowBytes = 1536 << 10

	// A follower that confirms nothing for SilenceTimeout plus two round trips is unresponsive.
	SilenceTimeout = 400 * time.Millisecond
	// A group with a lag of StallTimeout acknowledges nothing. A link on which a batch waits that
	// long has no minimum budget for suspensionTime.
	StallTimeout   = time.Second
	suspensionTime = 10 * time.Second
	// A follower that lacks a write acknowledged MaxFollowerLag ago is not current.
	MaxFollowerLag = 2 * time.Second
	// A drain request is answered once all of its groups are drained, or after DrainReplyTimeout.
	DrainReplyTimeout = 300 * time.Millisecond
)
