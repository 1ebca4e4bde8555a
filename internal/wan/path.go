package wan

import (
	"container/heap"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/config"
)

const (
	// burstDuration is the unused link time that a path may make up for, which hides late wake-ups.
	burstDuration = 5 * time.Millisecond
	// timerResolution is the granularity of the epoll_wait timeout, plus the time to wake a thread.
	timerResolution = 1200 * time.Microsecond
)

// path is one direction of a link. It shares the bandwidth by fair queueing: each waiting
// chunk is tagged with the byte count of its stream in virtual time, and the lowest tag is
// sent first. A stream that uses less than its share therefore overtakes the bulk streams.
type path struct {
	deliveredBytes atomic.Uint64
	state          atomic.Pointer[pathState]

	mutex sync.Mutex
	// queue holds at most one entry for each stream.
	queue flowQueue
	// virtualTime is the highest start tag of any chunk sent.
	virtualTime uint64
	// idleTime is when the last chunk has been serialized onto the link.
	idleTime time.Time
	timer    *time.Timer
}

// pathState is immutable.
type pathState struct {
	Link
	// replaced is closed when a newer state exists.
	replaced chan struct{}
}

// flow is the scheduling state of one stream, guarded by the path's mutex.
type flow struct {
	startTag, finishTag uint64
	// granted has capacity 1.
	granted chan struct{}
}

func newPath() *path {
	p := &path{}
	p.state.Store(&pathState{replaced: make(chan struct{})})
	p.timer = time.AfterFunc(time.Hour, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.grantFlows()
	})
	p.timer.Stop()
	return p
}

func (p *path) getLink() *Link { return &p.state.Load().Link }

func (p *path) setLink(link Link) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := p.state.Swap(&pathState{Link: link, replaced: make(chan struct{})})
	close(previous.replaced)
	if link.Bandwidth != previous.Bandwidth {
		p.idleTime = time.Now()
	}
	p.grantFlows()
}

// getChunkLimit returns the bytes that the link carries in a millisecond, within bounds.
func (p *path) getChunkLimit() int {
	bandwidth := p.getLink().Bandwidth
	if bandwidth == 0 {
		return slabBytes
	}
	return int(min(max(bandwidth/1000, config.ByteSize(packetBytes)), slabBytes))
}

// waitForBandwidth returns when the path sends byteCount bytes of the flow.
// After an error the flow must not be used again.
func (p *path) waitForBandwidth(ctx context.Context, f *flow, byteCount int) error {
	if link := p.getLink(); link.Bandwidth == 0 && !link.IsPartitioned {
		return ctx.Err()
	}
	p.mutex.Lock()
	f.startTag = max(f.finishTag, p.virtualTime)
	f.finishTag = f.startTag + uint64(byteCount)
	heap.Push(&p.queue, f)
	p.grantFlows()
	p.mutex.Unlock()

	select {
	case <-f.granted:
		return nil
	case <-ctx.Done():
		p.removeFlow(f)
		return ctx.Err()
	}
}

func (p *path) removeFlow(f *flow) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, queued := range p.queue {
		if queued == f {
			heap.Remove(&p.queue, index)
			return
		}
	}
}

// grantFlows requires the mutex.
func (p *path) grantFlows() {
	link, now := p.getLink(), time.Now()
	if earliest := now.Add(-burstDuration); p.idleTime.Before(earliest) {
		p.idleTime = earliest
	}
	for len(p.queue) > 0 && !link.IsPartitioned {
		if p.idleTime.After(now) {
			p.timer.Reset(p.idleTime.Sub(now))
			return
		}
		f := heap.Pop(&p.queue).(*flow)
		p.virtualTime = max(p.virtualTime, f.startTag)
		if link.Bandwidth > 0 {
			p.idleTime = p.idleTime.Add(time.Duration(f.finishTag-f.startTag) * time.Second / time.Duration(link.Bandwidth))
		}
		f.granted <- struct{}{}
	}
}

// waitForArrival returns at arrivalTime, unless the link is partitioned then. In that
// case the bytes count as retransmitted, and arrive one delay after it heals.
func (p *path) waitForArrival(ctx context.Context, timer *time.Timer, arrivalTime time.Time) error {
	for {
		if err := sleepUntil(ctx, timer, arrivalTime); err != nil {
			return err
		}
		state := p.state.Load()
		if !state.IsPartitioned {
			return nil
		}
		select {
		case <-state.replaced:
			arrivalTime = time.Now().Add(p.getLink().RoundTrip / 2)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// sleepUntil ends a long wait in the kernel, because a Go timer in an idle process is up to
// timerResolution late. Short waits, which are those of busy streams, occupy no thread.
func sleepUntil(ctx context.Context, timer *time.Timer, wakeTime time.Time) error {
	delay := time.Until(wakeTime)
	if delay > 10*timerResolution {
		timer.Reset(delay - timerResolution)
		select {
		case <-timer.C:
		case <-ctx.Done():
			return ctx.Err()
		}
		if remainder := unix.NsecToTimespec(int64(time.Until(wakeTime))); remainder.Nano() > 0 {
			_ = unix.Nanosleep(&remainder, nil) // After EINTR, the sleep below completes the wait.
		}
	}
	time.Sleep(time.Until(wakeTime))
	return nil
}

// flowQueue implements heap.Interface, ordered by finish tag.
type flowQueue []*flow

func (q flowQueue) Len() int           { return len(q) }
func (q flowQueue) Less(i, j int) bool { return q[i].finishTag < q[j].finishTag }
func (q flowQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *flowQueue) Push(element any)  { *q = append(*q, element.(*flow)) }

func (q *flowQueue) Pop() any {
	lastIndex := len(*q) - 1
	last := (*q)[lastIndex]
	*q = (*q)[:lastIndex]
	return last
}
