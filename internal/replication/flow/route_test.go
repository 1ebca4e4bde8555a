package flow

import (
	"testing"
	"time"
)

const leaseInterval, baseRoundTrip = 200 * time.Millisecond, 80 * time.Millisecond

func TestRouteFollowsALongerRouteWithinTwoSeconds(t *testing.T) {
	const longRoundTrip = 280 * time.Millisecond
	var r Route
	r.RecordRoundTrip(RoundTripSample{Lease: baseRoundTrip, TCP: baseRoundTrip}, 0)
	for now := leaseInterval; now <= 2*time.Second; now += leaseInterval {
		r.RecordRoundTrip(RoundTripSample{Lease: longRoundTrip, TCP: longRoundTrip}, now)
	}
	if actual := r.GetRoundTrip(); actual != longRoundTrip {
		t.Errorf("roundTrip=%s, expected %s", actual, longRoundTrip)
	}
	if r.RecordRoundTrip(RoundTripSample{Lease: baseRoundTrip, TCP: longRoundTrip}, 3*time.Second); r.GetRoundTrip() != baseRoundTrip {
		t.Errorf("roundTrip=%s after the route's return, expected %s", r.GetRoundTrip(), baseRoundTrip)
	}
}

func TestWaitOfAProcessIsNoPartOfTheRoute(t *testing.T) {
	const delay = 400 * time.Millisecond
	for name, tcpRoundTrip := range map[string]time.Duration{"direct": baseRoundTrip, "proxy": time.Millisecond} {
		var r Route
		r.RecordRoundTrip(RoundTripSample{Lease: baseRoundTrip, TCP: tcpRoundTrip}, 0)
		for now := leaseInterval; now < time.Hour; now += leaseInterval {
			if actual := r.RecordRoundTrip(RoundTripSample{Lease: baseRoundTrip + delay, TCP: tcpRoundTrip}, now).InProcesses; actual != delay || r.GetRoundTrip() != baseRoundTrip {
				t.Fatalf("%s: processDelay=%s roundTrip=%s, expected %s and %s", name, actual, r.GetRoundTrip(), delay, baseRoundTrip)
			}
		}
	}
}

// The leases of all nodes wait in the same first-in, first-out queue as their batches.
func TestNodesDoNotTakeTheirCommonQueueForARouteOrALateFollower(t *testing.T) {
	for _, nodeCount := range []int{1, 4, 16} {
		const duration = 30 * time.Second
		bandwidth := 10e6 * float64(nodeCount)
		models, routes := make([]*linkModel, nodeCount), make([]Route, nodeCount)
		for index := range models {
			models[index] = newLinkModel(&Region{}, bandwidth)
		}
		var idleTime, maxQueueTime time.Duration
		for now := time.Duration(0); now < duration; now += stepTime {
			queueTime := max(idleTime-now, 0)
			if now > 3*time.Second {
				maxQueueTime = max(maxQueueTime, queueTime)
			}
			for index, m := range models {
				if now%leaseInterval == 0 {
					m.RecordLeaseDelay(routes[index].RecordRoundTrip(RoundTripSample{Lease: baseRoundTrip + queueTime, TCP: baseRoundTrip + queueTime}, now))
					m.path.RoundTrip = routes[index].GetRoundTrip()
				}
				m.idleTime = idleTime
				m.runFor(stepTime, now > time.Duration(index)*time.Second/2)
				idleTime = m.idleTime
			}
		}
		// The minimum itself rises by 30 ms.
		if lastQueueTime := idleTime - duration; maxQueueTime > 3*QueueTime || lastQueueTime > QueueTime*3/2 {
			t.Errorf("nodeCount=%d maxQueueTime=%s lastQueueTime=%s, expected at most 375ms and 187ms", nodeCount, maxQueueTime, lastQueueTime)
		}
		t.Logf("nodeCount=%d maxQueueTime=%s", nodeCount, maxQueueTime)
	}
}
