package cli

import (
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

func TestDrainEndsWhileAMoveToAnotherRegionIsPending(t *testing.T) {
	mock := startMockAdminCluster(t)
	answerCall[epochvolv1.DrainNodeRequest](mock, &epochvolv1.DrainNodeResponse{})
	answerCall[epochvolv1.GetStatusRequest](mock, &epochvolv1.GetStatusResponse{Nodes: []*epochvolv1.Node{{Name: "east-1", Region: "east"}}})
	handleCall(mock, func(request *epochvolv1.ListVolumesRequest) (*epochvolv1.ListVolumesResponse, error) {
		volume := &epochvolv1.Volume{Name: "db", Node: "east-2", TargetRegion: "west", IsServing: true}
		if len(request.Names) == 0 { // This listing precedes the handover.
			volume.Node = "east-1"
		}
		return &epochvolv1.ListVolumesResponse{Volumes: []*epochvolv1.Volume{volume}}, nil
	})
	mock.expectSuccess("node drain east-1", "is drained")
}
