package flow

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

const (
	packetBytes   = 1448
	batchBytes    = 64 << 10
	batchInterval = 10 * time.Millisecond
	warmUpTime    = 4 * time.Second
	measuredTime  = 30 * time.Second
)

// lossyLink carries an open-loop light group and an optional bulk group, which is acknowledged only
// when it is confirmed. A lost packet delays its batch, and all behind it, by one round trip.
type lossyLink struct {
	*linkModel
	hasBulkGroup bool
	// These are offsets in the light group's log.
	appended, acknowledged, sent, confirmed uint64
	// waitingEnds has the end of each unacknowledged write, and batchEnds has sent after each batch.
	waitingEnds, batchEnds     []uint64
	share                      Share
	writeCount, throttledCount int
}

func (l *lossyLink) updateShare() {
	share := Share{
		ExposedBytes: subtractSaturating(l.acknowledged, l.confirmed),
		UnsentBytes:  subtractSaturating(l.acknowledged, l.sent),
	}
	l.ReplaceShare(l.share, share)
	l.share = share
}

func (l *lossyLink) acknowledgeWrites() {
	for l.updateShare(); len(l.waitingEnds) > 0; l.updateShare() {
		end := l.waitingEnds[0]
		write := Write{
			UnsentBytes: subtractSaturating(end, l.sent) - l.share.UnsentBytes,
			GroupBytes:  l.share.ExposedBytes + l.appended - end,
		}
		if end > l.confirmed && !l.CanAcknowledge(write, l.now) {
			return
		}
		l.acknowledged, l.waitingEnds = end, l.waitingEnds[1:]
	}
}

func (l *lossyLink) sendBatches(lossRate float64, random *rand.Rand) {
	for (l.hasBulkGroup || l.sent < l.appended) && l.CanSend(l.path, l.now) {
		byteCount := min(l.appended-l.sent, batchBytes)
		isWithinBudget := l.CanSendUnacknowledged(l.now)
		if !isWithinBudget {
			byteCount = min(byteCount, l.share.UnsentBytes)
		}
		l.sent += byteCount
		l.updateShare()
		if l.hasBulkGroup && isWithinBudget {
			byteCount = batchBytes
		}
		l.RecordBatch(byteCount, l.now)
		l.idleTime = max(l.idleTime, l.now) + l.getTransferTime(byteCount)
		arrivalTime := l.idleTime + l.path.RoundTrip + l.commitTime
		if random.Float64() > math.Pow(1-lossRate, float64(byteCount)/packetBytes) {
			arrivalTime += l.path.RoundTrip
		}
		l.confirmations = append(l.confirmations, confirmation{arrivalTime, l.GetSentBytes()})
		l.batchEnds = append(l.batchEnds, l.sent)
	}
	l.RecordQueue(l.hasBulkGroup || l.sent < l.appended, l.now)
}

// offerWrites adds one step of Poisson arrivals with about the sizes of the database mix.
func (l *lossyLink) offerWrites(bytesPerSecond float64, random *rand.Rand) {
	const smallBytes, largeBytes, largeShare = 12 << 10, 512 << 10, 0.007
	meanCount := bytesPerSecond * stepTime.Seconds() / (smallBytes + largeShare*largeBytes)
	for sum := random.ExpFloat64(); sum < meanCount; sum += random.ExpFloat64() {
		l.appended += smallBytes
		if random.Float64() < largeShare {
			l.appended += largeBytes
		}
		l.waitingEnds = append(l.waitingEnds, l.appended)
		l.acknowledgeWrites()
		if l.now > warmUpTime {
			l.writeCount++
			l.throttledCount += min(len(l.waitingEnds), 1)
		}
	}
}

// lossCase describes four links of two nodes. They have equal shares of the two rates.
type lossCase struct {
	roundTrip                      time.Duration
	lossRate, bandwidth, lightRate float64
	hasBulkGroup                   bool
}

func (c lossCase) runLinks() (throttledShare, bytesPerSecond float64) {
	random, regions := rand.New(rand.NewPCG(1, 1)), [2]Region{}
	var links [4]*lossyLink
	for index := range links {
		m := newLinkModel(&regions[index/2], c.bandwidth/float64(len(links)))
		m.path.RoundTrip, m.commitTime = c.roundTrip, 2*time.Millisecond
		links[index] = &lossyLink{linkModel: m, hasBulkGroup: c.hasBulkGroup}
	}
	for now := stepTime; now < warmUpTime+measuredTime; now += stepTime {
		for _, l := range links {
			for l.now = now; len(l.confirmations) > 0 && l.confirmations[0].arrivalTime <= now; {
				l.confirmed = l.batchEnds[0]
				confirmedBytes := l.confirmations[0].confirmedBytes
				l.confirmations, l.batchEnds = l.confirmations[1:], l.batchEnds[1:]
				if len(l.confirmations) == 0 || l.confirmations[0].arrivalTime > now {
					l.RecordConfirmation(confirmedBytes, l.path, now)
				}
			}
			if now%batchInterval == 0 {
				l.sendBatches(c.lossRate, random)
			}
			l.acknowledgeWrites()
			l.offerWrites(c.lightRate/float64(len(links)), random)
		}
	}
	for _, l := range links {
		throttledShare += float64(l.throttledCount) / float64(l.writeCount*len(links))
		bytesPerSecond += float64(l.GetConfirmedBytes()) / l.now.Seconds()
	}
	return throttledShare, bytesPerSecond
}

func TestFewLightWritesAreThrottled(t *testing.T) {
	type caseLimits struct{ maxThrottledShare, minUtilization float64 }
	// The bound by the sustained rate costs speed only with packet loss on a long round trip.
	limitsByCase := map[lossCase]caseLimits{
		{80 * time.Millisecond, 0.001, 1e9, 82e6, false}: {0.012, 0.9},
		{80 * time.Millisecond, 0.001, 100e6, 8e6, true}: {0.03, 0.9},
		{80 * time.Millisecond, 0.001, 1e9, 8e6, true}:   {0.018, 0.83},
	}
	for _, roundTrip := range []time.Duration{40 * time.Millisecond, 80 * time.Millisecond} {
		for _, c := range []lossCase{
			{roundTrip, 0.001, 1e9, 82e6, false},
			{roundTrip, 0.001, 1e9, 300e6, false},
			{roundTrip, 0, 100e6, 8e6, true},
			{roundTrip, 0.001, 100e6, 8e6, true},
			{roundTrip, 0.001, 1e9, 8e6, true},
		} {
			t.Run(fmt.Sprint(c), func(t *testing.T) {
				throttledShare, rate := c.runLinks()
				t.Logf("throttledShare=%.4f rate=%.3g", throttledShare, rate)
				limits := cmp.Or(limitsByCase[c], caseLimits{0.01, 0.9})
				if throttledShare > limits.maxThrottledShare || c.hasBulkGroup && rate < limits.minUtilization*c.bandwidth {
					t.Errorf("expected throttledShare <= %g, and a utilization >= %g with a bulk group",
						limits.maxThrottledShare, limits.minUtilization)
				}
			})
		}
	}
}
