package simulation

import (
	"slices"
	"testing"
	"time"
)

// A node whose receipts are full can evict that of any write, however few have followed it.
func TestIdleConnectionGetsNoticeOfNewestSequence(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		var actual []uint64
		idle := c.connectSession().connection
		idle.export.WatchSequences(func(sequence uint64) { actual = append(actual, sequence) })
		for range 3 {
			other := c.connectSession().connection
			c.requireSuccess(c.awaitOperation(c.task, c.submitWrite(other, 0)))
			other.closeConnection()
			c.task.SleepFor(time.Second)
		}
		last := uint64(len(idle.epoch.log))
		if expected := []uint64{last - 2, last - 1, last}; !slices.Equal(actual[max(len(actual)-3, 0):], expected) {
			c.reportFailure("the notices are %v, expected %v at their end", actual, expected)
		}
	})
}
