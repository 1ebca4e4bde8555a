package podrecovery

import (
	"sync"
	"time"
)

const (
	// retryInterval follows the first failure, and doubles up to repeatInterval. That also follows a
	// success, which the informers normally show much sooner, so that no later pass plans the action.
	retryInterval  = 2 * time.Second
	repeatInterval = 30 * time.Second
)

// schedule decides which planned actions run now. The zero value is ready for use.
type schedule struct {
	mutex   sync.Mutex
	entries map[string]*scheduleEntry
}

type scheduleEntry struct {
	firstPlanTime, nextRunTime time.Time
	retryDelay                 time.Duration
	isRunning                  bool
}

// startDueActions forgets each earlier action that planned lacks. The caller must call finishAction
// for each result.
func (s *schedule) startDueActions(planned []action, now time.Time) (due []action) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entries := make(map[string]*scheduleEntry, len(planned))
	for _, next := range planned {
		key := next.getKey()
		entry := s.entries[key]
		if entry == nil {
			entry = &scheduleEntry{firstPlanTime: now}
		}
		entries[key] = entry
		if !entry.isRunning && now.Sub(entry.firstPlanTime) >= next.delay && !now.Before(entry.nextRunTime) {
			entry.isRunning, due = true, append(due, next)
		}
	}
	s.entries = entries
	return due
}

func (s *schedule) finishAction(finished action, hasFailed bool, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry := s.entries[finished.getKey()]; entry != nil {
		entry.isRunning, entry.nextRunTime = false, now.Add(repeatInterval)
		if hasFailed {
			entry.retryDelay = min(max(2*entry.retryDelay, retryInterval), repeatInterval)
			entry.nextRunTime = now.Add(entry.retryDelay)
		}
	}
}
