package flow

import (
	"testing"
	"time"
)

const (
	averageRate        = 20e6
	averageBudgetBytes = uint64(averageRate * float64(BudgetTime) / float64(time.Second))
)

// newBurstyLink returns a timely link at averageRate, whose last sample was ten times that.
func newBurstyLink() *linkModel {
	m := newTimelyLink(&Region{}, averageRate)
	m.addSample(10*averageRate, 10*averageRate, m.path, m.now)
	m.region.addRateSample(10*averageRate, m.now)
	return m
}

// newLoadedLinks returns three links to one region, which carry nodeRate in total.
func newLoadedLinks() (links [3]*linkModel) {
	region := &Region{}
	for index := range links {
		links[index] = newTimelyLink(region, nodeRate/float64(len(links)))
	}
	return links
}

func TestRegionBacklogLeavesTimeForResendsAtASixteenthOfTheLoad(t *testing.T) {
	// resentBytes was measured at this rate: see journal/loss-window-on-real-tcp.md.
	const resentBytes = 880_000
	links := newLoadedLinks()
	links[0].region.addRateSample(10*nodeRate, links[0].now+10*time.Millisecond) // One write of 1 MB.
	var exposedBytes uint64
	for _, m := range links {
		exposedBytes += m.fillBudget(false)
	}
	drainSeconds := float64(exposedBytes+resentBytes) / (nodeRate / 16)
	if exposedBytes < MinBudgetBytes || drainSeconds > LossWindow.Seconds() {
		t.Errorf("exposedBytes=%d drainSeconds=%.2f, expected at least %d and at most %s",
			exposedBytes, drainSeconds, MinBudgetBytes, LossWindow)
	}
}

func TestWindowOfAnEarlierBurstIsNotUsedBesideAnExposedWriteOfAnotherLink(t *testing.T) {
	links := newLoadedLinks()
	for _, m := range links[1:] {
		m.addSample(20e6, 20e6, m.path, m.now)
		m.addSample(m.bandwidth, m.bandwidth, m.path, m.now)
		m.RecordBatch(1<<20+batchBytes, m.now)
	}
	light, heavy := links[0], links[1]
	if !heavy.CanSend(heavy.path, heavy.now) {
		t.Error("a region without an exposed write refuses a batch within the window")
	}
	light.ReplaceShare(Share{}, Share{ExposedBytes: writeBytes, UnsentBytes: writeBytes})
	if heavy.CanSend(heavy.path, heavy.now) {
		t.Errorf("inFlightBytes=%d may grow beyond the region's budget", heavy.GetInFlightBytes())
	}
	light.RecordBatch(1, light.now)
	if !light.CanSend(light.path, light.now) || light.CanSendUnacknowledged(light.now) {
		t.Error("expected a link without budget to send exactly its acknowledged bytes")
	}
}

func TestOnlyALastingQueueRaisesTheBudgetAtOnce(t *testing.T) {
	for queueTime, isExpected := range map[time.Duration]bool{StallTimeout: false, StallTimeout + 1: true} {
		m := newTimelyLink(&Region{}, averageRate)
		m.RecordQueue(true, m.now-queueTime)
		m.RecordQueue(true, m.now)
		m.RecordBatch(averageBudgetBytes, m.now)
		m.now += m.path.RoundTrip
		m.RecordConfirmation(averageBudgetBytes, m.path, m.now)
		if m.CanAcknowledge(Write{UnsentBytes: 2 * averageBudgetBytes}, m.now) != isExpected {
			t.Errorf("queueTime=%s isPermitted=%t, expected %t", queueTime, !isExpected, isExpected)
		}
	}
}

func TestSlowLinkDoesNotGetTheBudgetOfItsRegion(t *testing.T) {
	slow := newTimelyLink(newBurstyLink().region, 0.5e6)
	if exposedBytes := slow.fillBudget(false); exposedBytes != MinBudgetBytes {
		t.Errorf("exposedBytes=%d, expected %d", exposedBytes, MinBudgetBytes)
	}
}

func TestSilentLinkWithTheWholeBudgetDoesNotStopAnother(t *testing.T) {
	silent := newBurstyLink()
	other := newTimelyLink(silent.region, 0)
	silent.RecordBatch(2*averageBudgetBytes, silent.now-1)
	if exposedBytes := other.fillBudget(false); exposedBytes != 0 {
		t.Errorf("exposedBytes=%d before the link has delivered a later batch, expected 0", exposedBytes)
	}
	other.RecordBatch(1, other.now)
	other.now += other.path.RoundTrip
	other.RecordConfirmation(1, other.path, other.now)
	if exposedBytes := other.fillBudget(false); exposedBytes != MinWindowBytes {
		t.Errorf("exposedBytes=%d, expected %d", exposedBytes, MinWindowBytes)
	}
	if !other.CanSend(other.path, other.now) {
		t.Error("a link with nothing in flight refuses a batch")
	}
}

func TestBytesInFlightStayInTheRegionsBudgetBesideAnExposedWrite(t *testing.T) {
	heavy := newBurstyLink()
	heavy.RecordBatch(averageBudgetBytes*7/8, heavy.now)
	if !heavy.CanSend(heavy.path, heavy.now) {
		t.Error("a region without an exposed write refuses a batch within the window")
	}
	newLinkModel(heavy.region, 0).ReplaceShare(Share{}, Share{ExposedBytes: writeBytes})
	if heavy.CanSend(heavy.path, heavy.now) {
		t.Errorf("inFlightBytes=%d may grow beyond the budget", heavy.GetInFlightBytes())
	}
}

func TestLateLinkHasNoMinimumBudgetBesideExposedBytesOfAnotherLink(t *testing.T) {
	region := &Region{}
	share := Share{ExposedBytes: MinBudgetBytes, UnsentBytes: MinBudgetBytes}
	newTimelyLink(region, 10e6).ReplaceShare(Share{}, share)
	late := newTimelyLink(region, 0)
	late.RecordBatch(1, late.now)
	late.now += BudgetTime
	if exposedBytes := late.fillBudget(false); exposedBytes != 0 {
		t.Errorf("exposedBytes=%d, expected 0", exposedBytes)
	}
}
