package simulation

import (
	"errors"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/store"
)

// writeUntilRefused writes the volumes of g from their start, and requires that a write is refused.
func (c *scenario) writeUntilRefused(g *groupModel) {
	const writeBytes = 4 * store.BlockSizeBytes
	for _, volume := range g.record.Volumes {
		connection := c.openVolume(c.owner, g, volume)
		c.requireSuccess(c.awaitConnection(c.task, connection))
		for offset := uint64(0); offset < maxVolumeBytes; offset += writeBytes {
			write := c.submitRequest(connection, nbd.Request{Command: nbd.CommandWrite, Offset: offset, Length: writeBytes})
			err := c.awaitOperation(c.task, write)
			if errors.Is(write.request.Err, nbd.ErrNoSpace) {
				return
			}
			c.requireSuccess(err)
			c.task.SleepFor(100 * time.Millisecond)
		}
		connection.closeConnection()
	}
	c.reportFailure("no write was refused")
}

func (c *scenario) createFillerGroup() *groupModel {
	c.faults.allowsFullDisk = true
	return c.createGroup(&epochvolv1.CreateVolumesRequest{
		Group: "large", Names: c.listVolumeNames("large", 33), Tenant: "filler",
		Region: regionNames[east], StandbyRegion: regionNames[north],
	})
}

func TestFastestGrowthIsRefusedFirst(t *testing.T) {
	t.Parallel()
	for name, prepareNodes := range map[string]func(*scenario, *groupModel){
		"owner": func(c *scenario, _ *groupModel) { c.fillNodeExactly(c.owner, 70) },
		"followers": func(c *scenario, _ *groupModel) {
			c.fillNodeExactly(c.standby, 70)
			c.fillNodeExactly(c.witness, 97)
		},
		"snapshot": func(c *scenario, filler *groupModel) {
			c.applyToVolumes(filler, nbd.CommandWrite, filler.record.Volumes)
			c.snapshotLargeGroup()
			c.fillNodeExactly(c.owner, 70)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, time.Minute, func(c *scenario) {
				filler := c.createFillerGroup()
				prepareNodes(c, filler)
				c.writeUntilRefused(filler)
				c.waitUntilWarning("filled fastest by tenant filler")
				for block := range uint64(8) {
					c.writeBlocks(block)
					c.task.SleepFor(time.Second)
				}
				c.applyToVolumes(filler, nbd.CommandTrim, filler.record.Volumes)
			})
		})
	}
}

func TestRestartedNodeKnowsWhoFilledIt(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		filler := c.createFillerGroup()
		c.fillNodeExactly(c.owner, 70)
		c.writeUntilRefused(filler)
		c.task.SleepFor(time.Second)
		c.restartNode(c.owner)
		c.waitUntilEpoch(2)
		c.task.SleepFor(lossWindow)
		connection := c.openVolume(c.owner, filler, filler.record.Volumes[len(filler.record.Volumes)-1])
		c.requireSuccess(c.awaitConnection(c.task, connection))
		write := c.submitRequest(connection, nbd.Request{Command: nbd.CommandWrite, Length: maxVolumeBytes})
		if err := c.awaitOperation(c.task, write); !errors.Is(write.request.Err, nbd.ErrNoSpace) {
			c.reportFailure("the refused tenant's new data returned %v after a restart, expected ENOSPC", err)
		}
	})
}
