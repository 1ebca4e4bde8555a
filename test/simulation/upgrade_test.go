package simulation

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/node/exports"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

func (c *scenario) readClusterRecord() *wire.ClusterRecord {
	record := &wire.ClusterRecord{}
	c.requireSuccess(proto.Unmarshal(c.quorum.values[quorum.TableCluster.GetKey("")].Value, record))
	return record
}

// startUpgradeFrom sets the cluster's format version, which stays until outdatedControllers is cleared.
func (c *scenario) startUpgradeFrom(version uint32) {
	c.quorum.outdatedControllers = []string{"old-controller"}
	record := c.readClusterRecord()
	record.FormatVersion = version
	lastTerm := record.Terms[len(record.Terms)-1]
	lastTerm.StartRevision = c.quorum.values[quorum.TableCluster.GetKey("")].Revision
	change := quorum.Change{Key: quorum.TableCluster.GetKey(""), Value: wire.MarshalMessage(record)}
	c.applyTransaction(c.quorum.leader, quorum.Transaction{Changes: []quorum.Change{change}})
}

// rewriteRecord commits the record that an earlier release would have stored for g.
func (c *scenario) rewriteRecord(g *groupModel, edit func(*wire.GroupRecord)) {
	next := proto.CloneOf(g.record)
	next.Version, next.Revision = next.Version+1, 0
	edit(next)
	change := quorum.Change{Key: quorum.GetGroupKey(next.Id), Value: wire.MarshalMessage(next)}
	c.applyTransaction(c.quorum.leader, quorum.Transaction{Changes: []quorum.Change{change}})
}

func (c *scenario) requireFormatVersion(expected uint32) {
	if actual := c.readClusterRecord().FormatVersion; actual != expected {
		c.reportFailure("the format version is %d, expected %d", actual, expected)
	}
}

func TestStoppedClusterIsConvertedWithoutEveryProcess(t *testing.T) {
	runScenario(t, 2, 5*time.Second, func(c *scenario) {
		c.writeBlocks(2, 3)
		incarnation := c.quorum.nodes[c.witness.name].Incarnation
		c.pauseProcess(c.witness.instance.process, 20*time.Second)
		c.startUpgradeFrom(wire.MinFormatVersion)
		c.task.SleepFor(5 * time.Second)
		c.requireFormatVersion(wire.MinLiveFormatVersion)
		c.waitUntilTrue("the process that has outlived the conversion ends", func() bool {
			return c.quorum.nodes[c.witness.name].Incarnation > incarnation
		})
		update := &epochvolv1.UpdateVolumeRequest{Name: "first", Mode: "sync"}
		c.requireSuccess(retryCommand(c, (*coordinator.Coordinator).UpdateVolume, update))
		c.requireFormatVersion(wire.MinLiveFormatVersion)
	})
}

func TestFormatVersionRisesOnceEveryProcessSupportsIt(t *testing.T) {
	runScenario(t, 2, 5*time.Second, func(c *scenario) {
		c.startUpgradeFrom(wire.MinLiveFormatVersion)
		c.waitUntilMirrorComplete()
		c.drainNode(c.owner)
		c.waitUntilEpoch(2)
		requireWaitingFor := func(name string) {
			c.task.SleepFor(5 * time.Second)
			c.waitUntilWarning("1, including " + name)
			c.requireFormatVersion(wire.MinLiveFormatVersion)
		}
		requireWaitingFor("old-controller")

		c.pauseProcess(c.witness.instance.process, 20*time.Second)
		c.task.SleepFor(4 * time.Second)
		c.quorum.outdatedControllers = nil
		requireWaitingFor(c.witness.name)
		c.waitUntilTrue("the format version rises", func() bool { return c.readClusterRecord().FormatVersion == wire.FormatVersion })
	})
}

func TestNodeRefusesRebuildByEarlierRelease(t *testing.T) {
	runScenario(t, 1, 5*time.Second, func(c *scenario) {
		var response *wire.NodeResponse
		c.owner.instance.engine.HandleRequest(&wire.NodeRequest{
			FormatVersion: wire.MinLiveFormatVersion, ClusterId: c.cluster.ClusterID, NodeName: c.owner.name,
			Kind: &wire.NodeRequest_Dump{Dump: &wire.DumpRequest{}},
		}, func(result *wire.NodeResponse) { response = result })
		if response.GetError() == "" {
			c.reportFailure("the response is %v, expected an error", response)
		}
	})
}

func TestOldOwnerRedirectsToMirror(t *testing.T) {
	runScenario(t, 2, 5*time.Second, func(c *scenario) {
		mirror := c.waitUntilMirrorComplete()
		c.drainNode(c.owner)
		c.waitUntilTrue("the seal closes the connection", func() bool { return !c.connection.isUsable() })
		var refusal error
		c.owner.instance.exports.OpenExport("first", exports.Client{}, func() {},
			func(_ *exports.Export, err error) { refusal = err })
		c.waitUntilTrue("the old owner answers", func() bool { return refusal != nil })
		expected := nbd.NewRedirectError("first", mirror.name, c.quorum.nodes[mirror.name].NbdAddress)
		if !errors.Is(refusal, nbd.ErrUnknownExport) || refusal.Error() != expected.Error() {
			c.reportFailure("the refusal is %q, expected %q", refusal, expected)
		}
	})
}
