package history

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"
)

const infiniteTime = time.Duration(math.MaxInt64)

// epochEvidence is what replies and the API revealed about one epoch of a group.
type epochEvidence struct {
	epoch  uint64
	region string
	// firstSeenTime is when the client first knew of this epoch or of a later one.
	firstSeenTime time.Duration
	// lastCurrentTime is the latest time at which the epoch is known to have been current.
	lastCurrentTime time.Duration
}

// collectEpochs builds g.epochs, and checks that each epoch has one region.
func (g *groupChecker) collectEpochs() {
	byEpoch := map[uint64]*epochEvidence{}
	addEvidence := func(volume *volumeRecord, epoch uint64, region string, requestTime, replyTime time.Duration) {
		evidence := byEpoch[epoch]
		if evidence == nil {
			evidence = &epochEvidence{epoch: epoch, region: region, firstSeenTime: infiniteTime}
			byEpoch[epoch] = evidence
		}
		if evidence.region != region {
			g.result.addViolation(PromiseSingleOwner, volume, "epoch=%d is owned by region=%s and, at time=%s, by region=%s", epoch, evidence.region, replyTime, region)
		}
		evidence.firstSeenTime = min(evidence.firstSeenTime, replyTime)
		evidence.lastCurrentTime = max(evidence.lastCurrentTime, requestTime)
	}
	for _, volume := range g.volumes {
		for _, ownership := range volume.ownerships {
			addEvidence(volume, ownership.Epoch, ownership.Region, ownership.RequestTime, ownership.ReplyTime)
		}
		for _, report := range volume.reports {
			addEvidence(volume, report.OldEpoch, report.OldRegion, 0, report.ReplyTime)
			addEvidence(volume, report.NewEpoch, report.NewRegion, 0, report.ReplyTime)
		}
	}
	for index := range g.operations {
		if operation := &g.operations[index]; operation.isAcknowledgedMutation() {
			g.result.countCase(PromiseSingleOwner)
			addEvidence(operation.connection.volume, operation.epoch, operation.connection.Region, operation.sendTime, operation.completeTime)
		}
	}
	g.epochs = slices.SortedFunc(maps.Values(byEpoch), func(a, b *epochEvidence) int { return cmp.Compare(a.epoch, b.epoch) })
	for index := len(g.epochs) - 2; index >= 0; index-- {
		g.epochs[index].firstSeenTime = min(g.epochs[index].firstSeenTime, g.epochs[index+1].firstSeenTime)
	}
}

// findSupersededTime returns when the client first knew of an epoch above epoch, or infiniteTime.
func (g *groupChecker) findSupersededTime(epoch uint64) time.Duration {
	index := sort.Search(len(g.epochs), func(index int) bool { return g.epochs[index].epoch > epoch })
	if index == len(g.epochs) {
		return infiniteTime
	}
	return g.epochs[index].firstSeenTime
}

// checkFencing checks that nothing sent after a new epoch was seen succeeded in an old one.
func (g *groupChecker) checkFencing() {
	for index := range g.operations {
		operation := &g.operations[index]
		connection := operation.connection
		if connection.snapshot != nil || connection.eraIndex < 0 {
			continue
		}
		// Without an epoch in the reply, the connection's generation bounds the epoch.
		highestEpoch := uint64(maxCounter)
		if operation.isAcknowledgedMutation() {
			highestEpoch = operation.epoch
		} else if connection.eraIndex+1 < len(g.eras) {
			highestEpoch = g.eras[connection.eraIndex+1].report.NewEpoch - 1
		}
		supersededTime := g.findSupersededTime(highestEpoch)
		if operation.isMutation() && supersededTime != infiniteTime {
			g.result.countCase(PromiseFencing)
		}
		if operation.outcome == OutcomeAcknowledged && operation.sendTime > supersededTime {
			promise := PromiseFencing
			if operation.kind == KindRead {
				promise = PromiseNoStaleRead
			}
			g.result.addViolation(promise, connection.volume, "%s succeeded in generation=%d although a later epoch was seen at time=%s",
				operation, connection.Generation, supersededTime)
		}
	}
}

// checkResynchronization checks each change of region against the region states around it.
func (g *groupChecker) checkResynchronization() {
	observations := g.history.regions
	for index := 1; index < len(g.epochs); index++ {
		previous, next := g.epochs[index-1], g.epochs[index]
		if previous.region == next.region {
			continue
		}
		// The change happened between the observations first and last.
		first := sort.Search(len(observations), func(i int) bool { return observations[i].ReplyTime > previous.lastCurrentTime }) - 1
		last := sort.Search(len(observations), func(i int) bool { return observations[i].RequestTime >= next.firstSeenTime })
		if first < 0 || last == len(observations) || last < first {
			continue
		}
		g.result.countCase(PromiseResynchronization)
		if isRegionIneligible(observations[first:last+1], next.region) {
			g.result.addViolation(PromiseResynchronization, g.volumes[0], "epoch=%d moved to region=%s, which was not active from time=%s to time=%s",
				next.epoch, next.region, observations[first].ReplyTime, observations[last].RequestTime)
		}
	}
}

// isRegionIneligible reports whether region was never active during observations, while no
// second region had failed. Only such a failure permits a promotion into a resyncing region.
func isRegionIneligible(observations []*Regions, region string) bool {
	previousState := ""
	for _, observation := range observations {
		state := observation.States[region]
		// A region that fails again may have been active between two observations.
		if (state != RegionFailed && state != RegionResyncing) || (previousState == RegionResyncing && state == RegionFailed) {
			return false
		}
		for name, otherState := range observation.States {
			if name != region && otherState == RegionFailed {
				return false
			}
		}
		previousState = state
	}
	return true
}
