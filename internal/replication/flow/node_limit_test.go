package flow

import "testing"

// newLoadedLinks returns three links of one node, which carry bytesPerSecond in total.
func newLoadedLinks(bytesPerSecond float64) (links [3]*linkModel) {
	node := &Node{}
	for index := range links {
		links[index] = newTimelyLink(node, bytesPerSecond/float64(len(links)))
	}
	return links
}

func TestNodeBacklogLeavesTimeForResendsAtASixteenthOfTheBandwidth(t *testing.T) {
	// resentBytes was measured at this rate: see journal/loss-window-on-real-tcp.md.
	const bytesPerSecond, resentBytes = 11e6, 880_000
	var exposedBytes uint64
	for _, m := range newLoadedLinks(bytesPerSecond) {
		exposedBytes += m.fillBudget(false)
	}
	drainSeconds := float64(exposedBytes+resentBytes) / (bytesPerSecond / 16)
	if exposedBytes < MinBudgetBytes || drainSeconds > LossWindow.Seconds() {
		t.Errorf("exposedBytes=%d drainSeconds=%.2f, expected at least %d and at most %s",
			exposedBytes, drainSeconds, MinBudgetBytes, LossWindow)
	}
}

func TestWindowOfAnEarlierBurstIsNotUsedBesideAnExposedWriteOfAnotherLink(t *testing.T) {
	links := newLoadedLinks(11e6)
	for _, m := range links[1:] {
		m.addSample(20e6, 0, m.path, m.now)
		m.addSample(m.bandwidth, 0, m.path, m.now)
		m.RecordBatch(1<<20, m.now)
	}
	light, heavy := links[0], links[1]
	if !heavy.CanSend(heavy.path, heavy.now) {
		t.Error("a node without an exposed write refuses a batch within the window")
	}
	light.node.ReplaceExposedBytes(0, writeBytes)
	light.ReplaceShare(Share{}, Share{ExposedBytes: writeBytes, UnsentBytes: writeBytes})
	if heavy.CanSend(heavy.path, heavy.now) {
		t.Errorf("inFlightBytes=%d may grow beyond the node's limit", heavy.GetInFlightBytes())
	}
	if !light.CanSend(light.path, light.now) {
		t.Error("a link with nothing in flight refuses a batch")
	}
}

func TestLateLinkHasNoMinimumBudgetBesideExposedBytesWithinTheNodeLimit(t *testing.T) {
	node := &Node{}
	newTimelyLink(node, 100e6)
	node.ReplaceExposedBytes(0, MinBudgetBytes)
	late := newTimelyLink(node, 0)
	late.RecordBatch(1, late.now)
	late.now += BudgetTime
	if exposedBytes := late.fillBudget(false); exposedBytes != 0 {
		t.Errorf("exposedBytes=%d, expected 0", exposedBytes)
	}
}
