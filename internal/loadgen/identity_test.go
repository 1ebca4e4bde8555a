package loadgen

import (
	"slices"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

func TestRunLeavesLaterVolumeOfTheSameNameAlone(t *testing.T) {
	t.Parallel()
	cluster := startMockCluster(t)
	run := startLoad(t, buildOptions(t, cluster, VolumeSet{Prefix: "db", Count: 1, Rate: 1000}))
	waitForCommits(t, run)
	var laterDisk *nbdtest.Volume
	cluster.changeVolumes(func(v *mockVolume) {
		laterDisk = nbdtest.NewVolume(v.listing.GetSizeBytes())
		v.disk, v.listing.Id = laterDisk, "later"
		v.listing.Generation++
		cluster.exportVolume(v, "west")
	})
	if err := run.pollVolumes(t.Context(), run.names); err != nil {
		t.Fatal(err)
	}
	if _, err := run.StopLoad(t.Context()); err == nil || !strings.Contains(err.Error(), "another volume has its name") {
		t.Errorf("the run returned %v, expected the error of a reused name", err)
	}
	if err := run.Close(); err != nil {
		t.Fatal(err)
	}
	_, sequence := laterDisk.GetPosition()
	if names := cluster.listVolumeNames(); sequence != 0 || !slices.Equal(names, []string{"db-1"}) {
		t.Errorf("volumes are %v and the later one has %d writes, expected db-1 without writes", names, sequence)
	}
}
