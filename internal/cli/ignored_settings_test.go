package cli

import (
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// A controller of 91abe14 ignores remote_copies and the update's standby_region, and lists neither.
func TestSettingsThatAnEarlierControllerIgnoresAreErrors(t *testing.T) {
	mock, volume := startMockAdminCluster(t), &epochvolv1.Volume{Name: "a", IsServing: true}
	mock.answerVolumeStates(volume)
	answerCall[epochvolv1.CreateVolumesRequest](mock, &epochvolv1.CreateVolumesResponse{})
	answerCall[epochvolv1.UpdateVolumeRequest](mock,
		&epochvolv1.UpdateVolumeResponse{Volumes: []*epochvolv1.Volume{volume}})
	for _, commandLine := range []string{
		"volume create a --size 1GiB --region east --remote-copies 2",
		"volume create a --size 1GiB --region east --remote-copies 2 --no-wait",
		"volume update a --mode sync --remote-copies 2",
		"volume update a --remote-copies 1",
		"volume update a --mode sync --standby west",
	} {
		mock.expectFailure(commandLine, "earlier release")
	}
}
