package clock

import (
	"context"
	"time"
)

var tickOrigin = time.Now()

// GetTickDelay returns the time until the process's age is the next multiple of interval. Periodic
// work that waits for that shares one wakeup of the process, which costs more than most such work.
func GetTickDelay(interval time.Duration) time.Duration {
	return interval - time.Since(tickOrigin)%interval
}

// WaitForTick sleeps for GetTickDelay(interval). It returns false if ctx is done first.
func WaitForTick(ctx context.Context, interval time.Duration) bool {
	return SleepFor(ctx, GetTickDelay(interval))
}
