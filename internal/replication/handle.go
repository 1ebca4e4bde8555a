package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/blockio"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// Connection identifies a client's connection within its session.
type Connection struct {
	// A connection replaces those with the same SessionID, if that is not 0, and a lower ConnectionNumber.
	SessionID, ConnectionNumber uint64
	// These are those of nbd.ClientInfo.
	MinResentSequence, AttachmentID uint64
	CanAnswerFlushes                bool
}

// Target selects a live volume, or its state in a snapshot or a drill.
type Target struct {
	GroupID uint64
	Volume  *wire.VolumeRecord
	// At most one of SnapshotID and DrillID is not 0.
	SnapshotID, DrillID uint64
	// ClientTenant is empty unless the client has access only to the volumes of that tenant.
	ClientTenant string
}

// Handle is one connection's access to a Target.
type Handle struct {
	group         *group
	volume        store.VolumeID
	isSynchronous bool
	clientTenant  string
	connection    Connection
	disconnect    func()
	openTime      time.Duration
	limiter       *volumeLimiter
	tenantMetrics tenantMetricsCache
	// These are the handle's positions in the slices of its handleSet.
	index, sessionIndex, watcherIndex int
	// waitingWriteCount is the number of the handle's writes in owner.waitingWrites.
	waitingWriteCount int
	// isThrottled means that limiter holds a request of the handle. The limiter's mutex guards it.
	isThrottled bool
	// openSequence is the owner's last sequence when the handle opened.
	openSequence store.Sequence
	// lastInheritedNumber is the highest write number that the session's earlier connections left in the log.
	lastInheritedNumber uint64
	// notifySequence is nil without WatchSequences.
	notifySequence func(sequence uint64)
	// noticeSequence is the last argument of notifySequence.
	noticeSequence store.Sequence
	// isClientDraining is nil without SetDrainCheck.
	isClientDraining func() bool
	// isDraining means that attachmentState.drainingCounts includes the handle.
	isDraining bool
	permission handlePermission

	// owner serves a live volume. It is nil for a read-only handle of pinnedSequence.
	owner          *owner
	pinnedSequence store.Sequence
	// snapshotID is 0 unless the target is a snapshot.
	snapshotID uint64
	// isSourceHeld reports whether the replica still holds what the handle serves.
	isSourceHeld func() bool
	isClosed     bool
}

// OpenHandle requires that the present GroupView has target, and CanServe unless that is a drill.
// The engine calls disconnect when it closes the handle itself.
func (e *Engine) OpenHandle(target Target, connection Connection, disconnect func()) (*Handle, error) {
	g := e.groups[store.GroupID(target.GroupID)]
	h := &Handle{
		group: g, volume: store.VolumeID(target.Volume.Id), clientTenant: target.ClientTenant,
		snapshotID: target.SnapshotID, connection: connection, disconnect: disconnect, openTime: e.getTime(),
	}
	h.isSynchronous = g.getCatalog().FindVolume(target.Volume.Id).GetIsSynchronous()
	h.bindSource(target.DrillID)
	if err := h.closeEarlierConnections(); err != nil {
		return nil, err
	}
	if err := h.loadReceipts(); err != nil {
		return nil, err
	}
	h.limiter = g.openLimiter(target.Volume.Id)
	g.handles.addHandle(h)
	h.releaseFlushHolder()
	g.publishTenant()
	return h, nil
}

func (h *Handle) bindSource(drillID uint64) {
	switch g := h.group; {
	case drillID != 0:
		pin := g.findTemporaryPin(func(pin *temporaryPin) bool { return pin.drillID == drillID })
		h.pinnedSequence = pin.Sequence
		h.isSourceHeld = func() bool { return g.hasTemporaryPin(pin) }
	case h.snapshotID != 0:
		h.pinnedSequence = g.findSnapshotPin(h.snapshotID)
		h.isSourceHeld = func() bool {
			isPinned := g.findSnapshotPin(h.snapshotID) == h.pinnedSequence
			return isPinned && g.getCompleteEnd() >= h.pinnedSequence
		}
	default:
		h.owner, h.openSequence = g.owner, g.owner.appended
		h.isSourceHeld = func() bool { return !h.owner.isFenced }
	}
}

// closeEarlierConnections fails if the session has a later connection to the volume.
func (h *Handle) closeEarlierConnections() error {
	others, number := h.group.handles.sessions[h.getSessionKey()], h.connection.ConnectionNumber
	if len(others) == 0 {
		return nil
	}
	otherNumber := others[0].connection.ConnectionNumber
	if otherNumber > number {
		return fmt.Errorf("%w: connection %d of the session has replaced connection %d",
			blockio.ErrExportRefused, otherNumber, number)
	}
	if otherNumber < number {
		for _, other := range slices.Clone(others) {
			other.closeConnection()
		}
	}
	return nil
}

// closeInvalidHandles disconnects the clients of a fenced epoch, a revoked export or a released pin.
func (g *group) closeInvalidHandles() {
	for _, h := range slices.Clone(g.handles.all) {
		h.startDrainIfExcluded()
		if g.engine.isStopped || h.isRevoked() || !h.isSourceHeld() {
			h.closeConnection()
		}
	}
}

// IsClosed reports whether the handle has stopped accepting requests.
func (h *Handle) IsClosed() bool { return h.isClosed }

// Close drops the handle's writes that have no sequence yet. It may be called more than once.
func (h *Handle) Close() {
	if h.isClosed {
		return
	}
	h.isClosed = true
	h.group.handles.removeHandle(h)
	h.limiter.cancelRequest(h)
	if h.waitingWriteCount > 0 {
		h.owner.scheduleCancellation()
	}
	if h.isDraining {
		h.owner.endDrain(h.volume)
	}
}

// closeConnection is how the engine closes a handle. The client would otherwise wait for the dropped requests.
func (h *Handle) closeConnection() {
	h.Close()
	h.disconnect()
}
