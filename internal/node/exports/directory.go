// Package exports presents a node's volumes, snapshots and drills as NBD exports. It resolves
// their names, checks a client's access, and translates requests into calls of a replication.Handle.
// It has no socket or goroutine, so that the simulation runs the same code.
package exports

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/wire"
)

const openExportTimeout = 5 * time.Second

// Client identifies the peer of an NBD connection.
type Client struct {
	replication.Connection
	// IsRestricted limits the client to the volumes of Tenant.
	IsRestricted bool
	Tenant       string
	// IsQuery and MinExcludingVersion are those of nbd.ClientInfo.
	IsQuery             bool
	MinExcludingVersion uint64
}

func (c Client) canAccess(group *replication.GroupView) bool {
	return group != nil && (!c.IsRestricted || c.Tenant != "" && c.Tenant == group.Catalog.Tenant)
}

// Engine is the part of replication.Engine that a Directory uses.
type Engine interface {
	IsReady() bool
	FindVolumeGroup(volumeName string) *replication.GroupView
	ListOwnedGroups() []*replication.GroupView
	CallWhen(timeout time.Duration, condition func() bool, done func(isRunning bool))
	OpenHandle(replication.Target, replication.Connection, func()) (*replication.Handle, error)
}

// Directory lists and opens the exports of one node. Its methods are called on Loop.
type Directory struct {
	Engine   Engine
	Loop     eventloop.Loop
	NodeName string
}

// ListExports returns the names of the volumes and snapshots that client can open on this node.
func (d Directory) ListExports(client Client) []string {
	var names []string
	for _, group := range d.Engine.ListOwnedGroups() {
		if client.canAccess(group) {
			names = append(names, listNames(group)...)
		}
	}
	slices.Sort(names)
	return names
}

// OpenExport opens the export called name. While the node starts or the volume's recovery is under
// way it waits for the outcome, because a refused client may not retry for many seconds.
func (d Directory) OpenExport(name string, client Client, disconnect func(), reply func(*Export, error)) {
	hasOutcome := func() bool {
		if !d.Engine.IsReady() {
			return false
		}
		group := d.Engine.FindVolumeGroup(wire.GetVolumeName(name))
		isDrill := strings.Contains(name, "+"+wire.DrillPrefix)
		return !client.canAccess(group) || isDrill || !group.IsRecovering && !hasFencedWrite(name, group)
	}
	d.Engine.CallWhen(openExportTimeout, hasOutcome, func(isRunning bool) {
		if !isRunning {
			reply(nil, fmt.Errorf("%w: node %s is stopping", nbd.ErrUnavailable, d.NodeName))
			return
		}
		reply(d.createExport(name, client, disconnect))
	})
}

func (d Directory) createExport(name string, client Client, disconnect func()) (*Export, error) {
	if !d.Engine.IsReady() {
		return nil, fmt.Errorf("%w: node %s has not reached a controller since it started",
			nbd.ErrUnavailable, d.NodeName)
	}
	group := d.Engine.FindVolumeGroup(wire.GetVolumeName(name))
	if !client.canAccess(group) {
		return nil, fmt.Errorf("%w: node %s does not serve %q; `epochvol volume uri` prints a volume's current URI",
			nbd.ErrUnknownExport, d.NodeName, name)
	}
	target, err := resolveName(name, group)
	if err != nil {
		return nil, err
	}
	if target.DrillID == 0 {
		if err := d.checkServing(name, group); err != nil {
			return nil, err
		}
	}
	if !group.Catalog.HasExport(target.Volume.Id, target.SnapshotID) {
		return nil, fmt.Errorf("%w: %q has been deleted", nbd.ErrUnknownExport, name)
	}
	if err := checkAttachment(client, target, group.Catalog); err != nil {
		return nil, err
	}
	if hasFencedWrite(name, group) {
		return nil, fmt.Errorf("%w: %q waits for the writes that preceded a change of its clients", nbd.ErrUnavailable, name)
	}
	if client.IsRestricted {
		target.ClientTenant = client.Tenant
	}
	handle, err := d.Engine.OpenHandle(target, client.Connection, disconnect)
	if err != nil {
		return nil, err
	}
	info := describeTarget(target, group.Record)
	return &Export{loop: d.Loop, handle: handle, info: info, bases: handle.ListBases()}, nil
}

func (d Directory) checkServing(name string, group *replication.GroupView) error {
	if owner := group.Record.Owner.Node; owner != d.NodeName {
		address := group.OwnerNode.GetNbdAddress()
		if group.IsOwnerInRegion {
			return nbd.NewRedirectError(name, owner, address)
		}
		return fmt.Errorf("%w: %q is served by node %s at %s", nbd.ErrUnknownExport, name, owner, address)
	}
	if !group.CanServe {
		return fmt.Errorf("%w: node %s is fenced or has no lease for %q", nbd.ErrUnavailable, d.NodeName, name)
	}
	return nil
}

func describeTarget(target replication.Target, record *wire.GroupRecord) nbd.ExportInfo {
	info := nbd.ExportInfo{SizeBytes: target.Volume.SizeBytes, PermitsRecycling: true}
	info.Volume, info.Epoch = target.Volume.Name, record.Epoch
	info.IsReadOnly = target.SnapshotID != 0 || target.DrillID != 0
	if target.SnapshotID != 0 {
		info.SizeBytes = record.FindSnapshotByID(target.SnapshotID).SizeBytesByVolume[target.Volume.Id]
	}
	return info
}
