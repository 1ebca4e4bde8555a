package flow

import (
	"testing"
	"time"
)

// newCompressingLink returns a link whose log of logBytesPerSecond has shrunk to a tenth.
func newCompressingLink(logBytesPerSecond float64, isCredited bool) *linkModel {
	node := &Node{}
	node.SetCompressionCredited(isCredited)
	m := newLinkModel(node.GetRegion("west"), 0)
	m.now = time.Minute
	m.addSample(logBytesPerSecond, logBytesPerSecond/10, m.path, m.now)
	m.region.addRateSample(logBytesPerSecond/10, m.now)
	m.region.logRates.addRateSample(logBytesPerSecond, m.now)
	return m
}

// exposeWrites acknowledges and sends writes while the budget permits, and returns their size
// in the log and on the wire.
func (m *linkModel) exposeWrites(savedBytesPerWrite uint64) (logBytes, wireBytes uint64) {
	write := Write{UnsentBytes: writeBytes, ExposedBytes: writeBytes, GroupBytes: writeBytes}
	for m.CanAcknowledge(write, m.now) {
		m.ReplaceShare(Share{}, Share{ExposedBytes: writeBytes})
		m.RecordBatch(writeBytes, m.now)
		m.RecordSavedBytes(m.GetSentBytes(), savedBytesPerWrite)
		logBytes, wireBytes = logBytes+writeBytes, wireBytes+writeBytes-savedBytesPerWrite
	}
	return logBytes, wireBytes
}

func TestCompressedBacklogPassesBothTests(t *testing.T) {
	const logBytesPerSecond = 100e6
	maxLogBytes := uint64(logBytesPerSecond * BudgetTime.Seconds())
	for name, test := range map[string]struct {
		savedBytesPerWrite       uint64
		isCredited               bool
		minLogBytes, maxLogBytes uint64
	}{
		"the same data":       {writeBytes * 9 / 10, true, maxLogBytes * 85 / 100, maxLogBytes},
		"zeros":               {writeBytes - 16, true, maxLogBytes * 95 / 100, maxLogBytes},
		"incompressible data": {0, true, maxLogBytes / 12, maxLogBytes / 10},
		"no credit":           {writeBytes * 9 / 10, false, maxLogBytes / 12, maxLogBytes / 10},
	} {
		m := newCompressingLink(logBytesPerSecond, test.isCredited)
		logBytes, wireBytes := m.exposeWrites(test.savedBytesPerWrite)
		if logBytes < test.minLogBytes || logBytes > test.maxLogBytes || wireBytes > maxLogBytes/10 {
			t.Errorf("%s: logBytes=%d wireBytes=%d, expected %+v and at most %d on the wire",
				name, logBytes, wireBytes, test, maxLogBytes/10)
		}
	}
}

func TestCreditEndsWithItsBatch(t *testing.T) {
	m := newCompressingLink(100e6, true)
	for range 3 {
		m.RecordBatch(writeBytes, m.now)
		m.RecordSavedBytes(m.GetSentBytes(), 1000)
	}
	requireCredit := func(step string, expected uint64) {
		link, region := m.region.getCreditBytes(&m.account), m.region.getCreditBytes(&m.region.account)
		if link != expected || region != expected {
			t.Errorf("after %s the link's credit is %d and the region's %d, expected %d", step, link, region, expected)
		}
	}
	m.RecordConfirmation(writeBytes, m.path, m.now+m.path.RoundTrip)
	m.RecordSavedBytes(writeBytes, 1000)
	requireCredit("a confirmation and a late report", 2000)
	m.ResetSession()
	requireCredit("the session's end", 0)
}
