package simulation

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
	"github.com/epochvol/epochvol/internal/wire"
)

// createReportWithGroupTotal loses two writes of the volume "data", and none of "log". The report has
// only the group's total, as in format version 1, and no call for its list arrives.
func (c *scenario) createReportWithGroupTotal() {
	c.selectNewGroup("pair", "data", "log")
	c.loseTwoWrites()
	c.repairCluster()
	c.network.isCallLost = func(_ *node, request *wire.NodeRequest) bool { return request.GetArchive() != nil }
	record := proto.CloneOf(c.group.record)
	record.Reports[0].VolumeLosses = nil
	change := quorum.Change{Key: quorum.GetGroupKey(record.Id), Value: wire.MarshalMessage(record)}
	c.applyTransaction(c.quorum.leader, quorum.Transaction{Changes: []quorum.Change{change}})
	c.task.SleepFor(time.Second)
	if report := c.getFailover("data"); report.State != "open" {
		c.reportFailure("the report is {%v}, expected an open one while it has no count", report)
	}
}

func TestReportWithGroupTotalGetsCountOfEachVolume(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.createReportWithGroupTotal()
		c.network.isCallLost = nil
		c.waitUntilTrue("the report is complete", func() bool { return c.getFailover("data").State == "complete" })
		expectedCounts := map[string]uint64{"data": 2, "log": 0}
		for _, volume := range c.group.record.Volumes {
			report, expected := c.getFailover(volume.Name), expectedCounts[volume.Name]
			if report.LostWriteCount == nil || *report.LostWriteCount != expected || report.GetLostBytes() != expected*store.BlockSizeBytes {
				c.reportFailure("the report is {%v}, expected %d lost writes of one block", report, expected)
			}
		}
	})
}

func TestReportWithGroupTotalAndNoListGetsNote(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.createReportWithGroupTotal()
		for _, holder := range c.group.record.Reports[0].ListArchiveHolders() {
			c.restoreBackup(c.findNode(holder.Node), vfs.NewMemory())
		}
		c.network.isCallLost = nil
		c.waitUntilTrue("the report has a note", func() bool { return c.getFailover("data").ItemizationNote != "" })
	})
}
