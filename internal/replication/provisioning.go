package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
)

// A write-zeroes with NO_HOLE provisions its blocks (store.KindProvision). On the owner and the standby they
// count toward every limit of growth, and a write to them is an overwrite. They evict nothing: they count on
// the space of the evictable copies, which give way once the data arrives.
//
// A takeover makes an evictable copy permanent. So the data and the provisioned blocks of all copies must fit
// together too: provisioning stops at capacity.ProvisioningLimit, and writes beyond that evict copies.

// provisionedSpace is the node's account of those blocks.
type provisionedSpace struct {
	// ownerBytes and followerBytes are the settled part of the last measurement, without the evictable copies.
	ownerBytes, followerBytes uint64
	// copies is the provisioned blocks of the evictable copies.
	copies store.ProvisionedBytes
	// isOvercommitted means that they do not fit, and that the controller must evict a witness's copy.
	isOvercommitted bool
	// unsettledBytes may be provisioned too. They include the records since the measurement, and only delay writes.
	unsettledBytes uint64
	// evictableBytes is the size of the copies that would give way.
	evictableBytes uint64
	holds          []provisioningHold
	// appendedBytes adds the provisioned blocks of all records that this process has stored in a full copy.
	appendedBytes uint64
	// mayExist is false if the last measurement and the records since then have no provisioned block in any role.
	mayExist, isMeasuring bool
	measuredVersion       storeVersion
	measurementTime       time.Duration
	measurementCount      uint64
	measured              eventloop.Signal
}

// groupProvisioning is one replica's last measurement, and its records since then.
type groupProvisioning struct {
	volumeBytes map[store.VolumeID]uint64
	// appendedBytes adds all records of this process. measuredBytes includes the first measuredAppendedBytes.
	measuredBytes, appendedBytes, measuredAppendedBytes uint64
}

func (p *groupProvisioning) getMaxBytes() uint64 {
	return p.measuredBytes + p.appendedBytes - p.measuredAppendedBytes
}

// provisioningHold is the space for a record that the replica does not have yet.
type provisioningHold struct {
	group *group
	// minSequence is the lowest sequence that the record can get.
	minSequence store.Sequence
	sizeBytes   uint64
	expiryTime  time.Duration
}

func (s *provisionedSpace) getSettledBytes() uint64 { return s.ownerBytes + s.followerBytes }

func (s *provisionedSpace) getMaxBytes() uint64 {
	sizeBytes := s.getSettledBytes() + s.unsettledBytes
	for index := range s.holds {
		sizeBytes += s.holds[index].sizeBytes
	}
	return sizeBytes
}

// getExcessBytes returns what the provisioned blocks add to the live bytes for a limit of growth.
func (s *provisionedSpace) getExcessBytes() uint64 {
	return s.getSettledBytes() - min(s.getSettledBytes(), s.evictableBytes)
}

// getMaxExcessBytes is an upper bound of what getExcessBytes may become without another request.
func (s *provisionedSpace) getMaxExcessBytes() uint64 {
	maxBytes := s.getMaxBytes()
	return maxBytes - min(maxBytes, s.evictableBytes)
}

// getPendingBytes is to getExcessBytes what the store's unapplied bytes are to its live bytes.
func (s *provisionedSpace) getPendingBytes() uint64 {
	return s.getMaxExcessBytes() - s.getExcessBytes()
}

// getUnreportedBytes returns the provisioned blocks that neither getExcessBytes nor getPendingBytes includes.
func (s *provisionedSpace) getUnreportedBytes() uint64 {
	return s.getMaxBytes() - s.getMaxExcessBytes() + s.copies.MaxBytes
}

func (g *group) holdsFullCopy() bool {
	return g.metadata.Record != nil && (g.isRecordedOwner() || g.holdsRemoteCopy() || g.holdsMirrorCopy())
}

// loadProvisioning keeps growth from taking the replica's space before the first measurement.
func (g *group) loadProvisioning() {
	if measured, _, err := g.engine.store.MeasureProvisionedBytes(g.id); err == nil && measured.MaxBytes > 0 {
		g.engine.provisioning.unsettledBytes += measured.MaxBytes
		g.engine.provisioning.mayExist = true
	}
}

// countProvisioningRecord is called for each record of store.KindProvision that the replica stores.
func (g *group) countProvisioningRecord(record *store.Record) {
	s, blocks := &g.engine.provisioning, record.GetZeroedBlocks()
	s.mayExist = true
	s.holds = slices.DeleteFunc(s.holds, func(hold provisioningHold) bool {
		return hold.group == g && hold.minSequence <= record.Sequence
	})
	if g.holdsFullCopy() {
		sizeBytes := (blocks.End - blocks.Start) * store.BlockSizeBytes
		s.unsettledBytes, s.appendedBytes = s.unsettledBytes+sizeBytes, s.appendedBytes+sizeBytes
		g.provisioning.appendedBytes += sizeBytes
	}
}

// maintainProvisioning runs at each tick. A node without provisioned blocks measures nothing.
func (e *Engine) maintainProvisioning() {
	s, now := &e.provisioning, e.getTime()
	s.holds = slices.DeleteFunc(s.holds, func(hold provisioningHold) bool { return hold.expiryTime <= now })
	isNeeded := s.mayExist || len(s.holds) > 0 || e.store.HasProvisionedBlocks()
	if isNeeded && (s.measuredVersion != e.getStoreVersion() || now >= s.measurementTime+loadInterval) {
		e.startProvisioningMeasurement()
	}
}

// provisioningSample is one replica's part of a measurement.
type provisioningSample struct {
	group                            *group
	isOwner, isFullCopy, isEvictable bool
	provisioned                      store.ProvisionedBytes
	volumeBytes                      map[store.VolumeID]uint64
	storedBytes, appendedBytes       uint64
}

func (e *Engine) listProvisioningSamples() []provisioningSample {
	index := e.getRoleIndex()
	evictable := map[*group]bool{}
	for _, g := range index.evictableMirrors {
		evictable[g] = g.canDiscard(discardMirrorCopy)
	}
	for _, g := range index.evictableWitnesses {
		evictable[g] = true
	}
	samples := make([]provisioningSample, len(index.replicas))
	for sampleIndex, g := range index.replicas {
		samples[sampleIndex] = provisioningSample{
			group: g, isOwner: g.isRecordedOwner(), isFullCopy: g.holdsFullCopy(), isEvictable: evictable[g] || g.isCopyEvictable(),
			appendedBytes: g.provisioning.appendedBytes,
		}
	}
	return samples
}

func (e *Engine) startProvisioningMeasurement() {
	s := &e.provisioning
	if s.isMeasuring || !e.IsReady() {
		return
	}
	s.isMeasuring, s.mayExist, s.measuredVersion, s.measurementTime = true, false, e.getStoreVersion(), e.getTime()
	samples, appendedBytes := e.listProvisioningSamples(), s.appendedBytes
	mustMerge := s.unsettledBytes > 0 || s.copies.MinBytes < s.copies.MaxBytes ||
		e.allocator.NeedsExactUsage(e.store.GetClaimedBytes()+s.getSettledBytes()+s.copies.MaxBytes)
	var err error
	e.scheduler.RunBlocking(func() {
		if mustMerge {
			_, err = e.store.FreeOverwrittenBlocks()
		}
		for index := 0; index < len(samples) && err == nil; index++ {
			sample := &samples[index]
			sample.provisioned, sample.volumeBytes, err = e.store.MeasureProvisionedBytes(sample.group.id)
			if err == nil && sample.isEvictable {
				sample.storedBytes, _, err = e.store.CountStoredBytes(sample.group.id)
			}
		}
	}, func() {
		if e.checkStoreError(err) == nil {
			e.applyProvisioningSamples(samples)
			s.unsettledBytes += s.appendedBytes - appendedBytes
			e.evictOvercommittedCopy(samples)
		} else {
			s.mayExist = true
		}
		s.isMeasuring = false
		s.measurementCount++
		s.measured.NotifyWaiters()
	})
}

func (e *Engine) applyProvisioningSamples(samples []provisioningSample) {
	s := &e.provisioning
	s.ownerBytes, s.followerBytes, s.unsettledBytes, s.evictableBytes = 0, 0, 0, 0
	s.copies = store.ProvisionedBytes{}
	// The index keeps this much in its buffers, so no write may wait for it.
	toleratedBytes := e.store.GetUsableBytes() / 256
	for _, sample := range samples {
		provisioned := sample.provisioned
		s.mayExist = s.mayExist || provisioned.MaxBytes > 0
		s.evictableBytes += sample.storedBytes
		own := &sample.group.provisioning
		own.volumeBytes, own.measuredBytes, own.measuredAppendedBytes = sample.volumeBytes, provisioned.MaxBytes, sample.appendedBytes
		if !sample.isFullCopy || provisioned.MaxBytes == 0 {
			continue
		}
		if sample.isEvictable {
			s.copies.MinBytes += provisioned.MinBytes
			s.copies.MaxBytes += provisioned.MaxBytes
			continue
		}
		settledBytes := min(provisioned.MaxBytes, provisioned.MinBytes+toleratedBytes)
		toleratedBytes -= settledBytes - provisioned.MinBytes
		s.unsettledBytes += provisioned.MaxBytes - settledBytes
		if sample.isOwner {
			s.ownerBytes += settledBytes
		} else {
			s.followerBytes += settledBytes
		}
	}
}

// evictOvercommittedCopy drops a mirror's copy if writes have taken the space that a takeover would need.
func (e *Engine) evictOvercommittedCopy(samples []provisioningSample) {
	s, now := &e.provisioning, e.getTime()
	provisionedBytes := s.getSettledBytes() + s.copies.MinBytes
	limitBytes := capacity.OwnerLimit.GetBytes(e.store.GetUsableBytes()) + e.mirrors.freeingBytes
	if s.isOvercommitted = false; provisionedBytes == 0 || e.getSettledBytes()+provisionedBytes <= limitBytes {
		return
	}
	samples = slices.DeleteFunc(samples, func(sample provisioningSample) bool { return !sample.isEvictable || sample.getCopyBytes() == 0 })
	mirrors := slices.DeleteFunc(slices.Clone(samples), func(sample provisioningSample) bool {
		return !slices.Contains(e.getRoleIndex().evictableMirrors, sample.group) || !sample.group.canDiscard(discardMirrorCopy)
	})
	if len(mirrors) == 0 {
		s.isOvercommitted = len(samples) > 0
		return
	}
	g := slices.MinFunc(mirrors, func(a, b provisioningSample) int {
		return cmp.Or(cmp.Compare(a.group.getMirrorClass(), b.group.getMirrorClass()), cmp.Compare(b.getCopyBytes(), a.getCopyBytes()))
	}).group
	if e.getPeer(g.metadata.Record.Owner.Node).isHeardWithin(maxHeartbeatAge, now) {
		g.evictMirrorCopy(now)
	}
}

func (s provisioningSample) getCopyBytes() uint64 { return s.storedBytes + s.provisioned.MinBytes }

// awaitProvisioningMeasurement returns after the running or a new measurement, or after tickInterval.
func (e *Engine) awaitProvisioningMeasurement(task *eventloop.Task) {
	s := &e.provisioning
	count := s.measurementCount
	e.startProvisioningMeasurement()
	task.WaitUntil(&s.measured, tickInterval, func() bool { return s.measurementCount != count })
}

// holdProvisioningSpace reports whether sizeBytes more may be provisioned on this node, and then holds them
// for the group's next such record from minSequence on. The limit leaves the growth reserve to writes.
func (g *group) holdProvisioningSpace(task *eventloop.Task, minSequence store.Sequence, sizeBytes uint64) bool {
	e, s := g.engine, &g.engine.provisioning
	if g.releaseProvisioningHold(minSequence); sizeBytes == 0 {
		return true
	}
	isPermanent := g.metadata.Record != nil && g.isRecordedOwner() || g.isStandby() // The record can end during a wait.
	isWithinLimit := func(takenBytes, copyBytes uint64) bool {
		usableBytes := e.store.GetUsableBytes()
		leavesReserve := takenBytes+sizeBytes <= capacity.RefusalLimit.GetBytes(usableBytes)+s.evictableBytes
		return (leavesReserve || !isPermanent) &&
			takenBytes+copyBytes+sizeBytes <= capacity.ProvisioningLimit.GetBytes(usableBytes)
	}
	// evictableBytes is current only while the node measures at each tick.
	if !s.mayExist && len(s.holds) == 0 {
		s.evictableBytes = 0
	}
	deadline, firstCount := e.getTime()+provisioningWaitTime, s.measurementCount
	for !isWithinLimit(e.store.GetClaimedBytes()+s.getMaxBytes(), s.copies.MaxBytes) {
		isMeasured := s.measurementCount > firstCount
		if isMeasured && !isWithinLimit(e.getSettledBytes()+s.getSettledBytes(), s.copies.MinBytes) || e.getTime() >= deadline {
			return false
		}
		if isMeasured {
			task.SleepFor(tickInterval / 4)
		}
		e.awaitProvisioningMeasurement(task)
	}
	s.holds = append(s.holds, provisioningHold{g, minSequence, sizeBytes, e.getTime() + provisioningHoldTime})
	return true
}

func (g *group) releaseProvisioningHold(minSequence store.Sequence) {
	s := &g.engine.provisioning
	s.holds = slices.DeleteFunc(s.holds, func(hold provisioningHold) bool {
		return hold.group == g && hold.minSequence == minSequence
	})
}

// HoldProvisioningSpace implements transfer.Replica.
func (r transferReplica) HoldProvisioningSpace(task *eventloop.Task, minSequence store.Sequence, sizeBytes uint64) bool {
	return r.holdProvisioningSpace(task, minSequence, sizeBytes)
}
