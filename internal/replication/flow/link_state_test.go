package flow

import (
	"testing"
	"time"
)

// newTimelyLink returns a link that has carried bytesPerSecond without a queue.
func newTimelyLink(node *Node, bytesPerSecond float64) *linkModel {
	m := newLinkModel(node, bytesPerSecond)
	m.now = time.Minute
	m.addSample(bytesPerSecond, 0, m.path, m.now)
	return m
}

func TestLateBatchHalvesTheBudget(t *testing.T) {
	timely, late := newTimelyLink(&Node{}, 100e6), newTimelyLink(&Node{}, 100e6)
	late.RecordBatch(1, late.now)
	late.now += 2*late.path.RoundTrip + 1
	timelyBytes, lateBytes := timely.fillBudget(false), late.fillBudget(false)
	if lateBytes == 0 || lateBytes > timelyBytes/2 {
		t.Errorf("lateBytes=%d, expected half of timelyBytes=%d", lateBytes, timelyBytes)
	}
}

func TestLateLinksDoNotAddTheMinimumBudgetToTheirMeasuredBudgets(t *testing.T) {
	node := &Node{}
	links := []*linkModel{newTimelyLink(node, 3e6), newTimelyLink(node, 3e6), newTimelyLink(node, 3e6)}
	for _, m := range links {
		m.RecordBatch(1, m.now)
		m.now += BudgetTime
		m.fillBudget(false)
	}
	if node.exposedBytes == 0 || node.exposedBytes > MinBudgetBytes+node.measuredBudgetBytes/3 {
		t.Errorf("exposedBytes=%d, expected at most the minimum and two halved budgets", node.exposedBytes)
	}
}

func TestWindowOfAnEarlierBurstIsNotUsedBesideAnExposedWrite(t *testing.T) {
	m := newTimelyLink(&Node{}, 1e6)
	m.addSample(20e6, 0, m.path, m.now)
	m.addSample(1e6, 0, m.path, m.now)
	m.RecordBatch(MinWindowBytes+m.measuredBudgetBytes, m.now)
	if !m.CanSend(m.path, m.now) {
		t.Error("a link without an exposed write refuses a batch within its window")
	}
	m.ReplaceShare(Share{}, Share{ExposedBytes: writeBytes})
	if m.CanSend(m.path, m.now) {
		t.Errorf("inFlightBytes=%d may grow beyond the budget", m.GetInFlightBytes())
	}
}
