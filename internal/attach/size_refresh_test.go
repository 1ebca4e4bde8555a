package attach

import (
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

func TestNewConnectionHasNewSizeWhileOwnerIsSilent(t *testing.T) {
	const sizeBytes = 2 << 30
	owner := startGatedOwner(t)
	proxy := startProxy(t, owner.controller, client.AttachOptions{}, false)
	owner.refusesConnections.Store(true)
	owner.controller.EditVolume("db", func(volume *epochvolv1.Volume) { volume.SizeBytes = sizeBytes })
	guest, err := nbd.DialExport(t.Context(), proxy.URI, nbd.DialOptions{})
	nbdtest.RequireSuccess(t, err)
	defer guest.Close()
	if actual := guest.GetInfo().SizeBytes; actual != sizeBytes {
		t.Fatalf("the export has %d bytes, expected %d", actual, sizeBytes)
	}
}
