package loadgen

import (
	"testing"
	"time"
)

func TestLatencyBucketEndsAtItsDocumentedBound(t *testing.T) {
	for latency, expected := range map[time.Duration]int{
		0: 0, 250 * time.Microsecond: 0, 251 * time.Microsecond: 1, time.Millisecond: 8,
		256 * time.Millisecond: 40, 257 * time.Millisecond: 41,
	} {
		if actual := getLatencyBucket(latency); actual != expected {
			t.Errorf("the bucket of %s is %d, expected %d", latency, actual, expected)
		}
	}
}

func TestVolumeSamplesAddUpToTheResult(t *testing.T) {
	options := buildOptions(t, startMockCluster(t), VolumeSet{Count: 2, Rate: 2000})
	options.SamplesVolumes = true
	run := startLoad(t, options)
	waitForCommits(t, run)
	result, _ := stopAndCheck(t, run)
	var writtenBytes, commitCount uint64
	for _, sample := range result.VolumeSamples {
		writtenBytes += sample.WrittenBytes
		for _, count := range sample.CommitCounts {
			commitCount += uint64(count)
		}
	}
	// The load ends for the result a moment before it does for the samples.
	minBytes := uint64(result.BlocksPerSecond*result.Seconds*blockBytes) - 1
	if commitCount != uint64(result.Commit.Count) || writtenBytes < minBytes || writtenBytes > 2*minBytes {
		t.Errorf("the samples have %d commits and %d bytes, expected %d and about %d",
			commitCount, writtenBytes, result.Commit.Count, minBytes)
	}
}
