package coordinator

import (
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/health"
)

const (
	// A limit is measured again after readLimitLifetime. Each measurement delays the clients of its node.
	readLimitLifetime = 2 * time.Minute
	// A measurement that has found no limit, or was lost, is repeated after readLimitRetryDelay.
	readLimitRetryDelay = 10 * time.Second
)

// readLimit is the last measurement of a node's disk at full speed.
type readLimit struct {
	// isRequested means that the next poll asks for a measurement.
	isRequested    bool
	readsPerSecond float64
	// The measurement is repeated from renewalTime, and readsPerSecond applies until expiry.
	renewalTime, expiry time.Duration
}

// compareReadLimits adds a peer's limit to the new sample of n, and has one measured if that could excuse the sample.
func (n *node) compareReadLimits(peers []*health.Sample, now time.Duration) {
	sample := n.health.sample
	if n.status.HealthSample.IsAtReadLimit {
		renewalTime := now + readLimitLifetime
		n.health.readLimit = readLimit{readsPerSecond: sample.ReadsPerSecond, renewalTime: renewalTime, expiry: renewalTime + readLimitRetryDelay}
		return
	}
	if !sample.IsDelayedByReads() || health.FindOutlierCause(sample, peers, health.Healthy) != health.DiskSlow {
		return
	}
	var leastBusy *node
	isRenewalDue := true
	for _, other := range n.region.nodes {
		h := &other.health
		if other == n || !other.isHealthy(now) || h.sample == nil {
			continue
		}
		if now < h.readLimit.expiry {
			sample.PeerReadLimit = max(sample.PeerReadLimit, h.readLimit.readsPerSecond)
		}
		isRenewalDue = isRenewalDue && now >= h.readLimit.renewalTime
		if leastBusy == nil || h.sample.DiskBytesPerSecond < leastBusy.health.sample.DiskBytesPerSecond {
			leastBusy = other
		}
	}
	if leastBusy != nil && isRenewalDue && !n.isSlow() {
		leastBusy.health.readLimit.isRequested, leastBusy.health.readLimit.renewalTime = true, now+readLimitRetryDelay
	}
}
