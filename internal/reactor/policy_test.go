package reactor

import "testing"

func TestWorkerLimitFollowsUtilization(t *testing.T) {
	for utilization, expected := range map[float64]int{0.3: 1, 0.5: 2, 1.1: 2, 1.3: 3, 1.9: 3, 2.1: 4} {
		if actual := getPolicy().computeWorkerLimit(utilization); actual != expected {
			t.Errorf("utilization=%v: workerLimit=%d, expected %d", utilization, actual, expected)
		}
	}
}
