package flow

import "time"

// account is the load and the measured rate of one link, or of a node's links to one region.
type account struct {
	shareSums
	inFlightBytes uint64
	// arrivedBytes is the part of a region's inFlightBytes that no longer needs its bandwidth. It is 0 for a link.
	arrivedBytes uint64
	// inFlightSavedBytes is what compression is known to have removed from inFlightBytes.
	inFlightSavedBytes uint64
	// rates count bytes on the wire, and logRates count them before compression.
	rates
	logRates rates
}

// rates measures the confirmations of an account in one unit.
type rates struct {
	averages
	cluster confirmationCluster
}

// averages are the measured rates of an account.
type averages struct {
	// bytesPerSecond and loadBytesPerSecond are moving averages over averagingTime and loadTime, as
	// of sampleTime. Both keep their values while nothing is confirmed.
	bytesPerSecond, loadBytesPerSecond float64
	sampleTime                         time.Duration
	// sustainedSum is a moving average over loadTime that nothing raises ahead of the deliveries.
	// sustainedWeight is the part of that average's weight during which the link had a load.
	sustainedSum, sustainedWeight float64
}

func (a *account) getBacklogBytes() uint64 {
	return a.inFlightBytes + a.load.UnsentBytes - a.arrivedBytes
}

// getBacklogBytesWith returns the backlog after the acknowledgement of write: that of the present
// session, or that of a restarted stream, which sends each exposed record from its first byte.
func (a *account) getBacklogBytesWith(write Write) uint64 {
	backlogBytes := a.getBacklogBytes() + write.UnsentBytes
	if write.ExposedBytes == 0 {
		return backlogBytes
	}
	return max(backlogBytes, a.load.ExposedBytes+write.ExposedBytes)
}

// shareSums describes a set of groups' shares.
type shareSums struct {
	// load is the sum of the shares.
	load Share
	// groupCount is the number of shares with UnconfirmedBytes.
	groupCount uint64
	// classBytes divides load.UnconfirmedBytes by the size class of each share.
	classBytes [SizeClassCount]uint64
}

func createShareSums(share Share) shareSums {
	sums := shareSums{load: share, groupCount: min(share.UnconfirmedBytes, 1)}
	sums.classBytes[GetSizeClass(share.UnconfirmedBytes)] = share.UnconfirmedBytes
	return sums
}

func (s *shareSums) replaceSums(previous, next shareSums) {
	replaceTerm(&s.load.ExposedBytes, previous.load.ExposedBytes, next.load.ExposedBytes)
	replaceTerm(&s.load.UnsentBytes, previous.load.UnsentBytes, next.load.UnsentBytes)
	replaceTerm(&s.load.UnconfirmedBytes, previous.load.UnconfirmedBytes, next.load.UnconfirmedBytes)
	replaceTerm(&s.groupCount, previous.groupCount, next.groupCount)
	for class := range s.classBytes {
		replaceTerm(&s.classBytes[class], previous.classBytes[class], next.classBytes[class])
	}
}

func (s *shareSums) replaceShare(previous, next Share) {
	s.replaceSums(createShareSums(previous), createShareSums(next))
}

// confirmationCluster is a series of confirmations that follows a pause of half a round trip.
type confirmationCluster struct {
	// base is the state before the first confirmation.
	base           averages
	endTime        time.Duration
	deliveredBytes uint64
}

// addConfirmation is addRateSample for a confirmation of deliveredBytes.
//
// A sample's weight is the time since the previous one. If the follower confirms a large write in
// several replies, the first and smallest sample would get nearly all of the weight. The averages
// therefore rise to what the whole cluster has delivered since the start of the pause.
func (a *rates) addConfirmation(deliveredBytes uint64, bytesPerSecond float64, roundTrip, now time.Duration) {
	c := &a.cluster
	if now >= c.endTime && now-a.sampleTime > roundTrip/2 {
		*c = confirmationCluster{base: a.averages, endTime: now + roundTrip/2}
	}
	a.addRateSample(bytesPerSecond, now)
	if now >= c.endTime {
		return
	}
	c.deliveredBytes += deliveredBytes
	revised := c.base
	revised.addRateSample(float64(c.deliveredBytes)/(now-c.base.sampleTime).Seconds(), now)
	if revised.bytesPerSecond > a.bytesPerSecond {
		a.averages = revised
	}
}

// addRateSample records the rate of the confirmations over at least one round trip.
func (a *averages) addRateSample(bytesPerSecond float64, now time.Duration) {
	interval := now - a.sampleTime
	a.sampleTime = now
	a.bytesPerSecond += (bytesPerSecond - a.bytesPerSecond) * getSampleWeight(interval, averagingTime)

	// A few large writes move the short average by chance. A difference above maxDeviation is a
	// change of the load, which the long average follows at once.
	maxDeviation := MinBudgetBytes / BudgetTime.Seconds()
	deviation := (a.loadBytesPerSecond - a.bytesPerSecond) * (1 - getSampleWeight(interval, loadTime))
	a.loadBytesPerSecond = a.bytesPerSecond + min(max(deviation, -maxDeviation), maxDeviation)

	weight, loadFraction := getSampleWeight(interval, loadTime), min(bytesPerSecond/minSustainedRate, 1)
	a.sustainedSum += (bytesPerSecond - a.sustainedSum) * weight
	a.sustainedWeight += (loadFraction - a.sustainedWeight) * weight
}

// getSustainedBudgetBytes bounds every measured budget. A link that catches up delivers more than
// the load for a second or so, but its mean over several seconds cannot exceed the load.
func (a *rates) getSustainedBudgetBytes() uint64 {
	return a.getReservedBudgetBytes(a.getSustainedRate())
}

// getSustainedRate returns the mean over loadTime, or since the start of a load that is younger.
func (a *rates) getSustainedRate() float64 {
	if a.sustainedWeight == 0 {
		return 0
	}
	return a.sustainedSum / a.sustainedWeight
}

// raiseRates records a delivered rate that the load is known to exceed.
func (a *rates) raiseRates(bytesPerSecond float64) {
	a.bytesPerSecond = max(a.bytesPerSecond, bytesPerSecond)
	a.loadBytesPerSecond = max(a.loadBytesPerSecond, a.bytesPerSecond)
}

func (a *rates) getAverageBudgetBytes() uint64 {
	return uint64(a.bytesPerSecond * BudgetTime.Seconds())
}

// getLoadBudgetBytes corrects the long average for the idle time before a young load. For that part
// of its weight it uses the short average, as far as the load's mean since its start supports that.
func (a *rates) getLoadBudgetBytes() uint64 {
	missingRate := max(min(a.bytesPerSecond, a.getSustainedRate())-a.loadBytesPerSecond, 0)
	return a.getReservedBudgetBytes(a.loadBytesPerSecond + missingRate*(1-a.sustainedWeight))
}

// getReservedBudgetBytes leaves a reserve for resends, whose size does not fall with the rate.
// Up to MinBudgetBytes, which the minimum bandwidth covers, the short average suffices.
func (a *rates) getReservedBudgetBytes(bytesPerSecond float64) uint64 {
	loadBytes := subtractSaturating(uint64(bytesPerSecond*BudgetTime.Seconds()), MinBudgetBytes/5)
	return max(loadBytes, min(a.getAverageBudgetBytes(), MinBudgetBytes))
}

func (a *rates) getLateBudgetBytes() uint64 {
	return uint64(lateFraction * float64(min(a.getAverageBudgetBytes(), a.getLoadBudgetBytes())))
}
