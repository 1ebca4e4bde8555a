package replication

import "time"

// Leases and failure detection.
const (
	tickInterval = 100 * time.Millisecond
	// A lease is requested at every second tick.
	leaseTickCount = 2
	// LeaseDuration is the validity of a grant on the owner's clock, from the sending of its request.
	LeaseDuration = 3 * time.Second
	// leaseWait is the same on the grantor's clock. It covers clock rates that are each within 10% of true.
	leaseWait = LeaseDuration * 5 / 4
	// A peer without a lease message for contactTimeout is treated as unreachable.
	contactTimeout = time.Second
	// A lease session without a grant for this long is reopened, since TCP's own retries back off.
	leaseSessionTimeout = 2 * time.Second
	// A node that hears no other region for this long is isolated, and its observations of other nodes do not count.
	isolationTimeout = 3 * time.Second
	pauseThreshold   = time.Second
	diskStallTimeout = 2 * time.Second

	shutdownTimeout   = 2 * time.Second
	openExportTimeout = 5 * time.Second
)

// The loss window. journal/admission.md explains the values.
const (
	// LossWindow is the promised bound of the lag.
	LossWindow = 5 * time.Second
	// At maxLag a group acknowledges no more writes.
	maxLag = 3 * time.Second

	// drainAverageTime is the time constant of a link's measured rate.
	drainAverageTime = 500 * time.Millisecond
	// A link's budget is what it drains in two round trips plus budgetTime, which covers the time until the witness takes over.
	budgetTime       = 700 * time.Millisecond
	freeBudgetFactor = 4
	// A saturated link keeps minBudgetPercent of its window, for a light group's write that exceeds its share.
	minBudgetPercent = 25
	// The unconfirmed bytes on the wire are what the link drains in two round trips plus windowSlack, which
	// exceeds a retransmission timeout: otherwise a lossy path would shrink the window, and so its own rate, to the minimum.
	windowSlack    = 350 * time.Millisecond
	minWindowBytes = 128 << 10
	// A window counts as full from here, since it is refilled only once in each batchInterval.
	fullWindowPercent = 75
	// An idle link may take a burst of what its proven rate drains in one window time, and adds burstWindowFraction of it to the window.
	// maxBurstBytes lets a write of 1 MiB through at once.
	burstWindowFraction = 1.0 / 3
	minBurstBytes       = 256 << 10
	maxBurstBytes       = 1536 << 10
	// A link on which a batch has waited unreliableLatency may next exceed the window. If it is saturated within unreliableDuration
	// of that, it exposes nothing for overloadDuration, which outlasts the gaps between the bursts of throttled writers.
	unreliableLatency  = time.Second
	unreliableDuration = 30 * time.Second
	overloadDuration   = 10 * time.Second
	// That applies only below slowLinkBytesPerSecond. On a faster link it would delay light groups after any bulk load begins.
	slowLinkBytesPerSecond = 8e6
	// A mirror's window is shorter, since every reply waits for the queue in it.
	mirrorWindowTime     = 20 * time.Millisecond
	minMirrorWindowBytes = 4 << 20
	// Acknowledged writes that have waited overdueAge for the wire get overdueBatchPercent of each batch, oldest first.
	overdueAge          = 250 * time.Millisecond
	overdueBatchPercent = 75

	// A peer that confirms nothing for silenceTimeout plus two round trips is silent.
	silenceTimeout = 400 * time.Millisecond
	// A silent session gets another stripe after each stripeTimeout, and is closed after logSessionTimeout,
	// or after stalledSessionTimeout if the lag depends on it. The two shorter ones are extended by two round trips.
	stripeTimeout         = 800 * time.Millisecond
	stalledSessionTimeout = 2 * time.Second
	logSessionTimeout     = 5 * time.Second
	// A standby that lacks a write acknowledged standbyLagLimit ago is not current, and the witness gets the log.
	standbyLagLimit = 2 * time.Second
	// The witness gets it until the standby has been current for minWitnessTime, and the writes acknowledged by then are confirmed.
	minWitnessTime = time.Second
	// A witness with more ranges than this gets the log until the standby is complete.
	maxIdleWitnessRangeCount = 4
	// The log is retained this long for a standby that is behind; after that it is backfilled.
	standbyRetentionTime = 5 * time.Second
	streamRetryInterval  = time.Second
	// maxCatchUpBytes bounds the burst of a group whose standby lags.
	maxCatchUpBytes = 256 << 10
)

// Batches and memory.
const (
	// entryOverheadBytes is the weight of a log entry besides its data.
	entryOverheadBytes = 64
	minBatchBytes      = 64 << 10
	maxBatchBytes      = 1 << 20
	minQuantumBytes    = 16 << 10
	// A batch for another region waits this long for more records, unless a flush waits for it.
	batchInterval = 10 * time.Millisecond

	// DefaultMaxRetainedBytes is the default of Options.MaxRetainedBytes.
	DefaultMaxRetainedBytes = 512 << 20
	// Beyond maxPendingCommitBytes waiting for the next commit, only groups below lightGroupBytes get sequences.
	maxPendingCommitBytes = 2 << 20
	lightGroupBytes       = 64 << 10
	spaceRetryInterval    = 2 * time.Millisecond
	spaceTurnBytes        = 512 << 10

	maxConcurrentReadCount = 96
	maintenanceInterval    = 20 * time.Millisecond
	maxTemporaryPinCount   = 16
)

// Backfill and other reads from peers.
const (
	maxBackfillTaskCount = 64
	minSourceBytes       = 256 << 10
	maxSourceBytes       = 16 << 20
	// A backfill yields to the live log once that queues for backfillQueueDelay on the same link.
	backfillQueueDelay = 50 * time.Millisecond
	// Backfilled data enters the store in pieces of this size, one for each commit, so that commits stay short.
	backfillCommitBytes = 512 << 10
	sourceTimeout       = 20 * time.Second
	retryInterval       = 250 * time.Millisecond
	digestPinLifetime   = 30 * time.Second
)
