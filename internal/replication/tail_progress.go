package replication

import (
	"cmp"
	"time"

	"github.com/epochvol/epochvol/internal/replication/flow"
	"github.com/epochvol/epochvol/internal/wire"
)

// The links to both regions can share a bottleneck, on which a duplicate halves the recipient's rate.
// So a tail is duplicated only if its recipient's region will miss the offer's deadline at its measured
// rate. The followers of a region share a link, so their reports are added. Another region's fetch may
// take a part of that rate until it ends, and defers its duplicates meanwhile, so a sample begins after it.

const (
	// A shorter measurement than minTailSampleTime gives no verdict.
	minTailSampleTime = 3 * tickInterval
	// A sample can omit tailSampleErrorBytes, which have arrived but are in no record yet.
	tailSampleErrorBytes = 64 << 10
	// A region's measurement ends once it has sent no report for tailProgressLifetime.
	tailProgressLifetime = time.Second
	// A new owner requires a margin, since its stream to the witness repeats what the recipient has fetched.
	// The estimate's error shrinks with the remaining time, which is divided by inheritedLogMarginDivisor.
	inheritedLogMarginDivisor = 7
	// An inherited write's lag is an upper bound, so a region that seems late by less than
	// maxInheritedLagError may be timely. That holds for the standby's and for the witness's.
	maxInheritedLagError = time.Second
)

// regionTailProgress is what the followers of one region have reported of their primary tails.
type regionTailProgress struct {
	// deliveredBytes have arrived since startTime, which is 0 before the first report with a delivery.
	startTime      time.Duration
	deliveredBytes int64
	reportTime     time.Duration
	// These are flow.Node.GetUplinkBytes, which counts this node's streams, at startTime and at reportTime.
	startStreamBytes, streamBytes uint64
	// remainingBytes is the sum of the last reports, which remainingByNode has.
	remainingBytes  int64
	remainingByNode map[string]int64
}

// reportTailProgress runs at each tick of a follower. Its report includes every source, since they share the link.
func (e *Engine) reportTailProgress(now time.Duration) {
	progress := e.transfers.TakeTailProgress()
	if progress == nil {
		return
	}
	progress.Region = e.region
	for _, p := range e.peerList {
		if p.tailOfferLink != nil && now-p.tailOfferTime < LossWindow {
			reply := &wire.PeerMessage_TailReply{TailReply: &wire.TailList{Progress: progress}}
			p.tailOfferLink.sendMessage(&wire.PeerMessage{Kind: reply}, nil)
		}
	}
}

func (e *Engine) applyTailProgress(nodeName string, report *wire.TailProgress, now time.Duration) {
	progress := e.tailProgress[report.Region]
	if progress == nil || now-progress.reportTime > tailProgressLifetime {
		progress = &regionTailProgress{remainingByNode: map[string]int64{}}
		if e.tailProgress == nil {
			e.tailProgress = map[string]*regionTailProgress{}
		}
		e.tailProgress[report.Region] = progress
	}
	progress.remainingBytes += report.RemainingBytes - progress.remainingByNode[nodeName]
	progress.reportTime, progress.remainingByNode[nodeName] = now, report.RemainingBytes
	progress.streamBytes = e.admission.flow.GetUplinkBytes()
	if progress.startTime != 0 {
		progress.deliveredBytes += report.DeliveredBytes
	} else if report.DeliveredBytes > 0 {
		progress.startSample()
	}
	for _, other := range e.tailProgress {
		if other != progress && other.startTime != 0 && report.DeliveredBytes > 0 {
			other.startSample()
		}
	}
}

// startSample discards the measurement through the last report.
func (p *regionTailProgress) startSample() {
	p.startTime, p.deliveredBytes, p.startStreamBytes = p.reportTime, 0, p.streamBytes
}

// needsDuplicates is flow.Link.MissesDeadline for a region that fetches its tails: it is late even with
// the bandwidth that this node's streams have used.
func (p *regionTailProgress) needsDuplicates(deadline time.Duration) bool {
	streamBytes := int64(p.streamBytes - p.startStreamBytes)
	sampleBytes := min(p.deliveredBytes+streamBytes, flow.MaxShareFactor*p.deliveredBytes)
	return p.missesDeadline(deadline+maxInheritedLagError, sampleBytes)
}

// isRecipientLate reports whether the region of the offer's recipient will miss the offer's deadline.
func (o *tailOffer) isRecipientLate(now time.Duration) bool {
	r := &o.group.tail.recipient
	progress := o.group.engine.tailProgress[r.member.Region]
	if progress == nil || progress.reportTime < r.firstOfferTime || progress.remainingBytes == 0 {
		return false
	}
	if progress.startTime == 0 {
		return now >= r.firstReplyDeadline+tailOfferInterval
	}
	return progress.missesDeadline(cmp.Or(o.deadline, r.firstOfferTime+maxDuplicateDelay), progress.deliveredBytes)
}

// missesDeadline requires a startTime. It is false until the sample spans minTailSampleTime.
// The fetch is assumed to get sampleBytes in each such span.
func (p *regionTailProgress) missesDeadline(deadline time.Duration, sampleBytes int64) bool {
	sampleTime := p.reportTime - p.startTime
	if sampleTime < minTailSampleTime {
		return false
	}
	// Another follower's last report can be a tick old.
	bytesPerSecond := float64(sampleBytes+tailSampleErrorBytes) / (sampleTime - tickInterval).Seconds()
	return bytesPerSecond*(deadline-p.reportTime).Seconds() < float64(p.remainingBytes)
}

// isAnyTailFetchTimely is isTailFetchTimely for any region.
func (o *owner) isAnyTailFetchTimely(now time.Duration) bool {
	for region := range o.engine.tailProgress {
		if o.isTailFetchTimely(region, now) {
			return true
		}
	}
	return false
}

// isTailFetchTimely reports whether region is fetching tails, and will have them within the group's loss window.
func (o *owner) isTailFetchTimely(region string, now time.Duration) bool {
	progress := o.engine.findTailFetchProgress(region, now)
	remainingTime := LossWindow - o.getLag(now)
	deadline := now + remainingTime - remainingTime/inheritedLogMarginDivisor
	return progress != nil && !progress.missesDeadline(deadline, progress.deliveredBytes)
}

// findTailFetchProgress returns nil unless region has begun to receive tails, and still reports some.
func (e *Engine) findTailFetchProgress(region string, now time.Duration) *regionTailProgress {
	progress := e.tailProgress[region]
	if progress == nil || progress.startTime == 0 || progress.remainingBytes <= 0 ||
		now-progress.reportTime >= tailReplyTimeout {
		return nil
	}
	return progress
}
