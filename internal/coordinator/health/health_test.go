package health

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const millisecond = time.Millisecond

func createSample(changes ...func(*Sample)) *Sample {
	sample := &Sample{
		Duration: time.Second, CommitTime: millisecond, ProbeTime: millisecond / 2,
		DiskBytesPerSecond: 20e6, RunShare: 1, LocalRoundTrip: millisecond / 5,
		RemoteRoundTrips: map[string]time.Duration{"west": 40 * millisecond, "north": 60 * millisecond},
	}
	for _, change := range changes {
		change(sample)
	}
	return sample
}

func scaleDiskTime(factor float64) func(*Sample) {
	return func(s *Sample) {
		s.CommitTime = time.Duration(float64(s.CommitTime) * factor)
		s.ProbeTime = time.Duration(float64(s.ProbeTime) * factor)
	}
}

func addDelay(local, remote time.Duration) func(*Sample) {
	return func(s *Sample) {
		s.LocalRoundTrip += local
		for region := range s.RemoteRoundTrips {
			s.RemoteRoundTrips[region] += remote
		}
	}
}

func setLoopDelay(delay time.Duration) func(*Sample) { return func(s *Sample) { s.LoopDelay = delay } }

func setRunShare(share float64) func(*Sample) { return func(s *Sample) { s.RunShare = share } }
func setRate(rate float64) func(*Sample)      { return func(s *Sample) { s.DiskBytesPerSecond = rate } }
func removeLoad(s *Sample)                    { s.CommitTime, s.DiskBytesPerSecond = 0, 0 }

func TestOutlierInRegionOfTwoNodes(t *testing.T) {
	const delay = 50 * millisecond
	normal, idle := createSample(), createSample(removeLoad)
	slowDisk, delayedLocally := createSample(scaleDiskTime(10)), createSample(addDelay(delay, 0))
	for name, test := range map[string]struct {
		sample, peer *Sample
		expected     Cause
	}{
		"slow disk":            {slowDisk, normal, DiskSlow},
		"slow disk, idle peer": {slowDisk, idle, DiskSlow},
		"idle slow disk":       {createSample(removeLoad, scaleDiskTime(10)), idle, DiskSlow},
		"both disks slow":      {slowDisk, slowDisk, Healthy},
		"busier":               {createSample(scaleDiskTime(10), setRate(200e6)), normal, Healthy},
		"delay":                {createSample(addDelay(delay, delay)), delayedLocally, NetworkSlow},
		"busy event loop":      {createSample(addDelay(delay, delay), setLoopDelay(delay/2)), delayedLocally, Healthy},
		"delay, busy loop":     {createSample(addDelay(2*delay, 2*delay), setLoopDelay(delay/5)), delayedLocally, NetworkSlow},
		"slow LAN":             {delayedLocally, delayedLocally, Healthy},
		"longer WAN route":     {createSample(addDelay(0, delay)), normal, Healthy},
		"tenth of the CPU":     {createSample(setRunShare(0.1), scaleDiskTime(10)), normal, CPUStarved},
		"60% steal":            {createSample(setRunShare(0.4), scaleDiskTime(2.5)), normal, Healthy},
		"both starved":         {createSample(setRunShare(0.1)), createSample(setRunShare(0.15)), Healthy},
	} {
		if actual := FindOutlierCause(test.sample, []*Sample{test.peer}, Healthy); actual != test.expected {
			t.Errorf("%s: the cause is %q, expected %q", name, actual, test.expected)
		}
		if actual := FindOutlierCause(test.peer, []*Sample{test.sample}, Healthy); actual != Healthy {
			t.Errorf("%s: the peer has the cause %q", name, actual)
		}
	}
}

// countSamplesUntilChange applies the next verdict, and returns 0 if an hour of sample gives none.
func countSamplesUntilChange(tracker *Tracker, sample *Sample) int {
	peers := []*Sample{createSample()}
	for count := 1; count <= 3600; count++ {
		if verdict := tracker.AddSample(sample, peers); verdict != tracker.verdict {
			tracker.SetVerdict(verdict)
			return count
		}
	}
	return 0
}

func TestRecoveryBacksOffAndBackoffExpires(t *testing.T) {
	var tracker Tracker
	var actual []int
	for index := range 10 {
		if index == 9 {
			countSamplesUntilChange(&tracker, createSample())
		}
		if count := countSamplesUntilChange(&tracker, createSample(scaleDiskTime(10))); count != 5 {
			t.Fatalf("the node is slow after %d samples, expected 5", count)
		}
		actual = append(actual, countSamplesUntilChange(&tracker, createSample()))
	}
	if expected := []int{5, 10, 20, 40, 80, 160, 320, 640, 640, 5}; !slices.Equal(actual, expected) {
		t.Errorf("the recoveries took %v samples, expected %v", actual, expected)
	}
}

func TestSlowDiskStaysSlowWithoutLoad(t *testing.T) {
	tracker := Tracker{verdict: DiskSlow}
	if count := countSamplesUntilChange(&tracker, createSample(removeLoad, scaleDiskTime(6))); count != 0 {
		t.Errorf("the node is healthy after %d samples", count)
	}
}

func TestIdleDiskIsSlowOnlyAfterALongSeriesOfProbes(t *testing.T) {
	if count := countSamplesUntilChange(&Tracker{}, createSample(removeLoad, scaleDiskTime(60))); count != 20 {
		t.Errorf("the node is slow after %d samples, expected 20", count)
	}
}

func TestOnePauseIsNotSlowButRepeatedPausesAre(t *testing.T) {
	paused := createSample(setRunShare(0.02))
	paused.Duration = 5 * time.Second
	if count := countSamplesUntilChange(&Tracker{}, paused); count != 2 {
		t.Errorf("the node is slow after %d pauses, expected 2", count)
	}
}

// Each second has up to 60% steal, and one in 20 has a disk spike of up to 50 times.
func TestNoisyMachinesAreNotSlow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	addNoise := func(s *Sample) {
		s.RunShare = 1 - 0.6*random.Float64()
		scaleDiskTime(1 / s.RunShare)(s)
		if random.IntN(20) == 0 {
			scaleDiskTime(1 + 49*random.Float64())(s)
		}
		delay := time.Duration(random.ExpFloat64() * float64(3*millisecond))
		addDelay(delay, delay)(s)
	}
	var tracker Tracker
	for second := range 4 * 3600 {
		verdict := tracker.AddSample(createSample(addNoise), []*Sample{createSample(addNoise)})
		if verdict != Healthy {
			t.Fatalf("the node is %s after %d s", verdict, second)
		}
	}
}

func TestSlowNodesAreLimitedInEachRegion(t *testing.T) {
	for nodeCount, limit := range map[int]int{2: 1, 9: 1, 100: 20} {
		if !CanAddSlowNode(limit-1, nodeCount) || CanAddSlowNode(limit, nodeCount) {
			t.Errorf("the limit for %d nodes is not %d", nodeCount, limit)
		}
	}
}

func TestProbationDoublesAfterRelapseAndBackoffExpires(t *testing.T) {
	var probation Probation
	var now time.Duration
	var actual []int
	for _, healthyTime := range []time.Duration{0, 5 * time.Minute, time.Minute, time.Minute, 20 * time.Minute, time.Minute, time.Hour} {
		now += healthyTime
		probation.Extend(now, 10*time.Minute)
		probation.Extend(now, 10*time.Minute)
		secondCount := 0
		for ; probation.IsActive(now); now += time.Second {
			secondCount++
		}
		actual = append(actual, secondCount)
	}
	if expected := []int{5, 5, 60, 600, 1200, 2400, 5}; !slices.Equal(actual, expected) {
		t.Errorf("the probations took %v seconds, expected %v", actual, expected)
	}
}
