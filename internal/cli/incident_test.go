package cli

import (
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

func TestIncidentShowDefaultsToTheOneThatEndedLast(t *testing.T) {
	mock := startMockAdminCluster(t)
	handleCall(mock, func(request *epochvolv1.ListIncidentsRequest) (*epochvolv1.ListIncidentsResponse, error) {
		incidents := []*epochvolv1.Incident{
			{Id: 1, Reason: "region_loss", EndTime: &timestamppb.Timestamp{Seconds: 28}},
			{Id: 2, Reason: "node_loss", EndTime: &timestamppb.Timestamp{Seconds: 21}},
		}
		if request.GetMaxCount() == 1 {
			incidents = incidents[1:]
		}
		return &epochvolv1.ListIncidentsResponse{Incidents: incidents}, nil
	})
	mock.expectSuccess("incident show", "region_loss")
}
