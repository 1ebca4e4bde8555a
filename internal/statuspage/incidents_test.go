package statuspage

import (
	"context"
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

func (s *mockService) ListIncidents(_ context.Context, request *epochvolv1.ListIncidentsRequest) (*epochvolv1.ListIncidentsResponse, error) {
	incidents := s.incidents
	if request.MaxCount != 0 {
		incidents = incidents[max(0, len(incidents)-int(request.MaxCount)):]
	}
	return &epochvolv1.ListIncidentsResponse{Incidents: incidents}, s.checkAvailable()
}

func TestPageShowsTheIncidentThatEndedLast(t *testing.T) {
	b := openMockPage(t, &mockService{incidents: []*epochvolv1.Incident{
		{Id: 1, Reason: "region_loss", Region: "east", StartTime: getMockTime(0), EndTime: getMockTime(28000)},
		{Id: 2, Reason: "node_loss", Region: "west", Node: "west-1", StartTime: getMockTime(14000), EndTime: getMockTime(21000)},
	}})
	b.WaitForText("#incidents", "Incident 1: region loss, east")
}

func TestPageDistinguishesIsolatedNodesFromSilentOnes(t *testing.T) {
	b := openMockPage(t, &mockService{isNorthIsolated: true})
	b.WaitForText("#notices", "Nodes of region north answer, but none is up")
}
