package flow

import (
	"math/rand/v2"
	"testing"
	"time"
)

const nodeRate, smallBytes = 11e6, 10 << 10

// mixModel offers the database mix to a node's links to one region, which share one queue.
// Each write belongs to a group of its own. A refused write waits for its confirmation.
type mixModel struct {
	random        *rand.Rand
	links         []*mixLink
	bandwidth     float64
	now, idleTime time.Duration

	writeCount, throttledCount, throttledSmallCount int
}

type mixLink struct {
	*linkModel
	// readyWrites take turns, as the sender's streams do. sentWrites are unconfirmed, oldest first.
	readyWrites, sentWrites []mixWrite
}

type mixWrite struct {
	// endBytes is GetSentBytes after the write's last byte.
	unsentBytes, endBytes uint64
	// share is zero if the write was refused.
	share Share
}

func newMixModel(linkCount int, roundTrip time.Duration, seed uint64) *mixModel {
	m, region := &mixModel{random: rand.New(rand.NewPCG(seed, 0)), bandwidth: 1e9}, &Region{}
	for range linkCount {
		l := &mixLink{linkModel: newLinkModel(region, 0)}
		l.path.RoundTrip, l.commitTime = roundTrip, 5*time.Millisecond
		m.links = append(m.links, l)
	}
	return m
}

func (m *mixModel) runFor(duration time.Duration, bytesPerSecond float64) {
	const meanLargeBytes, largeShare = 480 << 10, 0.0072
	meanCount := bytesPerSecond * stepTime.Seconds() / (smallBytes + largeShare*meanLargeBytes)
	for endTime := m.now + duration; m.now < endTime; m.now += stepTime {
		for _, l := range m.links {
			m.confirmWrites(l)
			if m.now%batchInterval == 0 {
				m.sendBatches(l)
			}
		}
		for sum := m.random.ExpFloat64(); sum < meanCount; sum += m.random.ExpFloat64() {
			byteCount := uint64(smallBytes)
			if m.random.Float64() < largeShare {
				byteCount = 128 << 10 << m.random.IntN(4)
			}
			m.offerWrite(m.links[m.random.IntN(len(m.links))], byteCount)
		}
	}
}

func (m *mixModel) offerWrite(l *mixLink, byteCount uint64) {
	m.writeCount++
	write := mixWrite{unsentBytes: byteCount}
	if l.CanAcknowledge(Write{UnsentBytes: byteCount, GroupBytes: byteCount}, m.now) {
		write.share = Share{ExposedBytes: byteCount, UnsentBytes: byteCount}
	} else {
		m.throttledCount++
		if byteCount == smallBytes {
			m.throttledSmallCount++
		}
	}
	l.ReplaceShare(Share{}, write.share)
	l.readyWrites = append(l.readyWrites, write)
}

func (m *mixModel) getTransferTime(byteCount uint64) time.Duration {
	return time.Duration(float64(byteCount) / m.bandwidth * float64(time.Second))
}

func (m *mixModel) sendBatches(l *mixLink) {
	for {
		byteCount := l.fillBatch(m.now)
		if byteCount == 0 {
			l.RecordQueue(len(l.readyWrites) > 0, m.now)
			return
		}
		l.RecordBatch(byteCount, m.now)
		m.idleTime = max(m.idleTime, m.now) + m.getTransferTime(byteCount)
		arrivalTime := m.idleTime + l.path.RoundTrip + l.commitTime
		l.confirmations = append(l.confirmations, confirmation{arrivalTime, l.GetSentBytes()})
	}
}

func (l *mixLink) fillBatch(now time.Duration) (byteCount uint64) {
	for len(l.readyWrites) > 0 && byteCount < batchBytes && l.CanSend(l.path, now) {
		write := l.readyWrites[0]
		l.readyWrites = l.readyWrites[1:]
		quantumBytes, previous := min(write.unsentBytes, writeBytes), write.share
		if !l.CanSendUnacknowledged(now) {
			quantumBytes = min(quantumBytes, previous.UnsentBytes)
		}
		byteCount += quantumBytes
		write.unsentBytes -= quantumBytes
		write.endBytes = l.GetSentBytes() + byteCount
		write.share.UnsentBytes = min(previous.UnsentBytes, write.unsentBytes)
		l.ReplaceShare(previous, write.share)
		if write.unsentBytes > 0 {
			l.readyWrites = append(l.readyWrites, write)
		} else {
			l.sentWrites = append(l.sentWrites, write)
		}
	}
	return byteCount
}

func (m *mixModel) confirmWrites(l *mixLink) {
	for len(l.confirmations) > 0 && l.confirmations[0].arrivalTime <= m.now {
		l.RecordConfirmation(l.confirmations[0].confirmedBytes, l.path, m.now)
		l.confirmations = l.confirmations[1:]
	}
	for len(l.sentWrites) > 0 && l.sentWrites[0].endBytes <= l.GetConfirmedBytes() {
		l.ReplaceShare(l.sentWrites[0].share, Share{})
		l.sentWrites = l.sentWrites[1:]
	}
}

// The rates are those of 5,000 to 100,000 blocks/s on six nodes. A 3x burst has 285 ms of the
// earlier load in flight, so a part of it must wait until the link has carried the new load.
func TestMixIsRarelyThrottledOnAHealthyLink(t *testing.T) {
	const cycleCount = 10
	limitsByRate := map[float64]struct{ steadyShare, smallShare, burstShare float64 }{
		1.7e6: {0.0003, 0.0003, 0.005},
		3.4e6: {0.001, 0.0003, 0.015},
		6e6:   {0.0035, 0.0012, 0.055},
		8.5e6: {0.006, 0.005, 0.1},
		34e6:  {0.0005, 0.0005, 0.055},
	}
	for _, linkCount := range []int{2, 4, 20} {
		for rate, limits := range limitsByRate {
			m := newMixModel(linkCount, 80*time.Millisecond, 1)
			measureShare := func(duration time.Duration, rate float64) float64 {
				m.writeCount, m.throttledCount, m.throttledSmallCount = 0, 0, 0
				m.runFor(duration, rate)
				return float64(m.throttledCount) / float64(m.writeCount)
			}
			m.runFor(warmUpTime, rate)
			var steadyShare, smallShare, burstShare float64
			for range cycleCount {
				steadyShare += measureShare(10*time.Second, rate) / cycleCount
				smallShare += float64(m.throttledSmallCount) / float64(m.writeCount) / cycleCount
				burstShare += measureShare(time.Second, 3*rate) / cycleCount
			}
			t.Logf("linkCount=%d rate=%g steadyShare=%.5f smallShare=%.5f burstShare=%.5f",
				linkCount, rate, steadyShare, smallShare, burstShare)
			if steadyShare > limits.steadyShare || smallShare > limits.smallShare || burstShare > limits.burstShare {
				t.Errorf("expected at most %+v", limits)
			}
		}
	}
}

// measureDrainTime returns how long the highest backlog with an exposed write needs after a fall.
func (m *mixModel) measureDrainTime(bytesPerSecond, bandwidth float64) time.Duration {
	m.bandwidth = bandwidth
	var maxBacklogBytes uint64
	for range SilenceTimeout / stepTime {
		m.runFor(stepTime, bytesPerSecond)
		if region := m.links[0].region; region.load.ExposedBytes > 0 {
			maxBacklogBytes = max(maxBacklogBytes, region.getBacklogBytes())
		}
	}
	return m.getTransferTime(maxBacklogBytes)
}

func TestMixLeavesWithinTheLossWindowAtASixteenthOfTheLoad(t *testing.T) {
	const seedCount, maxDrainTime = 100, LossWindow - SilenceTimeout
	for name, c := range map[string]struct {
		linkCount                    int
		rate, bandwidth, burstFactor float64
	}{
		"steady":                     {3, nodeRate, 1e9, 1},
		"burst":                      {4, nodeRate, 1e9, 3},
		"burst on many links":        {50, nodeRate, 1e9, 3},
		"burst on a 92% loaded link": {3, nodeRate, 12e6, 3},
		"burst on a 85% loaded link": {3, nodeRate, nodeRate / 0.85, 3},
		"burst on a 76% loaded link": {3, nodeRate, nodeRate / 0.76, 3},
		"burst on a 67% loaded link": {3, nodeRate, 1.5 * nodeRate, 3},
		"burst at minimum bandwidth": {4, 8e6, 1e9, 3},
		"burst at a high load":       {4, 34e6, 1e9, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var worstTime time.Duration
			defer func() { t.Logf("worstTime=%s", worstTime) }()
			for seed := range uint64(seedCount) {
				for _, loadDuration := range []time.Duration{warmUpTime, 3 * warmUpTime} {
					m := newMixModel(c.linkCount, 80*time.Millisecond, seed)
					m.bandwidth = c.bandwidth
					m.runFor(loadDuration, c.rate)
					drainTime := m.measureDrainTime(c.burstFactor*c.rate, c.rate/16)
					worstTime = max(worstTime, drainTime)
					if drainTime > maxDrainTime {
						t.Errorf("seed=%d loadDuration=%s drainTime=%s, expected at most %s", seed, loadDuration, drainTime, maxDrainTime)
					}
				}
			}
		})
	}
}
