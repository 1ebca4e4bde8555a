package store

import (
	"cmp"
	"math"
	"sync/atomic"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/store/codec"
	"github.com/epochvol/epochvol/internal/store/log"
	"github.com/epochvol/epochvol/internal/store/segment"
)

const (
	maxOvershootBytes = 40 << 20
	// relocationSegmentCount is how many segments the collection of one segment can open.
	relocationSegmentCount = 2
	// minLogSegmentCount is how many segments the log can still fill when callers are throttled.
	// A commit that needs more runs maintenance itself.
	minLogSegmentCount = 2
	// maxRequestDoublingCount is how often maintenance can double backgroundRequestBytes, to 8 MiB.
	maxRequestDoublingCount = 5
	// maxBacklogBytes bounds the unapplied mutations, and the surcharge of those that a start replays.
	maxBacklogBytes = 512 << 20
	// Merges and collection start within the first half of the overdraft. The log may go further, since
	// a merge can grow the index, and a deletion must still commit. The rest is for checkpoints.
	maintenanceOverdraftPercent, logOverdraftPercent = 50, 75
	// A quarter of minOverdraftBytes holds the leaves of one batch of merges.
	minOverdraftBytes = 8 << 20
)

// spaceLimits are the thresholds that follow from the options. As the free space decreases, first
// garbage collection runs regardless of its cost, then with larger requests, and then callers get
// only what it frees and a loan (space_loan.go). Checkpoints release what it has emptied. If they are late, callers are
// throttled too, and last the log stops at the segments reserved for maintenance.
type spaceLimits struct {
	capacityBytes uint64
	segmentCount  int64
	// overdraftCount segments beyond segmentCount are the last resort. Freeing space takes segments
	// first: for the commit of a deletion, for merges, for copies and for a checkpoint.
	overdraftCount int64
	usableBytes    uint64
	// frameAreaBytes is the part of a segment before its summary.
	frameAreaBytes uint64
	// indexReserveBytes is the least space that is kept for the next checkpoint.
	indexReserveBytes uint64
	// releaseBatchCount is how many segments a checkpoint should release when space is short.
	releaseBatchCount int64
	// burstBytes is the space that collection keeps free so that callers need not wait for it.
	burstBytes int64
	// restartBytes is kept free too, for the writes during which a restart rebuilds the bitmaps.
	restartBytes int64
	// maxDeficitBytes is the result of getFreeDeficit at which collection has its largest requests.
	// Callers are paced above it, and throttled once they have also used spaceGauges.loanBytes.
	maxDeficitBytes int64
	// minGainBytes is how much garbage makes a segment worth collecting, given the frame headers.
	minGainBytes uint64
	commitBytes  uint64
	// backlogBytes of unapplied mutations throttle callers.
	backlogBytes uint64
}

func computeSpaceLimits(options Options) spaceLimits {
	capacityBytes, segmentBytes := options.CapacityBytes, options.SegmentBytes
	limits := spaceLimits{
		capacityBytes:     capacityBytes,
		segmentCount:      int64((capacityBytes - getSuperblockFileSize(segmentBytes)) / segmentBytes),
		frameAreaBytes:    log.ComputeFrameAreaBytes(segmentBytes),
		indexReserveBytes: min(capacityBytes/64, 256<<20),
		minGainBytes:      segmentBytes/16 + 2*BlockSizeBytes,
		commitBytes:       min(capacityBytes/32, 32<<20),
		backlogBytes:      min(capacityBytes/8, maxBacklogBytes),
	}
	overdraftCount := max(limits.segmentCount/8, minSegmentCount, int64(minOverdraftBytes/segmentBytes))
	limits.overdraftCount = min(overdraftCount, segment.MaxCount-limits.segmentCount)
	limits.burstBytes = int64(capacityBytes / 128)
	limits.restartBytes = int64(capacityBytes / 64)
	// A small store must still take what its callers write between two polls.
	limits.maxDeficitBytes = max(limits.burstBytes, int64(min(capacityBytes/16, 16<<20)))
	limits.releaseBatchCount = max(1, min(limits.segmentCount/32, int64(options.CheckpointIntervalBytes/segmentBytes)))
	// Three segments are open for writing, and two more keep a full store clear of the throttle.
	reservedCount := int64(codec.DivideRoundingUp(limits.indexReserveBytes, segmentBytes)) + 1 + relocationSegmentCount
	overshootCount := int64(codec.DivideRoundingUp(min(capacityBytes/32, maxOvershootBytes), segmentBytes)) + 1
	dataSegmentCount := max(limits.segmentCount-reservedCount-overshootCount-5, 0)
	limits.usableBytes = min(capacity.Usable.GetBytes(capacityBytes), uint64(dataSegmentCount)*(segmentBytes-limits.minGainBytes))
	limits.usableBytes = max(limits.usableBytes, BlockSizeBytes)
	return limits
}

// spaceGauges publishes what the callers without maintenanceMutex need to know.
type spaceGauges struct {
	unappliedBytes                        atomic.Int64
	liveBytes, indexBytes                 atomic.Uint64
	reservedCount, checkpointSegmentCount atomic.Int64
	// hardLimitBytes is the limit of IsWithinHardLimit.
	hardLimitBytes atomic.Uint64
	// surchargeBytes adds getSurchargeBytes of the unapplied mutations.
	surchargeBytes atomic.Int64
	// pendingBytes of liveBytes may be overwritten blocks that the index has not found yet.
	pendingBytes atomic.Uint64
	// superblockBytes is the size of the superblock's file in the store's present format.
	superblockBytes atomic.Uint64
	// bitmapBytes is the memory of the bitmaps of live blocks.
	bitmapBytes atomic.Uint64
	// freeDeficit and garbageDeficit are the bytes that garbage collection should free, if positive, to
	// keep enough space free, and to bound the garbage. Both omit the unapplied mutations.
	freeDeficit, garbageDeficit atomic.Int64
	// inheritedDeficit is the part of freeDeficit that does not throttle callers after a restart.
	inheritedDeficit atomic.Int64
	// loanBytes is the result of computeLoanBytes.
	loanBytes atomic.Int64
	// unreservedBytes is the space that the unapplied mutations can take without a checkpoint.
	unreservedBytes atomic.Int64
	// isCollectionBlocked means that the last step of garbage collection could do nothing.
	isCollectionBlocked atomic.Bool
	// isExhausted means that garbage collection is needed and can free nothing.
	isExhausted                                   atomic.Bool
	isIdle, hasSmallCommits, isLogSegmentHalfFull atomic.Bool
	// isRebuilding is the result of isRebuildingBitmaps.
	isRebuilding atomic.Bool
	// hasReuseTargets is false if reserveTarget would find none.
	hasReuseTargets atomic.Bool
}

func (g *spaceGauges) addUnappliedMutation(m *mutation) {
	g.unappliedBytes.Add(int64(m.getSizeBytes()))
	if surchargeBytes := m.getSurchargeBytes(); surchargeBytes > 0 {
		g.surchargeBytes.Add(int64(surchargeBytes))
	}
}

// IsThrottled reports whether callers must delay every record, also one that a full store accepts.
func (s *Store) IsThrottled() bool {
	return s.GetSpaceState() == SpaceThrottled || s.isBacklogAtLimit()
}

func (s *Store) isBacklogAtLimit() bool {
	backlogBytes := s.space.unappliedBytes.Load() + s.space.surchargeBytes.Load()
	return backlogBytes > min(int64(s.getLimits().backlogBytes), s.space.unreservedBytes.Load())
}

// GetSpaceState tells the caller whether to add data. It only loads atomic variables.
func (s *Store) GetSpaceState() SpaceState {
	state := s.getCapacityState()
	if state == SpaceAvailable && s.isDeficitAtLimit() {
		return SpaceThrottled
	}
	return state
}

// HasFreeSpace is true if the store is available, or throttled only so that garbage collection can
// restore its reserves. A caller may then add a bounded amount before it waits for SpaceAvailable.
func (s *Store) HasFreeSpace() bool { return s.getCapacityState() == SpaceAvailable }

func (s *Store) isDeficitAtLimit() bool {
	remainingBytes, isBorrowing := s.GetRemainingLoan()
	return isBorrowing && remainingBytes < 0
}

func (s *Store) getCapacityState() SpaceState {
	unappliedBytes, liveBytes := uint64(s.space.unappliedBytes.Load()), s.space.liveBytes.Load()
	isShortOfSegments := s.isShortOfSegments()
	switch {
	case liveBytes >= s.getLimits().usableBytes+s.space.pendingBytes.Load() || isShortOfSegments && s.space.isExhausted.Load():
		return SpaceFull
	case isShortOfSegments || liveBytes+unappliedBytes > s.getLimits().usableBytes || s.isBacklogAtLimit():
		return SpaceThrottled
	}
	return SpaceAvailable
}

func (s *Store) isShortOfSegments() bool {
	return s.pool.GetFreeCount() < s.space.reservedCount.Load()+minLogSegmentCount
}

// getFreeDeficit returns how many bytes garbage collection is behind in keeping space free. Each write
// raises it and each step of collection lowers it, so a caller that it throttles waits for one step.
func (s *Store) getFreeDeficit() int64 {
	return s.space.freeDeficit.Load() + s.space.unappliedBytes.Load()
}

// getCollectionDeficit returns how many bytes garbage collection should free, or at most 0.
// Without bitmaps it would read a leaf for each block, so it then waits until the reserves are used up.
func (s *Store) getCollectionDeficit() int64 {
	if s.space.isRebuilding.Load() {
		return s.getFreeDeficit() - s.getLimits().burstBytes
	}
	return max(s.getFreeDeficit(), s.space.garbageDeficit.Load())
}

// getMaintenanceRequestBytes returns how much work collection and checkpoints may put in the disk's queue.
// A busy disk serves its users in proportion to what they have queued, so this grows with the deficit.
func (s *Store) getMaintenanceRequestBytes() int {
	doublingCount := max(s.getFreeDeficit(), 0) * (maxRequestDoublingCount + 2) / s.getLimits().maxDeficitBytes
	return segment.BackgroundRequestBytes << min(max(doublingCount-1, 0), maxRequestDoublingCount)
}

// isCollectionBehind reports whether garbage collection has begun to take more of the disk's time.
func (s *Store) isCollectionBehind() bool {
	return s.getMaintenanceRequestBytes() > segment.BackgroundRequestBytes
}

// GetClaimedBytes returns the live bytes and the unapplied bytes together.
func (s *Store) GetClaimedBytes() uint64 {
	return uint64(s.space.unappliedBytes.Load()) + s.space.liveBytes.Load()
}

// CanFit reports whether dataBytes more would stay within the overshoot that the store tolerates:
// 40 MiB, or 1/32 of a small capacity. Ask it before a record that is larger than that.
func (s *Store) CanFit(dataBytes uint64) bool {
	return s.GetClaimedBytes()+dataBytes <= s.getMaxClaimedBytes()
}

// IsWithinHardLimit reports whether the store takes what SpaceFull does not stop: zeroed runs, which
// may grow its index instead of freeing data, and the records of a recovery. The limit exceeds both
// that of CanFit and the fill at the start by 1/64 of the capacity.
func (s *Store) IsWithinHardLimit() bool { return s.GetClaimedBytes() <= s.space.hardLimitBytes.Load() }

// setHardLimit follows recovery, and each change of the capacity.
func (s *Store) setHardLimit() {
	marginBytes := s.getLimits().capacityBytes / 64
	filledBytes := min(s.GetClaimedBytes()+marginBytes, cmp.Or(s.space.hardLimitBytes.Load(), math.MaxUint64))
	s.space.hardLimitBytes.Store(max(s.getMaxClaimedBytes()+marginBytes, filledBytes))
}

func (s *Store) getMaxClaimedBytes() uint64 { return s.getLimits().usableBytes + s.getOvershootBytes() }

func (s *Store) getOvershootBytes() uint64 {
	return min(s.getLimits().capacityBytes/32, maxOvershootBytes)
}

// GetOverwriteBytes returns what writes may add to the live bytes, even at SpaceFull, if they
// later free as much. They get the first half of the overshoot. It omits the unapplied mutations.
func (s *Store) GetOverwriteBytes() uint64 {
	if s.isShortOfSegments() && s.space.isExhausted.Load() {
		return 0
	}
	limitBytes := s.getLimits().usableBytes + s.getOvershootBytes()/2
	return limitBytes - min(limitBytes, s.space.liveBytes.Load())
}

// GetUsage returns the gauges and counters. LiveBytes omits the mutations that are not yet applied.
func (s *Store) GetUsage() Usage {
	return Usage{
		CapacityBytes:    s.getLimits().capacityBytes,
		UsableBytes:      s.getLimits().usableBytes,
		LiveBytes:        s.space.liveBytes.Load(),
		UnappliedBytes:   uint64(max(s.space.unappliedBytes.Load(), 0)),
		DiskBytes:        uint64(s.pool.GetFileCount())*s.options.SegmentBytes + s.space.superblockBytes.Load(),
		IndexBytes:       s.space.indexBytes.Load(),
		IndexMemoryBytes: s.index.GetMemoryBytes() + s.space.bitmapBytes.Load(),
		WrittenBytes:     s.counters.writtenBytes.Load() + s.pool.GetWrittenBytes(),
		RelocatedBytes:   s.counters.relocatedBytes.Load(),
		CheckpointBytes:  s.counters.checkpointBytes.Load(),
		CommitCount:      s.counters.commitCount.Load(),
		CheckpointCount:  s.counters.checkpointCount.Load(),

		IsLimitedByFilesystem: s.isLimitedByFilesystem(),
	}
}

// The functions below need maintenanceMutex.

func (s *Store) publishSpaceGauges() {
	s.space.liveBytes.Store(s.applied.liveBytes + s.index.GetDirtyBytes())
	s.space.indexBytes.Store(s.applied.indexBytes + s.index.GetDirtyBytes())
	s.space.pendingBytes.Store(s.getPendingBytes())
	s.space.reservedCount.Store(s.countReservedSegments())
	s.space.checkpointSegmentCount.Store(s.countCheckpointSegments(0))
	s.publishDeficits()
}

func (s *Store) publishDeficits() {
	applied, segmentBytes := &s.applied, int64(s.options.SegmentBytes)
	sealedBytes, openBytes := applied.sealedCount*segmentBytes, int64(0)
	for _, open := range [...]*segment.Segment{applied.logEnd.Segment, applied.coldSegment, applied.pages.segment} {
		if open != nil {
			openBytes += int64(open.LengthBytes)
		}
	}
	unreservedBytes := (s.getLimits().segmentCount-s.countReservedSegments())*segmentBytes - sealedBytes - openBytes
	s.space.unreservedBytes.Store(max(unreservedBytes-2*segmentBytes, segmentBytes))

	reclaimedBytes := applied.emptyCount * segmentBytes
	if applied.victim != nil && !applied.victim.IsEmpty() {
		reclaimedBytes += int64(applied.collectedBytes)
	}
	// A checkpoint should release a whole batch when the free segments are low. The unwritten parts
	// of the open segments and the finished part of the victim, which it cannot, are two on average.
	targetCount := s.getLowFreeCount() + s.getLimits().releaseBatchCount + 2
	deficitBytes := (targetCount-s.getLimits().segmentCount)*segmentBytes + s.getLimits().burstBytes + sealedBytes + openBytes - reclaimedBytes
	s.space.setFreeDeficit(s.addRestartReserve(deficitBytes))
	s.space.loanBytes.Store(s.computeLoanBytes())
	s.space.isRebuilding.Store(s.isRebuildingBitmaps())

	toleratedBytes := applied.liveBytes/100*s.options.garbagePercent + s.options.CheckpointIntervalBytes
	if s.space.isIdle.Load() {
		toleratedBytes, openBytes = applied.liveBytes/4+s.options.SegmentBytes, 0
	}
	s.space.garbageDeficit.Store(sealedBytes + openBytes - reclaimedBytes - int64(applied.liveBytes+toleratedBytes))
}

// countCheckpointSegments returns how many segments a checkpoint of at least minPageBytes can open.
func (s *Store) countCheckpointSegments(minPageBytes uint64) int64 {
	manifestBytes := uint64(max(len(s.applied.manifestPages)-1, 0))*manifestChunkBytes + s.applied.payloadBytes
	return int64(codec.DivideRoundingUp(max(s.index.GetDirtyBytes()+manifestBytes, minPageBytes), s.options.SegmentBytes)) + 1
}

// getOverdraftFreeCount returns the free count down to which maintenance starts work if nothing
// else can free a segment.
func (s *Store) getOverdraftFreeCount() int64 {
	return s.countCheckpointSegments(0) - s.getLimits().overdraftCount*maintenanceOverdraftPercent/100
}

// countReservedSegments returns how many segments the log must leave free.
func (s *Store) countReservedSegments() int64 {
	return s.countCheckpointSegments(s.getLimits().indexReserveBytes) + relocationSegmentCount
}

// getLowFreeCount returns the number of free segments at which callers are about to be throttled.
func (s *Store) getLowFreeCount() int64 {
	return s.countReservedSegments() + minLogSegmentCount + 2
}

// isCheckpointDue takes isCollectionBlocked if no more segments will be emptied before a checkpoint.
func (s *Store) isCheckpointDue(isCollectionBlocked bool) bool {
	applied, intervalBytes := &s.applied, s.options.CheckpointIntervalBytes
	freeCount, emptyBytes := s.pool.GetFreeCount(), uint64(applied.emptyCount)*s.options.SegmentBytes
	isFreeCountLow := freeCount <= s.getLowFreeCount()
	switch {
	case max(applied.uncheckpointedBytes, s.index.GetDirtyBytes()) >= intervalBytes,
		applied.surchargeBytes >= maxBacklogBytes,
		isFreeCountLow && applied.payloadBytes >= max(s.options.SegmentBytes, s.getLimits().indexReserveBytes):
		return true
	case applied.emptyCount == 0:
		return false
	case !isCollectionBlocked && s.getCollectionDeficit() > 0 && emptyBytes <= s.getBreakEvenBytes():
		// A checkpoint's own pages soon are the best victims. Unless it releases more than it writes,
		// collection never selects another segment.
		return false
	case emptyBytes >= intervalBytes:
		return true
	case freeCount <= s.getLowFreeCount()+s.getLimits().releaseBatchCount/4 && applied.emptyCount > s.getLimits().releaseBatchCount/2:
		return true // Callers have borrowed from the batch, and use the free segments during the checkpoint.
	case !isFreeCountLow:
		return s.space.isIdle.Load()
	}
	return isCollectionBlocked || freeCount <= s.countReservedSegments()
}

// getBreakEvenBytes returns the released bytes above which a checkpoint gains space. Its pages can
// occupy twice their size, and half of each released index segment can have been copied.
func (s *Store) getBreakEvenBytes() uint64 {
	const paddingBytes = 3 * BlockSizeBytes // After the copied leaves, the nodes and the manifest.
	sizeBytes := s.index.GetDirtyBytes() + paddingBytes
	for _, page := range s.applied.manifestPages {
		sizeBytes += uint64(page.Length)
	}
	return 4 * sizeBytes
}
