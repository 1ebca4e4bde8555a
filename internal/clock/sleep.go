package clock

import (
	"context"
	"time"
)

// SleepFor returns true after duration of real time, or false as soon as ctx is done.
func SleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
