package flow

import (
	"testing"
	"time"
)

// newTimelyLink returns a link that has carried bytesPerSecond without a queue.
func newTimelyLink(region *Region, bytesPerSecond float64) *linkModel {
	m := newLinkModel(region, bytesPerSecond)
	m.now = time.Minute
	m.addSample(bytesPerSecond, bytesPerSecond, m.path, m.now)
	region.sampleTime = 0 // The next sample replaces the average.
	region.addRateSample(region.bytesPerSecond+bytesPerSecond, m.now)
	return m
}

func TestLateBatchHalvesTheBudget(t *testing.T) {
	timely, late := newTimelyLink(&Region{}, 100e6), newTimelyLink(&Region{}, 100e6)
	late.RecordBatch(1, late.now)
	late.now += 2*late.path.RoundTrip + 1
	timelyBytes, lateBytes := timely.fillBudget(false), late.fillBudget(false)
	if lateBytes == 0 || lateBytes > timelyBytes/2 {
		t.Errorf("lateBytes=%d, expected half of timelyBytes=%d", lateBytes, timelyBytes)
	}
}

func TestLateLinksDoNotAddTheMinimumBudgetToTheirMeasuredBudgets(t *testing.T) {
	region := &Region{}
	links := []*linkModel{newTimelyLink(region, 3e6), newTimelyLink(region, 3e6), newTimelyLink(region, 3e6)}
	for _, m := range links {
		m.RecordBatch(1, m.now)
		m.now += BudgetTime
		m.fillBudget(false)
	}
	if region.load.ExposedBytes == 0 || region.load.ExposedBytes > MinBudgetBytes+region.getAverageBudgetBytes()/3 {
		t.Errorf("exposedBytes=%d, expected at most the minimum and two halved budgets", region.load.ExposedBytes)
	}
}

func TestWindowOfAnEarlierBurstIsNotUsedBesideAnExposedWrite(t *testing.T) {
	m := newTimelyLink(newBurstyLink().region, 1e6)
	m.addSample(20e6, 20e6, m.path, m.now)
	m.addSample(1e6, 1e6, m.path, m.now)
	m.RecordBatch(MinBudgetBytes*2/3, m.now)
	if !m.CanSend(m.path, m.now) {
		t.Error("a link without an exposed write refuses a batch within its window")
	}
	m.ReplaceShare(Share{}, Share{ExposedBytes: writeBytes})
	if m.CanSend(m.path, m.now) {
		t.Errorf("inFlightBytes=%d may grow beyond the budget", m.GetInFlightBytes())
	}
}
