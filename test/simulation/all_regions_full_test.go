package simulation

import (
	"errors"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
)

// The controller evicts one second remote copy of a node every 3 s, and a write can need two.
const maxGrowthDelay, maxOverwriteDelay = 8 * time.Second, 2 * time.Second

// growUntilRefused writes the volumes of g in order, until a request gets ENOSPC.
func (c *scenario) growUntilRefused(g *groupModel) {
	const writeBytes = maxVolumeBytes / 4
	for _, volume := range g.record.Volumes {
		for offset := uint64(0); offset < maxVolumeBytes; offset += writeBytes {
			startTime := c.now
			err := c.writeAtOwner(g, volume, nbd.Request{Command: nbd.CommandWrite, Offset: offset, Length: writeBytes})
			if delay := c.now - startTime; delay > maxGrowthDelay {
				c.reportFailure("new blocks of %s have delay=%s err=%v, expected at most %s", volume.Name, delay, err, maxGrowthDelay)
			}
			if errors.Is(err, nbd.ErrNoSpace) {
				return
			}
			c.requireSuccess(err)
		}
	}
}

// In each region, one group grows until it is refused, and one volume only overwrites.
func TestOverwritesDoNotWaitWhileAllRegionsFill(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		nodesPerRegion int
		remoteCopies   uint32
	}{"one copy": {1, 1}, "mirrors": {2, 1}, "two remote copies": {1, 2}, "both": {2, 2}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, test.nodesPerRegion, time.Minute, func(c *scenario) {
				c.callFaultPercent, c.faults.allowsFullDisk = 0, true
				var growing, overwritten []*groupModel
				for index, region := range regionNames {
					createGroup := func(name string, percent uint64) *groupModel {
						return c.createGroup(&epochvolv1.CreateVolumesRequest{
							Group: name, Names: c.listVolumeNames(name, percent), Tenant: name, RemoteCopies: test.remoteCopies,
							Region: region, StandbyRegion: regionNames[(index+1)%len(regionNames)],
						})
					}
					for _, suffix := range []string{"-a", "-b"}[:test.nodesPerRegion] {
						growing = append(growing, createGroup("growing-"+region+suffix, 60))
					}
					g := createGroup("overwritten-"+region, 4)
					c.applyToVolumes(g, nbd.CommandWrite, g.record.Volumes)
					overwritten = append(overwritten, g)
				}
				c.waitUntilRepaired()
				growingCount := len(growing)
				c.task.RunParallel(len(growing)+len(overwritten), len(c.groups), func(task *eventloop.Task, index int) {
					writer := &scenario{simulation: c.simulation, task: task}
					if index < len(growing) {
						writer.growUntilRefused(growing[index])
						growingCount--
						return
					}
					for g := overwritten[index-len(growing)]; growingCount > 0; task.SleepFor(200 * time.Millisecond) {
						startTime := c.now
						err := writer.writeAtOwner(g, g.record.Volumes[0], nbd.Request{Command: nbd.CommandWrite, Length: 4096})
						if delay := c.now - startTime; err != nil || delay > maxOverwriteDelay {
							c.reportFailure("an overwrite of %s has delay=%s err=%v, expected at most %s", g.record.Name, delay, err, maxOverwriteDelay)
						}
					}
				})
				for _, g := range growing {
					for _, volume := range g.record.Volumes {
						c.requireSuccess(c.writeAtOwner(g, volume, nbd.Request{Command: nbd.CommandTrim, Length: maxVolumeBytes}))
					}
				}
			})
		})
	}
}

// The standby has no room for the group, so the controller must keep the witness's copy.
func TestNewDataDoesNotAwaitTheEvictionOfAnIrreplaceableCopy(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.callFaultPercent, c.faults.allowsFullDisk = 0, true
		c.group = c.createGroup(&epochvolv1.CreateVolumesRequest{
			Group: "large", Names: c.listVolumeNames("large", 60), RemoteCopies: 2,
			Region: regionNames[east], StandbyRegion: regionNames[north],
		})
		c.waitUntilRepaired()
		c.fillNodeUntil(c.standby, 80)
		c.fillNodeUntil(c.witness, 50)
		c.growUntilRefused(c.group)
		if c.hasWholeLog(c.standby) || !c.hasWholeLog(c.witness) {
			c.reportFailure("the standby has ranges=%v and the witness %v, expected the whole log only on the witness",
				c.getRanges(c.standby), c.getRanges(c.witness))
		}
	})
}
