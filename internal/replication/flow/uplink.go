package flow

import (
	"slices"
	"time"
)

// A node's links to all other regions may share one bottleneck, its uplink. The loss window then
// has time to carry each exposed byte once. A duplicate is log that the witness gets although the
// standby is receiving it too, and bytes in a socket cannot be recalled. So there is one rule:
//
//	A duplicate is sent only if it cannot make an exposed write late, or if the standby is late.
//
// It cannot make a write late if all bytes fit at the lowest promised rate (hasSpareTime),
// or if the witness's region alone delivers them in time (deliversAloneWithin). A short probe
// measures that region's rate. journal/shared-uplink.md has the measurements.
//
// In this file, lag is the age of the oldest exposed write that waits for the standby's region.

const (
	// All bytes, duplicates included, must leave within spareTime at the lowest promised rate.
	// The rest of LossWindow covers a probe and the owner's crash.
	spareTime = 3500 * time.Millisecond
	// A region is sufficient alone if it needs no longer than a full budget may.
	sufficientTime = maxFallFactor * BudgetTime
	// Further early replies need ampleTime instead, since the standby may resume and take its share.
	ampleTime = time.Second
	// From maxProbeLag on, a faster witness would gain less time than its probe can cost.
	maxProbeLag = 2 * time.Second
	// A probe has MinWindowBytes, or the standby's backlog divided by probeDivisor if that is more.
	probeDivisor = 32
	// MaxShareFactor is the largest ratio of a shared bottleneck to what the standby's sessions get.
	MaxShareFactor = 5
)

// uplinkState is a region's state for this file's rule.
type uplinkState struct {
	// isLocal means that the region is the node's own, whose links do not use the uplink.
	isLocal bool
	// duplicateBytes is the sum of the duplicates that the region's links have in flight.
	duplicateBytes uint64
	// meter counts log bytes. wireMeter counts them after compression, and so holds for any data.
	meter, wireMeter deliveryMeter
	// unansweredBytes is the last argument of SetUnansweredBytes.
	unansweredBytes uint64
	// confirmationTime is when a link of the region last confirmed a batch.
	confirmationTime time.Duration
}

// duplicate is a part of the batch that follows the session's first startBytes.
type duplicate struct{ startBytes, byteCount uint64 }

// RecordTick is called every 100 ms. homeRegion is the node's own.
func (n *Node) RecordTick(homeRegion string, now time.Duration) {
	for _, region := range n.regions {
		region.uplink.isLocal = region.name == homeRegion
		region.uplink.meter.addMark(now)
		region.uplink.wireMeter.addMark(now)
	}
}

// SetUnansweredBytes states how many exposed bytes of the link's region are inherited writes without a reply.
// They follow the answered ones, and have no deadline.
func (l *Link) SetUnansweredBytes(byteCount uint64) { l.region.uplink.unansweredBytes = byteCount }

// RecordDuplicate notes that the link's next batch has a duplicate of byteCount bytes.
func (l *Link) RecordDuplicate(byteCount uint64, lag, now time.Duration) {
	uplink := &l.region.uplink
	l.duplicates = append(l.duplicates, duplicate{l.GetSentBytes(), byteCount})
	uplink.duplicateBytes += byteCount
	if uplink.meter.isProbeObsolete(lag, now) {
		uplink.meter.startProbe(now)
		uplink.wireMeter.startProbe(now)
	}
	uplink.meter.probe.sentBytes += byteCount
}

// dropFinishedDuplicates follows each change of the bytes in flight.
func (l *Link) dropFinishedDuplicates() {
	for len(l.duplicates) > 0 && (l.inFlightBytes == 0 || l.duplicates[0].startBytes < l.confirmedBytes) {
		replaceTerm(&l.region.uplink.duplicateBytes, l.duplicates[0].byteCount, 0)
		l.duplicates = l.duplicates[1:]
	}
}

// CanSendDuplicate reports whether the link may send log that the standby is receiving too.
// isStandbyLate must count the bandwidth that the duplicates have used, as MissesDeadline does.
// lag may be too high by lagError.
func (l *Link) CanSendDuplicate(isStandbyLate func() bool, lag, lagError, now time.Duration) bool {
	r, meter := l.region, &l.region.uplink.meter
	others := r.sumOtherRegions()
	probeBytes := max(MinWindowBytes, others.backlogBytes/probeDivisor)
	isProbeOpen := meter.isProbeObsolete(lag, now) || meter.probe.sentBytes < probeBytes
	if others.exposedBytes == 0 || isProbeOpen && lag < maxProbeLag || r.hasSpareTime(0, lag) {
		return true
	}
	// The next measurement may reverse the decision, so only one window is in flight.
	measuredBytes := uint64(meter.getMinRate(now) * (l.roundTrip + QueueTime).Seconds())
	windowBytes := max(probeBytes, measuredBytes+sampleErrorBytes)
	if r.uplink.duplicateBytes >= windowBytes {
		return false
	}
	neededBytes := max(
		subtractSaturating(r.getWireBacklogBytes(), r.uplink.unansweredBytes),
		subtractSaturating(others.exposedWireBytes, others.unansweredBytes),
	)
	minLag := max(lag-lagError, 0)
	isSufficient := r.deliversWithin(neededBytes, max(sufficientTime-minLag, BudgetTime), now)
	return isSufficient || isStandbyLate()
}

// SharesUplinkWithDuplicates reports whether any link of the node has duplicates in flight.
func (l *Link) SharesUplinkWithDuplicates() bool {
	for _, other := range l.region.otherRegions {
		if other.uplink.duplicateBytes > 0 {
			return true
		}
	}
	return l.region.uplink.duplicateBytes > 0
}

// CanAcknowledgeBesideDuplicates reports whether a write of writeBytes leaves in time, although the
// link's budget omits the other regions' bytes. isDuplicate describes the write on this link.
func (l *Link) CanAcknowledgeBesideDuplicates(writeBytes uint64, isDuplicate bool, lag, now time.Duration) bool {
	// A silent link's last measurement may precede a fall of the bandwidth.
	isDelivering := !l.hasLateBatch(now) && l.GetSilence(now) < l.roundTrip
	if isDelivering && l.region.deliversAloneWithin(writeBytes, ampleTime, now) {
		return true
	}
	isTimely := func(r *Region) bool {
		return r.hasSpareTime(writeBytes, lag) ||
			r.deliversAloneWithin(writeBytes, ampleTime, now)
	}
	for _, other := range l.region.otherRegions {
		if other.uplink.duplicateBytes > 0 && !isTimely(other) {
			return false
		}
	}
	return !isDuplicate && l.region.uplink.duplicateBytes == 0 || isTimely(l.region)
}

// IsStalled reports whether the link has been silent for StallTimeout, and no queue explains that.
// One does while any remote region is confirming batches that precede the link's oldest.
func (l *Link) IsStalled(now time.Duration) bool {
	if l.GetSilence(now) < StallTimeout {
		return false
	}
	sendTime := now - l.getOldestBatchAge(now)
	isDeliveringEarlierBatches := func(r *Region) bool {
		isDelivering := !r.uplink.isLocal && now-r.uplink.confirmationTime < StallTimeout
		return isDelivering && r.confirmedSendTime <= sendTime
	}
	return !isDeliveringEarlierBatches(l.region) &&
		!slices.ContainsFunc(l.region.otherRegions, isDeliveringEarlierBatches)
}

// GetUplinkBytes returns the log bytes that all remote regions have confirmed.
func (n *Node) GetUplinkBytes() (byteCount uint64) {
	for _, region := range n.regions {
		if !region.uplink.isLocal {
			byteCount += region.uplink.meter.confirmedBytes
		}
	}
	return byteCount
}

// uplinkLoad is the sum over a set of remote regions.
type uplinkLoad struct {
	backlogBytes, exposedBytes, exposedWireBytes, creditBytes, unansweredBytes uint64
	// bytesPerSecond is the rate on the wire.
	bytesPerSecond, logBytesPerSecond float64
}

func (r *Region) sumOtherRegions() (load uplinkLoad) {
	for _, other := range r.otherRegions {
		if !other.uplink.isLocal {
			load.backlogBytes += other.getBacklogBytes()
			load.exposedBytes += other.load.ExposedBytes
			load.exposedWireBytes += r.countExposedBytes(&other.account, unitWire)
			load.unansweredBytes += other.uplink.unansweredBytes
			load.creditBytes += r.getCreditBytes(&other.account)
			load.bytesPerSecond += other.getSustainedRate()
			load.logBytesPerSecond += other.logRates.getSustainedRate()
		}
	}
	return load
}

// hasSpareTime reports whether the region's bytes in flight, addedBytes and the backlog of the
// other regions leave in time through one bottleneck of the lowest promised rate. It applies both
// tests of compression.go.
func (r *Region) hasSpareTime(addedBytes uint64, lag time.Duration) bool {
	leavesInTime := func(byteCount uint64, loadRate float64) bool {
		lowestRate := max(loadRate/maxFallFactor, minPairRate)
		if !r.guarantee.IsWithheld {
			lowestRate = max(lowestRate, float64(r.guarantee.BytesPerSecond))
		}
		return float64(byteCount) <= lowestRate*(spareTime-lag).Seconds()
	}
	others := r.sumOtherRegions()
	totalBytes := others.backlogBytes + r.inFlightBytes + addedBytes
	wireBytes := subtractSaturating(totalBytes, others.creditBytes+r.getCreditBytes(&r.account))
	wireRate := others.bytesPerSecond + r.getSustainedRate()
	logRate := max(others.logBytesPerSecond+r.logRates.getSustainedRate(), wireRate)
	return leavesInTime(wireBytes, wireRate) && leavesInTime(totalBytes, logRate)
}

// deliversAloneWithin reports whether the region delivers the node's exposed bytes and addedBytes
// within duration. On a shared bottleneck, its measured rate is what the standby's bytes have left.
func (r *Region) deliversAloneWithin(addedBytes uint64, duration, now time.Duration) bool {
	neededBytes := max(r.getWireBacklogBytes(), r.sumOtherRegions().exposedWireBytes) + addedBytes
	return r.deliversWithin(neededBytes, duration, now)
}

func (r *Region) deliversWithin(wireBytes uint64, duration, now time.Duration) bool {
	return float64(wireBytes) <= r.uplink.wireMeter.getMinRate(now)*duration.Seconds()
}

func (r *Region) getWireBacklogBytes() uint64 {
	return subtractSaturating(r.getBacklogBytes(), r.getCreditBytes(&r.account))
}

// MissesDeadline reports whether the link's region will deliver its backlog too late, even with
// the bandwidth that witnessLink's region has used. The duplicates could otherwise justify themselves.
func (l *Link) MissesDeadline(witnessLink *Link, lag, now time.Duration) bool {
	own, witness := &l.region.uplink.meter, &witnessLink.region.uplink.meter
	markIndex := own.findOldestMark(now - lag + l.roundTrip) // The link may have been idle before.
	if markIndex < recentMarkIndex {
		return false
	}
	backlogBytes := l.region.getBacklogBytes()
	errorBytes := max(sampleErrorBytes, backlogBytes/probeDivisor)
	ownBytes, sampleTime := own.getSample(markIndex, now)
	witnessBytes, _ := witness.getSample(markIndex, now)
	recentBytes, recentTime := own.getSample(recentMarkIndex, now)
	bytesPerSecond := min(
		float64(ownBytes+witnessBytes+errorBytes)/sampleTime.Seconds(),
		float64(MaxShareFactor*recentBytes+errorBytes)/recentTime.Seconds(),
	)
	return float64(backlogBytes) > bytesPerSecond*(LossWindow-lag).Seconds()
}
