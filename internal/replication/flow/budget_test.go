package flow

import (
	"testing"
	"time"
)

// fillBudget acknowledges writes until one is refused, and returns their bytes.
// They belong to one group if isOneGroup, and otherwise each to a group of its own.
func (m *linkModel) fillBudget(isOneGroup bool) (exposedBytes uint64) {
	for write := (Write{UnsentBytes: writeBytes}); m.CanAcknowledge(write, m.now); {
		exposedBytes += writeBytes
		m.ReplaceShare(Share{}, Share{ExposedBytes: writeBytes, UnsentBytes: writeBytes})
		if isOneGroup {
			write.GroupBytes = exposedBytes
		}
	}
	return exposedBytes
}

func TestBacklogLeavesWithinTheLossWindowAtASixteenthOfTheBandwidth(t *testing.T) {
	for _, bandwidth := range []float64{10e6, 33e6, 500e6} {
		m := newLinkModel(&Region{}, bandwidth)
		m.runFor(5*time.Second, true)
		exposedBytes := m.fillBudget(false)
		drainTime := 16 * m.getTransferTime(m.GetInFlightBytes()+exposedBytes)
		if limit := LossWindow - SilenceTimeout - 4*m.path.RoundTrip; exposedBytes == 0 || drainTime > limit {
			t.Errorf("bandwidth=%g exposedBytes=%d drainTime=%s, expected some bytes and at most %s",
				bandwidth, exposedBytes, drainTime, limit)
		}
	}
}

func TestHeavyGroupsLeaveBudgetForALargeWriteOfALightGroup(t *testing.T) {
	m := newLinkModel(&Region{}, 50e6)
	m.runFor(5*time.Second, true)
	for m.CanAcknowledge(Write{UnsentBytes: writeBytes, GroupBytes: 16 << 20}, m.now) {
		m.ReplaceShare(Share{}, Share{ExposedBytes: writeBytes, UnsentBytes: writeBytes})
	}
	if !m.CanAcknowledge(Write{UnsentBytes: 1 << 20}, m.now) {
		t.Errorf("1 MiB is refused at inFlightBytes=%d load=%+v", m.GetInFlightBytes(), m.load)
	}
}

func TestOneGroupCannotTakeTheMinimumBudget(t *testing.T) {
	m := newLinkModel(&Region{}, 0)
	heavyBytes, lightBytes := m.fillBudget(true), m.fillBudget(false)
	if heavyBytes+lightBytes != MinBudgetBytes || lightBytes < MinBudgetBytes/3 {
		t.Errorf("heavyBytes=%d lightBytes=%d, expected a third of %d for the light groups", heavyBytes, lightBytes, MinBudgetBytes)
	}
}

func TestUnacknowledgedBytesInFlightUseTheBudget(t *testing.T) {
	m := newLinkModel(&Region{}, 0)
	m.RecordBatch(MinBudgetBytes, 0)
	if exposedBytes := m.fillBudget(false); exposedBytes != 0 {
		t.Errorf("exposedBytes=%d behind inFlightBytes=%d, expected 0", exposedBytes, m.GetInFlightBytes())
	}
}

func TestLinksOfANodeShareTheMinimumBudget(t *testing.T) {
	node := &Node{}
	busy, local := newLinkModel(node.GetRegion("busy"), 100e6), newLinkModel(node.GetRegion("home"), 100e6)
	local.path = Path{IsLocal: true}
	busy.runFor(5*time.Second, true)
	local.runFor(5*time.Second, true)
	busy.ReplaceShare(Share{}, Share{ExposedBytes: busy.getAverageBudgetBytes()})
	var exposedBytes uint64
	for _, name := range []string{"west", "west", "north", "north"} {
		exposedBytes += newLinkModel(node.GetRegion(name), 0).fillBudget(false)
	}
	if exposedBytes != MinBudgetBytes {
		t.Errorf("four idle links have exposedBytes=%d, expected %d", exposedBytes, MinBudgetBytes)
	}
}

func TestStallSuspendsTheMinimumBudget(t *testing.T) {
	const stallTime = StallTimeout + 1
	for _, test := range []struct {
		contactTime, now time.Duration
		isPermitted      bool
	}{
		{StallTimeout, 2 * StallTimeout, true},
		{stallTime, stallTime + suspensionTime - 1, false},
		{stallTime, stallTime + suspensionTime, true},
	} {
		l := NewLink()
		l.RecordBatch(1, 0)
		l.DetectStall(test.contactTime)
		l.ResetSession()
		if isPermitted := l.CanAcknowledge(Write{UnsentBytes: 1}, test.now); isPermitted != test.isPermitted {
			t.Errorf("isPermitted=%t, expected %+v", isPermitted, test)
		}
	}
}

func TestSuspensionLeavesTheMeasuredBudget(t *testing.T) {
	m, write := newLinkModel(&Region{}, 50e6), Write{UnsentBytes: writeBytes, IsStandbySuspended: true}
	if m.CanAcknowledge(write, m.now) {
		t.Error("a link without a measured rate permits a write, expected a refusal")
	}
	m.runFor(5*time.Second, true)
	if !m.CanAcknowledge(write, m.now) {
		t.Errorf("a link with rate=%g refuses a light group's write", m.GetBytesPerSecond())
	}
}

func TestSmallWriteFollowsItsGroupsBulkWriteInTheMinimumBudget(t *testing.T) {
	const bulkBytes = 1 << 20
	m := newLinkModel(&Region{}, 0)
	m.ReplaceShare(Share{}, Share{ExposedBytes: bulkBytes, UnsentBytes: bulkBytes})
	if !m.CanAcknowledge(Write{UnsentBytes: writeBytes, GroupBytes: bulkBytes + writeBytes, BulkBytes: bulkBytes}, m.now) {
		t.Error("a small write waits for the confirmation of an acknowledged bulk write")
	}
}
