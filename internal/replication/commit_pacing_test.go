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
			pacer.countWriter(store.GroupID(1+index%test.writerCount), 7)
		}
		if actual := pacer.getInterval(test.pendingBytes, 7+test.elapsedTickCount); actual != test.expected {
			t.Errorf("%s: interval=%s, expected %s", name, actual, test.expected)
		}
	}
}

func TestOnlyGroupInNearlyEveryCommitStartsOneAtOnce(t *testing.T) {
	for missPeriod, expectsDelay := range map[int]bool{2: true, 4: true, 20: false, 1000: false} {
		pacer := commitPacer{interval: time.Millisecond}
		var score commitScore
		for commitNumber := range 100 {
			pacer.addWriter(store.GroupID(2+commitNumber), &commitScore{}, 0)
			if commitNumber%missPeriod != 0 {
				pacer.addWriter(1, &score, 0)
			}
			pacer.recordCommitStart()
		}
		pacer.addWriter(2, &commitScore{}, 0)
		if pacer.getInterval(0, 0) == 0 {
			t.Errorf("missPeriod=%d: another group's commit has no interval", missPeriod)
		}
		pacer.addWriter(1, &score, 0)
		if isDelayed := pacer.getInterval(0, 0) > 0; isDelayed != expectsDelay {
			t.Errorf("missPeriod=%d: isDelayed=%t, expected %t", missPeriod, isDelayed, expectsDelay)
		}
	}
}
