package simulation

import (
	"slices"
	"time"
)

// process implements eventloop.Loop in virtual time, with a clock of its own.
type process struct {
	simulation *simulation
	name       string

	queue      []func()
	queueIndex int
	// urgentEndIndex follows the last callback of PostUrgent.
	urgentEndIndex int
	isRunnable     bool
	// A process runs nothing while pauseCount is above 0, and never again once it is dead.
	pauseCount int
	isDead     bool
	// afterCallback, if it is not nil, inspects the process after each callback.
	afterCallback func()

	// The clock read clockOrigin at the true time clockStart, and has run at clockRate since.
	clockOrigin, clockStart time.Duration
	clockRate               float64
	wallOffset              time.Duration

	// Blocking work does not start while diskStallCount is above 0.
	diskStallCount int
	isInDiskWork   bool
	slowness
}

// newProcess returns a process whose clock has a random origin and a rate within 10% of true.
func (s *simulation) newProcess(name string) *process {
	return &process{
		simulation: s, name: name, clockOrigin: s.chooseDuration(time.Second, 1000*time.Hour), clockStart: s.now,
		clockRate: chooseItem(s, 1, 1, 0.9, 1.1), wallOffset: s.chooseDuration(-time.Minute, time.Minute),
	}
}

func (p *process) GetMonotonicTime() time.Duration {
	return p.clockOrigin + time.Duration(float64(p.simulation.now-p.clockStart)*p.clockRate)
}

func (p *process) GetWallTime() time.Time {
	return time.Unix(1_800_000_000, int64(p.simulation.now+p.wallOffset))
}

func (p *process) setClockRate(rate float64) {
	p.clockOrigin, p.clockStart, p.clockRate = p.GetMonotonicTime(), p.simulation.now, rate
}

func (p *process) PostCallback(callback func()) {
	if !p.isDead {
		p.queue = append(p.queue, callback)
		p.markRunnable()
	}
}

// PostUrgent lets callback overtake the queued callbacks beyond one step of eventloop.Runner.
func (p *process) PostUrgent(callback func()) {
	const maxStepCallbackCount = 32
	if !p.isDead {
		index := min(len(p.queue), max(p.queueIndex+maxStepCallbackCount, p.urgentEndIndex))
		p.queue, p.urgentEndIndex = slices.Insert(p.queue, index, callback), index+1
		p.markRunnable()
	}
}

// PostAfter counts true time, as the timers of a real process do when its clock is emulated.
func (p *process) PostAfter(delay time.Duration, callback func()) {
	if !p.isDead {
		p.simulation.events.pushEvent(event{time: p.simulation.now + max(delay, 0), process: p, callback: callback})
	}
}

// RunBlocking runs work at a random later time, and done at a random time after that.
func (p *process) RunBlocking(work, done func()) {
	if p.isDead {
		return
	}
	s := p.simulation
	var runWork func()
	runWork = func() {
		if p.diskStallCount > 0 {
			p.PostAfter(50*time.Millisecond, runWork)
			return
		}
		p.isInDiskWork = true
		work()
		p.isInDiskWork = false
		p.PostAfter(p.workDelay+s.chooseDuration(0, s.maxDiskLatency/2), done)
		p.workDelay = 0
	}
	p.PostAfter(p.reserveDisk(s.now)+s.chooseDuration(10*time.Microsecond, s.maxDiskLatency/2), runWork)
}

func (p *process) markRunnable() {
	if !p.isRunnable && p.pauseCount == 0 {
		p.isRunnable = true
		p.simulation.runnable = append(p.simulation.runnable, p)
	}
}

func (p *process) resumeProcess() {
	p.pauseCount--
	p.markRunnable()
}

// runProcesses runs every queued callback. A preemption lets later events queue behind the callbacks that remain.
func (s *simulation) runProcesses() {
	for index := 0; index < len(s.runnable); index++ {
		p := s.runnable[index]
		for p.queueIndex < len(p.queue) && p.pauseCount == 0 && !p.isDead && !s.isDone {
			if p.queueIndex > maxEventCount {
				s.reportFailure("process %s posts callbacks without end", p.name)
			}
			if p.afterCallback != nil && s.hasChance(s.preemptionPercent) {
				p.pauseCount++
				s.scheduleEvent(s.chooseDuration(0, 5*time.Millisecond), p.resumeProcess)
				break
			}
			p.queueIndex++
			p.queue[p.queueIndex-1]()
			if p.afterCallback != nil && !p.isDead {
				p.afterCallback()
			}
		}
		if p.isRunnable = false; p.queueIndex == len(p.queue) {
			p.queue, p.queueIndex, p.urgentEndIndex = p.queue[:0], 0, 0
		}
	}
	s.runnable = s.runnable[:0]
}
