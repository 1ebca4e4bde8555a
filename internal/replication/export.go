package replication

import (
	"fmt"
	"slices"
	"strings"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/receipt"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// Client identifies the peer of an NBD connection.
type Client struct {
	// IsRestricted limits the client to the volumes of Tenant.
	IsRestricted bool
	Tenant       string
	// A connection replaces those with the same SessionID, if that is not 0, and a lower ConnectionNumber.
	SessionID, ConnectionNumber uint64
	// MinResentSequence is that of nbd.ClientInfo.
	MinResentSequence uint64
}

// Export is one connection's handle of a volume, a snapshot or a drill. It implements nbd.Export,
// whose methods may be called on any goroutine.
type Export struct {
	group         *group
	volume        store.VolumeID
	info          nbd.ExportInfo
	isSynchronous bool
	client        Client
	disconnect    func()
	// receipts are those of the writes that the session's earlier connections left in the log.
	receipts []receipt.Receipt

	// owner serves a live volume. It is nil for a read-only export of pinnedSequence.
	owner          *owner
	pinnedSequence store.Sequence
	// snapshotID is 0 unless the export is a snapshot.
	snapshotID uint64
	// isSourceHeld reports whether the replica still holds what the export serves.
	isSourceHeld func() bool
	isClosed     bool
}

func (c Client) canAccess(g *group) bool {
	return g != nil && (!c.IsRestricted || c.Tenant != "" && c.Tenant == g.metadata.Record.Tenant)
}

// ListExports returns the names of the volumes and snapshots that client can open on this node.
func (e *Engine) ListExports(client Client) []string {
	var names []string
	for _, o := range e.owners {
		if o.isFenced || !client.canAccess(o.group) {
			continue
		}
		record, catalog := o.group.metadata.Record, o.group.getCatalog()
		for _, volume := range record.Volumes {
			if catalog.HasExport(volume.Id, 0) {
				names = append(names, volume.GetExportName())
			}
			for _, snapshot := range record.Snapshots {
				if snapshot.Sequence != 0 && snapshot.SizeBytesByVolume[volume.Id] != 0 && catalog.HasExport(volume.Id, snapshot.Id) {
					names = append(names, volume.GetSnapshotExportName(snapshot.Name))
				}
			}
		}
	}
	slices.Sort(names)
	return names
}

// OpenExport opens the export called name. While the node starts or the volume's recovery is under way it
// waits for the outcome, because a refused client may not retry for many seconds.
func (e *Engine) OpenExport(name string, client Client, disconnect func(), reply func(*Export, error)) {
	var export *Export
	err := fmt.Errorf("%w: node %s is stopping", nbd.ErrUnavailable, e.options.NodeName)
	if e.isStopped || e.isShuttingDown {
		reply(nil, err)
		return
	}
	e.scheduler.SpawnTask(func(task *eventloop.Task) {
		defer func() { reply(export, err) }()
		task.WaitUntil(&e.stateChanged, openExportTimeout, func() bool {
			g := e.groupsByVolume[wire.GetVolumeName(name)]
			switch {
			case !e.IsReady():
				return false
			case !client.canAccess(g) || strings.Contains(name, "+"+wire.DrillPrefix):
				return true
			case g.owner != nil:
				return g.owner.canServe(e.getTime())
			}
			return !g.isSealed() && g.metadata.Record.Owner.Node != e.options.NodeName
		})
		export, err = e.createExport(name, client, disconnect)
	})
}

func (e *Engine) createExport(name string, client Client, disconnect func()) (*Export, error) {
	if !e.IsReady() {
		return nil, fmt.Errorf("%w: node %s has not reached a controller since it started", nbd.ErrUnavailable, e.options.NodeName)
	}
	volumeName := wire.GetVolumeName(name)
	g := e.groupsByVolume[volumeName]
	if !client.canAccess(g) {
		return nil, fmt.Errorf("%w: node %s does not serve %q; `epochvol volume uri` prints a volume's current URI", nbd.ErrUnknownExport, e.options.NodeName, name)
	}
	volume := g.metadata.Record.FindVolume(volumeName)
	x := &Export{
		group: g, volume: store.VolumeID(volume.Id), info: nbd.ExportInfo{SizeBytes: volume.SizeBytes, PermitsRecycling: true},
		isSynchronous: volume.IsSynchronous, client: client, disconnect: disconnect,
	}
	var err error
	if suffix, isPinned := strings.CutPrefix(name, volumeName+"+"); isPinned {
		err = x.bindPin(name, suffix, volume)
	} else {
		err = x.bindOwner(name, volume)
	}
	if err != nil {
		return nil, err
	}
	if x.isDeleted() {
		return nil, fmt.Errorf("%w: %q has been deleted", nbd.ErrUnknownExport, name)
	}
	for _, other := range slices.Clone(g.exports) {
		if client.SessionID == 0 || other.client.SessionID != client.SessionID || other.volume != x.volume {
			continue
		}
		if other.client.ConnectionNumber > client.ConnectionNumber {
			return nil, fmt.Errorf("%w: connection %d of the session has replaced connection %d", nbd.ErrExportRefused, other.client.ConnectionNumber, client.ConnectionNumber)
		}
		if other.client.ConnectionNumber < client.ConnectionNumber {
			other.closeExport()
			other.disconnect()
		}
	}
	if err := x.loadReceipts(); err != nil {
		return nil, err
	}
	g.exports = append(g.exports, x)
	return x, nil
}

func (x *Export) bindOwner(name string, volume *wire.VolumeRecord) error {
	g := x.group
	e, record := g.engine, g.metadata.Record
	if current := volume.GetExportName(); name != current && (volume.Generation != 1 || name != volume.Name+"@1") {
		return fmt.Errorf("%w: export name %q is outdated: the volume was recreated or may have lost writes in a failover, so remount or reboot "+
			"whatever used it. The current name is %q, on node %s; `epochvol failover show %s` prints the report",
			nbd.ErrExportRefused, name, current, record.Owner.Node, volume.Name)
	}
	if err := g.checkServing(name); err != nil {
		return err
	}
	x.owner = g.owner
	x.isSourceHeld = func() bool { return !x.owner.isFenced && !e.isStopped }
	return nil
}

func (g *group) checkServing(name string) error {
	e, owner := g.engine, g.metadata.Record.Owner.Node
	if owner != e.options.NodeName {
		p := e.getPeer(owner)
		if p.record != nil && !p.isRemote() {
			return nbd.NewRedirectError(name, owner, p.record.NbdAddress)
		}
		return fmt.Errorf("%w: %q is served by node %s at %s", nbd.ErrUnknownExport, name, owner, p.record.GetNbdAddress())
	}
	if g.owner == nil || !g.owner.canServe(e.getTime()) {
		return fmt.Errorf("%w: node %s is fenced or has no lease for %q", nbd.ErrUnavailable, e.options.NodeName, name)
	}
	return nil
}

// bindPin makes x a read-only export of a drill or a snapshot.
func (x *Export) bindPin(name, suffix string, volume *wire.VolumeRecord) error {
	g := x.group
	x.info.IsReadOnly = true
	if pin := g.findTemporaryPin(func(pin *temporaryPin) bool {
		return pin.drillID != 0 && volume.GetDrillExportName(pin.drillID) == name
	}); pin != nil {
		x.pinnedSequence = pin.Sequence
		x.isSourceHeld = func() bool { return g.hasTemporaryPin(pin) && !g.engine.isStopped }
		return nil
	}
	snapshot := g.metadata.Record.FindSnapshot(suffix)
	// The controller reports a snapshot as ready once its marker is confirmed, before this node has that record.
	sequence := g.findSnapshotPin(snapshot.GetId())
	if snapshot.GetSizeBytesByVolume()[volume.Id] == 0 || sequence == 0 || g.owner != nil && sequence > g.owner.confirmed {
		return fmt.Errorf("%w: volume %s has no snapshot or drill %q", nbd.ErrUnknownExport, volume.Name, suffix)
	}
	if err := g.checkServing(name); err != nil {
		return err
	}
	x.snapshotID = snapshot.Id
	x.pinnedSequence, x.info.SizeBytes = sequence, snapshot.SizeBytesByVolume[volume.Id]
	x.isSourceHeld = func() bool {
		return g.findSnapshotPin(snapshot.Id) == x.pinnedSequence && g.getCompleteEnd() >= x.pinnedSequence && !g.engine.isStopped
	}
	return nil
}

// closeInvalidExports disconnects the clients of a fenced epoch, a deleted volume or a released pin.
func (g *group) closeInvalidExports() {
	for _, x := range slices.Clone(g.exports) {
		if x.isDeleted() || !x.isSourceHeld() {
			x.closeExport()
			x.disconnect()
		}
	}
}

func (x *Export) closeExport() {
	if x.isClosed {
		return
	}
	x.isClosed = true
	x.group.exports = slices.DeleteFunc(x.group.exports, func(other *Export) bool { return other == x })
	if x.owner != nil {
		x.owner.cancelWrites(x)
	}
}

// GetInfo implements nbd.Export.
func (x *Export) GetInfo() nbd.ExportInfo { return x.info }

// Close implements nbd.Export.
func (x *Export) Close() { x.group.engine.scheduler.PostCallback(x.closeExport) }
