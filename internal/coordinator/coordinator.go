// Package coordinator is the logic of the active controller: failure detection, recovery, placement and
// administration. It runs on one event loop and reaches the quorum and the nodes only through its Options,
// so that a simulation runs the same code. Every change is a compare-and-swap, so safety never
// depends on there being only one coordinator.
//
// A failover passes through poll.go (what the nodes observe), regions.go (failure detection), planner.go
// (which groups), recovery.go (seal, fetch, commit), fork.go (what survives) and epoch.go (the new record).
// The package placement chooses nodes. The package reconciler decides how a group's followers change,
// and reconciliation.go stores its actions. balance.go selects the replicas that leave a node, and
// moves.go paces the planned moves.
package coordinator

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	planInterval = 100 * time.Millisecond
	// A longer gap between two plans means that this process was not running.
	pauseThreshold = 2 * time.Second
	// updateTimeout bounds the wait for a committed transaction to reach the cache.
	updateTimeout = 3 * time.Second
	retryInterval = 500 * time.Millisecond
)

// Options are the dependencies and settings of a Coordinator. The callbacks `done` run on the loop.
type Options struct {
	Loop           eventloop.Loop
	Logger         *slog.Logger
	Cluster        *config.Cluster
	ControllerName string
	Random         *rand.Rand
	// NBDScheme is "nbd" or "nbds".
	NBDScheme string
	// IsRegionVoting reports whether the region's controllers vote in the quorum. Nil means that they always do.
	IsRegionVoting func(region string) bool
	// ListOutdatedControllers returns those that are not known to support wire.FormatVersion. Nil means none.
	ListOutdatedControllers func() []string
	// ChecksIdleGroups makes each pass also plan the groups that it skips, and panic if one needs a
	// change. It is for tests: it costs what skipping saves (journal/idle.md).
	ChecksIdleGroups bool

	// ReadRevision returns a revision that includes every transaction committed before the call.
	ReadRevision func(done func(revision int64, err error))

	Commit   func(transactions []quorum.Transaction, done func([]quorum.Outcome))
	CallNode func(node *wire.NodeRecord, request *wire.NodeRequest, timeout time.Duration, done func(*wire.NodeResponse, error))
}

// Coordinator lives for one term of leadership. Its methods are called on the loop.
type Coordinator struct {
	options   Options
	scheduler *eventloop.Scheduler
	logger    *slog.Logger
	cache

	// termID identifies this coordinator in the cluster's record.
	termID uint64
	// lostRevision is a revision that a node has applied and the quorum is proven to lack, or 0.
	lostRevision int64
	// observationStart is since when this process has been watching the nodes without interruption.
	observationStart time.Duration
	// unansweringOwners is the last plan's result of listUnansweringOwners.
	unansweringOwners []string
	// stateChanged is notified after each update of the cache and each status of a node.
	stateChanged     eventloop.Signal
	isPlanning       bool
	isRebuildRunning bool
	pass             *planPass
	moves            moveQueue
	uploads          uploadQueue
	recoveryCount    uint64

	isEvictingRequests bool

	// cloneReservations is keyed by request tag.
	cloneReservations map[uint64]cloneReservation
	// ledgers is keyed by tenant.
	ledgers         map[string]*quotaLedger
	attachmentQueue attachmentQueue
	// callers holds the sender of each request in progress.
	callers          map[any]string
	eventRecordCount uint64
	// recordedNodeStates holds the state in each node's last event. It outlasts the node's removal.
	recordedNodeStates map[string]string
}

// NewCoordinator returns a coordinator that starts to work with the first call of ApplyUpdate.
func NewCoordinator(options Options) *Coordinator {
	c := &Coordinator{options: options, scheduler: eventloop.NewScheduler(options.Loop), logger: options.Logger}
	c.cache = newCache(options.Cluster.Regions)
	c.ledgers, c.callers = map[string]*quotaLedger{}, map[any]string{}
	c.cloneReservations = map[uint64]cloneReservation{}
	c.recordedNodeStates = map[string]string{}
	c.termID, c.observationStart = c.generateID(), c.getTime()
	return c
}

// SpawnTask runs body as a task, from which it may call the administration methods. StopTasks ends it.
func (c *Coordinator) SpawnTask(body func(*eventloop.Task)) { c.scheduler.SpawnTask(body) }

// StopTasks ends all activity.
func (c *Coordinator) StopTasks() { c.scheduler.StopTasks() }

func (c *Coordinator) getTime() time.Duration { return c.scheduler.GetMonotonicTime() }

func (c *Coordinator) getUnixNanoseconds() int64 { return c.scheduler.GetWallTime().UnixNano() }

// generateID returns a random value that is not 0.
func (c *Coordinator) generateID() uint64 { return max(1, c.options.Random.Uint64()) }

// initializeQuorum writes the first records of an empty quorum.
func (c *Coordinator) initializeQuorum(task *eventloop.Task) {
	cluster := c.options.Cluster
	transaction := createPut(quorum.TableCluster.GetKey(""), 0,
		&wire.ClusterRecord{FormatVersion: wire.FormatVersion, ClusterId: cluster.ClusterID, QuorumId: c.generateID(), Terms: []*wire.CoordinatorTerm{{Id: c.termID}}})
	for _, n := range cluster.Nodes {
		transaction = joinTransactions(transaction, createPut(quorum.TableNodes.GetKey(n.Name), 0, &wire.NodeRecord{
			Name: n.Name, Region: n.Region, ControlAddress: n.ControlAddress, PeerAddress: n.PeerAddress, NbdAddress: n.NBDAddress,
		}))
	}
	c.commitTransactions(task, transaction)
}

// checkQuorum returns why the coordinator must not act on the quorum's content, or nil.
func (c *Coordinator) checkQuorum() error {
	if err := c.checkRecords(); err != nil {
		return err
	}
	return c.checkRebuilt()
}

// checkRecords returns an error if the quorum's content is unreadable, foreign or outdated.
func (c *Coordinator) checkRecords() error {
	switch {
	case c.decodeError != nil:
		return c.decodeError
	case c.cluster == nil:
		return nil
	case !wire.IsFormatSupported(c.cluster.FormatVersion):
		return fmt.Errorf("the quorum's records have format version %d, and this release reads version %d: run a newer release", c.cluster.FormatVersion, wire.FormatVersion)
	case c.cluster.ClusterId != c.options.Cluster.ClusterID:
		return fmt.Errorf("the quorum belongs to cluster %q, not to cluster %q", c.cluster.ClusterId, c.options.Cluster.ClusterID)
	}
	return c.checkNodeRevisions()
}

// callNode sends request to the node's present store. A refusal is an error, but may come with a response.
func (c *Coordinator) callNode(task *eventloop.Task, n *node, request *wire.NodeRequest, timeout time.Duration) (response *wire.NodeResponse, err error) {
	request.FormatVersion, request.ClusterId = c.getFormatVersion(), c.options.Cluster.ClusterID
	request.NodeName, request.StoreId = n.record.Name, n.record.StoreId
	task.AwaitCallback(func(wake func()) {
		c.options.CallNode(n.record, request, timeout, func(result *wire.NodeResponse, callErr error) {
			response, err = result, callErr
			wake()
		})
	})
	if err == nil && response.Error != "" {
		err = errors.New(response.Error)
	}
	if err != nil {
		return response, fmt.Errorf("call node %s: %w", request.NodeName, err)
	}
	return response, nil
}

// nodeBatches collects items by node, in the order of first use.
type nodeBatches[T any] struct {
	nodes []*node
	items map[*node][]T
}

func (b *nodeBatches[T]) addItem(n *node, item T) {
	if b.items == nil {
		b.items = map[*node][]T{}
	}
	if b.items[n] == nil {
		b.nodes = append(b.nodes, n)
	}
	b.items[n] = append(b.items[n], item)
}

// runBatches calls body for every node at once, and waits for all.
func (b *nodeBatches[T]) runBatches(task *eventloop.Task, body func(task *eventloop.Task, n *node, items []T)) {
	task.RunParallel(len(b.nodes), len(b.nodes), func(task *eventloop.Task, index int) {
		body(task, b.nodes[index], b.items[b.nodes[index]])
	})
}

// getResultError returns the error of a call, or of its result at index.
func getResultError(response *wire.NodeResponse, err error, index int) error {
	switch {
	case err != nil:
		return err
	case index >= len(response.Results):
		return fmt.Errorf("the node returned %d results, and result %d is missing", len(response.Results), index)
	case response.Results[index].Error != "":
		return errors.New(response.Results[index].Error)
	}
	return nil
}
