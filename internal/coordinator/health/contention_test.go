package health

import (
	"testing"
	"time"
)

func createMeasuredSample(commitMilliseconds, probeMilliseconds, roundTripMilliseconds, runShare float64) *Sample {
	convertTime := func(count float64) time.Duration { return time.Duration(count * float64(millisecond)) }
	roundTrip := convertTime(roundTripMilliseconds)
	return createSample(addDelay(roundTrip, roundTrip), setRunShare(runShare), func(s *Sample) {
		s.CommitTime, s.ProbeTime = convertTime(commitMilliseconds), convertTime(probeMilliseconds)
	})
}

// The samples are those of verdicts on shared virtual machines with 20 to 60% steal. The peers'
// samples were not recorded, and have the usual values of that load.
func TestStealIsAFaultOnlyBesidePeersWithSpareCPUTime(t *testing.T) {
	busy, idle := createMeasuredSample(4, 1, 2, 0.95), createSample()
	busyPeers, idlePeers := []*Sample{busy, busy, busy}, []*Sample{idle, idle, idle}
	for _, sample := range []*Sample{
		createMeasuredSample(0, 3.9, 24.6, 0.79), createMeasuredSample(42.7, 35.8, 46.3, 0.75),
		createMeasuredSample(68, 37.2, 49.8, 0.72),
		createMeasuredSample(56.6, 52.7, 45.6, 0.59), createMeasuredSample(19, 5.6, 1.6, 0.88),
		createMeasuredSample(59, 47.4, 31.6, 0.77), createMeasuredSample(19.1, 10.2, 3.7, 0.8),
		createMeasuredSample(24.4, 22.6, 38.9, 0.85),
	} {
		if actual := FindOutlierCause(sample, busyPeers, Healthy); actual != Healthy {
			t.Errorf("%+v is %s beside busy peers, expected no cause", sample, actual)
		}
		if FindOutlierCause(sample, idlePeers, Healthy) == Healthy {
			t.Errorf("%+v has no cause beside idle peers, expected one", sample)
		}
		sample.HasRelievedPeer = true
		if actual := FindOutlierCause(sample, idlePeers, Healthy); actual != Healthy {
			t.Errorf("%+v is %s beside a relieved peer, expected no cause", sample, actual)
		}
	}
	for expected, sample := range map[Cause]*Sample{
		DiskSlow:    createMeasuredSample(1313, 1201, 2.6, 0.6),
		NetworkSlow: createMeasuredSample(4, 1, 52, 0.9),
		CPUStarved:  createMeasuredSample(90, 90, 90, 0.1),
	} {
		if actual := FindOutlierCause(sample, busyPeers, Healthy); actual != expected {
			t.Errorf("%+v has the cause %q beside busy peers, expected %s", sample, actual, expected)
		}
	}
}
