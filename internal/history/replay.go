package history

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// LossWindow is the age beyond which an acknowledged write must survive a failure.
const LossWindow = 5 * time.Second

// unknownWrite is a write or zeroing without a reply. If it took effect, it has a sequence in
// [minSequence, maxSequence] that no acknowledged write has.
type unknownWrite struct {
	operation                *operationRecord
	minSequence, maxSequence uint64
	// isObserved means that a completed read has proved that it took effect.
	isObserved bool
	// listingEraIndex is the era whose report lists it as lost, or 0.
	listingEraIndex int
}

// undoEntry restores one slot when a failover removes the write that replaced it.
type undoEntry struct {
	slot     int
	previous *operationRecord
}

// replay checks a group's eras in order. Replies carry sequences, so no search for a
// linearization is needed: it applies the acknowledged writes in sequence order, as far as the
// replies received before a read was sent require, and compares the read with that state.
type replay struct {
	*groupChecker
	sectors  *sectorIndex
	eraIndex int
	// lineage holds the acknowledged writes that the current era must contain, by sequence.
	lineage []*operationRecord
	// state holds, for each slot, the last of lineage[:appliedCount] that covers it.
	state        []*operationRecord
	appliedCount int
	// undoLog covers only the writes above finalSequence, which some later failover removes.
	undoLog       []undoEntry
	finalSequence uint64
	// visibleSequence is the highest sequence that a completed operation has revealed.
	visibleSequence uint64
	// unknownOrder holds the unknown writes of the eras so far; observed, the latest observed one for each slot.
	unknownOrder []*unknownWrite
	observed     []*unknownWrite
	// zeroings holds the zeroings that may explain zeros, of the first scannedCount operations of the era and of earlier eras.
	zeroings     []*operationRecord
	scannedCount int
	// laterSequences[i] is the lowest sequence acknowledged for the era's operations[i:].
	laterSequences []uint64
	// acknowledgedSequence is the highest acknowledged sequence so far, of any volume of the group.
	acknowledgedSequence uint64
	// durableSequence is the highest sequence that a synchronous flush or FUA write, durableProof, covers.
	durableSequence uint64
	durableProof    *operationRecord
}

func newReplay(g *groupChecker) *replay {
	sectors := newSectorIndex(g.groupRecord)
	return &replay{groupChecker: g, sectors: sectors, state: make([]*operationRecord, sectors.slotCount)}
}

func (r *replay) checkEras() {
	for index, current := range r.eras {
		r.eraIndex = index
		if current.report != nil {
			r.checkFailover(current.report, r.eras[index-1])
			r.cutLineage(current.report.LastSurvivingSequence)
		}
		r.finalSequence = maxCounter
		for _, later := range r.eras[index+1:] {
			r.finalSequence = min(r.finalSequence, later.report.LastSurvivingSequence)
		}
		r.extendLineage(current)
		r.replayOperations(current)
		r.checkSnapshotReads(current)
		if current.report != nil {
			r.checkUnknownWriteCount(current.report.LastSurvivingSequence)
		}
	}
}

// extendLineage appends the era's acknowledged writes, and checks that their sequences increase.
func (r *replay) extendLineage(current *era) {
	var writes []*operationRecord
	r.laterSequences = make([]uint64, len(current.operations)+1)
	r.laterSequences[len(current.operations)] = maxCounter + 1
	for index, operation := range slices.Backward(current.operations) {
		r.laterSequences[index] = r.laterSequences[index+1]
		if operation.isAcknowledgedMutation() {
			writes = append(writes, operation)
			r.laterSequences[index] = min(r.laterSequences[index], operation.sequence)
		} else if unknown := r.unknownWrites[operation]; unknown != nil {
			unknown.minSequence = r.visibleSequence + 1
			r.unknownOrder = append(r.unknownOrder, unknown)
		}
	}
	slices.SortFunc(writes, func(a, b *operationRecord) int {
		return cmp.Or(cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.sequence, b.sequence))
	})
	for _, write := range writes {
		volume := write.connection.volume
		previous := write
		if len(r.lineage) > 0 {
			previous = r.lineage[len(r.lineage)-1]
		}
		switch {
		case write.sequence <= r.visibleSequence:
			r.result.addViolation(PromiseExactPrefix, volume, "%s does not follow lastSurvivingSequence=%d", write, r.visibleSequence)
		case previous == write || previous.sequence < write.sequence:
			r.lineage = append(r.lineage, write)
			continue
		case previous.epoch == write.epoch:
			r.result.addViolation(PromiseWriteOrder, volume, "%s has the sequence of %s", write, previous)
		default:
			r.result.addViolation(PromiseNoSilentLoss, volume, "%s replaces %s within one generation", write, previous)
		}
		write.isLost = true
	}
}

// replayOperations visits the era's sends and completions in order of time.
func (r *replay) replayOperations(current *era) {
	completions := slices.Clone(current.operations)
	slices.SortFunc(completions, func(a, b *operationRecord) int { return cmp.Compare(a.completeTime, b.completeTime) })
	pendingFindings := map[*operationRecord][]finding{}
	completeOperations := func(before time.Duration) {
		for ; len(completions) > 0 && completions[0].completeTime < before; completions = completions[1:] {
			operation := completions[0]
			if operation.isAcknowledgedMutation() && !operation.isLost {
				r.visibleSequence = max(r.visibleSequence, operation.sequence)
				r.acknowledgedSequence = max(r.acknowledgedSequence, operation.sequence)
			} else if findings := pendingFindings[operation]; findings != nil {
				r.applyFindings(findings)
				delete(pendingFindings, operation)
			}
		}
	}
	r.scannedCount = 0
	for _, operation := range current.operations {
		completeOperations(operation.sendTime)
		switch {
		case operation.kind == KindRead:
			r.applyWrites(r.visibleSequence)
			if findings := r.checkLiveRead(operation); findings != nil {
				pendingFindings[operation] = findings
			}
		case operation.kind == KindFlush:
			r.noteDurability(operation, r.acknowledgedSequence)
		case operation.outcome == OutcomeUnknown:
			unknown := r.unknownWrites[operation]
			unknown.minSequence = max(unknown.minSequence, r.visibleSequence+1)
		case !operation.isLost:
			r.result.countCase(PromiseWriteOrder)
			if operation.sequence <= r.visibleSequence {
				r.result.addViolation(PromiseWriteOrder, operation.connection.volume, "%s was sent after sequence=%d was visible", operation, r.visibleSequence)
			}
			if operation.isFUA {
				r.noteDurability(operation, operation.sequence)
			}
		}
	}
	completeOperations(infiniteTime)
	r.collectZeroings(infiniteTime)
}

// noteDurability records that operation promised the survival of every write up to sequence.
func (r *replay) noteDurability(operation *operationRecord, sequence uint64) {
	if !operation.connection.volume.isSynchronousDuring(operation) {
		return
	}
	if r.eraIndex+1 < len(r.eras) {
		r.result.countCase(PromiseSynchronousDurability)
	}
	if sequence > r.durableSequence {
		r.durableSequence, r.durableProof = sequence, operation
	}
}

// applyWrites advances state through sequence.
func (r *replay) applyWrites(sequence uint64) {
	for ; r.appliedCount < len(r.lineage) && r.lineage[r.appliedCount].sequence <= sequence; r.appliedCount++ {
		write := r.lineage[r.appliedCount]
		start, end := r.sectors.findSlots(write)
		for slot := start; slot < end; slot++ {
			if write.sequence > r.finalSequence {
				r.undoLog = append(r.undoLog, undoEntry{slot, r.state[slot]})
			}
			r.state[slot] = write
		}
	}
}

// countWrites returns the number of writes in the lineage with at most sequence.
func (r *replay) countWrites(sequence uint64) int {
	return sort.Search(len(r.lineage), func(index int) bool { return r.lineage[index].sequence > sequence })
}

// findUnusedSequence returns the lowest sequence at or above first that no write of the lineage has.
func (r *replay) findUnusedSequence(first uint64) uint64 {
	rest := r.lineage[r.countWrites(first-1):]
	return first + uint64(sort.Search(len(rest), func(index int) bool { return rest[index].sequence != first+uint64(index) }))
}

// cutLineage removes everything beyond fork, as a failover does.
func (r *replay) cutLineage(fork uint64) {
	for len(r.undoLog) > 0 {
		entry := r.undoLog[len(r.undoLog)-1]
		if r.state[entry.slot].sequence <= fork {
			break
		}
		r.state[entry.slot], r.undoLog = entry.previous, r.undoLog[:len(r.undoLog)-1]
	}
	survivorCount := r.countWrites(fork)
	for _, write := range r.lineage[survivorCount:] {
		write.isLost = true
	}
	r.lineage, r.appliedCount = r.lineage[:survivorCount], min(r.appliedCount, survivorCount)
	r.visibleSequence, r.durableSequence = fork, min(r.durableSequence, fork)
	r.acknowledgedSequence = min(r.acknowledgedSequence, fork)
	r.observed = nil
	for _, unknown := range r.unknownOrder {
		if unknown.maxSequence > fork {
			unknown.maxSequence, unknown.isObserved = fork, false
		} else if unknown.isObserved {
			r.markObserved(unknown)
		}
	}
}

// checkUnknownWriteCount checks that each readable unknown write up to fork can have a sequence of its own.
func (r *replay) checkUnknownWriteCount(fork uint64) {
	var survivors []*unknownWrite
	for _, unknown := range r.unknownOrder {
		if unknown.isObserved && unknown.maxSequence <= fork && unknown.minSequence <= fork {
			survivors = append(survivors, unknown)
		}
	}
	slices.SortStableFunc(survivors, func(a, b *unknownWrite) int { return cmp.Compare(b.minSequence, a.minSequence) })
	for index, unknown := range survivors {
		unusedCount := fork - unknown.minSequence + 1 - uint64(r.countWrites(fork)-r.countWrites(unknown.minSequence-1))
		if uint64(index) >= unusedCount {
			r.result.addViolation(PromiseExactPrefix, unknown.operation.connection.volume,
				"%d unanswered writes are readable, including %s, but only %d sequences from %d to lastSurvivingSequence=%d are unused",
				index+1, unknown.operation, unusedCount, unknown.minSequence, fork)
			return
		}
	}
}
