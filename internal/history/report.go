package history

// reportItemKey identifies an acknowledged write in a report.
type reportItemKey struct {
	volume          *volumeRecord
	epoch, sequence uint64
}

// extentKey identifies the candidates for a report item that no client saw acknowledged.
type extentKey struct {
	volume         *volumeRecord
	offset, length uint64
	isZero         bool
}

func getExtentKey(operation *operationRecord) extentKey {
	return extentKey{operation.connection.volume, operation.offset, uint64(operation.length), operation.kind == KindZero}
}

func getChecksum(operation *operationRecord) uint32 {
	if operation.kind == KindZero {
		return 0
	}
	return operation.connection.volume.payloads.ComputeChecksum(operation.writeID, operation.offset, operation.length)
}

// findLosingReport returns the first report that excludes the acknowledged write, or nil if it survives.
func (g *groupChecker) findLosingReport(write *operationRecord) *Report {
	for _, report := range g.reports {
		if report.NewEpoch > write.epoch && write.sequence > report.LastSurvivingSequence {
			return report
		}
	}
	return nil
}

// checkItemizedReports compares the reports with the acknowledged writes that they exclude.
func (g *groupChecker) checkItemizedReports() {
	if len(g.reports) == 0 {
		return
	}
	// lowestForks[i] is the lowest surviving sequence of g.reports[i:]. It lets most writes skip the search.
	lowestForks := make([]uint64, len(g.reports)+1)
	lowestForks[len(g.reports)] = maxCounter
	for index := len(g.reports) - 1; index >= 0; index-- {
		lowestForks[index] = min(lowestForks[index+1], g.reports[index].LastSurvivingSequence)
	}
	lowestForkByEpoch, reportIndex := map[uint64]uint64{}, 0
	for _, evidence := range g.epochs {
		for reportIndex < len(g.reports) && g.reports[reportIndex].NewEpoch <= evidence.epoch {
			reportIndex++
		}
		lowestForkByEpoch[evidence.epoch] = lowestForks[reportIndex]
	}

	var lostWrites []*operationRecord
	lostByKey := map[reportItemKey]*operationRecord{}
	unknownByExtent := map[extentKey][]*operationRecord{}
	for index := range g.operations {
		write := &g.operations[index]
		if write.isAcknowledgedMutation() && write.sequence > lowestForkByEpoch[write.epoch] {
			lostWrites = append(lostWrites, write)
			lostByKey[reportItemKey{write.connection.volume, write.epoch, write.sequence}] = write
		} else if g.unknownWrites[write] != nil {
			unknownByExtent[getExtentKey(write)] = append(unknownByExtent[getExtentKey(write)], write)
		}
	}
	isListed := map[*operationRecord]bool{}
	for _, volume := range g.volumes {
		for _, item := range volume.lostWrites {
			write := lostByKey[reportItemKey{volume, item.Epoch, item.Sequence}]
			g.checkReportItem(volume, item, write, unknownByExtent)
			if write != nil && g.findLosingReport(write).NewEpoch == item.NewEpoch {
				isListed[write] = true
			}
		}
	}
	g.result.LostWriteCount = uint64(len(lostWrites))
	for _, write := range lostWrites {
		g.checkLostWrite(write, isListed[write])
	}
}

func (g *groupChecker) checkLostWrite(write *operationRecord, isListed bool) {
	volume, report := write.connection.volume, g.findLosingReport(write)
	if !report.IsLossPossible {
		g.result.addViolation(PromiseNoSilentLoss, volume, "%s is beyond lastSurvivingSequence=%d of newEpoch=%d, which reports no possible loss",
			write, report.LastSurvivingSequence, report.NewEpoch)
	}
	if volumeReport := volume.findReport(report.NewEpoch); volumeReport != nil && volumeReport.IsItemized {
		g.result.countCase(PromiseLossReport)
		if !isListed {
			g.result.addViolation(PromiseLossReport, volume, "the complete report of newEpoch=%d omits %s", report.NewEpoch, write)
		}
	}
}

// checkReportItem checks one listed write. write is the acknowledged write that it names, or nil.
func (g *groupChecker) checkReportItem(volume *volumeRecord, item *LostWrite, write *operationRecord, unknownByExtent map[extentKey][]*operationRecord) {
	report := volume.findReport(item.NewEpoch)
	if report == nil {
		return
	}
	g.result.countCase(PromiseLossReport)
	key := extentKey{volume, item.Offset, item.Length, item.IsZero}
	if item.Sequence <= report.LastSurvivingSequence || item.Epoch >= report.NewEpoch {
		g.result.addViolation(PromiseLossReport, volume, "item %+v survived: lastSurvivingSequence=%d", *item, report.LastSurvivingSequence)
		return
	}
	if write != nil {
		if checksum := getChecksum(write); getExtentKey(write) != key || checksum != item.Checksum {
			g.result.addViolation(PromiseLossReport, volume, "item %+v differs from %s with checksum=%d", *item, write, checksum)
		}
		return
	}
	for _, candidate := range unknownByExtent[key] {
		if getChecksum(candidate) != item.Checksum {
			continue
		}
		// The item may describe another zeroing of the same extent, or another attempt of a resent write.
		if report.IsLossPossible && candidate.kind == KindWrite && len(g.attempts[writeKey{volume, candidate.writeID}]) == 1 {
			g.unknownWrites[candidate].listingEraIndex = g.findEraIndex(report.NewEpoch)
		}
		return
	}
	// The first failover of a reused volume may lose the last writes of an earlier run.
	if !volume.IsReused || report != volume.reports[0] {
		g.result.addViolation(PromiseLossReport, volume, "item %+v matches no write that was acknowledged or unanswered", *item)
	}
}
