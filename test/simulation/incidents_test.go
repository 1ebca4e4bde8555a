package simulation

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/wire"
)

func (c *scenario) listIncidents() []*epochvolv1.Incident {
	response, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListIncidents, &epochvolv1.ListIncidentsRequest{})
	c.requireSuccess(err)
	return response.Incidents
}

func TestRebuildKeepsTheTimesOfAnIncident(t *testing.T) {
	runScenario(t, 1, 3*time.Second, func(c *scenario) {
		c.failHomeRegion()
		c.task.SleepFor(5 * time.Second)
		c.repairCluster()
		c.task.SleepFor(20 * time.Second)
		expected := c.listIncidents()[0]
		c.checkQuorumRebuild(c.task)
		c.task.SleepFor(5 * time.Second)
		actual := c.listIncidents()[0]
		writableShift := actual.GetLastWritableSeconds() - expected.GetLastWritableSeconds()
		if !proto.Equal(actual.EndTime, expected.EndTime) || max(writableShift, -writableShift) > 0.5 {
			c.reportFailure("the incident is %v after the rebuild, expected %v", actual, expected)
		}
	})
}

func TestCleanStopOfStandbyIsNoIncident(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.changeInstance(c.standby, func(i *instance) {
			i.isTerminating = true
			i.PostCallback(func() { i.engine.HandOverRoles(func() { c.scheduleEvent(0, func() { c.stopNode(c.standby) }) }) })
		})
		c.task.SleepFor(c.timeouts.NodeTimeout + 10*time.Second)
		if incidents := c.listIncidents(); len(incidents) > 0 || c.standby.instance != nil {
			c.reportFailure("expected a stopped standby and no incident: %v", incidents)
		}
	})
}

func TestEvacuationAcceptsSuspendedStandby(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.waitUntilMirrorComplete()
		c.stopNode(c.standby)
		c.waitUntilTrue("the standby is suspended", func() bool { return c.group.record.FindCountedFollower(wire.Role_ROLE_STANDBY) == nil })
		c.requireSuccess(c.moveVolumes(c.task, &epochvolv1.MoveVolumesRequest{EvacuateRegion: regionNames[east]}))
		c.endAllFaults()
		c.requireOwnerRegionAfter(time.Minute, north)
	})
}
