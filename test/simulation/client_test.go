package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/node/exports"
	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A client is in its node's region and no partition separates them, so that it keeps using an old owner.

const (
	maxVolumeConnectionCount = 2
	maxPendingCount          = 8
)

type clientState struct {
	connections   []*connection
	lastWriteID   uint32
	lastSessionID uint64
	isStopped     bool
	attachments   attachmentModel
}

// connection is one NBD connection. export is nil until the node has accepted it.
type connection struct {
	instance *instance
	group    *groupModel
	volume   uint32
	name     string
	// tenant is empty for an administrator.
	tenant string
	// attachmentID is 0 for a client without an attachment.
	attachmentID uint64
	// session is nil if the client resends nothing.
	session *clientSession

	export *exports.Export
	epoch  *epochModel
	// A snapshot or a drill shows the state at pinnedSequence.
	isPinned       bool
	pinnedSequence uint64
	pendingCount   int
	isClosed       bool
	// snapshotID is 0 unless the export is a snapshot.
	snapshotID uint64
}

// operation is one NBD request.
type operation struct {
	connection *connection
	id         uint32
	request    nbd.Request
	// minSequence is the last acknowledged sequence at submission.
	minSequence                 uint64
	sequence                    uint64
	isCompleted, isAcknowledged bool
	acknowledgeTime             time.Duration
	// isDuplicate means that an earlier attempt of the write has sequence in the connection's epoch.
	isDuplicate bool
}

var commandNames = map[nbd.Command]string{
	nbd.CommandRead: "read", nbd.CommandWrite: "write", nbd.CommandFlush: "flush",
	nbd.CommandTrim: "trim", nbd.CommandWriteZeroes: "write-zeroes", nbd.CommandBlockStatus: "block status",
}

func (o *operation) String() string {
	return fmt.Sprintf("%s %d (export %s, sectors %d+%d, FUA %t)", commandNames[o.request.Command], o.id, o.connection.name,
		o.request.Offset/sectorBytes, o.request.Length/sectorBytes, o.request.IsFUA)
}

func (o *operation) isWrite() bool {
	return o.request.Command == nbd.CommandWrite || o.request.Command == nbd.CommandTrim || o.request.Command == nbd.CommandWriteZeroes
}

func (o *operation) matchesRecord(record *store.Record) bool {
	return uint32(record.Volume) == o.connection.volume && record.Offset == o.request.Offset && record.Length == uint64(o.request.Length) &&
		(record.Kind == store.KindWrite) == (o.request.Command == nbd.CommandWrite)
}

func (c *connection) isUsable() bool { return c.export != nil && !c.isEnded() }

func (c *connection) isEnded() bool { return c.isClosed || c.instance.isDead }

func (c *connection) closeConnection() {
	if c.isUsable() {
		c.export.Close()
	}
	c.isClosed = true
}

func (s *simulation) listLiveGroups() []*groupModel {
	return slices.DeleteFunc(slices.Clone(s.groups), func(g *groupModel) bool { return g.isDeleted })
}

// runClients opens connections and submits bursts of requests until isStopped.
func (s *simulation) runClients(task *eventloop.Task) {
	for !s.clients.isStopped {
		s.clients.connections = slices.DeleteFunc(s.clients.connections, (*connection).isEnded)
		if g := chooseItem(s, s.listLiveGroups()...); g != nil {
			s.openRandomExport(g)
		}
		if c := chooseItem(s, s.clients.connections...); c != nil && c.isUsable() && c.session == nil {
			for range chooseItem(s, 1, 1, 2, 5) {
				if c.pendingCount < maxPendingCount {
					s.submitRandomRequest(c)
				}
			}
			if s.hasChance(2) || c.isPinned && s.hasChance(30) {
				c.closeConnection()
			}
		}
		task.SleepFor(s.chooseDuration(0, chooseItem(s, time.Millisecond, s.operationInterval, 2*s.operationInterval)))
	}
}

// openRandomExport mostly connects to the owner. It also tries old owners, other nodes, outdated names and snapshots.
func (s *simulation) openRandomExport(g *groupModel) {
	record := g.record
	if s.hasChance(10) {
		record = chooseItem(s, g.epochs...).record
	}
	n, volume := s.findNode(record.Owner.Node), chooseItem(s, record.Volumes...)
	if s.hasChance(5) {
		n = chooseItem(s, s.findNode(g.record.Owner.Node), chooseItem(s, s.nodes...))
	}
	if snapshot := chooseItem(s, record.Snapshots...); snapshot != nil && s.hasChance(10) {
		s.openSnapshot(n, g, volume, snapshot)
		return
	}
	name, count := volume.GetExportName(), 0
	for _, c := range s.clients.connections {
		if c.instance == n.instance && c.name == name {
			count++
		}
	}
	if count < maxVolumeConnectionCount {
		s.openVolume(n, g, volume)
	}
}

// openExport returns a connection that ends if the node refuses it. Otherwise bind checks it and completes it.
func (s *simulation) openExport(n *node, g *groupModel, volume *wire.VolumeRecord, name string, bind func(*connection)) *connection {
	client := newTenantClient(g.record.Tenant)
	client.AttachmentID = s.chooseAttachmentID(volume)
	if s.clients.isStopped && len(volume.Attachments) > 0 {
		client.AttachmentID = volume.Attachments[0].Id // The final checks must not be refused by chance.
	}
	return s.openExportAs(client, n, g, volume, name, bind)
}

// newTenantClient returns an administrator if tenant is empty.
func newTenantClient(tenant string) exports.Client {
	return exports.Client{IsRestricted: tenant != "", Tenant: tenant}
}

func (s *simulation) openExportAs(client exports.Client, n *node, g *groupModel, volume *wire.VolumeRecord, name string, bind func(*connection)) *connection {
	i := n.instance
	c := &connection{instance: i, group: g, volume: volume.Id, name: name, tenant: client.Tenant, isClosed: i == nil}
	c.attachmentID = client.AttachmentID
	if i == nil {
		return c
	}
	s.clients.connections = append(s.clients.connections, c)
	i.PostCallback(func() {
		i.exports.OpenExport(name, client, func() { c.isClosed = true }, func(export *exports.Export, err error) {
			switch {
			case errors.Is(err, nbd.ErrFenced):
				s.countPath("fenced holder refused")
			case errors.Is(err, nbd.ErrHeld):
				s.countPath("client of a held volume refused")
			case errors.Is(err, nbd.ErrExportRefused):
				s.countPath("outdated export name refused")
			}
			record := i.getReplica(g).Record
			// The name of a deleted volume may belong to a later one.
			if err == nil && (c.isEnded() || g.isVolumeDeleted(volume.Id) && (c.name != volume.GetExportName() || record.FindVolumeByID(volume.Id) == nil)) {
				if export.Close(); name == volume.GetExportName() && !c.isEnded() {
					s.reportFailure("node %s accepted export name %s of a volume that it knows to be deleted", i.name, name)
				}
				c.isClosed = true
			}
			if c.isClosed = c.isClosed || err != nil; !c.isClosed {
				s.writeTrace("%s opens export %s", i.name, name)
				c.export, c.epoch = export, s.findEpoch(g, record.GetEpoch())
				if tenant := export.GetInfo().Tenant; tenant != record.GetTenant() {
					s.reportFailure("export %s has tenant %q, expected %q", name, tenant, record.GetTenant())
				}
				bind(c)
				s.checkFencedWritesVisible(c)
			}
		})
	})
	return c
}

func (s *simulation) openVolume(n *node, g *groupModel, volume *wire.VolumeRecord) *connection {
	return s.openExport(n, g, volume, volume.GetExportName(), func(c *connection) {
		s.checkCloneServed(c)
		first := c.epoch.record.FindVolumeByID(volume.Id)
		switch {
		case !c.instance.isOwner(c.epoch):
			s.reportFailure("node %s serves %s, which belongs to another process", n.name, c.epoch)
		case first != nil && (first.Generation != volume.Generation || first.SizeBytes > c.export.GetInfo().SizeBytes):
			s.reportFailure("node %s serves export %s with %d bytes, and %s began with %v", n.name, c.name, c.export.GetInfo().SizeBytes, c.epoch, first)
		}
	})
}

func (s *simulation) openSnapshot(n *node, g *groupModel, volume *wire.VolumeRecord, snapshot *wire.SnapshotRecord) *connection {
	return s.openExport(n, g, volume, volume.GetShortestExportName(snapshot), func(c *connection) {
		index := slices.IndexFunc(c.epoch.log, func(entry *logEntry) bool { return entry.snapshotID == snapshot.Id })
		if index < 0 {
			s.reportFailure("node %s serves snapshot %d, which has no marker in %s", n.name, snapshot.Id, c.epoch)
		}
		c.isPinned, c.pinnedSequence, c.snapshotID = true, uint64(index+1), snapshot.Id
		s.countPath("snapshot read")
		s.submitFullRead(c)
	})
}

func (s *simulation) openDrill(n *node, g *groupModel, volume *wire.VolumeRecord, drillID uint64) *connection {
	return s.openExport(n, g, volume, volume.GetDrillExportName(drillID), func(c *connection) {
		c.isPinned, c.pinnedSequence = true, c.instance.drillSequences[drillID]
		s.countPath("drill read")
		s.submitFullRead(c)
	})
}

func (s *simulation) submitFullRead(c *connection) *operation {
	return s.submitRequest(c, nbd.Request{Command: nbd.CommandRead, Length: uint32(c.export.GetInfo().SizeBytes)})
}

func (s *simulation) submitRandomRequest(c *connection) {
	command := chooseItem(s, nbd.CommandWrite, nbd.CommandWrite, nbd.CommandWrite, nbd.CommandWrite, nbd.CommandWrite, nbd.CommandRead, nbd.CommandRead,
		nbd.CommandFlush, chooseItem(s, nbd.CommandTrim, nbd.CommandWriteZeroes, nbd.CommandBlockStatus))
	if c.isPinned {
		command = nbd.CommandRead
	}
	request := nbd.Request{Command: command, IsFUA: s.hasChance(15)}
	if command != nbd.CommandFlush {
		sectorCount, unit := int(c.export.GetInfo().SizeBytes/sectorBytes), chooseItem(s, blockSectorCount, blockSectorCount, 1)
		first := s.random.IntN(chooseItem(s, sectorCount, 2*blockSectorCount)) / unit * unit
		maxBlockCount := chooseItem(s, 1, 1, 2, s.maxWriteBlockCount)
		if command != nbd.CommandWrite {
			maxBlockCount = 6
		}
		count := min((1+s.random.IntN(maxBlockCount*blockSectorCount/unit))*unit, sectorCount-first)
		request.Offset, request.Length = uint64(first*sectorBytes), uint32(count*sectorBytes)
	}
	s.submitRequest(c, request)
}

func (s *simulation) submitWrite(c *connection, block uint64) *operation {
	return s.submitRequest(c, nbd.Request{Command: nbd.CommandWrite, Offset: block * store.BlockSizeBytes, Length: store.BlockSizeBytes})
}

func (s *simulation) submitRequest(c *connection, request nbd.Request) *operation {
	s.clients.lastWriteID++
	o := &operation{connection: c, id: s.clients.lastWriteID, request: request, minSequence: c.epoch.acknowledged}
	if request.Command == nbd.CommandWrite {
		o.request.Data = make([]byte, request.Length)
		for start := uint64(0); start < uint64(request.Length); start += sectorBytes {
			fillSector(o.request.Data[start:], o.id, (request.Offset+start)/sectorBytes)
		}
	}
	c.session.addWrite(o)
	o.submitOperation()
	return o
}

func (o *operation) submitOperation() {
	c, i := o.connection, o.connection.instance
	if o.isWrite() && !o.isDuplicate {
		i.unsequenced = append(i.unsequenced, o)
	}
	c.pendingCount++
	c.export.SubmitRequest(createPooledRequest(o.request, func(result nbd.Request) {
		o.request = result
		if !i.isDead {
			i.completeOperation(o)
		}
	}))
}

// createPooledRequest returns a copy of request that, like one of the NBD server, is invalid after
// its completion. The result that onComplete receives stays valid.
func createPooledRequest(request nbd.Request, onComplete func(result nbd.Request)) *nbd.Request {
	payload := request.Data
	if request.Command == nbd.CommandWrite {
		request.Buffer = pool.CopyToBuffer(payload)
		request.Data = request.Buffer.Data
	}
	request.OnComplete = func(*nbd.Request) {
		result := request
		result.Data, result.Buffer = payload, nil
		if request.Command == nbd.CommandRead {
			result.Data = slices.Clone(request.Data)
		}
		request.Buffer.ReleaseBuffer()
		request = nbd.Request{OnComplete: request.OnComplete}
		onComplete(result)
	}
	return &request
}

// completeOperation checks a reply at the moment at which the engine gives it.
func (i *instance) completeOperation(o *operation) {
	s, c, err := i.simulation, o.connection, o.request.Err
	if o.isCompleted {
		s.reportFailure("%s was completed twice", o)
	}
	i.observeAppends()
	i.unsequenced = slices.DeleteFunc(i.unsequenced, func(other *operation) bool { return other == o })
	o.isCompleted = true
	c.pendingCount--
	if !errors.Is(err, nbd.ErrDisconnected) {
		c.session.receiveReply(o)
	}
	switch {
	case errors.Is(err, nbd.ErrDisconnected):
		c.closeConnection()
		return
	case err != nil && o.sequence != 0:
		s.reportFailure("%s has sequence %d and was answered with an error: %v", o, o.sequence, err)
		return
	case err != nil:
		s.countPath("request refused")
		if errors.Is(err, nbd.ErrNoSpace) {
			s.countPath("write refused for lack of space")
			if checkErr := i.checkSpaceRefusal(o); checkErr != nil && !i.hasDiskError {
				s.reportFailure("%s got ENOSPC although %v", o, checkErr)
			}
		} else if !i.hasDiskError && i.filterReadError(err) != nil {
			s.reportFailure("%s failed without a disk fault: %v", o, err)
		}
		return
	case !c.isPinned:
		i.checkReply(o)
	}
	s.checkNotDeleted(o)
	s.checkSettings(o)
	switch {
	case o.isDuplicate:
		i.checkDuplicateAcknowledgement(o)
	case o.isWrite():
		i.checkAcknowledgement(o)
	case o.request.Command == nbd.CommandRead:
		i.checkRead(o)
	case o.request.Command == nbd.CommandBlockStatus:
		i.checkBlockStatus(o)
	case o.isSynchronous():
		s.checkSynchronousReply(o, o.minSequence)
	}
}

// checkBlockStatus checks each extent that is reported as zeros like a read of it.
func (i *instance) checkBlockStatus(o *operation) {
	offset := o.request.Offset
	for _, extent := range o.request.Extents {
		if read := *o; extent.IsZero {
			read.request.Offset, read.request.Length, read.request.Data = offset, uint32(extent.LengthBytes), make([]byte, extent.LengthBytes)
			i.checkRead(&read)
		}
		offset += extent.LengthBytes
	}
	if offset == o.request.Offset || offset > o.request.Offset+uint64(o.request.Length) {
		i.simulation.reportFailure("%s returned extents %v", o, o.request.Extents)
	}
}
