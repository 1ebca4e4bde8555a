package history

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"
)

// era is a run of epochs within which no acknowledged write may be lost. Each failover that
// reports a possible loss starts an era, and increments the generation of the group's volumes.
type era struct {
	// report is nil for the first era.
	report *Report
	// operations excludes snapshot reads.
	operations    []*operationRecord
	snapshotReads []*operationRecord
}

// groupChecker checks one group.
type groupChecker struct {
	*groupRecord
	result *Result
	faults []wallClockFault
	// reports holds one report for each failover, ordered by epoch.
	reports []*Report
	eras    []*era
	// epochs is ordered by epoch.
	epochs []*epochEvidence
	// attempts holds the writes with one payload: several if it was resent.
	attempts      map[writeKey][]*operationRecord
	unknownWrites map[*operationRecord]*unknownWrite
}

type writeKey struct {
	volume  *volumeRecord
	writeID Content
}

func checkGroup(group *groupRecord, faults []wallClockFault) *Result {
	g := &groupChecker{
		groupRecord: group, result: newResult(), faults: faults,
		attempts: map[writeKey][]*operationRecord{}, unknownWrites: map[*operationRecord]*unknownWrite{},
	}
	g.result.VolumeCount, g.result.OperationCount = len(group.volumes), uint64(len(group.operations))
	g.collectReports()
	g.assignConnections()
	g.assignOperations()
	g.collectEpochs()
	g.checkFencing()
	g.checkResynchronization()
	g.checkExports()
	g.checkItemizedReports()
	newReplay(g).checkEras()
	return g.result
}

// collectReports merges the volumes' reports and derives the eras from them.
func (g *groupChecker) collectReports() {
	byEpoch := map[uint64]*Report{}
	for _, volume := range g.volumes {
		latest := map[uint64]*Report{}
		for _, report := range volume.reports {
			if report.NewEpoch <= volume.Epoch {
				continue
			}
			if earlier := latest[report.NewEpoch]; earlier != nil && !isSameFork(earlier, report) {
				g.result.addViolation(PromiseLossReport, volume, "report changed from %+v to %+v", *earlier, *report)
			}
			latest[report.NewEpoch] = report
			if byEpoch[report.NewEpoch] == nil {
				byEpoch[report.NewEpoch] = report
			}
		}
		volume.reports = sortReports(latest)
		g.result.FailoverCount += uint64(len(latest))
	}
	g.reports = sortReports(byEpoch)
	g.eras = []*era{{}}
	for _, report := range g.reports {
		if report.IsLossPossible {
			g.eras = append(g.eras, &era{report: report})
		}
		if len(g.volumes) > 1 {
			g.checkCommonFork(report)
		}
	}
}

func sortReports(byEpoch map[uint64]*Report) []*Report {
	return slices.SortedFunc(maps.Values(byEpoch), func(a, b *Report) int { return cmp.Compare(a.NewEpoch, b.NewEpoch) })
}

func isSameFork(a, b *Report) bool {
	return a.LastSurvivingSequence == b.LastSurvivingSequence && a.IsLossPossible == b.IsLossPossible && a.NewRegion == b.NewRegion
}

func (v *volumeRecord) findReport(newEpoch uint64) *Report {
	index, isFound := slices.BinarySearchFunc(v.reports, newEpoch, func(r *Report, epoch uint64) int { return cmp.Compare(r.NewEpoch, epoch) })
	if !isFound {
		return nil
	}
	return v.reports[index]
}

func (g *groupChecker) checkCommonFork(common *Report) {
	for _, volume := range g.volumes {
		if common.NewEpoch <= volume.Epoch {
			continue
		}
		g.result.countCase(PromiseGroupConsistency)
		if report := volume.findReport(common.NewEpoch); report == nil || !isSameFork(report, common) {
			g.result.addViolation(PromiseGroupConsistency, volume, "report is %+v, expected the failover point of %+v", report, *common)
		}
	}
}

// findEraIndex returns the index of the era that contains epoch.
func (g *groupChecker) findEraIndex(epoch uint64) int {
	return sort.Search(len(g.eras)-1, func(index int) bool { return g.eras[index+1].report.NewEpoch > epoch })
}

// getGeneration returns the generation that the reports imply for volume at epoch.
func (g *groupChecker) getGeneration(volume *volumeRecord, epoch uint64) uint64 {
	return volume.Generation + uint64(g.findEraIndex(epoch)-g.findEraIndex(volume.Epoch))
}

// assignConnections maps each connection to an era, and checks that generations and reports agree.
func (g *groupChecker) assignConnections() {
	for _, volume := range g.volumes {
		firstEraIndex := g.findEraIndex(volume.Epoch)
		for _, connection := range volume.connections {
			connection.eraIndex = -1
			if distance := connection.Generation - volume.Generation; distance < uint64(len(g.eras)-firstEraIndex) {
				connection.eraIndex = firstEraIndex + int(distance)
			} else {
				g.result.addViolation(PromiseLossReport, volume, "generation=%d was opened, but no failover report starts it", connection.Generation)
			}
		}
		for _, ownership := range volume.ownerships {
			expected, promise := g.getGeneration(volume, ownership.Epoch), PromiseLossReport
			if ownership.Generation < expected {
				promise = PromiseNoSilentLoss
			}
			if ownership.Generation != expected {
				g.result.addViolation(promise, volume, "epoch=%d has generation=%d, expected %d from the failover reports",
					ownership.Epoch, ownership.Generation, expected)
			}
		}
	}
}

// assignOperations sorts the operations by send time, and distributes them over the eras.
func (g *groupChecker) assignOperations() {
	slices.SortFunc(g.operations, func(a, b operationRecord) int { return cmp.Compare(a.sendTime, b.sendTime) })
	for index := range g.operations {
		operation := &g.operations[index]
		connection := operation.connection
		if connection.eraIndex < 0 {
			continue
		}
		if operation.kind == KindWrite {
			key := writeKey{connection.volume, operation.writeID}
			g.attempts[key] = append(g.attempts[key], operation)
		}
		target := g.eras[connection.eraIndex]
		switch {
		case operation.outcome == OutcomeRefused && operation.isMutation():
			g.result.countCase(PromiseRefusedWrites)
			continue
		case operation.outcome == OutcomeUnknown && operation.isMutation():
			g.unknownWrites[operation] = &unknownWrite{operation: operation, maxSequence: maxCounter}
		case operation.outcome != OutcomeAcknowledged:
			continue
		case connection.snapshot != nil:
			target.snapshotReads = append(target.snapshotReads, operation)
			continue
		case operation.isMutation() && g.findEraIndex(operation.epoch) != connection.eraIndex:
			g.result.addViolation(PromiseOutdatedExport, connection.volume, "%s was acknowledged through generation=%d, but its epoch has generation=%d",
				operation, connection.Generation, g.getGeneration(connection.volume, operation.epoch))
			operation.isLost = true
			continue
		}
		target.operations = append(target.operations, operation)
	}
}

// checkExports checks the probes of outdated names, and the size of each connection.
func (g *groupChecker) checkExports() {
	for _, volume := range g.volumes {
		for _, probe := range volume.probes {
			g.result.countCase(PromiseOutdatedExport)
			if !probe.IsRefused {
				g.result.addViolation(PromiseOutdatedExport, volume, "the current owner opened outdated generation=%d", probe.Generation)
			}
		}
		// firstServedTimes has one entry for each generation and size, however often they were observed.
		firstServedTimes := map[[2]uint64]time.Duration{}
		for _, ownership := range volume.ownerships {
			key := [2]uint64{ownership.Generation, ownership.ServedSizeBytes}
			if first, isKnown := firstServedTimes[key]; ownership.ServedSizeBytes > 0 && (!isKnown || ownership.ReplyTime < first) {
				firstServedTimes[key] = ownership.ReplyTime
			}
		}
		for _, connection := range volume.connections {
			g.checkConnectionSize(connection, firstServedTimes)
		}
	}
}

func (g *groupChecker) checkConnectionSize(connection *connectionRecord, firstServedTimes map[[2]uint64]time.Duration) {
	if snapshot := connection.snapshot; snapshot != nil {
		if connection.SizeBytes != snapshot.SizeBytes {
			g.result.addViolation(PromiseSnapshot, connection.volume, "snapshot=%s has size=%d, expected %d", snapshot.Name, connection.SizeBytes, snapshot.SizeBytes)
		}
		return
	}
	var expectedBytes uint64
	for key, servedTime := range firstServedTimes {
		if key[0] <= connection.Generation && servedTime < connection.DialTime {
			expectedBytes = max(expectedBytes, key[1])
		}
	}
	if expectedBytes > 0 {
		g.result.countCase(PromiseResize)
	}
	if connection.SizeBytes < expectedBytes {
		g.result.addViolation(PromiseResize, connection.volume, "connection at dialTime=%s has size=%d, expected at least %d",
			connection.DialTime, connection.SizeBytes, expectedBytes)
	}
}
