package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/replication/flow"
)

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
	// leaseHandshakeTimeout replaces it until the first grant, if the peer is heard: that takes up to 5 round trips.
	leaseHandshakeTimeout = 5 * time.Second
	// A node that hears no other region for this long is isolated, and its observations of other nodes do not count.
	isolationTimeout = 3 * time.Second
	pauseThreshold   = time.Second
	diskStallTimeout = 2 * time.Second

	shutdownTimeout = 2 * time.Second
)

// The loss window. Package flow has its other constants.
const (
	// LossWindow is the promised bound of the lag.
	LossWindow = flow.LossWindow
	// A witness with more ranges than this gets the log until the standby is complete.
	maxIdleWitnessRangeCount = 4
)

// Batches and memory.
const (
	// entryOverheadBytes is the weight of a log entry besides its data.
	entryOverheadBytes = 64
	minBatchBytes      = 64 << 10
	maxBatchBytes      = 1 << 20
	minQuantumBytes    = 16 << 10
	// A mirror confirms a small write only once its whole batch has arrived.
	sharedMirrorBatchBytes = 256 << 10
	// A stream with more than heavyStreamBytes unsent is a bulk load, not a few large writes.
	heavyStreamBytes = 4 << 20

	// DefaultMaxRetainedBytes is the default of Options.MaxRetainedBytes.
	DefaultMaxRetainedBytes = 512 << 20
	// The owners' part of a commit is at most maxCommitBytes, or maxSharedCommitBytes on a shared node.
	// After delayed commits, flow.ServiceRate raises it to up to four times the latter, except for bulk loads.
	maxCommitBytes       = 4 << 20
	maxSharedCommitBytes = 2 << 20
	// A group with minDeepQueueWriteCount unanswered writes sends each to its mirror at once.
	minDeepQueueWriteCount = 12
	// A group may keep at least lightGroupBytes of log in memory although the node is at its limit.
	lightGroupBytes    = 64 << 10
	spaceRetryInterval = 2 * time.Millisecond
	spaceTurnBytes     = 512 << 10

	maintenanceInterval  = 20 * time.Millisecond
	maxTemporaryPinCount = 16
)
