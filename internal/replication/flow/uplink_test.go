package flow

import (
	"testing"
	"time"
)

const (
	uplinkLoadRate    = 12e6
	uplinkFallRate    = uplinkLoadRate / maxFallFactor
	uplinkBudgetBytes = 2_700_000
	uplinkBatchBytes  = 64 << 10
)

// uplinkModel has a standby's link whose bandwidth has just fallen, with all exposed bytes in
// flight, and an idle witness's link. Each delivers at a constant rate while it has bytes in flight.
type uplinkModel struct {
	node             Node
	standby, witness *linkModel
	exposedBytes     uint64
	now, fallTime    time.Duration
}

func newUplinkModel(exposedBytes uint64, standbyRate, witnessRate float64) *uplinkModel {
	m := &uplinkModel{exposedBytes: exposedBytes, now: time.Minute, fallTime: time.Minute}
	m.standby = newTimelyLink(m.node.GetRegion("north"), uplinkLoadRate)
	m.witness = newLinkModel(m.node.GetRegion("west"), witnessRate)
	m.standby.bandwidth = standbyRate
	for index := range markCount {
		m.node.RecordTick("east", m.now-time.Duration(markCount-index)*100*time.Millisecond)
	}
	for m.standby.GetSentBytes() < exposedBytes {
		m.sendBatch(m.standby)
	}
	m.updateShares()
	return m
}

func (m *uplinkModel) sendBatch(link *linkModel) {
	link.RecordBatch(uplinkBatchBytes, m.now)
	link.idleTime = max(link.idleTime, m.now) + link.getTransferTime(uplinkBatchBytes)
	arrival := confirmation{link.idleTime + link.path.RoundTrip, link.GetSentBytes()}
	link.confirmations = append(link.confirmations, arrival)
}

func (m *uplinkModel) countUnconfirmedBytes() uint64 {
	return subtractSaturating(m.exposedBytes, max(m.standby.confirmedBytes, m.witness.confirmedBytes))
}

func (m *uplinkModel) updateShares() {
	for _, link := range []*linkModel{m.standby, m.witness} {
		share := Share{ExposedBytes: m.countUnconfirmedBytes()}
		share.UnsentBytes = min(subtractSaturating(m.exposedBytes, link.GetSentBytes()), share.ExposedBytes)
		link.ReplaceShare(link.load, share)
	}
}

// runHedge sends each duplicate that the rule permits, for duration or until all bytes are confirmed.
// It returns the lag at its end.
func (m *uplinkModel) runHedge(duration time.Duration) time.Duration {
	for endTime := m.now + duration; m.now < endTime && m.countUnconfirmedBytes() > 0; m.now += stepTime {
		if m.now%(100*time.Millisecond) == 0 {
			m.node.RecordTick("east", m.now)
		}
		for _, link := range []*linkModel{m.standby, m.witness} {
			for len(link.confirmations) > 0 && link.confirmations[0].arrivalTime <= m.now {
				link.RecordConfirmation(link.confirmations[0].confirmedBytes, link.path, m.now)
				link.confirmations = link.confirmations[1:]
			}
		}
		m.updateShares()
		lag := m.now - m.fallTime
		isStandbyLate := func() bool { return m.standby.MissesDeadline(m.witness.Link, lag, m.now) }
		for m.witness.load.UnsentBytes > 0 && m.witness.CanSendDuplicate(isStandbyLate, lag, 0, m.now) {
			m.witness.RecordDuplicate(uplinkBatchBytes, lag, m.now)
			m.sendBatch(m.witness)
			m.updateShares()
		}
	}
	return m.now - m.fallTime
}

func TestSlowWitnessGetsOnlyAProbeBesideATimelyStandby(t *testing.T) {
	m := newUplinkModel(uplinkBudgetBytes, uplinkFallRate, uplinkFallRate/2)
	m.runHedge(3 * time.Second)
	if sentBytes := m.witness.GetSentBytes(); sentBytes != MinWindowBytes {
		t.Errorf("the witness has sentBytes=%d, expected a probe of %d", sentBytes, MinWindowBytes)
	}
}

func TestSmallBacklogIsDuplicatedAtOnce(t *testing.T) {
	const exposedBytes = 10 * uplinkBatchBytes
	m := newUplinkModel(exposedBytes, 1, uplinkFallRate)
	m.runHedge(stepTime)
	if sentBytes := m.witness.GetSentBytes(); sentBytes != exposedBytes {
		t.Errorf("the witness has sentBytes=%d, expected %d", sentBytes, exposedBytes)
	}
}

func TestWitnessDeliversTheBacklogOfASlowerStandby(t *testing.T) {
	for name, test := range map[string]struct {
		standbyRate, witnessRate float64
		maxLag                   time.Duration
	}{
		"healthy witness":            {1, 100e6, 300 * time.Millisecond},
		"almost timely standby":      {600e3, uplinkLoadRate / 12, 3500 * time.Millisecond},
		"cut standby":                {1, uplinkLoadRate / 12, 3500 * time.Millisecond},
		"witness beyond the promise": {1, 400e3, 7500 * time.Millisecond},
	} {
		lag := newUplinkModel(uplinkBudgetBytes, test.standbyRate, test.witnessRate).runHedge(time.Minute)
		if lag > test.maxLag {
			t.Errorf("%s: lag=%s, expected at most %s", name, lag, test.maxLag)
		}
	}
}

func TestDuplicatesInFlightStayWithinAWindow(t *testing.T) {
	m := newUplinkModel(uplinkBudgetBytes, 1, uplinkLoadRate/12)
	for range 2000 {
		m.runHedge(stepTime)
		if inFlightBytes := m.witness.GetInFlightBytes(); inFlightBytes > MinBudgetBytes/3 {
			t.Fatalf("the witness has inFlightBytes=%d, expected at most %d", inFlightBytes, MinBudgetBytes/3)
		}
	}
}

func TestEarlyRepliesCountTheDuplicatesOfOtherRegions(t *testing.T) {
	m := newUplinkModel(MinBudgetBytes/2, 1, 1)
	m.runHedge(stepTime)
	for writeBytes, isExpected := range map[uint64]bool{writeBytes: true, MinBudgetBytes: false} {
		if isPermitted := m.standby.CanAcknowledgeBesideDuplicates(writeBytes, false, 0, m.now); isPermitted != isExpected {
			t.Errorf("writeBytes=%d has isPermitted=%t, expected %t", writeBytes, isPermitted, isExpected)
		}
	}
	m.witness.ResetSession()
	if m.standby.SharesUplinkWithDuplicates() {
		t.Error("the duplicates of an ended session still count")
	}
}

func TestDuplicatesToADeadWitnessDoNotStopTheRepliesOfAHealthyStandby(t *testing.T) {
	m := newUplinkModel(0, 10*uplinkLoadRate, 1)
	m.witness.RecordDuplicate(uplinkBudgetBytes, 0, m.now)
	m.witness.RecordBatch(uplinkBudgetBytes, m.now)
	for range 100 {
		m.exposedBytes += uplinkBatchBytes
		m.sendBatch(m.standby)
		m.runHedge(5 * stepTime)
	}
	if !m.standby.CanAcknowledgeBesideDuplicates(writeBytes, false, 0, m.now) {
		t.Errorf("a write waits although the standby has confirmedBytes=%d", m.standby.GetConfirmedBytes())
	}
}

func TestLinkIsNotStalledBehindEarlierBatches(t *testing.T) {
	const sendTime, silenceEndTime = time.Minute, time.Minute + 2*StallTimeout
	for name, test := range map[string]struct {
		otherRegion                     string
		otherSendTime, confirmationTime time.Duration
		isStalled                       bool
	}{
		"earlier batch, same region":  {"north", sendTime - 1, silenceEndTime, false},
		"earlier batch, other region": {"west", sendTime - 1, silenceEndTime, false},
		"earlier batch, home region":  {"east", sendTime - 1, silenceEndTime, true},
		"later batch":                 {"west", sendTime + 1, silenceEndTime, true},
		"old confirmation":            {"west", sendTime - 1, silenceEndTime - StallTimeout, true},
	} {
		var node Node
		silent := newLinkModel(node.GetRegion("north"), uplinkFallRate)
		other := newLinkModel(node.GetRegion(test.otherRegion), uplinkFallRate)
		node.RecordTick("east", sendTime-time.Second)
		silent.RecordBatch(uplinkBatchBytes, sendTime)
		other.RecordBatch(uplinkBatchBytes, test.otherSendTime)
		other.RecordConfirmation(uplinkBatchBytes, other.path, test.confirmationTime)
		if actual := silent.IsStalled(silenceEndTime); actual != test.isStalled {
			t.Errorf("%s: IsStalled=%t, expected %t", name, actual, test.isStalled)
		}
	}
}
