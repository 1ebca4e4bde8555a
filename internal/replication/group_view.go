package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// GroupView describes what a node can serve of a group. It is read-only, and valid until the
// loop's present callback returns.
type GroupView struct {
	Record *wire.GroupRecord
	// Catalog omits the volumes and snapshots of Record that the node knows to be deleted.
	Catalog *wire.ExportCatalog
	// CanServe means that this process is the owner and may accept clients.
	CanServe bool
	// IsRecovering means that the outcome of a recovery or a lease request is pending.
	IsRecovering bool
	// FencedSequences has the volumes of which a fenced client's write is not yet readable.
	FencedSequences map[store.VolumeID]store.Sequence
	// DrainingCounts has, by volume, the excluded clients whose writes before NBD_CMD_DISC continue.
	DrainingCounts map[store.VolumeID]int
	// OwnerNode is nil if the owner is not among the node's peers.
	OwnerNode       *wire.NodeRecord
	IsOwnerInRegion bool
	// SnapshotIDs are the snapshots whose state the replica holds.
	SnapshotIDs []uint64
	// DrillRecords holds, by the ID of each open drill, the group's record when it opened.
	DrillRecords map[uint64]*wire.GroupRecord
}

// FindVolumeGroup returns nil if the node has no replica of the volume.
func (e *Engine) FindVolumeGroup(volumeName string) *GroupView {
	if g := e.groupsByVolume[volumeName]; g != nil {
		return g.createView()
	}
	return nil
}

// ListOwnedGroups returns the groups of which this process is the owner.
func (e *Engine) ListOwnedGroups() (views []*GroupView) {
	for _, o := range e.owners {
		if !o.isFenced {
			views = append(views, o.group.createView())
		}
	}
	return views
}

// CallWhen calls done once, after condition holds or timeout has passed.
// isRunning is false if the engine is shutting down, or stops first.
func (e *Engine) CallWhen(timeout time.Duration, condition func() bool, done func(isRunning bool)) {
	if e.isStopped || e.isShuttingDown {
		done(false)
		return
	}
	e.scheduler.SpawnTask(func(task *eventloop.Task) {
		isRunning := false
		defer func() { done(isRunning) }()
		task.WaitUntil(&e.stateChanged, timeout, condition)
		isRunning = true
	})
}

func (g *group) createView() *GroupView {
	e, record := g.engine, g.metadata.Record
	view := &GroupView{Record: record, Catalog: g.getCatalog(), DrillRecords: map[uint64]*wire.GroupRecord{}}
	if g.owner != nil {
		view.CanServe = g.owner.canServe(e.getTime()) && record.PendingClone == nil
		view.FencedSequences = g.owner.attachments.fencedSequences
		view.DrainingCounts = g.owner.attachments.drainingCounts
		view.IsRecovering = !view.CanServe
	} else {
		view.IsRecovering = g.isSealed() || record.Owner.Node == e.options.NodeName
	}
	if p := e.peers[record.Owner.Node]; p != nil && p.record != nil {
		view.OwnerNode, view.IsOwnerInRegion = p.record, !p.isRemote()
	}
	// The controller reports a snapshot as ready once its marker is confirmed, before this node has that record.
	for _, pin := range g.metadata.Pins {
		if g.owner == nil || pin.Sequence <= uint64(g.owner.confirmed) {
			view.SnapshotIDs = append(view.SnapshotIDs, pin.SnapshotId)
		}
	}
	for _, pin := range g.temporaryPins {
		if pin.drillID != 0 {
			view.DrillRecords[pin.drillID] = pin.drillRecord
		}
	}
	return view
}
