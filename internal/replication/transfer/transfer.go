// Package transfer copies and compares the stored data of replicas: backfill, the fetches of a
// recovery and of the relay, the repair of corrupt blocks, and verification. All four read from a
// peer through a Source (source_client.go), which the peer answers in source_server.go.
//
// It runs on the node's event loop, and reaches the replication protocol only through the
// interfaces of interfaces.go.
package transfer

import (
	"log/slog"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	// MaxSourceBytes is the largest size that a read from a peer may request.
	MaxSourceBytes = 16 << 20
	minSourceBytes = 256 << 10
	// SourceTimeout is how long a Source's session stays open without progress.
	SourceTimeout = 20 * time.Second
	// BackfillCommitBytes bounds the backfilled data of a commit for which a client may wait, and
	// idleCommitBytes that of any other commit.
	BackfillCommitBytes = 512 << 10
	idleCommitBytes     = 4 << 20
	// In a larger commit, backfills get one byte for each logBytesPerBackfillByte of the log.
	logBytesPerBackfillByte = 4
	// versionOverheadBytes is the weight of a version in a commit besides its data.
	versionOverheadBytes = 64

	maxBackfillTaskCount = 64
	// advanceDelay collects the backfills that end together, since each pass sorts all of them.
	advanceDelay = 10 * time.Millisecond
	// A backfill yields to the live log once that queues for backfillQueueDelay on the same link.
	backfillQueueDelay = 50 * time.Millisecond
	retryInterval      = 250 * time.Millisecond
	digestPinLifetime  = 30 * time.Second
)

// Options are the dependencies and settings of a Manager.
type Options struct {
	Allocator *capacity.Allocator
	Node      Node
	Scheduler *eventloop.Scheduler
	Store     *store.Store
	Logger    *slog.Logger
	// StateChanged is notified periodically, and after a replica adopts a record.
	StateChanged *eventloop.Signal

	NodeName string
	// BackfillBytesPerSecond is 0 for no limit.
	BackfillBytesPerSecond uint64
}

// Metrics are counters since the process started.
type Metrics struct {
	BackfilledBytes                           uint64
	CorruptBlockCount, RepairedBlockCount     uint64
	UnrepairedBlockCount, DigestMismatchCount uint64
}

// Manager holds what the transfers of one node share.
type Manager struct {
	options   Options
	node      Node
	store     *store.Store
	backfill  backfillState
	baseFills baseFills
	repairs   repairPasses
	tails     tailPriorities
	metrics   Metrics

	partialRecords []*partialRecord
	// tailBufferGroups may have a tailBuffer, and tailBufferBytes is the data of all of them.
	tailBufferGroups []*Group
	tailBufferBytes  int
}

// NewManager starts no work. The caller runs AdvanceBackfills periodically.
func NewManager(options Options) *Manager {
	limit := rateLimit{bytesPerSecond: options.BackfillBytesPerSecond}
	return &Manager{
		options: options, node: options.Node, store: options.Store,
		backfill: backfillState{remoteLimit: limit, mirrorLimit: limit},
	}
}

// GetMetrics returns the present values.
func (m *Manager) GetMetrics() Metrics { return m.metrics }

func (m *Manager) getTime() time.Duration { return m.options.Scheduler.GetMonotonicTime() }

// Group is the state of one replica's transfers.
type Group struct {
	manager *Manager
	id      store.GroupID
	replica Replica

	backfill        groupBackfill
	baseFill        groupBaseFill
	sources         groupSources
	servedChunks    map[*Source]*servedChunk
	witnessBackfill witnessBackfill
	fetch           groupFetch
	tail            tailFetch
	repairWait      repairWait
	damage          groupDamage
}

// NewGroup returns the transfers of replica, whose key in the store is id.
func (m *Manager) NewGroup(id store.GroupID, replica Replica) *Group {
	return &Group{manager: m, id: id, replica: replica}
}

func (g *Group) getRecord() *wire.GroupRecord { return g.replica.GetMetadata().Record }

func (g *Group) getEpoch() store.Epoch { return store.Epoch(g.getRecord().GetEpoch()) }

func (g *Group) getHoles() []*wire.Hole { return g.replica.GetMetadata().Holes }

func (g *Group) getChangeCount() uint64 { return g.replica.GetState().ChangeCount }

func (g *Group) getRanges() []store.Range { return g.manager.store.GetReplica(g.id).Ranges }

// getCompleteEnd returns the end of the range that starts at 0.
func (g *Group) getCompleteEnd() store.Sequence { return g.getRanges()[0].End }

// EncodeRanges converts ranges to their wire format.
func EncodeRanges(ranges []store.Range) (encoded []*wire.SequenceRange) {
	for _, r := range ranges {
		encoded = append(encoded, &wire.SequenceRange{Start: uint64(r.Start), End: uint64(r.End)})
	}
	return encoded
}
