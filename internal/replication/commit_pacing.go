package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/store"
)

// A commit has a fixed cost: two durable writes, a batch for each mirror, and their thread wakeups.
// On a fast disk it ends before a second write arrives, so each write would pay that cost alone.
// While many groups write, commits therefore start at intervals. That would limit the rate of a client
// whose next write waits for this commit, so it applies neither to few writers nor to a group that is in
// nearly every commit. journal/cpu.md has the measurements.

const (
	// The interval is commitIntervalPerWriter for each group that wrote during the last tick.
	commitIntervalPerWriter = 10 * time.Microsecond
	// Below minPacedWriterCount, a timer costs more than the interval saves.
	minPacedWriterCount, maxPacedWriterCount = 20, 100
	// The fixed cost is a small part of a commit of maxPacedBytes, which therefore starts at once.
	maxPacedBytes = 256 << 10
	// A group's score rises by 1 in each commit that has it, and falls by missedCommitPenalty in each
	// other one. From minContinuousScore on, its writes start a commit at once.
	missedCommitPenalty, minContinuousScore, maxContinuousScore = 4, 8, 16
)

// commitPacer computes the minimum interval between the starts of two commits.
type commitPacer struct {
	// writers has up to maxPacedWriterCount of the groups that wrote during the tick tickCount.
	writers   map[store.GroupID]struct{}
	tickCount uint64
	// interval results from the previous tick.
	interval time.Duration
	// commitCount counts the commits with an owner's record, including the next one if hasWriter is set.
	commitCount uint64
	hasWriter   bool
	// hasContinuousWriter means that the next commit has a group with minContinuousScore.
	hasContinuousWriter bool
	timer               workTimer
}

// commitScore is the score of one group after the commit with commitNumber.
type commitScore struct{ value, commitNumber uint64 }

// addWriter adds a group to the next commit, once.
func (p *commitPacer) addWriter(id store.GroupID, score *commitScore, tickCount uint64) {
	p.countWriter(id, tickCount)
	if !p.hasWriter {
		p.hasWriter = true
		p.commitCount++
	}
	penalty := missedCommitPenalty * (p.commitCount - 1 - score.commitNumber)
	value := min(score.value-min(penalty, score.value)+1, maxContinuousScore)
	*score = commitScore{value, p.commitCount}
	p.hasContinuousWriter = p.hasContinuousWriter || value >= minContinuousScore
}

func (p *commitPacer) recordCommitStart() { p.hasWriter, p.hasContinuousWriter = false, false }

func (p *commitPacer) countWriter(id store.GroupID, tickCount uint64) {
	p.advanceToTick(tickCount)
	if p.writers == nil {
		p.writers = map[store.GroupID]struct{}{}
	}
	if len(p.writers) < maxPacedWriterCount {
		p.writers[id] = struct{}{}
	}
}

// getInterval returns the interval before a commit with pendingBytes of the owners' records.
func (p *commitPacer) getInterval(pendingBytes int, tickCount uint64) time.Duration {
	p.advanceToTick(tickCount)
	if pendingBytes >= maxPacedBytes || p.hasContinuousWriter {
		return 0
	}
	return p.interval
}

func (p *commitPacer) advanceToTick(tickCount uint64) {
	if tickCount == p.tickCount {
		return
	}
	p.interval = 0
	if tickCount == p.tickCount+1 && len(p.writers) >= minPacedWriterCount {
		p.interval = time.Duration(len(p.writers)) * commitIntervalPerWriter
	}
	p.tickCount = tickCount
	clear(p.writers)
}

// delayPacedCommit returns false if the commit is due, and otherwise schedules another attempt.
func (e *Engine) delayPacedCommit(now time.Duration) bool {
	c := &e.commit
	delay := c.lastStartTime + c.pacer.getInterval(c.pendingBytes, e.tickCount) - now
	if delay <= 0 {
		return false
	}
	e.scheduleWorkAfter(&c.pacer.timer, delay)
	return true
}

// workTimer keeps scheduleWorkAfter from starting a second timer for one purpose.
type workTimer struct{ isSet bool }

func (e *Engine) scheduleWorkAfter(timer *workTimer, delay time.Duration) {
	if timer.isSet {
		return
	}
	timer.isSet = true
	e.scheduler.PostAfter(delay, func() {
		timer.isSet = false
		e.scheduleWork()
	})
}
