package health

import "time"

// CPU steal prolongs a node's commits and round trips, yet the node still does most of its work.
// Taking its groups helps only if its peers have spare CPU time. Otherwise it removes capacity from
// an overloaded region, and the next node becomes an outlier. journal/saturated-machines.md has the
// samples from which the constants come.

const (
	// A node whose RunShare is below its peers' by 0.1 is allowed a tenth of delayPerRunShare.
	delayPerRunShare = 300 * time.Millisecond
	// Peers with spare CPU time have at least minSpareRunShare, and shorter local round trips than
	// minBusyRoundTrip.
	minSpareRunShare = 0.97
	minBusyRoundTrip = time.Millisecond
)

// ArePeersBusy reports whether the median peer lacks the spare CPU time for another node's load.
func ArePeersBusy(peers []*Sample) bool {
	return getMedian(peers, (*Sample).getRunShare) < minSpareRunShare ||
		getMedian(peers, (*Sample).getLocalRoundTrip) >= minBusyRoundTrip
}

// getContentionAllowance returns the delay that a node's lack of CPU time excuses, which is 0 if
// its peers can take its load.
func getContentionAllowance(sample *Sample, peers []*Sample) time.Duration {
	if !ArePeersBusy(peers) && !sample.HasRelievedPeer {
		return 0
	}
	usualShare := getMedian(peers, (*Sample).getRunShare)
	return time.Duration(max(0, usualShare-sample.RunShare) * float64(delayPerRunShare))
}
