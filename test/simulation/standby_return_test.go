package simulation

import (
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/replication"
)

// Scenarios in which the home region is lost while the standby catches up after a long outage.

const (
	// maxRecoveryTime is the promised bound for a protected volume.
	maxRecoveryTime = 2 * time.Minute
	// minLinkBytesPerSecond is what docs/reference/guarantees.md requires of each pair of nodes.
	minLinkBytesPerSecond = 500_000
)

func (c *backlogScenario) listProtectedGroups() (groups []*groupModel) {
	request := &epochvolv1.ListVolumesRequest{}
	for _, g := range c.groups {
		request.Names = append(request.Names, g.record.Volumes[0].Name)
	}
	response, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListVolumes, request)
	c.requireSuccess(err)
	for index, volume := range response.Volumes {
		if volume.Protection == "protected" {
			groups = append(groups, c.groups[index])
		}
	}
	return groups
}

func (c *backlogScenario) blockOwnerBackfills() {
	c.blockSessions(func(from *endpoint) bool {
		return c.isOwnerSession(from) && (from.isClosed || from.lane == replication.LaneBulk)
	})
}

func TestProtectedVolumeRecoversInTimeAfterLongStandbyOutage(t *testing.T) {
	runBacklogScenario(t, func(c *backlogScenario) {
		c.network.relayBytesPerSecond = slowRelayBytesPerSecond * 2 / 3
		c.writeWhileStandbyIsDown()
		c.blockOwnerBackfills()
		c.task.SleepFor(20 * time.Second)
		protected := c.listProtectedGroups()
		if len(protected) == 0 {
			c.reportFailure("no volume is protected, expected at least the one without a backlog")
		}
		c.requireRecoveryWithin(maxRecoveryTime, protected...)
	})
}

func TestVolumeIsProtectedAgainOnceItsFetchIsShort(t *testing.T) {
	runBacklogScenario(t, func(c *backlogScenario) {
		c.writeWhileStandbyIsDown()
		c.blockOwnerBackfills()
		c.task.SleepFor(20 * time.Second)
		c.waitUntilTrue("every volume is protected", func() bool {
			c.task.SleepFor(2 * time.Second)
			return len(c.listProtectedGroups()) == len(c.groups)
		})
		c.requireEstimatedRecovery(t)
	})
}

// The owner supplies the standby at a low backfill_rate, so nothing measures the witness's link.
func TestEstimateCoversUnmeasuredRelayLink(t *testing.T) {
	runBacklogScenario(t, func(c *backlogScenario) {
		c.backfillRate, c.network.relayBytesPerSecond = 64<<10, minLinkBytesPerSecond
		c.writeWhileStandbyIsDown()
		c.task.SleepFor(5 * time.Second)
		c.requireEstimatedRecovery(t)
	})
}
