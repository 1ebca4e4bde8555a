package simulation

import (
	"fmt"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/test/knownissue"
)

// Only "first" can leave the paused node. No controller is active at the node's return.
func TestIncidentIncludesVolumeThatResumedDuringAnElection(t *testing.T) {
	const downtime = 20 * time.Second
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.callFaultPercent = 0
		c.waitUntilMirrorComplete()
		for c.groups[len(c.groups)-1] == c.group || c.groups[len(c.groups)-1].record.Owner.Node != c.owner.name {
			c.createGroup(&epochvolv1.CreateVolumesRequest{
				Names: []string{fmt.Sprint("single", len(c.groups))}, Region: regionNames[east], LocalCopies: 1,
			})
		}
		single := c.groups[len(c.groups)-1]
		c.applyToVolumes(single, nbd.CommandWrite, single.record.Volumes)
		c.task.SleepFor(5 * time.Second)
		c.pauseProcess(c.owner.instance.process, downtime)
		c.task.SleepFor(downtime - time.Second)
		c.stopQuorum()
		c.task.SleepFor(2 * time.Second)
		c.resumeQuorum()
		c.electLeader(0)
		c.task.SleepFor(15 * time.Second)
		var err error
		if incident := c.listIncidents()[0]; incident.ResumedVolumeCount != 1 {
			err = fmt.Errorf("resumed_volume_count=%d and last_writable_seconds=%.1f, expected 1 after %s",
				incident.ResumedVolumeCount, incident.GetLastWritableSeconds(), downtime)
		}
		knownissue.ExpectFailure(t, "An incident omits the volumes that resume during an election", err, "resumed_volume_count=0")
	})
}
