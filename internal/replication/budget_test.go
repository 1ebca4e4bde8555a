package replication

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

const testWriteBytes = 16 << 10

// newTestPeer returns a remote peer with unlimited space, whose link drains bytesPerSecond.
func newTestPeer(bytesPerSecond float64) *peer {
	p := (&Engine{peers: map[string]*peer{}}).getPeer("remote")
	p.record, p.space, p.minRoundTrip = &wire.NodeRecord{Region: "west"}, &wire.FollowerSpace{FreeBytes: 1 << 60}, 50*time.Millisecond
	p.sender.drainRate, p.sender.provenRate = bytesPerSecond, bytesPerSecond
	return p
}

func newTestStream(p *peer) *stream {
	p.streamCount++
	return &stream{owner: &owner{engine: p.engine}, peer: p, follower: &wire.Follower{Role: wire.Role_ROLE_STANDBY}, isActive: true}
}

// acknowledgeWrite reports whether the budget permitted one more write.
func (s *stream) acknowledgeWrite() bool {
	o := s.owner
	if o.acknowledged == o.appended {
		o.log.pushBack(logEntry{endBytes: o.getEndBytes(o.appended) + testWriteBytes})
		o.appended++
	}
	if !s.hasBudgetFor(o.appended, 0) {
		return false
	}
	o.acknowledged++
	s.updateExposedBytes()
	return true
}

func (s *stream) fillBudget() {
	for s.acknowledgeWrite() {
	}
}

func TestLateGroupsConvergeToEqualPartsOfTheBudget(t *testing.T) {
	p := newTestPeer(50e6)
	var streams []*stream
	for range 100 {
		streams = append(streams, newTestStream(p))
	}
	heavyStreams := streams[:4]
	for range 200 {
		for _, s := range heavyStreams {
			s.end += (s.owner.acknowledged - s.end) / store.Sequence(10)
			s.updateExposedBytes()
			s.fillBudget()
		}
	}
	budgetBytes := p.sender.getBudgetBytes()
	for index, s := range heavyStreams {
		if s.exposedBytes < budgetBytes/5 || s.exposedBytes > budgetBytes/4 {
			t.Errorf("group %d has exposedBytes=%d, expected a fifth to a quarter of budgetBytes=%d", index, s.exposedBytes, budgetBytes)
		}
	}
}

func TestOnlyLightGroupsContinueAfterTheRateFalls(t *testing.T) {
	p := newTestPeer(50e6)
	heavy, light := newTestStream(p), newTestStream(p)
	heavy.fillBudget()
	p.sender.drainRate /= 4
	if heavy.acknowledgeWrite() || !light.acknowledgeWrite() {
		t.Errorf("heavy=%d light=%d exposed bytes at budgetBytes=%d, expected only the light group to continue",
			heavy.exposedBytes, light.exposedBytes, p.sender.getBudgetBytes())
	}
}

func TestFullWindowRemovesTheBudgetAndOneStallDoesNot(t *testing.T) {
	const bytesPerSecond, latency = 50e6, 500 * time.Millisecond
	s := &newTestPeer(bytesPerSecond).sender
	initialBytes, now := s.getBudgetBytes(), latency
	s.sentBytes = s.getWindowBytes()
	s.measureDrain(now, bytesPerSecond/2, latency, latency)
	if budgetBytes := s.getBudgetBytes(); budgetBytes < initialBytes*8/10 || budgetBytes > initialBytes {
		t.Errorf("budgetBytes=%d after one stall, expected 80%% to 100%% of %d", budgetBytes, initialBytes)
	}
	for ; now < 3*time.Second; now += 10 * time.Millisecond {
		s.measureDrain(now, bytesPerSecond/2, latency, latency)
	}
	if budgetBytes := s.getBudgetBytes(); budgetBytes > initialBytes/100 {
		t.Errorf("budgetBytes=%d with a full window, expected at most 1%% of %d", budgetBytes, initialBytes)
	}
	for s.sentBytes /= 2; now < 6*time.Second; now += 10 * time.Millisecond {
		s.measureDrain(now, bytesPerSecond/2, latency, latency)
	}
	if budgetBytes := s.getBudgetBytes(); budgetBytes < initialBytes*99/100 {
		t.Errorf("budgetBytes=%d with half a window, expected at least 99%% of %d", budgetBytes, initialBytes)
	}
}

// A restarted owner sends all of its unconfirmed log at once.
func TestLightGroupExposesNothingBehindALongBacklog(t *testing.T) {
	const bytesPerSecond = 500_000
	for _, seconds := range []uint64{2, 4} {
		exposing, sending := newTestPeer(bytesPerSecond), newTestPeer(bytesPerSecond)
		exposing.sender.exposedBytes, sending.sender.sentBytes = seconds*bytesPerSecond, seconds*bytesPerSecond
		for _, p := range []*peer{exposing, sending} {
			if isPermitted := newTestStream(p).acknowledgeWrite(); isPermitted != (seconds == 2) {
				t.Errorf("exposedBytes=%d sentBytes=%d: isPermitted=%t", p.sender.exposedBytes, p.sender.sentBytes, isPermitted)
			}
		}
	}
}

func TestOverloadEndsAfterItsDuration(t *testing.T) {
	s := newTestStream(newTestPeer(slowLinkBytesPerSecond / 2))
	s.peer.sender.saturation, s.peer.sender.unreliableDeadline = 1, unreliableDuration
	s.peer.sender.detectOverload(0)
	s.peer.sender.saturation = 0
	for _, now := range []time.Duration{overloadDuration - 1, overloadDuration} {
		if s.peer.sender.detectOverload(now); s.canExpose(now) != (now == overloadDuration) {
			t.Errorf("canExpose=%t after %s", s.canExpose(now), now)
		}
	}
}

func TestLightGroupsWaitOnlyOnALinkThatIsSlowSaturatedAndUnreliable(t *testing.T) {
	for _, bytesPerSecond := range []float64{5e6, 50e6} {
		for _, saturation := range []float64{0, 1} {
			for _, deadline := range []time.Duration{0, unreliableDuration} {
				p := newTestPeer(bytesPerSecond)
				p.sender.saturation, p.sender.unreliableDeadline = saturation, deadline
				p.sender.detectOverload(0)
				if isPermitted := newTestStream(p).acknowledgeWrite(); isPermitted != (saturation == 0 || deadline == 0 || bytesPerSecond == 50e6) {
					t.Errorf("bytesPerSecond=%g saturation=%g unreliableDeadline=%s: isPermitted=%t", bytesPerSecond, saturation, deadline, isPermitted)
				}
			}
		}
	}
}

func TestSaturatedLinkTakesALargeWriteOfALightGroup(t *testing.T) {
	p := newTestPeer(50e6)
	p.sender.saturation, p.streamCount = 1, 100
	newTestStream(p).fillBudget()
	light := newTestStream(p)
	if light.fillBudget(); light.exposedBytes < 512<<10 || p.sender.exposedBytes > p.sender.getWindowBytes() {
		t.Errorf("the light group has %d of %d exposed bytes, expected 512 KiB, over twice its share, within the window", light.exposedBytes, p.sender.exposedBytes)
	}
}

func TestRateOfASaturatedLinkIsInheritedWithoutItsBudget(t *testing.T) {
	previous, idle, full := &newTestPeer(50e6).sender, &newTestPeer(0).sender, &newTestPeer(1e6).sender
	previous.saturation, full.saturation, full.link = 1, 1, &link{}
	idle.inheritDrainRate(previous, 0)
	full.inheritDrainRate(previous, 0)
	if idle.drainRate != 50e6 || idle.getBudgetBytes() != 0 || full.drainRate != 1e6 {
		t.Errorf("the idle link has drainRate=%g budgetBytes=%d, and the full one drainRate=%g, expected 5e7, 0 and 1e6", idle.drainRate, idle.getBudgetBytes(), full.drainRate)
	}
}

func TestIdleLinkTakesLargeWriteOnlyAfterProvingItsRate(t *testing.T) {
	for latency, isExpected := range map[time.Duration]bool{100 * time.Millisecond: true, 2 * time.Second: false} {
		p := newTestPeer(0)
		s, _ := newTestStream(p), newTestStream(p)
		now := latency
		p.sender.measureDrain(now, 512<<10, latency, latency)
		for ; now < time.Minute; now += tickInterval {
			p.sender.measureDrain(now, 0, 0, 0)
		}
		if s.fillBudget(); (s.exposedBytes >= 1<<20) != isExpected {
			t.Errorf("exposedBytes=%d after 512 KiB took %s, expected at least 1 MiB: %t", s.exposedBytes, latency, isExpected)
		}
	}
}

func TestHistogramCountsEachDurationFromItsBound(t *testing.T) {
	var histogram Histogram
	for _, duration := range []time.Duration{0, time.Millisecond, time.Millisecond + 1, time.Minute} {
		histogram.addDuration(duration)
	}
	counts := histogram.GetCumulativeCounts()
	if counts[0.0005] != 1 || counts[0.001] != 2 || counts[0.002] != 3 || counts[4.096] != 3 || histogram.Count != 4 {
		t.Errorf("counts=%v count=%d, expected 1, 2, 3 and 3 of 4 at 0.5, 1, 2 and 4,096 ms", counts, histogram.Count)
	}
}
