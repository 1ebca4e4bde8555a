package quorum

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/epochvol/epochvol/internal/clock"
)

const (
	confirmationInterval = 200 * time.Millisecond
	// confirmationValidity bounds how old the state of a leader that is cut off or paused can be when it answers.
	confirmationValidity = 2 * time.Second
	// etcd announces a new leader. Its start, its stop and a loss of the leader need a poll.
	leaderPollInterval = heartbeatInterval
)

// Leadership is one uninterrupted period in which the member is the Raft leader.
type Leadership struct {
	done chan struct{}
	// confirmedTime is the start of the last read for which a majority confirmed this leader.
	confirmedTime atomic.Pointer[time.Time]
}

// WaitForLeadership returns once a majority has confirmed this member as its leader, or nil when
// ctx is done. The Leadership ends when the member loses it or ctx is done.
func (m *Member) WaitForLeadership(ctx context.Context) *Leadership {
	leadership := &Leadership{done: make(chan struct{})}
	for m.server.Load().waitForLeaderChange(ctx) {
		if server := m.server.Load(); server != nil && server.isLeader() && leadership.confirmWithMajority(ctx, server) {
			go leadership.monitorServer(ctx, server)
			return leadership
		}
	}
	return nil
}

// ResignLeadership offers the leadership to the healthy voters, if this member has it.
func (m *Member) ResignLeadership() {
	if server := m.server.Load(); server != nil {
		transferLeadership(server, m.getHealthyVoters(server))
	}
}

// waitForLeaderChange waits for at most leaderPollInterval, and returns false if ctx is done. s may be nil.
func (s *runningServer) waitForLeaderChange(ctx context.Context) bool {
	var changed <-chan struct{}
	if s != nil {
		changed = s.LeaderChangedNotify()
	}
	select {
	case <-ctx.Done():
	case <-changed:
	case <-time.After(clock.GetTickDelay(leaderPollInterval)):
	}
	return ctx.Err() == nil
}

// Done is closed when the leadership has ended.
func (l *Leadership) Done() <-chan struct{} { return l.done }

// IsConfirmed reports whether a majority has confirmed the leadership within confirmationValidity.
func (l *Leadership) IsConfirmed() bool {
	return !isClosed(l.done) && time.Since(*l.confirmedTime.Load()) < confirmationValidity
}

func (l *Leadership) monitorServer(ctx context.Context, server *runningServer) {
	defer close(l.done)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for clock.WaitForTick(ctx, confirmationInterval) {
			l.confirmWithMajority(ctx, server)
		}
	}()
	for server.isLeader() {
		if !server.waitForLeaderChange(ctx) {
			return
		}
	}
}

func (l *Leadership) confirmWithMajority(ctx context.Context, server *runningServer) bool {
	ctx, cancel := context.WithTimeout(ctx, confirmationValidity)
	defer cancel()
	startTime := time.Now()
	if server.LinearizableReadNotify(ctx) != nil || !server.isLeader() {
		return false
	}
	l.confirmedTime.Store(&startTime)
	return true
}
