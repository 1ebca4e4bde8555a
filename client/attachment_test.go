package client

import (
	"errors"
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

// An owner that is cut off neither answers nor disconnects the old holder.
func TestNewerListingFencesDevice(t *testing.T) {
	f := startDeviceFixture(t)
	device, err := f.client.AttachDevice(t.Context(), "db", AttachOptions{})
	nbdtest.RequireSuccess(t, err)
	defer device.Close()
	_, err = device.RefreshSize(t.Context())
	nbdtest.RequireSuccess(t, err)
	f.controller.EditVolume("db", func(volume *epochvolv1.Volume) { volume.AttachmentVersion = new(uint64(1)) })
	if _, err := device.RefreshSize(t.Context()); !errors.Is(err, ErrFenced) {
		t.Errorf("RefreshSize returned %v, expected ErrFenced", err)
	}
}
