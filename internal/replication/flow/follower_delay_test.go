package flow

import (
	"testing"
	"time"
)

// runWithBacklog is runFor with a load that the sender reports as queued.
func (m *linkModel) runWithBacklog(duration time.Duration) {
	for range duration / stepTime {
		m.RecordQueue(true, m.now)
		m.runFor(stepTime, true)
	}
}

func TestWindowCoversTheDelayOfALateFollower(t *testing.T) {
	const bandwidth = 20e6
	for _, delay := range []time.Duration{200 * time.Millisecond, 400 * time.Millisecond} {
		m := newLinkModel(&Region{}, bandwidth)
		m.runFor(5*time.Second, true)
		m.commitTime = delay
		var startBytes uint64
		for index := range 150 {
			if index == 50 {
				startBytes = m.GetConfirmedBytes()
			}
			m.RecordLeaseDelay(LeaseDelay{delay, delay})
			m.runWithBacklog(leaseInterval)
		}
		rate := float64(m.GetConfirmedBytes()-startBytes) / 20
		t.Logf("delay=%s rate=%g", delay, rate)
		if rate < 0.95*bandwidth {
			t.Errorf("delay=%s rate=%g, expected 95%% of bandwidth=%g", delay, rate, bandwidth)
		}
	}
}

// The follower's disk is the bottleneck, so it reports the whole queue as its hold time.
func TestFollowerAtItsMaximumRateKeepsAShortQueue(t *testing.T) {
	for _, bandwidth := range []float64{10e6, 100e6} {
		m := newLinkModel(&Region{}, bandwidth)
		var maxHoldTime time.Duration
		for m.now < 30*time.Second {
			holdTime := max(m.idleTime-m.now, 0)
			if m.now > 2*coverageTime {
				maxHoldTime = max(maxHoldTime, holdTime)
			}
			m.RecordHoldTime(holdTime)
			m.runWithBacklog(stepTime)
		}
		if maxHoldTime > QueueTime*3/2 {
			t.Errorf("bandwidth=%g maxHoldTime=%s, expected about %s", bandwidth, maxHoldTime, QueueTime)
		}
	}
}

// newLateLink returns a link of region whose follower is 400 ms late, after it has carried 10 MB/s.
func newLateLink(region *Region) *linkModel {
	m := newLinkModel(region, 10e6)
	m.commitTime = 400 * time.Millisecond
	for range 15 {
		m.RecordLeaseDelay(LeaseDelay{m.commitTime, m.commitTime})
		m.runWithBacklog(leaseInterval)
	}
	return m
}

func TestBytesAtALateFollowerLeaveTheRegionsBacklogOnlyAfterALaterBatchHasArrived(t *testing.T) {
	region := &Region{}
	late, timely := newLateLink(region), newLinkModel(region, 10e6)
	if actual := region.getBacklogBytes(); actual != late.GetInFlightBytes() {
		t.Errorf("backlogBytes=%d without another link, expected %d", actual, late.GetInFlightBytes())
	}
	timely.now = late.now
	for range 1000 {
		late.runFor(stepTime, true)
		timely.runFor(stepTime, true)
	}
	var laterBytes uint64
	for index, b := range late.batches[1:] {
		if b.sendTime >= timely.confirmedSendTime {
			laterBytes += b.endBytes - late.batches[index].endBytes
		}
	}
	countedBytes := region.getBacklogBytes() - timely.GetInFlightBytes()
	if countedBytes < laterBytes || countedBytes > late.GetInFlightBytes()*3/4 {
		t.Errorf("countedBytes=%d, expected at least %d, and at most 3/4 of %d", countedBytes, laterBytes, late.GetInFlightBytes())
	}
}

func TestLateFollowerLimitsTheGuaranteeOfAHeavyGroupToItsMeasuredRate(t *testing.T) {
	node := &Node{}
	node.SetGuarantee(Guarantee{BytesPerSecond: 100e6})
	m := newLateLink(node.GetRegion("west"))
	minBytes, maxBytes := m.GetInFlightBytes(), uint64(MinBudgetBytes+1.5*m.bandwidth)
	if actual := m.getGuaranteedBytes(maxBytes, m.now); actual == 0 || actual > maxBytes {
		t.Errorf("guaranteedBytes=%d inFlightBytes=%d, expected 1 to %d", actual, minBytes, maxBytes)
	}
}
