package loadgen

import (
	"context"
	"testing"
)

func TestHistoryOfRunInterruptedAfterFailoverPasses(t *testing.T) {
	t.Parallel()
	cluster := startMockCluster(t)
	run := startLoad(t, buildOptions(t, cluster, VolumeSet{Prefix: "db", Count: 1, Rate: 1000, Region: "east"}))
	cluster.stopShipping()
	waitForCommits(t, run)
	run.stopWatchers() // Only the end of the run collects the report.
	run.NoteFault("east")
	cluster.failOver(0)
	if err := run.pollVolumes(t.Context(), run.names); err != nil {
		t.Fatal(err)
	}
	waitForCommits(t, run)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, _ = run.StopLoad(ctx) // The interruption is its error.
	if _, err := run.CheckHistory(); err != nil {
		t.Error(err)
	}
}
