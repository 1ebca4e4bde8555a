package history

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// noViolation is the result of a function that otherwise returns the violated promise.
const noViolation Promise = -1

// finding is what a read proves from its completion on: write has taken effect, with a sequence
// in [minSequence, maxSequence].
type finding struct {
	write                    *operationRecord
	minSequence, maxSequence uint64
}

// sectorView is what one sector must at least contain when it is read.
type sectorView struct {
	// write is the last acknowledged write that is certain to have taken effect, or nil.
	write *operationRecord
	// unknown is the last unanswered write that is certain to have taken effect, or nil.
	unknown *unknownWrite
}

// getLatestWrite returns the later of the view's writes and its lowest possible sequence, or nil and 0.
func (v sectorView) getLatestWrite() (*operationRecord, uint64) {
	if v.unknown != nil && (v.write == nil || v.unknown.minSequence > v.write.sequence) {
		return v.unknown.operation, v.unknown.minSequence
	}
	if v.write != nil {
		return v.write, v.write.sequence
	}
	return nil, 0
}

// readCheck checks one read against the state as of its send time.
type readCheck struct {
	*replay
	read     *operationRecord
	state    []*operationRecord
	observed []*unknownWrite
	// maxSequence is the highest sequence that can have taken effect when the read completed.
	maxSequence uint64
	findings    []finding
}

func (r *replay) checkLiveRead(read *operationRecord) []finding {
	r.result.countCase(PromiseNoStaleRead)
	if r.eraIndex > 0 {
		r.result.countCase(PromiseExactPrefix)
	}
	if len(r.lineage) > 0 && r.findSupersededTime(r.lineage[0].epoch) < read.completeTime {
		r.result.countCase(PromiseNoSilentLoss)
	}
	operations := r.eras[r.eraIndex].operations
	laterIndex := sort.Search(len(operations), func(index int) bool { return operations[index].sendTime > read.completeTime })
	check := readCheck{replay: r, read: read, state: r.state, observed: r.observed, maxSequence: r.laterSequences[laterIndex] - 1}
	check.checkSectors()
	return check.findings
}

// checkSnapshotReads replays the lineage from its start, and checks each read at its snapshot's sequence.
func (r *replay) checkSnapshotReads(current *era) {
	if len(current.snapshotReads) == 0 {
		return
	}
	slices.SortStableFunc(current.snapshotReads, func(a, b *operationRecord) int {
		return cmp.Compare(a.connection.snapshot.Sequence, b.connection.snapshot.Sequence)
	})
	past := replay{sectors: r.sectors, lineage: r.lineage, state: make([]*operationRecord, r.sectors.slotCount), finalSequence: maxCounter}
	for _, read := range current.snapshotReads {
		r.result.countCase(PromiseSnapshot)
		past.applyWrites(read.connection.snapshot.Sequence)
		check := readCheck{replay: r, read: read, state: past.state, maxSequence: read.connection.snapshot.Sequence}
		check.checkSectors()
	}
}

// checkSectors stops at the read's first violation.
func (c *readCheck) checkSectors() {
	c.result.countCase(PromiseDataIntegrity)
	slot, endSlot := c.sectors.findSlots(c.read)
	offset := c.read.offset
	for runs := c.runs[c.read.firstRunIndex:]; slot < endSlot; runs = runs[1:] {
		for range runs[0].SectorCount {
			view := sectorView{write: c.state[slot]}
			if c.observed != nil {
				view.unknown = c.observed[slot]
			}
			if !c.checkSector(offset, runs[0].Content, view) {
				return
			}
			slot, offset = slot+1, offset+SectorBytes
		}
	}
}

func (c *readCheck) checkSector(offset uint64, content Content, view sectorView) bool {
	volume := c.read.connection.volume
	latest, _ := view.getLatestWrite()
	var promise Promise
	switch {
	case content == ContentCorrupt || (content == ContentEarlierRun && !volume.IsReused):
		promise = PromiseDataIntegrity
	case content < FirstWriteID && latest == nil,
		content == ContentZero && (latest.kind == KindZero || c.hasPossibleZeroing(offset, view)),
		content >= FirstWriteID && latest != nil && latest == view.write && latest.kind == KindWrite && latest.writeID == content:
		return true
	case content < FirstWriteID:
		promise = c.classifyMissingWrite(latest)
	default:
		if promise = c.explainContent(offset, content, view); promise == noViolation {
			return true
		}
	}
	expected := "the initial contents"
	if latest != nil {
		expected = latest.String()
	}
	if c.read.connection.snapshot != nil && promise != PromiseDataIntegrity && promise != PromiseRefusedWrites {
		promise = PromiseSnapshot
	}
	c.result.addViolation(promise, volume, "%s in generation=%d returned %s at offset=%d, expected %s or a concurrent write",
		c.read, c.read.connection.Generation, content, offset, expected)
	return false
}

// explainContent returns noViolation if some attempt of writeID can be the sector's content,
// and otherwise the violated promise.
func (c *readCheck) explainContent(offset uint64, writeID Content, view sectorView) Promise {
	promise, explanationCount := PromiseDataIntegrity, 0
	var explanation finding
	for _, attempt := range c.attempts[writeKey{c.read.connection.volume, writeID}] {
		if !attempt.coversOffset(offset) {
			continue
		}
		if candidate, violated := c.explainAttempt(attempt, view); violated == noViolation {
			explanation = candidate
			explanationCount++
		} else if violated != PromiseDataIntegrity {
			promise = violated
		}
	}
	if explanationCount == 0 {
		return promise
	}
	if explanationCount == 1 && (len(c.findings) == 0 || c.findings[len(c.findings)-1] != explanation) {
		c.findings = append(c.findings, explanation)
	}
	return noViolation
}

// explainAttempt returns noViolation if attempt can be the last write of the sector, and otherwise the violated promise.
func (c *readCheck) explainAttempt(attempt *operationRecord, view sectorView) (finding, Promise) {
	latest, latestSequence := view.getLatestWrite()
	switch {
	case attempt.sendTime > c.read.completeTime:
		return finding{}, PromiseDataIntegrity
	case attempt.outcome == OutcomeRefused:
		return finding{}, PromiseRefusedWrites
	case attempt.isLost || attempt.connection.eraIndex > c.eraIndex:
		return finding{}, PromiseExactPrefix
	case attempt.outcome == OutcomeAcknowledged && attempt.sequence < latestSequence:
		return finding{}, c.classifyMissingWrite(latest)
	case attempt.outcome == OutcomeAcknowledged && attempt.sequence > c.maxSequence:
		return finding{}, PromiseWriteOrder
	case attempt.outcome == OutcomeAcknowledged:
		return finding{attempt, attempt.sequence, attempt.sequence}, noViolation
	}
	unknown := c.unknownWrites[attempt]
	if unknown.listingEraIndex > 0 && unknown.listingEraIndex <= c.eraIndex {
		return finding{}, PromiseLossReport
	}
	minSequence := max(unknown.minSequence, 1)
	if latest != attempt {
		minSequence = max(minSequence, latestSequence+1)
	}
	explanation := finding{attempt, c.findUnusedSequence(minSequence), min(unknown.maxSequence, c.maxSequence)}
	switch {
	case explanation.minSequence <= explanation.maxSequence:
		return explanation, noViolation
	case attempt.connection.eraIndex < c.eraIndex:
		return finding{}, PromiseExactPrefix
	default:
		return finding{}, PromiseNoStaleRead
	}
}

// classifyMissingWrite returns the promise that a read breaks by not reflecting write.
func (c *readCheck) classifyMissingWrite(write *operationRecord) Promise {
	switch {
	case write.connection.eraIndex < c.eraIndex:
		return PromiseExactPrefix
	case write.outcome == OutcomeAcknowledged && c.findSupersededTime(write.epoch) < c.read.completeTime:
		return PromiseNoSilentLoss
	default:
		return PromiseNoStaleRead
	}
}

// hasPossibleZeroing reports whether a concurrent or unanswered zeroing can explain zeros at offset.
func (c *readCheck) hasPossibleZeroing(offset uint64, view sectorView) bool {
	if c.read.connection.snapshot == nil {
		c.collectZeroings(c.read.completeTime)
	}
	return slices.ContainsFunc(c.zeroings, func(zeroing *operationRecord) bool {
		if zeroing.connection.volume != c.read.connection.volume || !zeroing.coversOffset(offset) {
			return false
		}
		_, violated := c.explainAttempt(zeroing, view)
		return violated == noViolation
	})
}

// collectZeroings adds the era's zeroings that were sent until endTime, and drops those that state reflects.
func (r *replay) collectZeroings(endTime time.Duration) {
	operations := r.eras[r.eraIndex].operations
	for ; r.scannedCount < len(operations) && operations[r.scannedCount].sendTime <= endTime; r.scannedCount++ {
		if operation := operations[r.scannedCount]; operation.kind == KindZero {
			r.zeroings = append(r.zeroings, operation)
		}
	}
	r.zeroings = slices.DeleteFunc(r.zeroings, func(zeroing *operationRecord) bool {
		return zeroing.outcome == OutcomeAcknowledged && zeroing.sequence <= r.visibleSequence
	})
}

func (r *replay) applyFindings(findings []finding) {
	for _, proved := range findings {
		unknown := r.unknownWrites[proved.write]
		if unknown == nil {
			r.visibleSequence = max(r.visibleSequence, proved.minSequence)
			continue
		}
		isNew := !unknown.isObserved || proved.minSequence > unknown.minSequence
		unknown.minSequence, unknown.maxSequence = max(unknown.minSequence, proved.minSequence), min(unknown.maxSequence, proved.maxSequence)
		if isNew {
			r.markObserved(unknown)
		}
	}
}

// markObserved requires every sector of the write to reflect it from now on, since writes are atomic.
func (r *replay) markObserved(unknown *unknownWrite) {
	unknown.isObserved = true
	if r.observed == nil {
		r.observed = make([]*unknownWrite, r.sectors.slotCount)
	}
	start, end := r.sectors.findSlots(unknown.operation)
	for slot := start; slot < end; slot++ {
		if r.observed[slot] == nil || r.observed[slot].minSequence <= unknown.minSequence {
			r.observed[slot] = unknown
		}
	}
}
