package coordinator

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/health"
)

// The two peers reach their limit before the node has shed all its groups.
func TestMildFaultOfABusyNodeGetsItsVerdictInBoundedTime(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name                       string
		peerRoundTrip, maxDuration time.Duration
	}{
		{"peers with spare CPU time", 200 * time.Microsecond, 6 * time.Second},
		{"busy peers", time.Millisecond, 11 * time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			m, nodes := createBusyFleet(t)
			var volumes []*modelVolume
			for _, n := range nodes {
				volumes = append(volumes, m.listOwnedVolumes(n)...)
			}
			m.runReads(volumes, 16<<20, 5*time.Second)
			for range test.maxDuration / time.Second {
				m.reportCommitTimes(map[*modelNode]time.Duration{nodes[0]: 10 * time.Millisecond})
				for _, n := range nodes {
					n.healthSample.RoundTripNanoseconds["east"] = int64(test.peerRoundTrip)
				}
				m.runReads(volumes, 16<<20, time.Second)
			}
			m.expectCause(nodes[0], health.DiskSlow)
		})
	}
}

func TestMildOutlierWithExcessWorkShedsItBesideIdlePeers(t *testing.T) {
	t.Parallel()
	m, nodes := createBusyFleet(t)
	volumes := m.listOwnedVolumes(nodes[0])
	m.runReads(volumes, 2<<20, 5*time.Second)
	for second := range 15 {
		m.reportRoundTrips(nil)
		for _, n := range nodes {
			n.healthSample.RoundTripNanoseconds["east"] = int64(200 * time.Microsecond)
		}
		if second < 6 { // The samples show the first step's effect after 3 s.
			nodes[0].healthSample.RoundTripNanoseconds["east"] = int64(20 * time.Millisecond)
		}
		m.runReads(volumes, 2<<20, time.Second)
		m.expectCause(nodes[0], health.Healthy)
	}
	if count := len(m.listOwnedVolumes(nodes[0])); count > 27 {
		t.Errorf("the node owns %d volumes, expected at most 27", count)
	}
}

func TestSevereFaultGetsItsVerdictAfterThePeersHaveShedLoad(t *testing.T) {
	t.Parallel()
	m, nodes := createBusyFleet(t)
	for _, peer := range nodes[1:] {
		formerCount := len(m.listOwnedVolumes(peer))
		for range 8 {
			m.reportRoundTrips(nil)
			peer.healthSample.StalledNanoseconds = int64(500 * time.Millisecond)
			m.runFor(time.Second)
		}
		m.runDelayed(nil, 8*time.Second)
		if count := len(m.listOwnedVolumes(peer)); count >= formerCount {
			t.Fatalf("node %s owns %d volumes, expected fewer than %d", peer.name, count, formerCount)
		}
	}
	m.runDelayed(nodes[0], 11*time.Second)
	m.expectCause(nodes[0], health.NetworkSlow)
}

// The delays are those of the fleet's machines under the steady load: 4 ms, and 12 ms at times.
func TestSmallExcessDelayMovesGroupsOnlyIfItLasts(t *testing.T) {
	t.Parallel()
	m, nodes := createBusyFleet(t)
	runWithRoundTrip := func(roundTrip, duration time.Duration) {
		for range duration / time.Second {
			m.reportCommitTimes(nil)
			for _, n := range nodes {
				n.healthSample.RoundTripNanoseconds["east"] = int64(2 * time.Millisecond)
			}
			nodes[0].healthSample.CommitNanoseconds = int64(roundTrip)
			nodes[0].healthSample.RoundTripNanoseconds["east"] = int64(roundTrip)
			m.runFor(time.Second)
		}
	}
	for range 3 {
		runWithRoundTrip(2*time.Millisecond, 20*time.Second)
		runWithRoundTrip(6*time.Millisecond, 10*time.Second)
	}
	m.expectMoveCounts(nil)
	runWithRoundTrip(6*time.Millisecond, 30*time.Second)
	if count := len(m.listOwnedVolumes(nodes[0])); count >= 36 {
		t.Errorf("the node owns %d volumes after 40 s of delay, expected fewer than 36", count)
	}
}
