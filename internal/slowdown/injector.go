package slowdown

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/config"
)

// recheckInterval is how often a blocked operation reads the setting again.
const recheckInterval = 10 * time.Millisecond

// Injector applies a node's Setting inside its process. It is safe for concurrent use.
type Injector struct {
	setting atomic.Pointer[Setting]
	// Inbound delays the events of peer sessions, and Outbound the messages to peers.
	Inbound, Outbound DelayQueue

	diskMutex sync.Mutex
	// diskIdleTime is when the operations so far have finished at DiskIOPS.
	diskIdleTime time.Time
}

// StartInjector returns an injector that follows the entry of nodeName until ctx is done.
// Outside a local cluster it has no effect.
func StartInjector(ctx context.Context, cluster *config.Cluster, nodeName string) *Injector {
	i := &Injector{}
	i.Inbound.injector, i.Inbound.addsDelay = i, true
	i.Outbound.injector = i
	i.applySetting(Setting{})
	if path := GetPath(cluster); path != "" {
		go FollowFile(ctx, path, func(settings Settings) { i.applySetting(settings[nodeName]) })
	}
	return i
}

func (i *Injector) applySetting(setting Setting) { i.setting.Store(&setting) }

// IsThrottling implements vfs.Throttle.
func (i *Injector) IsThrottling() bool {
	setting := i.setting.Load()
	return setting.DiskFactor > 1 || setting.DiskIOPS > 0 || setting.IsDiskHung
}

// DelayCompletion implements vfs.Throttle.
func (i *Injector) DelayCompletion(operationCount int, elapsed time.Duration) {
	setting := i.setting.Load()
	if setting.DiskFactor > 1 {
		// A Go timer can be a millisecond late, which is longer than most operations.
		remaining := unix.NsecToTimespec(int64(elapsed) * int64(setting.DiskFactor-1))
		for isInterrupted := true; isInterrupted; {
			isInterrupted = errors.Is(unix.Nanosleep(&remaining, &remaining), unix.EINTR)
		}
	}
	var endTime time.Time
	if setting.DiskIOPS > 0 {
		seconds := float64(operationCount) / float64(setting.DiskIOPS)
		endTime = i.reserveDiskTime(time.Duration(seconds * float64(time.Second)))
	}
	for time.Now().Before(endTime) && i.setting.Load().DiskIOPS > 0 {
		time.Sleep(min(time.Until(endTime), pollInterval))
	}
	for i.setting.Load().IsDiskHung {
		time.Sleep(recheckInterval)
	}
}

// reserveDiskTime queues behind the earlier operations, and returns the end of duration.
func (i *Injector) reserveDiskTime(duration time.Duration) time.Time {
	i.diskMutex.Lock()
	defer i.diskMutex.Unlock()
	i.diskIdleTime = time.Now().Add(max(0, time.Until(i.diskIdleTime)) + duration)
	return i.diskIdleTime
}

// WaitUntilConnected blocks while the node is isolated. It returns an error if ctx ends meanwhile.
func (i *Injector) WaitUntilConnected(ctx context.Context) error {
	for i.setting.Load().IsIsolated {
		if !clock.SleepFor(ctx, recheckInterval) {
			return context.Cause(ctx)
		}
	}
	return nil
}
