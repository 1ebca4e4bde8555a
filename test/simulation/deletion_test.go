package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// requireNoAnswer fails the run if the node answers a read on the connection.
func (c *scenario) requireNoAnswer(deleted *connection) {
	if deleted.isUsable() && c.awaitOperation(c.task, c.submitFullRead(deleted)) == nil {
		c.reportFailure("node %s answered a read of %s after its deletion",
			deleted.instance.name, deleted.name)
	}
}

// requireAnswer fails the run unless the node accepts the connection and answers a read on it.
func (c *scenario) requireAnswer(opened *connection) *connection {
	c.requireSuccess(c.awaitConnection(c.task, opened))
	c.requireSuccess(c.awaitOperation(c.task, c.submitFullRead(opened)))
	return opened
}

// createPair replaces the scenario's group with one that has the volumes "data" and "log",
// and returns a connection to each.
func (c *scenario) createPair() (data, log *connection) {
	request := newCreateRequest(0, "data", "log")
	request.Group = "pair"
	requireCommand(c, (*coordinator.Coordinator).CreateVolumes, request)
	c.waitUntilRepaired()
	c.group = c.groups[1]
	data = c.requireAnswer(c.openVolume(c.owner, c.group, c.group.record.Volumes[0]))
	log = c.requireAnswer(c.openVolume(c.owner, c.group, c.group.record.Volumes[1]))
	return data, log
}

func (c *scenario) connectToNewSnapshot() *connection {
	requireCommand(c, (*coordinator.Coordinator).CreateSnapshot,
		&epochvolv1.CreateSnapshotRequest{Target: "first", Name: "nightly"})
	c.waitUntilRepaired()
	record := c.group.record
	return c.requireAnswer(c.openSnapshot(c.owner, c.group, record.Volumes[0], record.Snapshots[0]))
}

func (c *scenario) connectToNewDrill() *connection {
	const drillID = 1
	requireCommand(c, (*coordinator.Coordinator).UpdateDrill,
		&epochvolv1.UpdateDrillRequest{Target: "first", DrillId: drillID, LifetimeSeconds: 3600})
	c.openDrill(c.standby, c.group, c.group.record.Volumes[0], drillID)
	return c.requireAnswer(c.clients.connections[len(c.clients.connections)-1])
}

func TestDeletionFencesOwnerThatHearsNoController(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		c.loseOwnerCalls()
		c.deleteVolume("first")
		c.requireSuccess(c.createVolume("first"))
		successor := c.groups[1]
		c.waitUntil(c.task, recoveryTimeout, func() error { return c.checkWritable(c.task, successor) })
		c.requireNoAnswer(c.connection)
		reopened := c.openVolume(c.owner, c.group, c.group.record.Volumes[0])
		if c.awaitConnection(c.task, reopened) == nil {
			c.reportFailure("the old owner accepted a connection to the deleted volume")
		}
	})
}

// The owner hears its followers until just before they are sealed, so its lease outlasts the seals.
func TestDeletionWaitsForLeaseOfOwner(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.loseOwnerCalls()
		c.startReads()
		sealTime := c.now + 5*time.Second
		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
			if request.GetSynchronize() != nil {
				return to == c.owner
			}
			if c.now >= sealTime {
				c.blockSessions(c.isOwnerSession)
			}
			return c.now < sealTime
		}
		c.deleteVolume("first")
		c.requireNoAnswer(c.connection)
	})
}

func TestDeletionOfOneVolumeSparesItsGroup(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		data, log := c.createPair()
		c.loseOwnerCalls()
		c.deleteVolume("log")
		c.requireNoAnswer(log)
		c.requireSuccess(c.awaitOperation(c.task, c.submitWrite(c.requireAnswer(data), 0)))
	})
}

func TestSealOfDeletionSurvivesRestartOfFollowers(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		data, log := c.createPair()
		c.loseOwnerCalls()
		c.blockSessions(c.isOwnerSession)
		c.deleteVolume("log")
		c.deleteVolume("first")
		c.restartNode(c.standby)
		c.restartNode(c.witness)
		c.task.SleepFor(5 * time.Second)
		c.blockSessions(nil)
		c.requireAnswer(data)
		c.requireNoAnswer(log)
		c.requireNoAnswer(c.connection)
	})
}

func TestDeletionOfSnapshotFencesItsReaders(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		reader := c.connectToNewSnapshot()
		c.loseOwnerCalls()
		c.deleteSnapshot("nightly")
		c.requireNoAnswer(reader)
		c.writeBlocks(2)
	})
}

func TestDeletionOfSnapshotFencesFormerOwner(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		reader := c.connectToNewSnapshot()
		c.requireSuccess(c.moveVolumes(c.task, &epochvolv1.MoveVolumesRequest{Names: []string{"first"}}))
		c.waitUntilRepaired()
		c.requireAnswer(reader)
		c.isolateRegion(east, untilEnd)
		c.deleteSnapshot("nightly")
		c.requireNoAnswer(reader)
	})
}

func TestDeletionFencesDrill(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		reader := c.connectToNewDrill()
		c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool { return to == c.standby }
		c.deleteVolume("first")
		c.requireNoAnswer(reader)
	})
}

// The standby receives its read leases, but applies no record.
func TestReadLeaseNeedsCurrentRecords(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		reader := c.connectToNewDrill()
		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
			if poll := request.GetSynchronize(); poll != nil && to == c.standby {
				poll.Assignment = nil
			}
			return false
		}
		c.deleteVolume("first")
		c.requireNoAnswer(reader)
	})
}

// The standby hears only a coordinator that has lost the quorum, and does not know of the deletion.
func TestStaleCoordinatorGrantsNoReadLease(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		for c.quorum.leader.host.region != north {
			c.electLeader(0)
		}
		c.waitUntilRepaired()
		reader := c.connectToNewDrill()
		c.isolateRegion(north, untilEnd)
		c.electLeader(30 * time.Second)
		c.deleteVolume("first")
		c.requireNoAnswer(reader)
	})
}

// The former standby never learns that the record has dropped it.
func TestDeletionFencesDrillOnFormerStandby(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"none", "election", "node removal"} {
		t.Run(step, func(t *testing.T) {
			runScenario(t, 2, time.Minute, func(c *scenario) {
				reader := c.connectToNewDrill()
				isDropped := func() bool { return c.group.record.FindFollower(c.standby.name) == nil }
				c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool {
					return to == c.standby && isDropped()
				}
				c.drainNode(c.standby)
				c.waitUntilTrue("the standby is dropped", isDropped)
				switch step {
				case "election":
					c.electLeader(0)
				case "node removal":
					requireCommand(c, (*coordinator.Coordinator).RemoveNode,
						&epochvolv1.RemoveNodeRequest{Name: c.standby.name})
				}
				c.deleteVolume("first")
				c.requireNoAnswer(reader)
				c.addRemovedNode(c.task, c.standby)
				c.restartNode(c.standby)
			})
		})
	}
}

func TestOwnerServesSnapshotWithoutQuorum(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		reader := c.connectToNewSnapshot()
		c.incrementFor(&c.quorum.outageCount, untilEnd)
		c.task.SleepFor(10 * time.Second)
		c.requireAnswer(reader)
	})
}

// No mirror exists, so the group cannot recover either.
func TestDeletionSucceedsWithDeadOwner(t *testing.T) {
	runScenario(t, 1, untilEnd, func(c *scenario) {
		c.owner.killProcess()
		c.beginOutage(c.owner, untilEnd)
		c.deleteVolume("first")
	})
}

func TestDeletionSucceedsWithFailedRegion(t *testing.T) {
	t.Parallel()
	for region, name := range regionNames {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, 5*time.Second, func(c *scenario) {
				data, log := c.createPair()
				c.isolateRegion(region, untilEnd)
				c.deleteVolume("log")
				c.requireNoAnswer(log)
				c.waitUntilTrue("the region has failed", func() bool {
					return c.quorum.regions[region].state == wire.RegionState_REGION_STATE_FAILED
				})
				c.deleteVolume("data")
				c.requireNoAnswer(data)
			})
		})
	}
}

// The witness still grants leases to the owner, and the controller reaches neither.
func (c *scenario) checkBlockedDeletion() {
	c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool { return to == c.owner || to == c.witness }
	c.startReads()
	c.tasks.SpawnTask(func(task *eventloop.Task) {
		request := &epochvolv1.DeleteVolumesRequest{Names: []string{"first"}}
		_, err := callAdmin(c.simulation, task, (*coordinator.Coordinator).DeleteVolumes, request)
		if err == nil {
			c.reportFailure("the deletion returned while the owner had a lease")
		}
	})
	c.task.SleepFor(administrationTimeout)
	c.electLeader(0)
	c.network.isCallLost = nil
	c.waitUntilTrue("the group is deleted", func() bool { return c.group.isDeleted })
}

func TestBlockedDeletionFinishesUnderAnotherCoordinator(t *testing.T) {
	runScenario(t, 1, time.Minute, (*scenario).checkBlockedDeletion)
}

// The mirror and the standby store the deletion in two regions, so only the witness's seal is missing.
func TestDeletionWithoutOwnerWaitsForTheSealOfTheWitness(t *testing.T) {
	runScenario(t, 2, time.Minute, (*scenario).checkBlockedDeletion)
}

// checkNotDeleted runs for every successful reply, in every seed. The quorum removes a volume or a
// snapshot before its deletion returns and before its name can be reused, and no reply may follow that.
func (s *simulation) checkNotDeleted(o *operation) {
	c := o.connection
	isDeleted := c.group.isVolumeDeleted(c.volume) ||
		c.snapshotID != 0 && c.group.record.FindSnapshotByID(c.snapshotID) == nil
	switch {
	case !isDeleted:
	case c.isClosed: // The NBD server drops a reply that follows the end of its connection.
	case c.mayEvadeFence():
		s.countPath("reply after the deletion, within a documented limit")
	default:
		s.reportFailure("node %s answered %s after its deletion", c.instance.name, o)
	}
}

// deleteBehindPartition deletes a volume or a new snapshot under reads,
// while the owner or the standby hears no controller.
func (s *simulation) deleteBehindPartition(task *eventloop.Task, g *groupModel, name string) error {
	if s.createSnapshot(task, g, name) == nil {
		_ = s.runDrillFor(task, g, name, 20) // The deletion follows even without a drill.
	}
	owner, snapshot := s.findNode(g.record.Owner.Node), chooseItem(s, g.record.Snapshots...)
	if !s.faults.isActive || s.findVolumeID(name) == "" {
		return nil
	}
	if snapshot != nil {
		s.openSnapshot(owner, g, g.record.Volumes[0], snapshot)
	}
	// The workload would soon close the connections to snapshots and drills.
	var readers []*connection
	s.clients.connections = slices.DeleteFunc(s.clients.connections, func(c *connection) bool {
		if c.group == g {
			readers = append(readers, c)
		}
		return c.group == g && strings.Contains(c.name, "+")
	})
	n := owner
	if standby := g.record.FindCountedFollower(wire.Role_ROLE_STANDBY); standby != nil && s.hasChance(50) {
		n = s.findNode(standby.Member.Node)
	}
	s.blockTraffic(s.chooseDuration(0, 20*time.Second), func(from, to host) bool {
		return to == n.host && from == getControllerHost(from.region)
	})
	s.triggerFault()
	var err error
	if snapshot != nil && s.hasChance(50) {
		err = callWithCopies(s, task, (*coordinator.Coordinator).DeleteSnapshot,
			&epochvolv1.DeleteSnapshotRequest{RequestId: s.random.Uint64(), Target: name, Name: snapshot.Name})
	} else {
		err = s.deleteAndReuseName(task, g, name)
	}
	for _, c := range readers {
		if c.isUsable() {
			s.submitFullRead(c)
		}
		if !slices.Contains(s.clients.connections, c) {
			s.clients.connections = append(s.clients.connections, c)
		}
	}
	return err
}
