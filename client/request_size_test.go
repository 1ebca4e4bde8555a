package client

import (
	"fmt"
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

func TestLongestNamesOfAHostFitTenantRequests(t *testing.T) {
	f := startDeviceFixture(t)
	names := make([]string, 4096)
	for index := range names {
		names[index] = fmt.Sprintf("%063d", index)
		f.controller.EditVolume(names[index], func(*epochvolv1.Volume) {})
	}
	if volumes, err := f.client.ListExistingVolumes(t.Context(), names); err != nil || len(volumes) != len(names) {
		t.Errorf("%d volumes were listed (err=%v), expected %d", len(volumes), err, len(names))
	}
	eventCount := 0
	for _, err := range f.client.IterateEvents(t.Context(), &epochvolv1.ListEventsRequest{Volumes: names}) {
		nbdtest.RequireSuccess(t, err)
		eventCount++
	}
	if eventCount != len(names) {
		t.Errorf("%d events were listed, expected %d", eventCount, len(names))
	}
}
