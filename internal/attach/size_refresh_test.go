package attach

import (
	"fmt"
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
	"github.com/epochvol/epochvol/test/knownissue"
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
		err = fmt.Errorf("the export has %d bytes, expected %d", actual, sizeBytes)
	}
	knownissue.ExpectFailure(t, "A proxy shows the old size while the owner is unreachable", err)
}
