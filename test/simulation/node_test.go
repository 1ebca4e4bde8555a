package simulation

import (
	"errors"
	"log/slog"
	"slices"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/node/exports"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

const storeDirectory = "/store"

// node is a storage machine, which outlives its processes.
type node struct {
	host
	simulation *simulation
	name       string
	disk       *vfs.Memory
	// instance is nil while no process runs. A machine that is powered off does not even refuse connections.
	instance     *instance
	isPoweredOff bool
	// outageCount is the number of faults that keep the process from starting.
	outageCount int

	// fullDiskCount is the number of faults that keep the store full.
	fullDiskCount int
	// fillPeaks have descending excessBytes, and ascending times.
	fillPeaks []fillPeak

	backups       []diskBackup
	diskWrites    []diskWrite
	hasFlippedBit bool
	// needsNewStoreID is true from then until the node serves again.
	needsNewStoreID bool
	compression     config.Compression
}

// diskBackup is an earlier state of a node's disk.
type diskBackup struct {
	disk     *vfs.Memory
	identity *wire.NodeMetadata
	position store.Position
}

// diskWrite is a write that the store made when it was at position.
type diskWrite struct {
	vfs.Operation
	position store.Position
}

// instance is one process of a node.
type instance struct {
	*process
	node      *node
	store     *store.Store
	engine    *replication.Engine
	exports   exports.Directory
	endpoints []*endpoint
	hasServed bool
	// isTerminating is true once the process has received SIGTERM.
	isTerminating bool

	// The disk operation at which a countdown reaches 0 is a power loss, or fails with EIO.
	crashCountdown, errorCountdown int
	crashedDisk                    *vfs.Memory
	hasDiskError                   bool

	observedPosition store.Position
	contents         *storeContents
	decodedMetadata  map[store.GroupID]decodedMetadata
	// unsequenced holds the submitted writes that have no sequence yet, in order.
	unsequenced    []*operation
	drillSequences map[uint64]uint64
	// sealedCopyEpochs are those whose seal the instance has answered with a range from the first write.
	sealedCopyEpochs []*epochModel
	// spaceReports has the last report that the process has received from each node.
	spaceReports map[*node]*wire.FollowerSpace
}

type decodedMetadata struct {
	encoded []byte
	message proto.Message
}

func (s *simulation) addNode(region int, name string) {
	n := &node{host: host{index: len(s.nodes), region: region}, simulation: s, name: name, disk: vfs.NewMemory()}
	s.nodes = append(s.nodes, n)
	s.cluster.Nodes = append(s.cluster.Nodes, config.Node{
		Name: name, Region: regionNames[region], NBDAddress: name + ":1", PeerAddress: name + ":2", ControlAddress: name + ":3",
	})
	n.startProcess()
}

func (s *simulation) findNode(name string) *node {
	return s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n.name == name })]
}

func (s *simulation) openStore(disk *vfs.Memory) (*store.Store, error) {
	return store.OpenStore(s.getStoreOptions(disk))
}

func (s *simulation) getStoreOptions(disk *vfs.Memory) store.Options {
	var indexMemoryBytes uint64
	if s.tailCacheBytes != 0 { // A node without a tail cache has almost no index memory either.
		indexMemoryBytes = 2 << 10
	}
	return store.Options{
		Filesystem: disk, Directory: storeDirectory, CapacityBytes: s.capacityBytes, SegmentBytes: 64 << 10,
		CheckpointIntervalBytes: s.checkpointBytes, TailCacheBytes: s.tailCacheBytes, IndexMemoryBytes: indexMemoryBytes,
		LeafVersionCount: s.leafVersionCount,
	}
}

func (n *node) startProcess() {
	s := n.simulation
	if n.instance != nil || n.outageCount > 0 {
		return
	}
	s.writeTrace("%s starts", n.name)
	i := &instance{process: s.newProcess(n.name), node: n, decodedMetadata: map[store.GroupID]decodedMetadata{}, drillSequences: map[uint64]uint64{}}
	var err error
	if i.store, err = i.openStore(); errors.Is(err, store.ErrCorrupt) && n.hasFlippedBit {
		s.countPath("corrupt store discarded")
		n.replaceDisk(vfs.NewMemory())
		i.store, err = i.openStore()
	}
	if err == nil {
		// A corrupt commit that no later one follows looks torn, and only the store's position shows the loss.
		n.needsNewStoreID = n.needsNewStoreID || n.hasFlippedBit
		if i.store.HasLostData() && !n.hasFlippedBit {
			s.reportFailure("the store of node %s reports lost data, although its disk was not corrupted", n.name)
		}
		i.engine, err = replication.NewEngine(replication.Options{
			Loop: i, Network: i, Machine: i, Store: i.store, Logger: slog.New(logHandler{i.process}), ClusterID: s.cluster.ClusterID, NodeName: n.name,
			ProcessID: s.random.Uint64() | 1, BackfillBytesPerSecond: s.backfillRate, ScrubBytesPerSecond: s.scrubRate, OnFailure: i.handleStoreFailure,
			Region: regionNames[n.region], ScrubPeriod: time.Minute, ChecksIdleGroups: true, MaxRetainedBytes: s.maxRetainedBytes,
			GuaranteedBytesPerSecond: uint64(s.cluster.Replication.GuaranteedBandwidth),
			Compression:              n.compression,
		})
	}
	if err != nil {
		s.reportFailure("start node %s: %v", n.name, err)
		return
	}
	i.exports = exports.Directory{Engine: i.engine, Loop: i, NodeName: n.name}
	i.afterCallback, i.observedPosition = i.inspectInstance, i.store.GetPosition()
	n.disk.SetFaultInjector(i.injectDiskFault)
	n.instance, n.isPoweredOff = i, false
}

// stopProcess ends the process at once. Nothing that it does from here on has an effect.
func (n *node) stopProcess() {
	i := n.instance
	if i == nil {
		return
	}
	i.observeFill() // A full store that no longer changes stays full until here.
	metrics := i.engine.GetMetrics()
	if metrics.BackfilledBytes > 0 {
		n.simulation.countPath("backfill transferred data")
	}
	if usage := i.store.GetUsage(); usage.RelocatedBytes > 0 {
		n.simulation.countPath("garbage collection relocated data")
	}
	if metrics.DigestMismatchCount > 0 && n.simulation.divergentNode == nil {
		n.simulation.reportFailure("node %s found %d digests that differ from its standby's", n.name, metrics.DigestMismatchCount)
	}
	n.disk, n.instance, i.isDead = n.disk.Clone(), nil, true
	i.engine.StopEngine()
}

// killProcess is SIGKILL: the kernel closes the sessions and keeps the unsynced writes.
func (n *node) killProcess() {
	if i := n.instance; i != nil {
		n.simulation.writeTrace("%s is killed", n.name)
		n.stopProcess()
		for _, e := range i.endpoints {
			e.closeEndpoint()
		}
	}
}

// cutPower drops or tears the unsynced writes, and closes no session.
func (n *node) cutPower() {
	n.simulation.writeTrace("%s loses power", n.name)
	n.stopProcess()
	n.disk, n.isPoweredOff = n.cloneCrashedDisk(), true
}

func (n *node) cloneCrashedDisk() *vfs.Memory {
	return n.disk.CloneAfterCrash(n.simulation.random.Uint64(), chooseItem(n.simulation, 0, 0, 50, 90))
}

func (n *node) replaceDisk(disk *vfs.Memory) {
	n.simulation.markStoreLost(n)
	n.disk, n.diskWrites, n.needsNewStoreID = disk, nil, true
}

func (i *instance) injectDiskFault(operation vfs.Operation) error {
	n := i.node
	if !i.isInDiskWork || operation.Kind == vfs.OperationRead {
		return nil
	}
	if operation.Kind == vfs.OperationWrite {
		n.diskWrites = append(n.diskWrites, diskWrite{operation, i.observedPosition})
		if i.diskBytesPerSecond > 0 {
			i.workDelay += time.Duration(operation.Length) * time.Second / time.Duration(i.diskBytesPerSecond)
		}
	}
	if i.crashCountdown--; i.crashCountdown == 0 {
		i.crashedDisk = n.cloneCrashedDisk()
	}
	if i.errorCountdown--; i.errorCountdown == 0 {
		i.hasDiskError = true
		i.simulation.writeTrace("%s: %s of %s fails", n.name, operation.Kind, operation.Path)
		i.simulation.markNodeImpaired(n, time.Second)
		if operation.Kind == vfs.OperationOpen {
			return syscall.EMFILE // EIO would mean that the file is unreadable, which is the loss of the disk.
		}
		return syscall.EIO
	}
	return nil
}

// inspectInstance runs after each callback of the process.
func (i *instance) inspectInstance() {
	if i.crashedDisk == nil {
		if !i.hasServed && i.engine.IsReady() {
			i.hasServed, i.node.needsNewStoreID = true, false
			i.node.releaseFiller()
		}
		i.observeAppends()
		i.observeDiscards()
		i.observeRebuilds()
		return
	}
	n, s := i.node, i.simulation
	s.countPath("power loss inside a disk operation")
	n.cutPower()
	n.disk = i.crashedDisk
	s.beginOutage(n, s.chooseFaultDuration())
}

func (i *instance) handleStoreFailure(err error) {
	n, s := i.node, i.simulation
	s.writeTrace("%s: the store failed: %v", n.name, err)
	s.countPath("store failure")
	n.killProcess()
	switch {
	case errors.Is(err, replication.ErrIncarnationEnded) && i.getIdentity().Incarnation < s.quorum.nodes[n.name].GetMinIncarnation():
	case errors.Is(err, store.ErrCorrupt) && n.hasFlippedBit:
		s.countPath("corrupt store discarded")
		n.replaceDisk(vfs.NewMemory())
	case !i.hasDiskError || errors.Is(err, store.ErrCorrupt):
		s.reportFailure("the store of node %s failed without a disk fault: %v", n.name, err)
	}
	s.beginOutage(n, s.chooseDuration(0, time.Second))
}

// decodeMetadata returns the stored metadata of a group, and decodes it into empty only if it has changed.
func (i *instance) decodeMetadata(id store.GroupID, encoded []byte, empty func() proto.Message) proto.Message {
	cached, exists := i.decodedMetadata[id]
	if !exists || !slices.Equal(cached.encoded, encoded) {
		cached = decodedMetadata{encoded, empty()}
		if err := proto.Unmarshal(encoded, cached.message); err != nil {
			i.simulation.reportFailure("decode the metadata of group %x on node %s: %v", id, i.name, err)
		}
		i.decodedMetadata[id] = cached
	}
	return cached.message
}

func (i *instance) getIdentity() *wire.NodeMetadata {
	return i.decodeMetadata(0, i.store.GetReplica(0).Metadata, func() proto.Message { return &wire.NodeMetadata{} }).(*wire.NodeMetadata)
}

// replicaView is what a node's store holds of one group.
type replicaView struct {
	store.ReplicaState
	*wire.ReplicaMetadata
}

func (i *instance) getReplica(g *groupModel) replicaView {
	state := i.store.GetReplica(g.id)
	return replicaView{state, i.decodeMetadata(g.id, state.Metadata, func() proto.Message { return &wire.ReplicaMetadata{} }).(*wire.ReplicaMetadata)}
}

func getReplicaEnd(state store.ReplicaState) uint64 {
	return uint64(state.Ranges[len(state.Ranges)-1].End)
}
