package history

import "time"

// checkFailover checks what report removes from the lineage, before it is cut. The reads of the
// next era then check that the volume matches the report.
func (r *replay) checkFailover(report *Report, previous *era) {
	fork := report.LastSurvivingSequence
	r.checkForkExists(report, previous)
	if r.durableSequence > fork && !report.IsForced {
		r.result.addViolation(PromiseSynchronousDurability, r.durableProof.connection.volume,
			"%s covered sequence=%d, but newEpoch=%d has lastSurvivingSequence=%d", r.durableProof, r.durableSequence, report.NewEpoch, fork)
	}
	failureTime, latestFailureTime := r.findFailureTimes(report)
	for _, operation := range previous.operations {
		if operation.isAcknowledgedMutation() && failureTime-operation.completeTime >= LossWindow && !report.IsForced {
			r.result.countCase(PromiseLossWindow)
		}
	}
	for _, write := range r.lineage[r.countWrites(fork):] {
		age := failureTime - write.completeTime
		r.result.MaxLossSeconds = max(r.result.MaxLossSeconds, age.Seconds())
		maxAge := latestFailureTime - write.completeTime
		r.result.MaxLossUpperBoundSeconds = max(r.result.MaxLossUpperBoundSeconds, maxAge.Seconds())
		if age < LossWindow && maxAge >= LossWindow && !report.IsForced {
			r.result.Promises[PromiseLossWindow].UndecidedCount++
		}
		if age >= LossWindow && !report.IsForced {
			r.result.addViolation(PromiseLossWindow, write.connection.volume, "%s was acknowledged %s before the failure, but newEpoch=%d has lastSurvivingSequence=%d",
				write, age, report.NewEpoch, fork)
		}
	}
}

// findFailureTimes bounds the time of the fault that caused report. It is the first fault of the old
// region between LossWindow before the last acknowledgement and the first sign of the new epoch.
// An earlier fault evidently did not stop the owner. Without a fault it is anywhere between those two
// events, since a throttled or idle owner acknowledges nothing long before it fails.
func (r *replay) findFailureTimes(report *Report) (earliestTime, latestTime time.Duration) {
	var lastAcknowledgementTime time.Duration
	for _, write := range r.lineage[r.countWrites(max(report.LastSurvivingSequence, 1)-1):] {
		lastAcknowledgementTime = max(lastAcknowledgementTime, write.completeTime)
	}
	newEpochTime, failureTime := r.findSupersededTime(report.NewEpoch-1), infiniteTime
	for _, fault := range r.faults {
		faultTime := fault.time.Sub(r.history.StartTime)
		if (fault.region == "" || fault.region == report.OldRegion) && faultTime >= lastAcknowledgementTime-LossWindow && faultTime <= newEpochTime {
			failureTime = min(failureTime, faultTime)
		}
	}
	if failureTime == infiniteTime {
		return lastAcknowledgementTime, max(lastAcknowledgementTime, min(newEpochTime, report.ReplyTime))
	}
	return failureTime, failureTime
}

// checkForkExists checks that enough operations were sent to reach the reported sequence.
func (r *replay) checkForkExists(report *Report, previous *era) {
	volume := r.volumes[0]
	// Volumes and runs outside the history also take sequences.
	if volume.Group != "" || (volume.IsReused && len(r.lineage) == 0) {
		return
	}
	highestSequence := r.visibleSequence
	for _, operation := range previous.operations {
		if operation.outcome == OutcomeUnknown {
			highestSequence++
		}
	}
	sizes, listedCount := map[uint64]bool{}, uint64(0)
	for _, ownership := range volume.ownerships {
		listedCount = max(listedCount, ownership.SnapshotAndResizeCount)
		if ownership.ServedSizeBytes > 0 {
			sizes[ownership.ServedSizeBytes] = true
		}
	}
	// A history of an earlier release has only the snapshots and sizes that its generator saw.
	observedCount := uint64(max(len(sizes)-1, 0) + len(volume.snapshots))
	highestSequence += max(listedCount, observedCount)
	r.result.countCase(PromiseLossReport)
	if report.LastSurvivingSequence > highestSequence {
		r.result.addViolation(PromiseLossReport, volume, "newEpoch=%d has lastSurvivingSequence=%d, but the operations sent reach only sequence=%d",
			report.NewEpoch, report.LastSurvivingSequence, highestSequence)
	}
}
