package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A scenario scripts an order of events that the random seeds seldom reach. Every check of the simulation applies.

const (
	east, north, west = 0, 1, 2
	// untilEnd is the duration of a fault that lasts until endAllFaults.
	untilEnd = time.Hour
)

// scenario is a healthy cluster with one volume, which east owns and north is the standby of.
type scenario struct {
	*simulation
	task                    *eventloop.Task
	group                   *groupModel
	owner, standby, witness *node
	connection              *connection
	mode                    string
}

func getScenarioSeedCount() uint64 {
	if testing.Short() {
		return 1
	}
	return 4
}

func runScenario(t *testing.T, nodesPerRegion int, regionTimeout time.Duration, script func(*scenario)) {
	runScenarioInMode(t, "async", nodesPerRegion, regionTimeout, script)
}

func runScenarioInMode(t *testing.T, mode string, nodesPerRegion int, regionTimeout time.Duration, script func(*scenario)) {
	t.Parallel()
	for seed := range getScenarioSeedCount() {
		if err := runScenarioSeed(seed, mode, nodesPerRegion, regionTimeout, script); err != nil {
			t.Fatalf("seed %d failed %v", seed, err)
		}
	}
}

// runScenarioSeed returns the first failure of script or of the simulation's checks.
func runScenarioSeed(seed uint64, mode string, nodesPerRegion int, regionTimeout time.Duration, script func(*scenario)) error {
	s := newSimulation(seed, getTraceWriter())
	s.nodesPerRegion, s.hasMirror, s.maxDiskLatency = nodesPerRegion, true, 10*time.Millisecond
	s.timeouts.RegionTimeout, s.timeouts.NodeTimeout, s.timeouts.RebuildDelay = regionTimeout, time.Minute, untilEnd
	return s.runScript(func(task *eventloop.Task) {
		c := &scenario{simulation: s, task: task, mode: mode}
		c.waitUntil(task, recoveryTimeout, func() error { return c.createVolume("first") })
		c.group = s.groups[0]
		c.waitUntilRepaired()
		c.owner, c.standby, c.witness = s.findNode(c.group.record.Owner.Node), c.findFollower(wire.Role_ROLE_STANDBY), c.findFollower(wire.Role_ROLE_WITNESS)
		c.connectToOwner()
		c.writeBlocks(0, 1)
		s.tasks.SpawnTask(s.runReplicaChecks)
		task.SleepFor(2 * time.Second)
		script(c)
		s.endAllFaults()
		s.checkLiveness(task)
	})
}

func (c *scenario) requireSuccess(err error) {
	if err != nil {
		c.reportFailure("%v", err)
		c.task.SleepFor(untilEnd) // The run has ended, so this does not return.
	}
}

func (c *scenario) createVolume(name string) error {
	_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).CreateVolumes, &epochvolv1.CreateVolumesRequest{
		RequestId: uint64(len(c.groups) + 1), Names: []string{name}, SizeBytes: 8 * store.BlockSizeBytes, Region: regionNames[east], StandbyRegion: regionNames[north], Mode: c.mode,
		RemoteCopies: 1,
	})
	return err
}

func (c *scenario) findFollower(role wire.Role) *node {
	return c.findNode(c.group.record.FindCountedFollower(role).Member.Node)
}

func (c *scenario) connectToOwner() {
	c.connection = c.openVolume(c.findNode(c.group.record.Owner.Node), c.group, c.group.record.Volumes[0])
	c.requireSuccess(c.awaitConnection(c.task, c.connection))
}

// writeBlocks writes each block in turn, and requires an acknowledgement.
func (c *scenario) writeBlocks(blocks ...uint64) {
	for _, block := range blocks {
		c.requireSuccess(c.awaitOperation(c.task, c.submitWrite(c.connection, block)))
	}
}

// startReads reads from the present connection every 20 ms, for as long as it is open.
func (c *scenario) startReads() {
	reading := c.connection
	c.tasks.SpawnTask(func(task *eventloop.Task) {
		for ; reading.isUsable() && !c.clients.isStopped; task.SleepFor(20 * time.Millisecond) {
			if reading.pendingCount < maxPendingCount {
				c.submitRequest(reading, nbd.Request{Command: nbd.CommandRead, Length: sectorBytes})
			}
		}
	})
}

func (c *scenario) waitUntilRepaired() {
	c.waitUntil(c.task, recoveryTimeout, func() error { return c.checkRepaired(c.task) })
}

func (c *scenario) waitUntilTrue(description string, condition func() bool) {
	for deadline := c.now + recoveryTimeout; !condition(); c.task.SleepFor(5 * time.Millisecond) {
		if c.now > deadline {
			c.requireSuccess(fmt.Errorf("timeout until %s", description))
		}
	}
}

func (c *scenario) waitUntilEpoch(epoch uint64) {
	c.waitUntilTrue(fmt.Sprintf("epoch %d", epoch), func() bool { return c.group.record.Epoch >= epoch })
}

func (c *scenario) waitUntilPromoted() {
	epoch := c.group.record.Epoch
	c.waitUntil(c.task, recoveryTimeout, func() error {
		if c.group.record.Epoch > epoch {
			return nil
		}
		return c.promoteGroup(c.task, c.group, false)
	})
}

func (c *scenario) restartNode(n *node) {
	n.killProcess()
	c.beginOutage(n, 0)
}

// blockSessions holds back the selected traffic between nodes, until the next call.
func (c *scenario) blockSessions(isBlocked func(from *endpoint) bool) {
	c.markRegionImpaired(east, untilEnd)
	c.network.isSessionBlocked, c.network.areTailOffersLost = isBlocked, false
}

func (c *scenario) restartWithCapacity(capacityBytes uint64) {
	c.capacityBytes = capacityBytes
	for _, n := range []*node{c.standby, c.witness, c.owner} {
		c.restartNode(n)
	}
}

func (c *scenario) isOwnerSession(from *endpoint) bool {
	return from.node == c.owner || from.remote.node == c.owner
}

// loseOwnerCalls makes the owner unreachable for the coordinator alone.
func (c *scenario) loseOwnerCalls() {
	c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool { return to == c.owner }
	c.task.SleepFor(4 * time.Second)
}

func (c *scenario) requireLostWriteCount(epoch uint64, expected int) {
	if actual := len(c.findEpoch(c.group, epoch).listLostWrites()); actual != expected {
		c.reportFailure("epoch %d lost %d acknowledged writes, and the scenario needs %d", epoch, actual, expected)
	}
}

func (c *scenario) requirePath(name string) {
	if c.pathCounts[name] == 0 {
		c.reportFailure("the scenario did not reach the path %q", name)
	}
}

func (c *scenario) drainNode(n *node) {
	c.waitUntil(c.task, recoveryTimeout, func() error {
		_, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).DrainNode, &epochvolv1.DrainNodeRequest{Name: n.name})
		return err
	})
}

func (c *scenario) moveToWitness() {
	c.requireSuccess(c.moveVolumes(c.task, &epochvolv1.MoveVolumesRequest{Names: []string{c.group.record.Volumes[0].Name}, TargetRegion: regionNames[west]}))
}

func (c *scenario) fetchProtection() string {
	response, err := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).ListVolumes, &epochvolv1.ListVolumesRequest{})
	c.requireSuccess(err)
	return response.Volumes[0].Protection
}

func (c *scenario) requireProtection(expected string) {
	if actual := c.fetchProtection(); actual != expected {
		c.reportFailure("the volume is %s, expected %s", actual, expected)
	}
}

func (c *scenario) waitUntilWarning(text string) {
	c.waitUntilTrue("the status warns that "+text, func() bool {
		c.task.SleepFor(time.Second)
		status, _ := callAdmin(c.simulation, c.task, (*coordinator.Coordinator).GetStatus, &epochvolv1.GetStatusRequest{})
		return slices.ContainsFunc(status.GetWarnings(), func(warning string) bool { return strings.Contains(warning, text) })
	})
}
