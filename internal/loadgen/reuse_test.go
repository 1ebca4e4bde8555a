package loadgen

import (
	"sync"
	"testing"

	"github.com/epochvol/epochvol/internal/nbd"
)

func TestRunFollowsReusedVolumeThatMovesDuringItsInspection(t *testing.T) {
	t.Parallel()
	cluster := startMockCluster(t)
	options := buildOptions(t, cluster, VolumeSet{Count: 1, Region: "east", Depth: 1})
	options.Keep = true
	first := startLoad(t, options)
	waitForCommits(t, first)
	if _, err := first.StopLoad(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := first.Close(); err != nil {
		t.Fatal(err)
	}

	cluster.changeVolumes(func(v *mockVolume) {
		formerDisk, moveVolume := v.disk, new(sync.Once)
		formerDisk.SetInterceptor(func(request *nbd.Request) {
			moveVolume.Do(func() {
				cluster.changeVolumes(func(v *mockVolume) {
					v.disk = formerDisk.CloneVolume()
					cluster.exportVolume(v, "west")
				})
			})
			request.CompleteRequest(nbd.ErrDisconnected)
		})
	})
	second := startLoad(t, buildOptions(t, cluster, VolumeSet{Count: 1, Depth: 1}))
	waitForCommits(t, second)
	if _, err := second.StopLoad(t.Context()); err != nil {
		t.Fatal(err)
	}
}
