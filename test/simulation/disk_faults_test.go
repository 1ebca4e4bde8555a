package simulation

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
)

func (s *simulation) loseDisk(n *node, disk *vfs.Memory, duration time.Duration) {
	if s.faults.diskLossCount >= s.faults.maxDiskLossCount {
		return
	}
	s.writeTrace("%s gets another disk", n.name)
	s.countDiskLoss(n)
	n.cutPower()
	n.replaceDisk(disk)
	s.beginOutage(n, duration)
}

// getPublishedPosition returns the position that the quorum knows the node's store to have reached.
func (s *simulation) getPublishedPosition(n *node, storeID uint64) uint64 {
	if floors := s.quorum.floors[n.name]; floors.GetStoreId() == storeID {
		return floors.GetStorePosition()
	}
	return 0
}

// restoreDisk uses only a state that is older than what the quorum has recorded, which is the documented limit.
func (s *simulation) restoreDisk(n *node, duration time.Duration) {
	record := s.quorum.nodes[n.name]
	backups := slices.DeleteFunc(slices.Clone(n.backups), func(backup diskBackup) bool {
		return backup.identity.StoreId == record.GetStoreId() && backup.identity.Incarnation >= record.GetIncarnation() &&
			uint64(backup.position) >= s.getPublishedPosition(n, record.GetStoreId())
	})
	if len(backups) > 0 && s.faults.diskLossCount < s.faults.maxDiskLossCount {
		s.countPath("disk restored")
		s.loseDisk(n, chooseItem(s, backups...).disk.Clone(), duration)
	}
}

// flipBits corrupts what the store wrote before its last commit, since damage to the last one looks like a
// torn write. It is the run's only disk fault, so that another copy exists.
func (s *simulation) flipBits(n *node, _ time.Duration) {
	published := s.getPublishedPosition(n, s.quorum.nodes[n.name].GetStoreId())
	writes := slices.DeleteFunc(slices.Clone(n.diskWrites), func(write diskWrite) bool { return uint64(write.position) >= published })
	if len(writes) == 0 || s.faults.diskLossCount > 0 {
		return
	}
	for range chooseItem(s, 1, 4, 12) {
		write := chooseItem(s, writes[len(writes)/2:]...)
		offset := write.Offset + s.random.Int64N(int64(write.Length))
		isOverwritten := slices.ContainsFunc(n.diskWrites[len(writes):], func(later diskWrite) bool {
			return later.Path == write.Path && later.Offset <= offset && offset < later.Offset+int64(later.Length)
		})
		if !isOverwritten && n.disk.FlipBit(write.Path, offset, s.random.UintN(8)) == nil {
			s.writeTrace("%s has a flipped bit in %s at offset %d", n.name, write.Path, offset)
			s.countDiskLoss(n)
			s.markStoreLost(n)
			s.faults.maxDiskLossCount, n.hasFlippedBit = 1, true
		}
	}
}

// observeRepairFailure accepts the loss of a block only after a bit flip, and only if it has no good copy.
func (s *simulation) observeRepairFailure(corruption *store.CorruptionError) {
	if !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.hasFlippedBit }) {
		s.reportFailure("no bit was flipped, and a node found this: %v", corruption)
	}
	if !s.hasGoodCopy(*corruption) && !slices.Contains(s.faults.lostBlocks, *corruption) {
		s.countPath("only copy corrupt")
		s.faults.lostBlocks = append(s.faults.lostBlocks, *corruption)
	}
}

// hasGoodCopy reports whether a running replica of the present epoch can supply the block.
func (s *simulation) hasGoodCopy(block store.CorruptionError) bool {
	g := s.findGroup(uint64(block.Group))
	return slices.ContainsFunc(g.record.ListNodes(), func(name string) bool {
		i := s.findNode(name).instance
		if i == nil || i.getReplica(g).Record.GetEpoch() != g.record.Epoch {
			return false
		}
		_, err := i.store.ReadVersion(g.id, block.Volume, block.Block, block.Sequence)
		return err == nil
	})
}

// listUnrepairableBlocks omits the lost blocks of which a good copy has returned.
func (s *simulation) listUnrepairableBlocks() []store.CorruptionError {
	return slices.DeleteFunc(slices.Clone(s.faults.lostBlocks), s.hasGoodCopy)
}

// filterCorruptions drops an error that reports only blocks of accepted.
func filterCorruptions(err error, accepted []store.CorruptionError) error {
	corruptions := store.ListCorruptions(err)
	if corruptions == nil || slices.ContainsFunc(corruptions, func(corruption *store.CorruptionError) bool {
		return !slices.Contains(accepted, *corruption)
	}) {
		return err
	}
	return nil
}

// fillerGroup stands for the other volumes of a node whose store fills up. Like them, it changes only while the node serves.
const fillerGroup store.GroupID = 1

var fillerData = make([]byte, 32*store.BlockSizeBytes)

// fillDisk adds data to the node's store until it is almost or wholly full, and deletes that after duration.
func (s *simulation) fillDisk(n *node, duration time.Duration) {
	if s.capacityBytes > smallCapacityBytes {
		return
	}
	s.faults.allowsFullDisk = true
	s.markRegionImpaired(n.region, duration+time.Second)
	s.addFiller(n, duration, chooseItem[uint64](s, 90, 96, 100), 10*time.Millisecond)
}

// addFiller fills percent of the usable bytes of the node's store for duration. It appends once in each interval.
func (s *simulation) addFiller(n *node, duration time.Duration, percent uint64, interval time.Duration) {
	n.fullDiskCount++
	s.scheduleFaultEnd(duration, func() {
		n.fullDiskCount--
		n.releaseFiller()
	})
	checksums := store.ComputeBlockChecksums(fillerData)
	var appendFiller func()
	appendFiller = func() {
		i := n.instance
		if i == nil || n.fullDiskCount == 0 || i.store.GetUsage().LiveBytes >= i.store.GetUsage().UsableBytes/100*percent {
			return
		}
		s.scheduleEvent(interval, appendFiller)
		if i.engine.IsReady() && i.store.GetSpaceState() == store.SpaceAvailable {
			end, length := getReplicaEnd(i.store.GetReplica(fillerGroup)), uint64(len(fillerData))
			i.store.AppendRecord(fillerGroup, &store.Record{
				Sequence: store.Sequence(end + 1), Kind: store.KindWrite, Volume: 1, Offset: end * length, Length: length, Data: fillerData, Checksums: checksums,
			})
			i.store.SetHorizon(fillerGroup, store.Sequence(end+1))
			i.RunBlocking(func() { _, _ = i.store.CommitMutations() }, func() {}) // The engine notices a failed store by itself.
		}
	}
	appendFiller()
}

func (n *node) releaseFiller() {
	if i := n.instance; i != nil && i.engine.IsReady() && n.fullDiskCount == 0 && slices.Contains(i.store.ListGroups(), fillerGroup) {
		i.store.DeleteReplica(fillerGroup)
		i.RunBlocking(func() { _, _ = i.store.CommitMutations() }, func() {})
	}
}
