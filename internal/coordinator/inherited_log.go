package coordinator

import (
	"slices"

	"github.com/epochvol/epochvol/internal/wire"
)

// describeInheritedLog tells the owner of next which inherited writes are in one region only, and how to
// read their times. It returns nil if the floor shows that there is no such write.
func (c *Coordinator) describeInheritedLog(r *recovery, next *wire.GroupRecord, owner *node) *wire.InheritedLog {
	choice := &r.choice
	log := &wire.InheritedLog{Epoch: next.Epoch, RemoteEnd: min(choice.lastKnownSequence, choice.fork)}
	for _, replica := range r.replicas {
		log.RemoteEnd = max(log.RemoteEnd, min(replica.TimelyTailEnd, choice.fork))
		// The owner's value is exact, and the mirror's is a bound.
		if replica.FirstUnansweredSequence != 0 && (log.FirstUnansweredSequence == 0 || replica.member.Node == r.record.Owner.Node) {
			log.FirstUnansweredSequence = replica.FirstUnansweredSequence
		}
	}
	if min(log.RemoteEnd, next.Floor) >= choice.fork {
		return nil
	}
	correction := c.findClockCorrection(r)
	if correction == nil {
		return log
	}
	if samples := owner.clock.samples; len(samples) > 0 && owner.clock.processID == owner.record.ProcessId {
		log.OwnerNanoseconds = samples[len(samples)-1].nodeNanoseconds
		controllerTime, _ := owner.clock.convertTime(log.OwnerNanoseconds)
		log.PreviousUnixNanoseconds = controllerTime - *correction
	}
	answeredEnd := choice.fork
	if log.FirstUnansweredSequence != 0 {
		answeredEnd = min(answeredEnd, log.FirstUnansweredSequence-1)
	}
	isForkRemote := slices.ContainsFunc(r.replicas, func(replica *sealedReplica) bool {
		timelyEnd := max(replica.getEnd()-replica.FetchedRecordCount, replica.TimelyTailEnd)
		return replica.member.Region != r.record.Owner.Region && timelyEnd >= answeredEnd
	})
	isForkFetched := next.Owner.Region != r.record.Owner.Region && !isForkRemote
	// In a planned move, the old owner has counted its breaches, and its last writes may have no reply.
	if isForkFetched && !r.cause.isPlanned() && choice.forkUnixNanoseconds != 0 {
		deliveryTime := c.getUnixNanoseconds()
		if answeredEnd < choice.fork { // The answered writes may have arrived at the start of the fetch.
			deliveryTime = r.report.SealedUnixNanoseconds
		}
		log.FetchedAgeNanoseconds = deliveryTime - *correction - choice.forkUnixNanoseconds
	}
	return log
}
