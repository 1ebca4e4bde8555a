package simulation

import (
	"io/fs"
	"time"

	"golang.org/x/time/rate"
)

// slowness holds the faults that make a process slow. They end with the process.
type slowness struct {
	// probeDelay is added to each probe of the disk, through workDelay of the work that is running.
	probeDelay, workDelay time.Duration

	// diskDelay is added to all blocking work, and sendDelay to each message to a peer.
	diskDelay, sendDelay time.Duration
	stalledTime          time.Duration
	areFilesMissing      bool
	// diskLimiter, if it is not nil, limits the rate of blocking work, as a provider limits a disk's.
	diskLimiter        *rate.Limiter
	diskOperationCount uint64
	onProbeBlockRead   func()
	// diskBytesPerSecond, unless it is 0, adds the time of each write to workDelay.
	diskBytesPerSecond int
}

// reserveDisk returns the extra delay of blocking work that is submitted at now.
func (s *slowness) reserveDisk(now time.Duration) time.Duration {
	s.diskOperationCount++
	if s.diskLimiter == nil {
		return s.diskDelay
	}
	submitTime := time.Unix(0, int64(now))
	return s.diskDelay + s.diskLimiter.ReserveN(submitTime, 1).DelayFrom(submitTime)
}

// CheckFiles implements replication.Machine.
func (s *slowness) CheckFiles() error {
	if s.areFilesMissing {
		return fs.ErrNotExist
	}
	return nil
}

// ProbeDisk implements replication.Machine. RunBlocking gives it the disk's latency.
func (s *slowness) ProbeDisk() { s.workDelay = s.probeDelay }

// ReadProbeBlock implements replication.Machine. RunBlocking gives it the disk's latency.
func (s *slowness) ReadProbeBlock() {
	if s.onProbeBlockRead != nil {
		s.onProbeBlockRead()
	}
}

// GetDiskReadCount implements replication.Machine. All blocking work counts.
func (s *slowness) GetDiskReadCount() uint64 { return s.diskOperationCount }

// GetStalledTime implements replication.Machine.
func (s *slowness) GetStalledTime() time.Duration { return s.stalledTime }

func (s *simulation) addDelayFor(total *time.Duration, delay, duration time.Duration) {
	*total += delay
	s.scheduleFaultEnd(duration, func() { *total -= delay })
}

// limitCPU lets p run for runTime in each period.
func (s *simulation) limitCPU(p *process, runTime, period, duration time.Duration) {
	isActive := true
	s.scheduleFaultEnd(duration, func() { isActive = false })
	var beginPeriod func()
	beginPeriod = func() {
		if isActive && !p.isDead {
			p.stalledTime += period - runTime
			s.pauseProcess(p, period-runTime)
			s.scheduleEvent(period, beginPeriod)
		}
	}
	beginPeriod()
}

// slowDownNode is a random fault. It mostly lasts long enough to be detected.
func (s *simulation) slowDownNode(n *node, duration time.Duration) {
	duration += chooseItem(s, 0, 7*time.Second, 7*time.Second)
	s.markRegionImpaired(n.region, duration+time.Second)
	s.changeInstance(n, func(i *instance) {
		delay := s.chooseDuration(50*time.Millisecond, 400*time.Millisecond)
		switch s.random.IntN(3) {
		case 0:
			s.addDelayFor(&i.diskDelay, delay, duration)
		case 1:
			s.addDelayFor(&i.sendDelay, delay, duration)
		default:
			s.limitCPU(i.process, 10*time.Millisecond, 100*time.Millisecond, duration)
		}
	})
}

func (s *slowness) ConfirmFiles() bool { return s.CheckFiles() == nil }
