package health

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

const recordedNodeCount = 4

var recordedRegions = []string{"east", "west", "north"}

// readRecording returns the samples of a region's nodes for each second of a run on shared virtual
// machines, with a 3x burst and no fault. A line has six columns for each node: the commit, the
// probe, the local and two remote round trips in microseconds, and the disk's rate in MB/s.
func readRecording(t *testing.T, region string) (seconds [][]*Sample) {
	content, err := os.ReadFile("testdata/saturated-" + region + ".txt")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(content)) {
		reader := strings.NewReader(line)
		samples := make([]*Sample, recordedNodeCount)
		for index := range samples {
			var commit, probe, local, first, second int64
			var rate float64
			if _, err := fmt.Fscan(reader, &commit, &probe, &local, &first, &second, &rate); err != nil {
				t.Fatal(err)
			}
			convertTime := func(count int64) time.Duration { return time.Duration(count) * time.Microsecond }
			samples[index] = &Sample{
				Duration: time.Second, RunShare: 1, DiskBytesPerSecond: rate * 1e6,
				CommitTime: convertTime(commit), ProbeTime: convertTime(probe), LocalRoundTrip: convertTime(local),
				RemoteRoundTrips: map[string]time.Duration{"first": convertTime(first), "second": convertTime(second)},
			}
		}
		seconds = append(seconds, samples)
	}
	return seconds
}

// findFirstVerdict returns the first verdict on the node at nodeIndex, and the samples that it took.
func findFirstVerdict(seconds [][]*Sample, nodeIndex int) (verdict Cause, sampleCount int) {
	var tracker Tracker
	var baselines [recordedNodeCount]Baseline
	for second, samples := range seconds {
		var peers []*Sample
		for index, sample := range samples {
			baselines[index].AddSample(sample)
			peers = append(peers, baselines[index].GetReference())
		}
		peers = slices.Delete(peers, nodeIndex, nodeIndex+1)
		if verdict := tracker.AddSample(samples[nodeIndex], peers); verdict != Healthy {
			return verdict, second + 1
		}
	}
	return Healthy, len(seconds)
}

func TestSaturatedMachinesAreNotSlow(t *testing.T) {
	for _, region := range recordedRegions {
		seconds := readRecording(t, region)
		for index := range recordedNodeCount {
			if verdict, count := findFirstVerdict(seconds, index); verdict != Healthy {
				t.Errorf("node %d of %s is %s after %d s, expected no verdict", index, region, verdict, count)
			}
		}
	}
}

// measureDetectionTimes starts a fault on each node in each second that minSampleCount samples
// follow. It returns each trial's sample count until the verdict, or until the recording ends.
func measureDetectionTimes(
	t *testing.T, injectFault func(*Sample), expected Cause, minSampleCount int,
) (sampleCounts []int) {
	for _, region := range recordedRegions {
		for index := range recordedNodeCount {
			seconds := readRecording(t, region)
			for _, samples := range seconds {
				injectFault(samples[index])
			}
			for start := range len(seconds) - minSampleCount {
				verdict, count := findFirstVerdict(seconds[start:], index)
				if verdict != expected && verdict != Healthy {
					t.Errorf("node %d of %s is %s after a fault in second %d, expected %s",
						index, region, verdict, start, expected)
				}
				sampleCounts = append(sampleCounts, count)
			}
		}
	}
	return sampleCounts
}

func TestFaultsOfSaturatedMachinesAreDetected(t *testing.T) {
	const targetSampleCount = 13 // The handovers need the remainder of the 15 s.
	for name, test := range map[string]struct {
		injectFault    func(*Sample)
		expected       Cause
		maxSampleCount int
	}{
		"disk times 10": {scaleDiskTime(10), DiskSlow, targetSampleCount},
		"disk times 20": {scaleDiskTime(20), DiskSlow, 11},
		"network delay": {addDelay(50*millisecond, 50*millisecond), NetworkSlow, 5},
		"CPU share":     {setRunShare(0.1), CPUStarved, 5},
	} {
		counts := measureDetectionTimes(t, test.injectFault, test.expected, targetSampleCount)
		if actual := slices.Max(counts); actual > test.maxSampleCount {
			t.Errorf("%s: a trial took %d samples, expected at most %d", name, actual, test.maxSampleCount)
		}
	}
}

// A delayed network interface also delays a disk that is attached through it.
func TestDelayOfBothNetworkAndDiskIsAFault(t *testing.T) {
	sample := createSample(addDelay(50*millisecond, 50*millisecond), scaleDiskTime(100))
	if actual := FindOutlierCause(sample, []*Sample{createSample(), createSample()}, Healthy); actual != NetworkSlow {
		t.Errorf("the cause is %q, expected %s", actual, NetworkSlow)
	}
}
