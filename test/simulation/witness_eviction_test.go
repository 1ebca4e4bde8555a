package simulation

import (
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/nbd"
)

// The filler and the writer need 85% of the node, and the evictable copy has another 20%.
func TestFastWriterGetsTheSpaceOfAWitnessCopy(t *testing.T) {
	runScenario(t, 1, untilEnd, func(c *scenario) {
		c.callFaultPercent, c.faults.allowsFullDisk = 0, true
		copiedVolumes := c.useLargeGroup(20)
		update := &epochvolv1.UpdateVolumeRequest{Name: "large", RemoteCopies: 2}
		requireCommand(c, (*coordinator.Coordinator).UpdateVolume, update)
		g := c.createGroup(&epochvolv1.CreateVolumesRequest{
			Group: "writer", Names: c.listVolumeNames("writer", 25),
			Region: regionNames[c.witness.region], StandbyRegion: regionNames[north],
		})
		c.applyToVolumes(c.group, nbd.CommandWrite, copiedVolumes)
		c.fillNodeExactly(c.witness, 80) // The other filler would take the space that the eviction frees.
		c.requireWitnessCopy()

		for _, volume := range g.record.Volumes {
			connection := c.openVolume(c.witness, g, volume)
			c.requireSuccess(c.awaitConnection(c.task, connection))
			write := c.submitRequest(connection, nbd.Request{Command: nbd.CommandWrite, Length: maxVolumeBytes})
			c.requireSuccess(c.awaitOperation(c.task, write))
			connection.closeConnection()
		}
		c.requirePath("is_full_witness becomes false")
		c.applyToVolumes(g, nbd.CommandTrim, g.record.Volumes)
		c.applyToVolumes(c.group, nbd.CommandTrim, copiedVolumes)
	})
}
