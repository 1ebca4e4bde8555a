package clock

import (
	"context"
	"time"
)

// runningStepCount bounds the share of a timeout that one pause of the process can take.
const runningStepCount = 10

// WithRunningTimeout is context.WithTimeout for a wait that blames a peer. A pause of this process
// counts as at most a tenth of timeout. The context has no deadline, and the cause of its expiry is
// context.DeadlineExceeded.
func WithRunningTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		for range runningStepCount {
			if !SleepFor(ctx, timeout/runningStepCount) {
				return
			}
		}
		cancel(context.DeadlineExceeded)
	}()
	return ctx, func() { cancel(nil) }
}
