package coordinator

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// A command only marks a volume or a snapshot in its group's record. Every coordinator that sees the
// mark then fences each process that may still serve it, and last removes it and frees its name.
// An update or a change of attachments is a mark too, which is cleared once no process can serve
// the earlier settings or clients.

const (
	// An owner that has not applied the mark after ownerAcknowledgeTimeout is fenced by its followers.
	ownerAcknowledgeTimeout = 2 * pollInterval
	// secondRegionTimeout covers the poll that delivers a mark, and the one that reports it as durable.
	secondRegionTimeout = 4 * pollInterval
	// After fenceWaitTimeout a command returns `unavailable`, and the fence continues.
	fenceWaitTimeout = 10 * time.Second
)

// fenceState is the progress of the fences of one group.
type fenceState struct {
	isRunning bool
	// lastError is why the last attempt failed, or nil.
	lastError error
	// attemptEnded is notified after each attempt.
	attemptEnded eventloop.Signal
}

// fence is one attempt to finish the deletions and the update that record marks.
type fence struct {
	group  *group
	record *wire.GroupRecord
	// err ends the attempt.
	err error
}

// queueFence makes the next startFences include g, if its record has a mark.
func (c *Coordinator) queueFence(g *group) {
	if !g.isDeleted && !g.fence.isRunning && g.record.NeedsFence() {
		g.fence.isRunning = true
		c.queuedFences = append(c.queuedFences, &fence{group: g, record: g.record})
	}
}

// startFences runs the queued fences as one batch, and queues again what remains.
func (c *Coordinator) startFences() {
	fences := c.queuedFences
	if len(fences) == 0 {
		return
	}
	c.queuedFences = nil
	c.SpawnTask(func(task *eventloop.Task) {
		readLeaseExpiry := c.getTime() + wire.ReadLeaseWait
		laggingNodes := c.findLaggingNodes(fences)
		// A silent owner delays only its own groups.
		parts := c.awaitOwners(task, fences)
		task.RunParallel(len(parts), len(parts), func(task *eventloop.Task, index int) {
			fences := parts[index]
			c.fenceOwners(task, fences)
			c.fenceReaders(task, laggingNodes, readLeaseExpiry)
			c.awaitSecondRegion(task, fences)
			c.commitFences(task, fences)
			c.endFences(task, fences)
		})
		c.commitTransactions(task, c.planDeletionEvictions()...)
	})
}

func (c *Coordinator) endFences(task *eventloop.Task, fences []*fence) {
	if slices.ContainsFunc(fences, func(f *fence) bool { return f.err != nil }) {
		task.SleepFor(retryInterval)
	}
	for _, f := range fences {
		f.group.fence.isRunning, f.group.fence.lastError = false, f.err
		f.group.fence.attemptEnded.NotifyWaiters()
		c.queueFence(f.group)
	}
	c.startFences()
}

// hasApplied reports whether the registered process of n has every record through revision. n may be nil.
func (c *Coordinator) hasApplied(n *node, revision int64) bool {
	return n != nil && n.status.GetProcessId() == n.record.ProcessId &&
		n.status.GetQuorumId() == c.cluster.GetQuorumId() && n.status.GetRevision() >= revision
}

// findLaggingNodes returns each node that may hold an outdated record of one of the groups,
// with the revision that it must apply. That includes a node which the record no longer names.
func (c *Coordinator) findLaggingNodes(fences []*fence) map[*node]int64 {
	fences = slices.DeleteFunc(slices.Clone(fences), func(f *fence) bool { return !f.record.NeedsReaderFence() })
	if len(fences) == 0 {
		return nil
	}
	// The cache does not show which nodes a record dropped before its snapshot.
	isSnapshotRecent := c.getTime()-c.snapshotTime < wire.ReadLeaseWait
	revisions := map[*node]int64{}
	for _, n := range c.nodeList {
		if isSnapshotRecent {
			revisions[n] = c.snapshotRevision
		}
		for _, f := range fences {
			if revision, isChanged := n.changedGroups[f.record.Id]; isChanged {
				revisions[n] = max(revisions[n], revision)
			}
		}
	}
	return revisions
}

// fenceReaders waits until each node has applied its revision, or its read lease has expired.
func (c *Coordinator) fenceReaders(task *eventloop.Task, revisions map[*node]int64, expiry time.Duration) {
	isFenced := func() bool {
		maps.DeleteFunc(revisions, c.hasApplied)
		return len(revisions) == 0 || c.getTime() >= expiry
	}
	for !isFenced() {
		task.WaitUntil(&c.stateChanged, max(expiry-c.getTime(), minPollInterval), isFenced)
	}
}

// isAcknowledged requires a durable record, since a rebuild of the quorum may find it on no other node.
func (c *Coordinator) isAcknowledged(f *fence) bool {
	return c.hasStored(c.findStore(f.record.Owner), f.record.Revision)
}

// hasStored is hasApplied for records that are durable.
func (c *Coordinator) hasStored(n *node, revision int64) bool {
	return c.hasApplied(n, revision) && n.status.Revision-n.status.VolatileRevisionCount >= revision
}

func (c *Coordinator) isStoredInTwoRegions(record *wire.GroupRecord) bool {
	regions := map[*region]bool{}
	for _, name := range record.ListNodes() {
		if n := c.nodes[name]; c.hasStored(n, record.Revision) {
			regions[n.region] = true
		}
	}
	return len(regions) >= 2
}

// awaitSecondRegion sets the error of each deletion whose mark two regions do not store within secondRegionTimeout.
// Nodes free the data once the deletion commits, so a rebuild without one region must not be able to undo it.
func (c *Coordinator) awaitSecondRegion(task *eventloop.Task, fences []*fence) {
	isDone := func(f *fence) bool {
		return f.err != nil || !f.record.HasPendingDeletion() || c.isStoredInTwoRegions(f.record)
	}
	task.WaitUntil(&c.stateChanged, secondRegionTimeout, func() bool {
		fences = dropWhile(fences, isDone)
		return len(fences) == 0
	})
	for _, f := range fences {
		if !isDone(f) {
			f.err = fmt.Errorf("nodes of two regions must store it, among %s", strings.Join(f.record.ListNodes(), ", "))
		}
	}
}

// awaitOwners returns the fences whose owner applies its record within ownerAcknowledgeTimeout, and the others.
func (c *Coordinator) awaitOwners(task *eventloop.Task, fences []*fence) [2][]*fence {
	pending := fences
	task.WaitUntil(&c.stateChanged, ownerAcknowledgeTimeout, func() bool {
		pending = dropWhile(pending, c.isAcknowledged)
		return len(pending) == 0
	})
	var acknowledged, silent []*fence
	for _, f := range fences {
		if c.isAcknowledged(f) {
			acknowledged = append(acknowledged, f)
		} else {
			silent = append(silent, f)
		}
	}
	return [2][]*fence{acknowledged, silent}
}

// fenceOwners waits until the owner of each record's epoch has applied the record, or has no lease
// that lacks its seal. A later epoch begins with the marks. It sets the error of every other fence.
func (c *Coordinator) fenceOwners(task *eventloop.Task, fences []*fence) {
	pending := slices.DeleteFunc(slices.Clone(fences), c.isAcknowledged)
	for len(pending) > 0 {
		leaseRemaining := c.sealDeletions(task, pending)
		if leaseRemaining == 0 {
			return
		}
		// The followers are asked again, since only their own clocks decide.
		task.SleepFor(min(leaseRemaining, retryInterval))
		pending = slices.DeleteFunc(pending, func(f *fence) bool { return f.err != nil || c.isAcknowledged(f) })
	}
}

// sealDeletions calls every remote follower, and returns the longest time until a lease expires.
// It sets the error of each fence that a follower has not sealed.
func (c *Coordinator) sealDeletions(task *eventloop.Task, fences []*fence) (leaseRemaining time.Duration) {
	var batches nodeBatches[*fence]
	for _, f := range fences {
		for _, follower := range f.record.Followers {
			switch n := c.nodes[follower.Member.Node]; {
			case !isRemote(follower):
			case n.isReachable(c.getTime()):
				batches.addItem(n, f)
			default:
				f.err = fmt.Errorf("owner %s and its follower %s are both unreachable, so the owner may still serve it",
					f.record.Owner.Node, follower.Member.Node)
			}
		}
	}
	batches.runBatches(task, func(task *eventloop.Task, n *node, items []*fence) {
		results, err := c.callSealDeletions(task, n, items)
		for index, f := range items {
			switch {
			case err != nil:
				f.err = err
			case results[index].IsSuperseded:
				f.err = errConflict
			default:
				leaseRemaining = max(leaseRemaining, time.Duration(results[index].LeaseRemainingNanoseconds))
			}
		}
	})
	return leaseRemaining
}

func (c *Coordinator) callSealDeletions(task *eventloop.Task, n *node, fences []*fence) ([]*wire.SealResult, error) {
	if err := c.checkQuorum(); err != nil {
		return nil, err
	}
	storeID, seals := n.record.StoreId, &wire.SealDeletionsRequest{}
	for _, f := range fences {
		seals.Records = append(seals.Records, f.record)
	}
	request := &wire.NodeRequest{Kind: &wire.NodeRequest_SealDeletions{SealDeletions: seals}}
	response, err := c.callNode(task, n, request, sealTimeout+recordTimeout*time.Duration(len(fences)))
	if err != nil {
		return nil, err
	}
	if len(response.Seals) != len(fences) {
		return nil, fmt.Errorf("node %s returned %d seals, expected %d", n.record.Name, len(response.Seals), len(fences))
	}
	n.noteStorePosition(storeID, response.StorePosition)
	return response.Seals, nil
}

func (c *Coordinator) commitFences(task *eventloop.Task, fences []*fence) {
	var committing []*fence
	var transactions []quorum.Transaction
	for _, f := range fences {
		if f.err == nil && !f.group.isDeleted {
			committing = append(committing, f)
			transactions = append(transactions, c.planFenceCommit(f))
		}
	}
	for index, err := range c.commitTransactions(task, transactions...) {
		committing[index].err = err
	}
}

// planFenceCommit returns the transaction that removes what f has fenced from the group's present record.
func (c *Coordinator) planFenceCommit(f *fence) (transaction quorum.Transaction) {
	next := proto.CloneOf(f.group.record)
	isFenced := func(volume *wire.VolumeRecord) bool { return f.record.FindVolumeByID(volume.Id).IsDeleting() }
	for _, volume := range next.Volumes {
		if key := quorum.TableVolumeNames.GetKey(volume.Name); isFenced(volume) {
			tombstone := &wire.NameRecord{LastGeneration: volume.Generation, RequestId: volume.DeletionRequestId}
			transaction = joinTransactions(transaction, createPut(key, c.names[key].revision, tombstone))
			event := c.encodeVolumeEvent(next, volume, &epochvolv1.Event{Type: epochvolv1.EventDeletion})
			transaction = c.addEvents(transaction, event)
		}
	}
	next.Volumes = slices.DeleteFunc(next.Volumes, isFenced)
	next.Snapshots = slices.DeleteFunc(next.Snapshots, func(snapshot *wire.SnapshotRecord) bool {
		return f.record.FindSnapshotByID(snapshot.Id).GetIsDeleting()
	})
	edit := recordEdit{record: next, isChanged: true}
	edit.dropEmptySnapshots()
	if next.PendingUpdateVersion <= f.record.Version {
		next.PendingUpdateVersion = 0
	}
	next.FencedAttachmentVersion = max(next.FencedAttachmentVersion, wire.GetAttachmentVersion(f.record.Volumes))
	if len(next.Volumes) > 0 {
		return joinTransactions(transaction, createGroupPut(next))
	}
	if key := quorum.TableGroupNames.GetKey(next.Name); next.Name != "" {
		transaction = joinTransactions(transaction, createDelete(key, c.names[key].revision))
	}
	return joinTransactions(transaction, createGroupDelete(next))
}

// describeFence returns the state of a marked operation of g, for an operator.
func describeFence(g *group, operation string) string {
	if err := g.fence.lastError; err != nil {
		return "its " + operation + " waits: " + err.Error()
	}
	return "its " + operation + " is in progress"
}

// checkVolumeNotDeleting returns `unavailable` while a volume called name is being deleted.
func (c *Coordinator) checkVolumeNotDeleting(name string) error {
	g := c.findByName(quorum.TableVolumeNames, name)
	if g == nil || !g.record.FindVolume(name).IsDeleting() {
		return nil
	}
	return createError(connect.CodeUnavailable, "volume %s still exists, and %s", name, describeFence(g, "deletion"))
}

// checkSnapshotNotDeleting returns `unavailable` while the snapshot called name is being deleted.
func (g *group) checkSnapshotNotDeleting(name string) error {
	if g.isDeleted || !g.record.FindSnapshot(name).GetIsDeleting() {
		return nil
	}
	return createError(connect.CodeUnavailable, "snapshot %s still exists, and %s", name, describeFence(g, "deletion"))
}

// awaitFences waits for at most fenceWaitTimeout until check returns nil for each of items.
func awaitFences[T any](c *Coordinator, task *eventloop.Task, items []T, check func(item T) error) error {
	if task.WaitUntil(&c.stateChanged, fenceWaitTimeout, func() bool {
		items = dropWhile(items, func(item T) bool { return check(item) == nil })
		return len(items) == 0
	}) {
		return nil
	}
	return check(items[0])
}

// dropWhile returns items from the first that is not done. A wait that evaluates it after each node's
// status thus costs time in proportion to the items, and not to their product with the statuses.
func dropWhile[T any](items []T, isDone func(T) bool) []T {
	for len(items) > 0 && isDone(items[0]) {
		items = items[1:]
	}
	return items
}
