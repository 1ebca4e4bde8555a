// Package replication is the protocol of one storage node: the owner and follower state machines,
// leases, seals and admission. It runs on one event loop and reaches time,
// the network and the disk only through its Options, so that a simulation runs the same code.
//
// A write passes through request.go (checksums), admission.go (its sequence), commit.go
// (the owner's disk), stream.go and sender.go (the wire), receiver.go (the follower's disk),
// budget.go (the loss window) and owner.go (the acknowledgement). routing.go selects the followers that receive it.
//
// The relay (relay_witness.go) bounds what a failover must fetch.
// A failover passes through suspicion.go (before the detection), seal.go, transfer/fetch.go, group.go (the new record)
// and fork_confirmation.go. Meanwhile, tail_offer.go keeps the loss window.
package replication

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/replication/transfer"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// Options are the dependencies and settings of an Engine.
type Options struct {
	Loop    eventloop.Loop
	Network Network
	Machine Machine
	Store   *store.Store
	Logger  *slog.Logger

	ClusterID, NodeName string
	// Region is the node's region in its own configuration.
	Region string
	// ProcessID is random at each start.
	ProcessID uint64
	// IsStoreCopied means that Store is a copy of one that was not closed, and so may lack its last writes.
	IsStoreCopied bool

	BackfillBytesPerSecond uint64
	// GuaranteedBytesPerSecond is what the node's region can always send to each other region, or 0.
	GuaranteedBytesPerSecond uint64
	Compression              config.Compression
	// ScrubBytesPerSecond is a scrub's minimum rate. 0 disables scrubbing.
	ScrubBytesPerSecond uint64
	// ScrubPeriod is the time in which the whole store is read once.
	ScrubPeriod time.Duration
	// Beyond MaxRetainedBytes of log in memory, only light groups get sequences. 0 selects the default.
	// The tails of the node's mirrors have the same limit.
	MaxRetainedBytes uint64
	// ChecksIdleGroups makes each tick and report also visit the groups that it skips, and panic if one
	// needed the visit. It is for the simulation: it costs what skipping saves (journal/idle.md).
	ChecksIdleGroups bool
	// OnFailure is called once, after the engine has stopped because the store failed.
	OnFailure func(error)
}

// Engine is one node's protocol state. Its methods are called on the loop.
type Engine struct {
	options   Options
	scheduler *eventloop.Scheduler
	store     *store.Store
	logger    *slog.Logger

	identity    *wire.NodeMetadata
	found       *wire.FoundStore
	hasIdentity bool
	// hasRefusedRegion means that checkRecordedRegion has failed.
	hasRefusedRegion bool
	// rebuildFence is nil except between a rebuild's read of the records and the rebuilt quorum's first assignment.
	rebuildFence *wire.RebuildFence
	// durableRevision is that of the last assignment that is durable.
	durableRevision int64
	// revision is that of the last applied assignment. The node serves once it is not 0.
	revision                  int64
	stop                      stopState
	isShuttingDown, isStopped bool
	startTime, readyTime      time.Duration
	lastTickTime              time.Duration
	// pauseTime is a decaying maximum of the delay of the ticks.
	pauseTime                        time.Duration
	tickCount                        uint64
	connectedTime, lastRemoteContact time.Duration
	remoteLeaseExpiry                time.Duration
	regionContacts                   map[string]regionContact

	groups         map[store.GroupID]*group
	groupsByVolume map[string]*group
	// owners lists the groups that this process serves; a tick removes the fenced ones.
	owners []*owner
	// activeOwners are those that get a tick.
	activeOwners []*owner
	ownerPass    ownerPass
	// roleIndex is nil after a record has changed.
	roleIndex *roleIndex
	// fencedWrites holds what fenced owners left unconfirmed, until their groups adopt the next epoch.
	fencedWrites []unconfirmedWrite
	// tailOffers holds the unconfirmed logs of the epochs that no owner serves any more.
	tailOffers []*tailOffer
	// tailProgress has the names of regions as keys.
	tailProgress map[string]*regionTailProgress
	// sealedOwnerEpochs holds the seals that lease grants delivered, also for unknown groups and epochs.
	sealedOwnerEpochs map[store.GroupID]store.Epoch
	// sealedCatalogs holds the newest catalog of each group that a lease grant has carried.
	sealedCatalogs map[store.GroupID]*wire.ExportCatalog
	readLease      readLeaseState
	// pendingClones may still get their base.
	pendingClones []*group
	// stateChanged is notified after records change and at each tick.
	stateChanged eventloop.Signal

	region   string
	peers    map[string]*peer
	peerList []*peer
	sessions map[Session]*link
	// minListedIncarnation is 0 unless an earlier process may have lost a seal.
	minListedIncarnation uint64
	sealNumber           uint64

	isWorkScheduled     bool
	acknowledgingOwners []*owner
	activeSenders       []*sender
	// batch is the one that a sender is filling.
	batch batch
	// interruptedRecords are parts of records from log sessions that have ended, oldest first.
	interruptedRecords []interruptedRecord
	knownBlocks        knownBlocks

	admission        admissionState
	spaceQueue       spaceQueue
	classSpace       classSpace
	allocator        *capacity.Allocator
	evictor          evictor
	copyStall        copyStall
	growth           nodeGrowth
	usage            nodeUsage
	commit           commitState
	reads            readQueue
	sharing          sharingState
	transfers        *transfer.Manager
	mirrors          mirrorState
	repairPreemption repairPreemption
	traffic          trafficMonitor
	health           healthState
	scrub            scrubSchedule
	metrics          Metrics

	verificationCount uint32
	nextLoadTime      time.Duration
	// loadTime is the start of the last finished measurement of the owners' loads.
	loadTime time.Duration
	report   reportState
}

// nodeMetadataGroup is the store key of the node's own metadata. Store.ListGroups omits it.
const nodeMetadataGroup store.GroupID = 0

// NewEngine loads the node's state from its store and starts its periodic work. It is called before the loop runs.
func NewEngine(options Options) (*Engine, error) {
	options.MaxRetainedBytes = cmp.Or(options.MaxRetainedBytes, DefaultMaxRetainedBytes)
	now := options.Loop.GetMonotonicTime()
	e := &Engine{
		options: options, scheduler: eventloop.NewScheduler(options.Loop), store: options.Store, logger: options.Logger,
		startTime: now, lastTickTime: now, report: reportState{id: options.ProcessID},
		groups: map[store.GroupID]*group{}, groupsByVolume: map[string]*group{},
		sealedOwnerEpochs: map[store.GroupID]store.Epoch{},
		sealedCatalogs:    map[store.GroupID]*wire.ExportCatalog{},
		peers:             map[string]*peer{}, sessions: map[Session]*link{},
		regionContacts: map[string]regionContact{}, metrics: Metrics{WaitSeconds: createWaitSeconds()},
	}
	e.allocator = capacity.NewAllocator(e.getSpaceUsage)
	e.transfers = e.newTransferManager()
	if err := e.loadIdentity(); err != nil {
		return nil, err
	}
	for _, id := range slices.DeleteFunc(e.store.ListGroups(), isRebuildStateKey) {
		if err := e.loadGroup(id); err != nil {
			return nil, err
		}
	}
	e.scheduler.PostCallback(func() {
		e.startMaintenance()
		e.runTick()
	})
	return e, nil
}

// DecodeNodeMetadata decodes a store's own metadata. It refuses that of another node or a newer release.
func DecodeNodeMetadata(value []byte, clusterID, nodeName string) (*wire.NodeMetadata, error) {
	identity := &wire.NodeMetadata{FormatVersion: wire.MinFormatVersion, ClusterId: clusterID, NodeName: nodeName}
	if len(value) > 0 {
		if err := proto.Unmarshal(value, identity); err != nil {
			return nil, fmt.Errorf("decode node metadata: %w: %w", store.ErrInconsistent, err)
		}
	}
	if !wire.IsFormatSupported(identity.FormatVersion) {
		return nil, fmt.Errorf("node metadata has format version %d, and this release reads version %d: run a newer release",
			identity.FormatVersion, wire.FormatVersion)
	}
	if identity.ClusterId != clusterID || identity.NodeName != nodeName {
		return nil, fmt.Errorf("the data directory belongs to node %q of cluster %q, not to node %q of cluster %q",
			identity.NodeName, identity.ClusterId, nodeName, clusterID)
	}
	return identity, nil
}

func (e *Engine) loadIdentity() (err error) {
	e.identity, err = DecodeNodeMetadata(e.store.GetReplica(nodeMetadataGroup).Metadata, e.options.ClusterID, e.options.NodeName)
	if err != nil {
		return err
	}
	position := e.getReportedPosition(e.store.GetPosition())
	if e.store.HasLostData() || e.options.IsStoreCopied {
		e.logger.Error("the store lost durable data, or is a copy of one that was not closed; it takes a new store ID and catches up before it counts",
			"is_copied", e.options.IsStoreCopied)
		e.identity.StoreId = 0
		e.saveIdentity()
		if _, err := e.store.CommitMutations(); err != nil {
			return fmt.Errorf("discard the store ID: %w", err)
		}
	}
	e.found = &wire.FoundStore{StoreId: e.identity.StoreId, Incarnation: e.identity.Incarnation, Position: uint64(position)}
	e.commit.durablePosition = position
	return nil
}

// getReportedPosition returns what the node reports when its store is at position. Registrations that nothing has followed
// do not count, or a few starts could advance a restored store until it looks current.
func (e *Engine) getReportedPosition(position store.Position) store.Position {
	if position <= store.Position(e.identity.RegistrationPosition) {
		return min(position, store.Position(e.identity.PositionBeforeRegistration))
	}
	return position
}

func (e *Engine) saveIdentity() {
	e.store.SetMetadata(nodeMetadataGroup, wire.MarshalMessage(e.identity))
}

// IsReady reports whether the node is registered in the quorum and serves.
func (e *Engine) IsReady() bool { return e.revision != 0 && !e.isStopped }

func (e *Engine) getTime() time.Duration { return e.scheduler.GetMonotonicTime() }

// listGroups returns the groups in a fixed order, which keeps a simulation reproducible.
func (e *Engine) listGroups() []*group {
	groups := make([]*group, 0, len(e.groups))
	for _, id := range slices.Sorted(maps.Keys(e.groups)) {
		groups = append(groups, e.groups[id])
	}
	return groups
}

// runTick does all work that the passing of time causes.
func (e *Engine) runTick() {
	if e.isStopped {
		return
	}
	e.scheduler.PostAfter(tickInterval, e.runTick)
	now := e.getTime()
	if now-e.lastTickTime > pauseThreshold {
		// This process was not running, so the silence that it observed says nothing about its peers.
		e.connectedTime = now
	}
	e.sampleWaits(now-e.lastTickTime, now)
	e.recordTickInterval(now - e.lastTickTime)
	e.lastTickTime = now
	e.tickCount++
	e.dropExpiredRecords(now)
	e.expireKnownBlocks(now)
	e.updateSpaceState()
	e.repeatUnregisteredOffers()
	if e.IsReady() {
		e.updateRegionBacklogs(now)
		e.updateRegionShares()
		e.updateCompressionCredit()
		e.offerTailsOfAbsentOwners(now)
		e.connectToSilentOwners(now)
		e.sendTailOffers(now)
		e.transfers.ExpireTailBuffers(now)
		e.reportTailProgress(now)
		e.transfers.ResumeDuplicateTails(now)
		for _, p := range e.peerList {
			p.runTick(now)
		}
		e.tickOwners(now)
		e.requestForks(now)
		e.runEvictions(now)
		e.tickMirrors()
		e.updateCopyStall(now)
		e.attachLateBases()
		e.transfers.AdvanceBackfills()
		e.advanceRelays(now)
		e.prepareFailovers(now)
		e.measureHealth(now)
		e.sampleTraffic(now)
	}
	e.scheduleWork()
	e.stateChanged.NotifyWaiters()
}

// scheduleWork runs runScheduledWork after the events that are queued now, so that they share one commit and one batch.
func (e *Engine) scheduleWork() {
	if !e.isWorkScheduled {
		e.isWorkScheduled = true
		e.scheduler.PostCallback(e.runScheduledWork)
	}
}

func (e *Engine) runScheduledWork() {
	if e.isStopped {
		return
	}
	now := e.getTime()
	// Sending permits acknowledgements, and those free memory for more admissions.
	for isFirst := true; isFirst || len(e.acknowledgingOwners)+len(e.activeSenders) > 0; isFirst = false {
		e.admitWrites(now)
		e.startCommit(now)
		for _, s := range e.activeSenders {
			s.isScheduled = false
			s.sendBatches(now)
		}
		e.activeSenders = e.activeSenders[:0]
		for _, o := range e.acknowledgingOwners {
			o.isAcknowledgeScheduled = false
			o.acknowledgeRequests(now)
		}
		clear(e.acknowledgingOwners)
		e.acknowledgingOwners = e.acknowledgingOwners[:0]
	}
	e.isWorkScheduled = false
}

// ShutDownEngine stops admitting writes, waits a bounded time for the followers to confirm the log, stops
// the engine and calls done.
func (e *Engine) ShutDownEngine(done func()) {
	if e.isStopped || e.health.filesError != nil {
		e.StopEngine()
		done()
		return
	}
	e.isShuttingDown = true
	e.scheduler.SpawnTask(func(task *eventloop.Task) {
		defer e.scheduler.PostCallback(func() {
			e.StopEngine()
			done()
		})
		task.WaitUntil(&e.stateChanged, shutdownTimeout, func() bool {
			return !slices.ContainsFunc(e.owners, func(o *owner) bool { return !o.isFenced && o.confirmed < o.appended })
		})
		for _, o := range e.owners {
			if !o.isFenced && o.confirmed < o.appended {
				o.saveReplyMark(e.getTime())
			}
		}
		e.awaitDurable(task)
	})
}

// StopEngine ends all activity at once: it closes every handle and session. It must not be called from a task.
func (e *Engine) StopEngine() {
	if e.isStopped {
		return
	}
	e.isStopped = true
	for _, g := range e.listGroups() {
		g.stopOwner()
		g.closeInvalidHandles()
	}
	for _, p := range e.peerList {
		p.closeSessions()
	}
	e.scheduler.StopTasks()
}

// failStore stops the engine after an error that leaves the store unusable. If its files are
// missing, the engine goes on reporting that: a restart would create a store under the mount point.
func (e *Engine) failStore(err error) {
	e.scheduler.PostCallback(func() {
		switch {
		case e.isStopped || e.health.filesError != nil:
		case e.options.Machine.CheckFiles() != nil: // It may block, since the node serves nothing more.
			e.runDiskWork(func() {}, func() { e.failStore(err) }) // Sets filesError.
		default:
			e.StopEngine()
			e.options.OnFailure(err)
		}
	})
}

// checkStoreError stops the engine if err means that the store is unusable, and returns err.
func (e *Engine) checkStoreError(err error) error {
	var corruption *store.CorruptionError
	if !errors.As(err, &corruption) && (errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrFailed)) {
		e.failStore(err)
	}
	return err
}
