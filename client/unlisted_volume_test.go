package client

import (
	"context"
	"sync"
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

func TestUnlistedVolumeDoesNotFailOtherLookups(t *testing.T) {
	f := startDeviceFixture(t)
	f.controller.UnlistVolume("unlisted")
	var lookups sync.WaitGroup
	defer lookups.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	lookups.Go(func() {
		if _, err := f.client.getVolumeInBatch(ctx, "unlisted"); ctx.Err() == nil {
			t.Errorf("the lookup of the unlisted volume returned %v, expected retries", err)
		}
	})
	_, err := f.client.getVolumeInBatch(ctx, "db")
	nbdtest.RequireSuccess(t, err)
}

func TestUnlistedVolumeDoesNotHideFailoversOfOtherDevices(t *testing.T) {
	f := startDeviceFixture(t)
	owner := startMockOwner(t, "unlisted", f.owner.volume.CloneVolume())
	f.controller.EditVolume("unlisted", func(volume *epochvolv1.Volume) { volume.Uri = owner.uri })
	unlisted, err := f.client.OpenDevice(t.Context(), "unlisted")
	nbdtest.RequireSuccess(t, err)
	defer unlisted.Close()
	f.controller.UnlistVolume("unlisted")
	f.controller.RefuseEvents()
	f.announceFork(2, 0)
	nbdtest.ReceiveValue(t, f.device.GetDoneChannel())
	callCount := f.controller.GetCallCount()
	nbdtest.WaitUntil(t, "the next listing", func() bool { return f.controller.GetCallCount() > callCount })
	nbdtest.RequireSuccess(t, unlisted.GetError())
}
