package transport

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/pool"
)

// Messages are delivered in order, so one stripe that waits for a retransmission timeout delays the whole session.
// Between regions, a chunk that the peer's TCP is late to acknowledge is therefore sent again on another stripe.
// journal/stalled-stripes.md has the measurements.
const (
	acknowledgementPollInterval = 40 * time.Millisecond
	// A chunk is late after lateDelayFactor times the session's average, so a link that is slow as a whole gets no duplicates.
	lateDelayFactor             = 2
	minLateDelay                = 150 * time.Millisecond
	initialAcknowledgementDelay = 150 * time.Millisecond
	// The average must follow a link that slows as a whole within a few chunks, or duplicates take the capacity that is left.
	averagedChunkCount = 8
	// When a link suddenly slows, every stripe becomes late, and each duplicate stays in its socket until it is delivered.
	// So nothing is resent while the late stripes hold more than the session sends in duplicateTime,
	// unless neither they nor the peer have made progress for silentDelay.
	// The unacknowledged duplicates have the same limit.
	duplicateTime = 50 * time.Millisecond
	silentDelay   = time.Second
	// A stripe that joins a session which has received nothing for stalledDelay is used first.
	stalledDelay = 500 * time.Millisecond
)

// sentChunk is shared by all transmissions of a chunk.
type sentChunk struct {
	header         chunkHeader
	payload        [][]byte
	isAcknowledged bool
	// vector is a reference that keeps payload valid until the chunk is acknowledged.
	vector *pool.Vector
}

func (c *sentChunk) markAcknowledged() {
	if !c.isAcknowledged {
		c.vector.ReleaseVector()
		c.isAcknowledged, c.payload, c.vector = true, nil, nil
	}
}

// transmission is one copy of a chunk on one stripe.
type transmission struct {
	chunk     *sentChunk
	startTime time.Time
	// endBytes is the stripe's writtenBytes after this chunk's write, and 0 until that write has returned.
	endBytes            int64
	isLate, isDuplicate bool
	// socketBytes is what the socket held at the last poll at which this was its oldest transmission.
	socketBytes int
}

// resendState is guarded by Session.mutex, as are the fields of stripeWriter that this file uses.
type resendState struct {
	// lateChunks wait for a stripe that is not late, oldest message first.
	lateChunks []*sentChunk
	// acknowledgementDelay is a moving average, and minAcknowledgementDelay the lowest that it has been.
	acknowledgementDelay, minAcknowledgementDelay time.Duration
	// duplicateCreditBytes must be positive for a further duplicate. Each poll sets it.
	duplicateCreditBytes int
	isPolling            bool
	// lateProgressTime is when the peer last acknowledged any byte of a late stripe.
	lateProgressTime time.Time
	isPathCongested  bool
}

// getJoinIndex returns the index in writers of a stripe that joins. A session that has received nothing for stalledDelay
// may have lost all its connections, even the idle ones that are not late, so the new one then comes first.
func (s *Session) getJoinIndex() int {
	if s.getSilence() >= stalledDelay {
		return 0
	}
	return s.countTimelyStripes()
}

// canResend reports whether the session tracks its chunks until they are acknowledged.
func (h hello) canResend() bool { return h.isCrossRegion && h.maxStripeCount > 1 }

func (w *stripeWriter) isLate() bool { return len(w.transmissions) > 0 && w.transmissions[0].isLate }

// countTimelyStripes returns how many stripes are not late. They come first in writers.
func (s *Session) countTimelyStripes() int {
	if index := slices.IndexFunc(s.writers, (*stripeWriter).isLate); index >= 0 {
		return index
	}
	return len(s.writers)
}

func (s *Session) canResendChunk() bool { return len(s.lateChunks) > 0 && s.duplicateCreditBytes > 0 }

// getSilence returns for how long the session has received nothing.
func (s *Session) getSilence() time.Duration {
	return time.Since(s.startTime) - time.Duration(s.lastReceiveOffset.Load())
}

// IsCongested reports whether the session is late, but not stalled: the peer's TCP has acknowledged
// bytes of a late stripe within interval.
func (s *Session) IsCongested(interval time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.lateProgressTime) < interval
}

// SetPathCongested states whether the session shares its path with a congested session. Its silence
// then indicates a full queue, not a broken stripe, and duplicates would only take bandwidth.
func (s *Session) SetPathCongested(isCongested bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isPathCongested = isCongested
}

// countLateStripeBytes returns the bytes on late stripes of which the peer has acknowledged no copy.
func (s *Session) countLateStripeBytes() (byteCount int) {
	for _, w := range s.writers[s.countTimelyStripes():] {
		for _, next := range w.transmissions {
			if !next.chunk.isAcknowledged {
				byteCount += next.chunk.header.payloadBytes
			}
		}
	}
	return byteCount
}

// updateDuplicateCredit leaves a silent session one chunk if every duplicate is late itself, so that no stall is permanent.
func (s *Session) updateDuplicateCredit() {
	creditBytes, minCreditBytes := max(int(s.sendRate*duplicateTime.Seconds()), crossRegionChunkBytes), crossRegionChunkBytes
	isSilent := !s.isPathCongested && min(s.getSilence(), time.Since(s.lateProgressTime)) >= silentDelay
	if s.countLateStripeBytes() > creditBytes && !isSilent {
		s.duplicateCreditBytes = 0
		return
	}
	for _, w := range s.writers {
		for _, next := range w.transmissions {
			if next.isDuplicate {
				if creditBytes -= next.chunk.header.payloadBytes; !next.isLate {
					minCreditBytes = 0
				}
			}
		}
	}
	s.duplicateCreditBytes = max(creditBytes, minCreditBytes)
}

// popLateChunk returns the next chunk that w should send again, or nil.
func (w *stripeWriter) popLateChunk() *sentChunk {
	s := w.session
	if !s.canResendChunk() || w.isLate() {
		return nil
	}
	chunk := s.lateChunks[0]
	s.lateChunks = slices.Delete(s.lateChunks, 0, 1)
	s.duplicateCreditBytes -= chunk.header.payloadBytes
	s.transport.resentBytes.Add(uint64(chunk.header.payloadBytes))
	return chunk
}

func (w *stripeWriter) addTransmission(chunk *sentChunk, isDuplicate bool) {
	w.transmissions = append(w.transmissions, transmission{chunk: chunk, startTime: time.Now(), isDuplicate: isDuplicate})
	if s := w.session; !s.isPolling {
		s.isPolling = true
		time.AfterFunc(acknowledgementPollInterval, s.pollAcknowledgements)
	}
}

// finishTransmissions notes that the write of the last batch has returned.
func (w *stripeWriter) finishTransmissions() {
	w.writtenBytes += int64(w.batchBytes)
	w.batchBytes = 0
	for index := len(w.transmissions) - 1; index >= 0 && w.transmissions[index].endBytes == 0; index-- {
		w.transmissions[index].endBytes = w.writtenBytes
	}
}

// pollAcknowledgements releases the acknowledged chunks, and queues the late ones. It takes the mutex.
func (s *Session) pollAcknowledgements() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		return
	}
	now, lateDelay := time.Now(), max(lateDelayFactor*s.acknowledgementDelay, minLateDelay)
	var timely, late []*stripeWriter
	s.isPolling = false
	for _, w := range s.writers {
		w.releaseTransmissions(now, lateDelay)
		for index := range w.transmissions {
			if next := &w.transmissions[index]; !next.isLate && now.Sub(next.startTime) >= lateDelay {
				next.isLate, s.lateChunks = true, append(s.lateChunks, next.chunk)
			}
		}
		if s.isPolling = s.isPolling || len(w.transmissions) > 0; w.isLate() {
			late = append(late, w)
		} else {
			timely = append(timely, w)
		}
	}
	s.writers = slices.Concat(timely, late)
	s.minAcknowledgementDelay = min(s.minAcknowledgementDelay, s.acknowledgementDelay)
	s.updateDuplicateCredit()
	s.lateChunks = slices.DeleteFunc(s.lateChunks, func(chunk *sentChunk) bool { return chunk.isAcknowledged })
	slices.SortStableFunc(s.lateChunks, func(a, b *sentChunk) int { return cmp.Compare(a.header.messageNumber, b.header.messageNumber) })
	if len(timely) == 0 && len(s.writers) < s.getStripeLimit() {
		s.openStripes()
	}
	if s.hasChunks() {
		s.wakeWriter()
	}
	if s.isPolling {
		time.AfterFunc(acknowledgementPollInterval, s.pollAcknowledgements)
	}
}

// releaseTransmissions removes what the peer's TCP has acknowledged. The kernel also counts TLS framing and
// a write in progress, so a transmission can stay slightly too long, and never leaves too early.
func (w *stripeWriter) releaseTransmissions(now time.Time, lateDelay time.Duration) {
	if len(w.transmissions) == 0 {
		return
	}
	unacknowledgedBytes, err := network.CountUnacknowledgedBytes(w.connection)
	if err != nil {
		w.session.cancel(err)
		return
	}
	releasedCount := 0
	for _, next := range w.transmissions {
		if next.endBytes == 0 || next.endBytes > w.writtenBytes-int64(unacknowledgedBytes) {
			break
		}
		releasedCount++
		next.chunk.markAcknowledged()
		// One stall releases many chunks at once, so each counts for at most lateDelay.
		w.session.acknowledgementDelay += (min(now.Sub(next.startTime), lateDelay) - w.session.acknowledgementDelay) / averagedChunkCount
	}
	// A chunk can take seconds on a congested link, so a part of one counts as progress.
	oldest := &w.transmissions[0]
	if oldest.isLate && (releasedCount > 0 || unacknowledgedBytes < oldest.socketBytes) {
		w.session.lateProgressTime = now
	}
	oldest.socketBytes = unacknowledgedBytes
	w.transmissions = slices.Delete(w.transmissions, 0, releasedCount)
}
