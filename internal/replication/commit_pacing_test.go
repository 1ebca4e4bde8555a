package replication

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/store"
)

func TestCommitIntervalFollowsWriterCountOfLastTick(t *testing.T) {
	for name, test := range map[string]struct {
		writerCount, pendingBytes int
		elapsedTickCount          uint64
		expected                  time.Duration
	}{
		"one writer":      {writerCount: 1, elapsedTickCount: 1},
		"few writers":     {writerCount: minPacedWriterCount - 1, elapsedTickCount: 1},
		"50 writers":      {writerCount: 50, elapsedTickCount: 1, expected: 500 * time.Microsecond},
		"1,000 writers":   {writerCount: 1000, elapsedTickCount: 1, expected: time.Millisecond},
		"large commit":    {writerCount: 1000, elapsedTickCount: 1, pendingBytes: maxPacedBytes},
		"after idle tick": {writerCount: 1000, elapsedTickCount: 2},
	} {
		var pacer commitPacer
		for index := range 1000 {
			pacer.recordWriter(store.GroupID(1+index%test.writerCount), 7)
		}
		if actual := pacer.getInterval(test.pendingBytes, 7+test.elapsedTickCount); actual != test.expected {
			t.Errorf("%s: interval=%s, expected %s", name, actual, test.expected)
		}
	}
}
