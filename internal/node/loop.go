package node

import (
	"sync"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/reactor"
)

// reactorLoop runs the engine and its timers on the reactor. It counts blocking work, so that
// the store is closed only after its last call.
type reactorLoop struct {
	*eventloop.Runner
	timers       *reactor.Timers
	blockingWork sync.WaitGroup
}

func newReactorLoop(clock eventloop.Clock) (*reactorLoop, error) {
	handler, err := reactor.NewHandler()
	if err != nil {
		return nil, err
	}
	timers, err := reactor.GetTimers()
	if err != nil {
		return nil, err
	}
	return &reactorLoop{Runner: eventloop.NewRunnerOn(clock, handler), timers: timers}, nil
}

func (l *reactorLoop) RunBlocking(work, done func()) {
	l.blockingWork.Go(func() {
		work()
		l.PostUrgent(done)
	})
}

func (l *reactorLoop) PostAfter(delay time.Duration, callback func()) {
	l.timers.StartTimer(delay, func() { l.PostCallback(callback) })
}
