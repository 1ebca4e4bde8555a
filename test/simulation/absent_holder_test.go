package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/vfs"
)

// stopUntilReplaced makes n an absent holder.
func (c *scenario) stopUntilReplaced(n *node) {
	n.killProcess()
	c.beginOutage(n, untilEnd)
	c.task.SleepFor(c.cluster.Timeouts.RebuildDelay)
	c.waitUntilTrue("the holder is absent", func() bool { return c.group.record.FindReport(2).HasAbsentHolder(n.name) })
	c.task.SleepFor(30 * time.Second)
}

func (c *scenario) completeReportWithAbsentOwner() {
	c.cluster.Timeouts.RebuildDelay = 90 * time.Second
	c.completeReportOfVictim()
	c.waitUntilRepaired()
	c.stopUntilReplaced(c.owner)
}

// wipeArchiveHolders wipes the group's owner last. A recovery that waits for an absent standby
// replaces no witness, and the loss of both stores needs a forced promotion.
func (c *scenario) wipeArchiveHolders() {
	c.blockArchiveCopies()
	holders := c.listArchiveHolders()
	if holders[0].name == c.group.record.Owner.Node {
		slices.Reverse(holders)
	}
	for _, holder := range holders {
		c.restoreBackup(holder, vfs.NewMemory())
		c.task.SleepFor(time.Minute)
	}
}

func TestRemovalRefusesAbsentHolderWithOnlyCopy(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.completeReportWithAbsentOwner()
		c.wipeArchiveHolders()
		c.drainNode(c.owner)
		c.task.SleepFor(10 * time.Second)
		if err := c.removeOldOwner(false); err == nil || !strings.Contains(err.Error(), "--abandon-lost-writes") {
			c.reportFailure("the removal returned %v, expected a refusal that names --abandon-lost-writes", err)
		}
		c.endAllFaults()
		c.waitUntil(c.task, recoveryTimeout, func() error { return c.removeOldOwner(false) })
		c.requireIntactLostWrites()
	})
}

func TestReturnedAbsentHolderIsSourceWhileHoldersAreDown(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.completeReportWithAbsentOwner()
		c.endAllFaults()
		for _, holder := range c.listArchiveHolders() {
			holder.killProcess()
			c.beginOutage(holder, untilEnd)
		}
		c.task.SleepFor(30 * time.Second)
		c.requireIntactLostWrites()
		c.drainNode(c.owner)
		c.task.SleepFor(c.cluster.Timeouts.RebuildDelay)
		c.waitUntil(c.task, recoveryTimeout, func() error { return c.removeOldOwner(false) })
		c.requireIntactLostWrites()
	})
}

func TestAbsentMirrorSuppliesListThatBothHoldersLost(t *testing.T) {
	t.Parallel()
	for name, hasCopy := range map[string]bool{"copy": true, "own_list": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 3*time.Second, func(c *scenario) {
				c.cluster.Timeouts.RebuildDelay = 90 * time.Second
				mirror := c.loseVictimThatOnlyMirrorHasIntact()
				c.endAllFaults()
				if hasCopy {
					for _, n := range c.nodes {
						if n.region == mirror.region && n != mirror {
							c.drainNode(n)
						}
					}
					c.waitUntilTrue("the old mirror is a holder", func() bool { return slices.Contains(c.listArchiveHolders(), mirror) })
					c.task.SleepFor(10 * time.Second)
				}
				c.stopUntilReplaced(mirror)
				c.wipeArchiveHolders()
				c.repairCluster()
				c.task.SleepFor(5 * time.Second)
				c.requireIntactLostWrites()
				if note := c.group.record.FindReport(2).ItemizationNote; (note == "") != hasCopy {
					c.reportFailure("itemization_note=%q with hasCopy=%t", note, hasCopy)
				}
			})
		})
	}
}
