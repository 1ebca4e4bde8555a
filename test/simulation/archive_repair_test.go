package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/vfs"
)

// completeReportOfVictim loses the writes of writeVictim, and returns the data of the first.
func (c *scenario) completeReportOfVictim() []byte {
	c.blockRemoteLog()
	data := c.writeVictim()
	c.failHomeRegion()
	c.repairCluster()
	c.waitUntilTrue("the report is complete", func() bool { return c.getFailover("first").State == "complete" })
	return data
}

func (c *scenario) listArchiveHolders() (holders []*node) {
	for _, holder := range c.group.record.FindReport(2).ListArchiveHolders() {
		holders = append(holders, c.findNode(holder.Node))
	}
	return holders
}

func (c *scenario) requireIntactLostWrites() { c.requireSuccess(c.checkLostWritesIntact()) }

func (c *scenario) checkLostWritesIntact() error {
	response, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListLostWrites,
		&epochvolv1.ListLostWritesRequest{Name: "first", NewEpoch: 2, IncludeData: true})
	c.requireSuccess(err)
	if lost := response.LostWrites; len(lost) != 2 || lost[0].Kind != "write" {
		return fmt.Errorf("the first of %d lost writes has no data", len(lost))
	}
	return nil
}

func TestDrainKeepsTheIntactCopyOfALostWrite(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		data := c.completeReportOfVictim()
		holders := c.listArchiveHolders()
		c.scrubRate = 1 // The scrub must not repair the block first.
		c.restartWithCorruptData(holders[0], data)
		c.task.SleepFor(time.Second)
		c.drainNode(holders[1])
		c.waitUntilTrue("the copy is replaced", func() bool { return !slices.Contains(c.listArchiveHolders(), holders[1]) })
		c.requireIntactLostWrites()
	})
}

func TestScrubRepairsEachCopyOfALostWrite(t *testing.T) {
	for firstIndex := range 2 {
		t.Run(fmt.Sprint("holder", firstIndex), func(t *testing.T) {
			runScenario(t, 1, 3*time.Second, func(c *scenario) {
				data := c.completeReportOfVictim()
				holders := c.listArchiveHolders()
				c.scrubRate = 1 << 20
				c.restartWithCorruptData(holders[firstIndex], data)
				c.task.SleepFor(150 * time.Second) // More than two scrub periods.
				c.restartWithCorruptData(holders[1-firstIndex], data)
				c.task.SleepFor(time.Second)
				c.waitUntilRepaired()
				c.requireIntactLostWrites()
			})
		})
	}
}

func TestDeadHolderIsReplacedDespiteACorruptLostWrite(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		c.cluster.Timeouts.RebuildDelay = 90 * time.Second
		data := c.completeReportOfVictim()
		holders := c.listArchiveHolders()
		holders[0].killProcess()
		c.beginOutage(holders[0], untilEnd)
		c.restartWithCorruptData(holders[1], data)
		c.task.SleepFor(c.cluster.Timeouts.RebuildDelay + 30*time.Second)
		c.restoreBackup(holders[1], vfs.NewMemory())
		c.task.SleepFor(10 * time.Second)
		c.requireListedSequences(3, 4)
		c.listArchiveHolders()[0].hasFlippedBit = true // The copy has its source's damage.
		c.repairCluster()
		c.requireIntactLostWrites()
		c.waitUntilTrue("the replaced holder is released", func() bool { return len(c.group.record.FindReport(2).AbsentHolders) == 0 })
		c.restoreBackup(c.listArchiveHolders()[0], vfs.NewMemory())
		c.waitUntilRepaired()
		c.requireIntactLostWrites()
	})
}

func TestScrubCountsACorruptLostWrite(t *testing.T) {
	t.Parallel()
	for name, corruptHolderCount := range map[string]int{"repaired": 1, "unrepaired": 2} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, 3*time.Second, func(c *scenario) {
				data := c.completeReportOfVictim()
				holders := c.listArchiveHolders()
				c.scrubRate = 1 << 20
				for _, holder := range holders[:corruptHolderCount] {
					c.restartWithCorruptData(holder, data)
				}
				c.task.SleepFor(150 * time.Second) // More than two scrub periods.
				m, isRepairable := holders[0].instance.engine.GetMetrics().Metrics, corruptHolderCount == 1
				if m.CorruptBlockCount == 0 || (m.RepairedBlockCount > 0) != isRepairable || (m.UnrepairedBlockCount == 0) != isRepairable {
					c.reportFailure("the counters are %+v, expected a corrupt block that is %s", m, name)
				}
			})
		})
	}
}

func TestLateMirrorRepairsOldOwnersLostWrite(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		mirror := c.waitForMirrorCopy()
		c.blockRemoteLog()
		data := c.writeVictim()
		c.task.SleepFor(100 * time.Millisecond) // A mirror with a copy commits its tail.
		c.failHomeRegion()
		c.restartWithCorruptData(c.owner, data)
		c.endAllFaults()
		mirror.cutPower()
		c.beginOutage(mirror, untilEnd)
		c.task.SleepFor(3 * c.timeouts.NodeTimeout)
		c.repairCluster()
		c.waitUntilTrue("the report is complete", func() bool { return c.getFailover("first").State == "complete" })
		c.restoreBackup(c.owner, vfs.NewMemory())
		c.waitUntilRepaired()
		c.requireIntactLostWrites()
	})
}

func TestListingReadsFromAReturnedMirrorBeforeTheRepair(t *testing.T) {
	runScenario(t, 2, 3*time.Second, func(c *scenario) {
		mirror := c.loseVictimThatOnlyMirrorHasIntact()
		c.endAllFaults()
		mirror.cutPower()
		c.beginOutage(mirror, untilEnd)
		c.task.SleepFor(3 * c.timeouts.NodeTimeout)
		c.endAllFaults()
		c.blockArchiveCopies()
		c.waitUntilTrue("the mirror's registration", func() bool {
			return mirror.instance != nil && mirror.instance.engine.IsReady()
		})
		c.task.SleepFor(time.Second)
		c.requireIntactLostWrites()
	})
}
