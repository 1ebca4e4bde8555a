package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// These checks read the nodes' stores directly.

// runReplicaChecks compares a random replica with the model, repeatedly.
func (s *simulation) runReplicaChecks(task *eventloop.Task) {
	for {
		task.SleepFor(s.chooseDuration(0, time.Second))
		if i, g := chooseItem(s, s.nodes...).instance, chooseItem(s, s.groups...); i != nil && g != nil {
			i.checkReplica(g)
		}
	}
}

// checkReplica requires the replica to hold all that it claims, by the log of the epoch that it has adopted:
// its tail, the state at its horizon and at each pin, and for each range every block that was last written in it.
func (i *instance) checkReplica(g *groupModel) {
	replica := i.getReplica(g)
	if replica.Record == nil || i.hasDiskError || i.node == i.simulation.divergentNode {
		return
	}
	e := i.simulation.findEpoch(g, replica.Record.Epoch)
	if bound := e.getMaxHorizon(); uint64(replica.Horizon) > bound {
		i.simulation.reportFailure("node %s discards versions of %s through sequence %d, and only sequence %d was confirmed", i.name, e, replica.Horizon, bound)
	}
	if follower := replica.Record.FindFollower(i.name); follower != nil && !i.simulation.isStoreLost(follower.Member) {
		i.checkRetention(e, follower.Number, getReplicaEnd(replica.ReplicaState))
	}
	if i.mayBeDivergent() {
		return
	}
	i.countBasePaths(g)
	err := i.compareTail(e, replica)
	if replica.OptionalCopy.GetIsEvicted() {
		i.simulation.countPath("optional copy evicted")
	}
	// An unpinned range need not have the blocks that are overwritten at or below the horizon.
	var unpinnedThrough store.Sequence
	if i.store.HasUnpinnedRanges(g.id) {
		i.simulation.countPath("ranges unpinned")
		unpinnedThrough = replica.Horizon
	}
	for _, held := range replica.Ranges {
		err = errors.Join(err, i.compareRange(e, held, max(held.End, unpinnedThrough)))
	}
	for _, sequence := range append(replica.ReplicaState.Pins, replica.Horizon) {
		isDeletedSnapshot := slices.ContainsFunc(replica.ReplicaMetadata.Pins, func(pin *wire.SnapshotPin) bool {
			return pin.Sequence == uint64(sequence) && g.record.FindSnapshotByID(pin.SnapshotId) == nil
		})
		// A digest's pin can precede the data, and a source may discard what a deleted snapshot needed.
		if sequence <= replica.Ranges[0].End && (!isDeletedSnapshot || sequence == replica.Horizon) {
			err = errors.Join(err, i.compareRange(e, store.Range{End: sequence}, sequence))
		}
	}
	if err != nil {
		i.simulation.reportFailure("the replica on node %s, with ranges %v and horizon %d, is wrong: %v", i.name, replica.Ranges, replica.Horizon, err)
	}
}

// getMaxHorizon returns the highest sequence of the epoch's log that has ever counted as confirmed.
func (e *epochModel) getMaxHorizon() uint64 {
	if e.previous == nil {
		return e.getRemoteEnd()
	}
	return max(e.getRemoteEnd(), min(e.getFork(), e.previous.getMaxHorizon()))
}

func (i *instance) observeProgress(e *epochModel, confirmation *wire.Confirmation) {
	s, bounds, number := i.simulation, confirmation.RangeBounds, confirmation.FollowerNumber
	progress, end := e.followers[number], bounds[len(bounds)-1]
	i.checkRetention(e, number, end)
	if len(bounds) == 2 && end < progress.end {
		s.countPath("witness released")
	} else if len(bounds) == 2 && progress.completeEnd < progress.end {
		s.countPath("hole closed")
	}
	if e.followers == nil {
		e.followers = map[uint64]followerProgress{}
	}
	e.followers[number] = followerProgress{
		instance: i, end: end, completeEnd: max(progress.completeEnd, bounds[1]), wasComplete: progress.wasComplete || len(bounds) == 2,
		rangeBounds: slices.Clone(bounds), inheritedBounds: progress.inheritedBounds,
	}
	i.checkInheritedRanges(e, number)
}

// checkRetention requires that a follower drops what it has confirmed only after another has confirmed all of it.
func (i *instance) checkRetention(e *epochModel, number, end uint64) {
	confirmedEnd := e.followers[number].end
	if end >= confirmedEnd || i.mayBeDivergent() {
		return
	}
	// Within one region, even an incomplete or evictable copy suffices, if it keeps the dropped ranges.
	dropped := e.followers[number].rangeBounds
	for _, other := range slices.Sorted(maps.Keys(e.followers)) {
		progress := e.followers[other]
		if other != number && progress.instance.node.region == i.node.region && progress.holdsRanges(dropped) {
			progress.inheritedBounds = append(progress.inheritedBounds, dropped)
			e.followers[other] = progress
			return
		}
	}
	for other, progress := range e.followers {
		if other != number && progress.completeEnd >= confirmedEnd {
			return
		}
	}
	i.simulation.reportFailure("node %s has dropped sequences (%d, %d] of %s, and no other follower is complete through them", i.name, end, confirmedEnd, e)
}

// checkInheritedRanges requires that some follower still has each range that number has inherited.
// Unlike checkRetention, it notices an eviction, which keeps the end of the replica.
func (i *instance) checkInheritedRanges(e *epochModel, number uint64) {
	for _, bounds := range e.followers[number].inheritedBounds {
		isHeld := i.mayBeDivergent()
		for other, progress := range e.followers {
			isComplete := other != number && progress.completeEnd >= bounds[len(bounds)-1]
			isHeld = isHeld || isComplete || progress.holdsRanges(bounds)
		}
		if !isHeld {
			i.simulation.reportFailure("node %s has dropped the ranges %v of %s, which no other follower has", i.name, bounds, e)
		}
	}
}

// holdsRanges reports whether one range of the follower contains every range of bounds that is not empty.
func (p followerProgress) holdsRanges(bounds []uint64) bool {
	start, end := bounds[0], bounds[len(bounds)-1]
	if start == bounds[1] && len(bounds) > 2 {
		start = bounds[2]
	}
	for held := range slices.Chunk(p.rangeBounds, 2) {
		if held[0] <= start && end <= held[1] {
			return true
		}
	}
	return false
}

// filterReadError drops an error that an injected bit flip explains.
func (i *instance) filterReadError(err error) error {
	if _, isCorruption := errors.AsType[*store.CorruptionError](err); i.node.hasFlippedBit && (isCorruption || errors.Is(err, store.ErrCorrupt)) {
		return nil
	}
	return filterCorruptions(err, i.simulation.faults.lostBlocks)
}

func (i *instance) compareTail(e *epochModel, replica replicaView) error {
	end := store.Sequence(getReplicaEnd(replica.ReplicaState))
	if end == replica.Horizon {
		return nil
	}
	records, err := i.store.ReadRecords(e.group.id, replica.Horizon, end, 64<<10)
	if err != nil {
		return i.filterReadError(err)
	}
	for _, record := range records {
		err = errors.Join(err, i.simulation.compareRecord(e, record))
	}
	return err
}

// readVolume omits only the blocks whose errors a bit flip explains, so that the others are still compared.
func (i *instance) readVolume(group store.GroupID, volume store.VolumeID, blockCount uint64, at store.Sequence) (data []byte, unreadableBlocks map[uint64]bool, err error) {
	readBlocks := i.store.ReadBlocks
	if replica := i.store.GetReplica(group); at > replica.Ranges[0].End || i.store.HasUnpinnedRanges(group) && !slices.Contains(replica.Pins, at) {
		readBlocks = i.store.InspectBlocks // The replica does not hold the whole state.
	}
	if data, err = readBlocks(group, volume, 0, blockCount, at); err == nil {
		return data, nil, nil
	}
	data, unreadableBlocks = make([]byte, blockCount*store.BlockSizeBytes), map[uint64]bool{}
	for block := range blockCount {
		blockData, err := readBlocks(group, volume, block, 1, at)
		if i.filterReadError(err) != nil {
			return nil, nil, err
		}
		copy(data[block*store.BlockSizeBytes:], blockData)
		unreadableBlocks[block] = err != nil
	}
	return data, unreadableBlocks, nil
}

// compareRange compares the blocks whose last write through sequence at is in held.
func (i *instance) compareRange(e *epochModel, held store.Range, at store.Sequence) error {
	if uint64(at) > uint64(len(e.log)) {
		return fmt.Errorf("the log of %s ends at sequence %d", e, len(e.log))
	}
	for _, volume := range e.group.record.Volumes {
		if held.Start == held.End || e.group.isDeleted {
			break
		}
		blockCount := (volume.SizeBytes + store.BlockSizeBytes - 1) / store.BlockSizeBytes
		data, unreadableBlocks, err := i.readVolume(e.group.id, store.VolumeID(volume.Id), blockCount, at)
		if err != nil {
			return err
		}
		state := e.getVolumeState(volume.Id, uint64(at))
		for block := range blockCount {
			lastWrite := store.Sequence(slices.Max(state[block*blockSectorCount:][:blockSectorCount]))
			if unreadableBlocks[block] || held.Start > 0 && lastWrite <= held.Start || lastWrite > held.End {
				continue
			}
			if err := e.compareData(volume.Id, uint64(at), block*store.BlockSizeBytes, data[block*store.BlockSizeBytes:][:store.BlockSizeBytes]); err != nil {
				return err
			}
		}
	}
	return nil
}

// readDurableReplica returns what the node would hold of g if it lost power now. It reports false if
// the replica has left epoch e, or if the disk is corrupt.
func (i *instance) readDurableReplica(e *epochModel) (replica replicaView, isValid bool) {
	s := i.simulation
	if i.node.hasFlippedBit || i.getReplica(e.group).Record.GetEpoch() != e.number {
		return replica, false
	}
	s.countPath("durability probe")
	reopened, err := s.openStore(i.node.disk.CloneAfterCrash(0, 0))
	if err == nil {
		replica = replicaView{reopened.GetReplica(e.group.id), &wire.ReplicaMetadata{}}
		err = proto.Unmarshal(replica.Metadata, replica.ReplicaMetadata)
	}
	if err != nil {
		s.reportFailure("the store of node %s would not survive a power loss: %v", i.name, err)
	}
	return replica, err == nil
}

// checkDurability requires that a power loss now would keep sequence, unless the node has dropped it on purpose.
func (i *instance) checkDurability(e *epochModel, sequence uint64, action string) {
	if getReplicaEnd(i.store.GetReplica(e.group.id)) < sequence {
		return
	}
	if replica, isValid := i.readDurableReplica(e); isValid && getReplicaEnd(replica.ReplicaState) < sequence {
		i.simulation.reportFailure("node %s has %s sequence %d of %s, and a power loss would leave it with %v", i.name, action, sequence, e, replica.Ranges)
	}
}

func (i *instance) sampleDurability(e *epochModel, sequence uint64, action string) {
	if i.simulation.hasChance(1) {
		i.checkDurability(e, sequence, action)
	}
}

func (i *instance) sampleSealDurability(e *epochModel) {
	if !i.simulation.hasChance(10) {
		return
	}
	if replica, isValid := i.readDurableReplica(e); isValid && replica.SealedEpoch < e.number {
		i.simulation.reportFailure("node %s has answered the seal of %s, and a power loss would remove that seal", i.name, e)
	}
}

func (i *instance) mayBeDivergent() bool {
	return i.node == i.simulation.divergentNode || slices.Contains(i.simulation.divergentCopyNodes, i.node)
}
