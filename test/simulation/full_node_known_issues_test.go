package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/test/knownissue"
)

func TestOverwriteSucceedsWhileBothFollowersAreAtTheirLimit(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.faults.allowsFullDisk = true
		c.fillNodeExactly(c.standby, 97)
		c.fillNodeExactly(c.witness, 97)
		c.task.SleepFor(lossWindow)
		knownissue.ExpectFailure(t, "Full followers refuse the overwrites of an owner with space",
			c.awaitOperation(c.task, c.submitWrite(c.connection, 0)))
	})
}

// The standby has room for the result of its catch-up, but not for both versions of each block.
func TestExposedGroupRegainsProtectionOnANearlyFullStandby(t *testing.T) {
	runScenario(t, 1, 10*time.Minute, func(c *scenario) {
		volumes := c.useLargeGroup(40)
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
		c.fillNodeExactly(c.standby, 80)
		c.blockSessions(func(from *endpoint) bool { return from.remote.node == c.standby })
		c.applyToVolumes(c.group, nbd.CommandWrite, volumes)
		c.task.SleepFor(2 * lossWindow)
		c.faults.maxDiskLossCount = 1
		c.loseDisk(c.witness, vfs.NewMemory(), 0)
		c.task.SleepFor(2 * lossWindow)
		c.blockSessions(nil)
		c.task.SleepFor(recoveryTimeout)
		var err error
		if !c.hasWholeLog(c.standby) {
			err = errors.New("the standby is incomplete")
		}
		knownissue.ExpectFailure(t, "An exposed volume stays exposed on a nearly full standby", err)
	})
}

func TestFullStandbyKeepsAStateDuringItsCatchUp(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.unpinStandby()
		standby := c.standby.instance
		first := standby.getReplica(c.group).Ranges[0]
		knownissue.ExpectFailure(t, "A nearly full standby has no state of its own during a catch-up",
			standby.compareRange(c.group.getCurrentEpoch(), first, first.End))
	})
}
