package simulation

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// These scenarios check that a command sees every earlier command, and takes effect at most once.

type adminMethod[Request, Response any] = func(
	*coordinator.Coordinator, *eventloop.Task, Request,
) (Response, error)

// isFinalOutcome reports whether a client stops retrying after err.
func isFinalOutcome(err error) bool {
	code := connect.CodeOf(err)
	return err == nil || code != connect.CodeUnavailable && code != connect.CodeUnknown
}

// retryCommand sends request until it has a final outcome, as a client does.
func retryCommand[Request, Response proto.Message](
	c *scenario, method adminMethod[Request, Response], request Request,
) (err error) {
	c.waitUntil(c.task, recoveryTimeout, func() error {
		if _, err = callAdmin(c.simulation, c.task, method, request); isFinalOutcome(err) {
			return nil
		}
		return err
	})
	return err
}

func requireCommand[Request, Response proto.Message](
	c *scenario, method adminMethod[Request, Response], request Request,
) {
	c.requireSuccess(retryCommand(c, method, request))
}

// repeatCommandAfter runs a command, then runLaterCommands, and then a delayed copy of the first
// command on a new coordinator.
func repeatCommandAfter[Request, Response proto.Message](
	c *scenario, method adminMethod[Request, Response], request Request, runLaterCommands func(),
) {
	requireCommand(c, method, request)
	runLaterCommands()
	c.electLeader(0)
	requireCommand(c, method, request)
}

func newCreateRequest(requestID uint64, names ...string) *epochvolv1.CreateVolumesRequest {
	return &epochvolv1.CreateVolumesRequest{
		RequestId: requestID, Names: names, SizeBytes: 8 * store.BlockSizeBytes,
		Region: regionNames[east], StandbyRegion: regionNames[north],
	}
}

func (c *scenario) deleteVolume(name string) {
	requireCommand(c, (*coordinator.Coordinator).DeleteVolumes,
		&epochvolv1.DeleteVolumesRequest{RequestId: c.random.Uint64(), Names: []string{name}})
}

func (c *scenario) deleteSnapshot(name string) {
	requireCommand(c, (*coordinator.Coordinator).DeleteSnapshot,
		&epochvolv1.DeleteSnapshotRequest{RequestId: c.random.Uint64(), Target: "first", Name: name})
}

func (c *scenario) recreateVolume() {
	c.deleteVolume("first")
	requireCommand(c, (*coordinator.Coordinator).CreateVolumes, newCreateRequest(0, "first"))
	c.waitUntilRepaired()
}

func TestStaleCoordinatorDoesNotAnswerFromItsCache(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		stale := c.quorum.leader
		stale.watchStallCount++
		c.electLeader(time.Minute)
		stale.pauseCount++
		c.deleteVolume("first")
		// A node's status would show the stale coordinator that it lacks a revision.
		c.network.isCallLost = func(*node, *wire.NodeRequest) bool { return true }
		stale.resumeProcess()
		leader := c.quorum.leader
		c.quorum.leader = stale
		creationErr := c.createVolume("first")
		_, listingErr := callTerm(stale, c.task, (*coordinator.Coordinator).ListVolumes,
			&epochvolv1.ListVolumesRequest{Names: []string{"first"}})
		c.quorum.leader = leader
		stale.stopTerm()
		for _, err := range []error{creationErr, listingErr} {
			if connect.CodeOf(err) != connect.CodeUnavailable {
				c.reportFailure("the stale coordinator returned %v, expected unavailable", err)
			}
		}
	})
}

func TestDelayedCreationDoesNotRestoreDeletedVolume(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		createVolumes := (*coordinator.Coordinator).CreateVolumes
		for _, names := range [][]string{{"single"}, {"series-1", "series-2"}} {
			repeatCommandAfter(c, createVolumes, newCreateRequest(7, names...), func() {
				c.deleteVolume(names[0])
			})
			requireCommand(c, createVolumes, newCreateRequest(8, names[0]))
		}
	})
}

func TestDelayedCopyOfRefusedCreationIsRefused(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		requireRefusal := func() {
			err := retryCommand(c, (*coordinator.Coordinator).CreateVolumes, newCreateRequest(7, "first"))
			if connect.CodeOf(err) != connect.CodeAlreadyExists {
				c.reportFailure("the creation returned %v, expected already_exists", err)
			}
		}
		requireRefusal()
		c.deleteVolume("first")
		requireRefusal()
	})
}

// The first attempt's transaction reaches the quorum after a retry has added the node and another
// command has removed it, when the node's key is absent again.
func TestLateTransactionOfFinishedRequestHasNoEffect(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.addNode(east, "east-2")
		request := &epochvolv1.AddNodeRequest{
			RequestId: 7, Name: "east-2", Region: regionNames[east],
			ControlAddress: "east-2:1", PeerAddress: "east-2:2", NbdAddress: "east-2:3",
		}
		c.quorum.commitDelay = 30 * time.Second
		_, _ = callAdmin(c.simulation, c.task, (*coordinator.Coordinator).AddNode, request)
		c.quorum.commitDelay = 0
		c.network.isCallLost = func(to *node, _ *wire.NodeRequest) bool { return to.name == "east-2" }
		repeatCommandAfter(c, (*coordinator.Coordinator).AddNode, request, func() {
			removal := &epochvolv1.RemoveNodeRequest{RequestId: 8, Name: "east-2"}
			repeatCommandAfter(c, (*coordinator.Coordinator).RemoveNode, removal, func() {})
		})
		c.task.SleepFor(30 * time.Second)
		if c.quorum.nodes["east-2"].GetName() != "" {
			c.reportFailure("the removed node is in the quorum again")
		}
		c.network.isCallLost = nil
		request.RequestId = 9
		requireCommand(c, (*coordinator.Coordinator).AddNode, request)
	})
}

func TestDelayedCreationDoesNotRestoreDeletedSnapshot(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		request := &epochvolv1.CreateSnapshotRequest{RequestId: 7, Target: "first", Name: "nightly"}
		repeatCommandAfter(c, (*coordinator.Coordinator).CreateSnapshot, request, func() {
			deletion := &epochvolv1.DeleteSnapshotRequest{RequestId: 8, Target: "first", Name: "nightly"}
			repeatCommandAfter(c, (*coordinator.Coordinator).DeleteSnapshot, deletion, func() {})
		})
		if len(c.group.record.Snapshots) != 0 {
			c.reportFailure("the deleted snapshot exists again")
		}
	})
}

func TestDelayedResizeSparesLaterVolume(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		const sizeBytes = 16 * store.BlockSizeBytes
		request := &epochvolv1.ResizeVolumeRequest{RequestId: 7, Name: "first", SizeBytes: sizeBytes}
		repeatCommandAfter(c, (*coordinator.Coordinator).ResizeVolume, request, c.recreateVolume)
		if c.groups[1].record.Volumes[0].SizeBytes == sizeBytes {
			c.reportFailure("the delayed request resized the later volume")
		}
	})
}

func TestDelayedPromotionSparesLaterVolume(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		request := &epochvolv1.PromoteVolumeRequest{RequestId: 7, Name: "first", Epoch: 1}
		repeatCommandAfter(c, (*coordinator.Coordinator).PromoteVolume, request, c.waitUntilRepaired)
		c.recreateVolume()
		err := retryCommand(c, (*coordinator.Coordinator).PromoteVolume, request)
		if c.groups[1].record.Epoch != 1 {
			c.reportFailure("the delayed request promoted the later volume, and returned %v", err)
		}
	})
}

func TestDelayedMoveDoesNotUndoLaterMove(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		request := &epochvolv1.MoveVolumesRequest{RequestId: 7, Names: []string{"first"}}
		repeatCommandAfter(c, (*coordinator.Coordinator).MoveVolumes, request, func() {
			c.waitUntilRepaired()
			requireCommand(c, (*coordinator.Coordinator).MoveVolumes,
				&epochvolv1.MoveVolumesRequest{FailbackRegion: regionNames[east]})
			c.waitUntilRepaired()
		})
		c.waitUntilRepaired()
		if region := c.group.record.Owner.Region; region != regionNames[east] {
			c.reportFailure("the delayed request moved the volume to %s", region)
		}
	})
}

func TestDelayedDrainDoesNotUndoCancellation(t *testing.T) {
	runScenario(t, 2, time.Minute, func(c *scenario) {
		request := &epochvolv1.DrainNodeRequest{RequestId: 7, Name: c.witness.name}
		repeatCommandAfter(c, (*coordinator.Coordinator).DrainNode, request, func() {
			requireCommand(c, (*coordinator.Coordinator).DrainNode,
				&epochvolv1.DrainNodeRequest{RequestId: 8, Name: c.witness.name, IsCancelled: true})
		})
		if c.quorum.nodes[c.witness.name].IsDraining {
			c.reportFailure("the delayed request drains the node again")
		}
	})
}
