package simulation

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/nbd"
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

// The group "single" has no copy on its mirror, so only "first" can leave the failed node.
func TestIncidentIncludesVolumeThatWaitedForItsNode(t *testing.T) {
	t.Parallel()
	const downtime = 20 * time.Second
	for name, failNode := range map[string]func(*scenario){
		"restart": func(c *scenario) { c.owner.killProcess(); c.beginOutage(c.owner, downtime) },
		"pause":   func(c *scenario) { c.pauseProcess(c.owner.instance.process, downtime) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, time.Minute, func(c *scenario) {
				c.waitUntilMirrorComplete()
				for c.groups[len(c.groups)-1] == c.group || c.groups[len(c.groups)-1].record.Owner.Node != c.owner.name {
					c.createGroup(&epochvolv1.CreateVolumesRequest{
						Names: []string{fmt.Sprint("single", len(c.groups))}, Region: regionNames[east], LocalCopies: 1,
					})
				}
				single := c.groups[len(c.groups)-1]
				c.applyToVolumes(single, nbd.CommandWrite, single.record.Volumes)
				c.task.SleepFor(5 * time.Second)
				failNode(c)
				c.task.SleepFor(downtime + 10*time.Second)
				c.electLeader(0)
				c.task.SleepFor(5 * time.Second)
				incident := c.listIncidents()[0]
				lastWritable := time.Duration(incident.GetLastWritableSeconds() * float64(time.Second))
				isCounted := incident.MovedVolumeCount == 1 && incident.ResumedVolumeCount == 1 && incident.WaitingVolumeCount == 0
				if !isCounted || (lastWritable-downtime).Abs() > 4*time.Second {
					c.reportFailure("expected one moved volume, and one that resumed after %s: %v", downtime, incident)
				}
			})
		})
	}
}
