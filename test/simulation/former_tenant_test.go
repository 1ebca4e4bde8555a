package simulation

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
)

func (c *scenario) listLostWritesAsTenant() error {
	return retryCommand(c, (*coordinator.Coordinator).ListLostWrites,
		&epochvolv1.ListLostWritesRequest{Name: "first", NewEpoch: 2, IncludeData: true, IsForTenant: true})
}

func TestNextTenantCannotListEarlierReport(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{Tenant: new("acme")})
		c.connectToOwner()
		c.loseTwoWrites()
		c.repairCluster()
		c.requireSuccess(c.listLostWritesAsTenant())
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{Tenant: new("globex")})
		c.requireCode(c.listLostWritesAsTenant(), connect.CodePermissionDenied)
		c.requireListedSequences(3, 4)
	})
}

func TestNextTenantCannotListLaterReportWithEarlierWrites(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.blockRemoteLog()
		c.writeBlocks(2, 3)
		c.updateVolume(&epochvolv1.UpdateVolumeRequest{Tenant: new("globex")})
		c.failHomeRegion()
		c.repairCluster()
		c.requireCode(c.listLostWritesAsTenant(), connect.CodePermissionDenied)
		c.requireListedSequences(3, 4)
	})
}
