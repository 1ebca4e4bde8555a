package transport

import (
	"testing"
	"time"
)

func TestLargeLateBacklogIsResentOnlyByASilentSession(t *testing.T) {
	for _, test := range []struct {
		lateChunkCount              int
		receiveAge, lateProgressAge time.Duration
		isResent                    bool
	}{
		{1, 0, 0, true},
		{2, 0, time.Hour, false},
		{2, time.Hour, 0, false},
		{2, time.Hour, time.Hour, true},
	} {
		// A time in the future keeps an age of 0 below silentDelay on a slow machine.
		now := time.Now().Add(time.Minute)
		s := newSession(NewTransport(Options{}), hello{isCrossRegion: true, maxStripeCount: 4}, "")
		s.startTime, s.lateProgressTime = now.Add(-test.receiveAge), now.Add(-test.lateProgressAge)
		late := &stripeWriter{session: s}
		for range test.lateChunkCount {
			chunk := &sentChunk{header: chunkHeader{payloadBytes: crossRegionChunkBytes}}
			late.transmissions = append(late.transmissions, transmission{chunk: chunk, isLate: true})
			s.lateChunks = append(s.lateChunks, chunk)
		}
		s.writers = []*stripeWriter{{session: s}, late}
		s.updateDuplicateCredit()
		if isResent := s.canResendChunk(); isResent != test.isResent {
			t.Errorf("isResent=%t, expected %+v", isResent, test)
		}
		s.SetPathCongested(true)
		s.updateDuplicateCredit()
		if isResent := s.canResendChunk(); isResent != (test.lateChunkCount == 1) {
			t.Errorf("isResent=%t on a congested path, expected it only for one chunk: %+v", isResent, test)
		}
	}
}
