package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
)

const (
	administrationTimeout = 15 * time.Second
	maxGroupCount         = 6
	// No volume is added to a group that has had maxVolumeID. A late command can still exceed it.
	maxVolumeID = 4
)

// callAdmin runs an administration method on the leader, and waits for its result.
func callAdmin[Request, Response proto.Message](s *simulation, task *eventloop.Task,
	method func(*coordinator.Coordinator, *eventloop.Task, Request) (Response, error), request Request,
) (Response, error) {
	return callTerm(s.quorum.leader, task, method, request)
}

// callTerm runs an administration method on the coordinator of t, and waits for its result.
func callTerm[Request, Response proto.Message](
	t *term, task *eventloop.Task, method adminMethod[Request, Response], request Request,
) (response Response, err error) {
	s, isWaiting := t.simulation, true
	err = errTimeout
	task.AwaitCallback(func(wake func()) {
		var checkDeadline func()
		deadline := s.now + administrationTimeout
		checkDeadline = func() {
			if t.isDead || s.now >= deadline {
				wake()
			} else if isWaiting {
				s.scheduleEvent(time.Second, checkDeadline)
			}
		}
		checkDeadline()
		t.PostCallback(func() {
			t.coordinator.SpawnTask(func(task *eventloop.Task) {
				if result, resultErr := coordinator.ExecuteCommand(t.coordinator, task, method, request); isWaiting {
					response, err = result, resultErr
				}
				wake()
			})
		})
	})
	isWaiting = false
	s.writeTrace("administration: %s %s: error=%v", request.ProtoReflect().Descriptor().Name(), lazyText(func() string { return describeMessage(request) }), err)
	return response, err
}

// administrationAction is an operator's command. It may be refused, which is no failure.
type administrationAction func(s *simulation, task *eventloop.Task, g *groupModel, volume string) error

var administrationActions = []administrationAction{
	func(s *simulation, task *eventloop.Task, _ *groupModel, _ string) error {
		return s.createRandomVolumes(task)
	},
	(*simulation).addVolumeToGroup,
	(*simulation).deleteAndReuseName,
	(*simulation).deleteBehindPartition,
	(*simulation).checkListing,
	(*simulation).updateRandomly,
	(*simulation).updateRandomly,
	(*simulation).competeForQuota,
	(*simulation).takeOverRandomly,
	(*simulation).takeOverRandomly,
	func(s *simulation, task *eventloop.Task, _ *groupModel, volume string) error {
		_, err := callAdmin(s, task, (*coordinator.Coordinator).ResizeVolume, &epochvolv1.ResizeVolumeRequest{Name: volume, SizeBytes: s.chooseVolumeSize(maxVolumeBlocks)})
		return err
	},
	(*simulation).createSnapshot,
	(*simulation).createSnapshot,
	func(s *simulation, task *eventloop.Task, g *groupModel, volume string) error {
		request := &epochvolv1.DeleteSnapshotRequest{
			RequestId: s.random.Uint64(), Target: volume, Name: chooseItem(s, g.record.Snapshots...).GetName(),
		}
		return callWithCopies(s, task, (*coordinator.Coordinator).DeleteSnapshot, request)
	},
	(*simulation).runDrill,
	(*simulation).handOverRandomly,
	(*simulation).handOverRandomly,
	(*simulation).reinstallNode,
	func(s *simulation, task *eventloop.Task, _ *groupModel, volume string) error {
		return s.verifyVolume(task, volume)
	},
	func(s *simulation, task *eventloop.Task, _ *groupModel, volume string) error {
		return s.moveVolumes(task, &epochvolv1.MoveVolumesRequest{Names: []string{volume}, TargetRegion: chooseItem(s, "", chooseItem(s, regionNames...))})
	},
	func(s *simulation, task *eventloop.Task, g *groupModel, _ string) error {
		return s.moveVolumes(task, chooseItem(s,
			&epochvolv1.MoveVolumesRequest{FailbackRegion: g.record.HomeRegion}, &epochvolv1.MoveVolumesRequest{EvacuateRegion: g.record.Owner.Region}))
	},
	func(s *simulation, task *eventloop.Task, g *groupModel, _ string) error {
		return s.promoteGroup(task, g, false)
	},
	func(s *simulation, task *eventloop.Task, g *groupModel, _ string) error {
		return s.promoteGroup(task, g, true)
	},
	func(s *simulation, task *eventloop.Task, g *groupModel, volume string) error {
		_, err := callAdmin(s, task, (*coordinator.Coordinator).PromoteVolume, &epochvolv1.PromoteVolumeRequest{Name: volume, Epoch: g.record.Epoch, Force: true, IsPreview: true})
		return err
	},
	func(s *simulation, task *eventloop.Task, _ *groupModel, _ string) error {
		_, err := callAdmin(s, task, (*coordinator.Coordinator).DrainNode, &epochvolv1.DrainNodeRequest{Name: chooseItem(s, s.nodes...).name, IsCancelled: s.hasChance(25)})
		return err
	},
	func(s *simulation, task *eventloop.Task, _ *groupModel, _ string) error {
		_, err := callAdmin(s, task, (*coordinator.Coordinator).GetStatus, &epochvolv1.GetStatusRequest{})
		return err
	},
}

// runAdministration runs a random subset of the commands, concurrently, while the faults last.
func (s *simulation) runAdministration(task *eventloop.Task) {
	percent, interval := chooseItem(s, 15, 40, 80), chooseItem(s, time.Second, 3*time.Second, 6*time.Second)
	actions := slices.DeleteFunc(slices.Clone(administrationActions), func(administrationAction) bool { return !s.hasChance(percent) })
	for task.SleepFor(s.chooseDuration(0, interval)); s.faults.isActive && len(actions) > 0; task.SleepFor(s.chooseDuration(0, interval)) {
		g, action := chooseItem(s, s.listLiveGroups()...), chooseItem(s, actions...)
		s.faults.commandCount++
		s.tasks.SpawnTask(func(task *eventloop.Task) {
			if g == nil {
				_ = s.createRandomVolumes(task)
			} else if action(s, task, g, chooseItem(s, g.record.Volumes...).Name) != nil {
				s.countPath("command refused")
			}
			s.faults.commandCount--
		})
	}
}

// chooseVolumeSize returns a size that need not be a multiple of the block size.
func (s *simulation) chooseVolumeSize(maxBlockCount int) uint64 {
	return uint64((3+s.random.IntN(maxBlockCount-2))*store.BlockSizeBytes - chooseItem(s, 0, 0, sectorBytes))
}

// createRandomVolumes creates one volume or a consistency group. It draws from few names, so that deleted ones are reused.
func (s *simulation) createRandomVolumes(task *eventloop.Task) error {
	if len(s.groups) >= maxGroupCount {
		return nil
	}
	name := fmt.Sprintf("v%d", s.random.IntN(5))
	request := &epochvolv1.CreateVolumesRequest{
		Names: []string{name}, SizeBytes: s.chooseVolumeSize(chooseItem(s, 8, 24)), Region: chooseItem(s, regionNames[0], chooseItem(s, regionNames...)), Mode: chooseItem(s, "async", "async", "sync"),
		LocalCopies: chooseItem[uint32](s, 0, 1, 2), RemoteCopies: chooseItem[uint32](s, 0, 0, 1, 1, 2),
	}
	if s.hasChance(25) {
		request.Group, request.Names = fmt.Sprintf("g%x", s.random.Uint32()), append(request.Names, name+"-log")
	}
	_, err := callAdmin(s, task, (*coordinator.Coordinator).CreateVolumes, request)
	return err
}

func (s *simulation) addVolumeToGroup(task *eventloop.Task, g *groupModel, _ string) error {
	if g.record.Name == "" || g.record.LastVolumeId >= maxVolumeID {
		return nil
	}
	// The name makes concurrent attempts conflict.
	_, err := callAdmin(s, task, (*coordinator.Coordinator).CreateVolumes, &epochvolv1.CreateVolumesRequest{
		Names: []string{fmt.Sprintf("%s-%d", g.record.Name, g.record.LastVolumeId+1)}, SizeBytes: s.chooseVolumeSize(8),
		Region: g.record.HomeRegion, Group: g.record.Name, Tenant: g.record.Tenant, Mode: chooseItem(s, "async", "sync"),
	})
	return err
}

func (s *simulation) createSnapshot(task *eventloop.Task, g *groupModel, volume string) error {
	if len(g.record.Snapshots) >= 3 {
		return nil
	}
	return callWithCopies(s, task, (*coordinator.Coordinator).CreateSnapshot, &epochvolv1.CreateSnapshotRequest{
		RequestId: s.random.Uint64(), Target: volume, Name: fmt.Sprintf("s%x", s.random.Uint32()),
	})
}

func (s *simulation) runDrill(task *eventloop.Task, g *groupModel, volume string) error {
	return s.runDrillFor(task, g, volume, 4)
}

func (s *simulation) runDrillFor(task *eventloop.Task, g *groupModel, volume string, lifetimeSeconds uint32) error {
	request := &epochvolv1.UpdateDrillRequest{Target: volume, DrillId: s.random.Uint64() | 1, LifetimeSeconds: lifetimeSeconds}
	response, err := callAdmin(s, task, (*coordinator.Coordinator).UpdateDrill, request)
	if err == nil {
		task.SleepFor(s.chooseDuration(0, 2*time.Second))
		s.openDrill(s.findNode(response.Node), g, chooseItem(s, g.record.Volumes...), request.DrillId)
	}
	return err
}

// reinstallNode drains and removes a node, and then adds it again with the store that it has.
func (s *simulation) reinstallNode(task *eventloop.Task, _ *groupModel, _ string) error {
	n := chooseItem(s, s.nodes...)
	if _, err := callAdmin(s, task, (*coordinator.Coordinator).DrainNode, &epochvolv1.DrainNodeRequest{Name: n.name}); err != nil {
		return err
	}
	task.SleepFor(s.chooseDuration(0, 3*time.Second))
	_, err := callAdmin(s, task, (*coordinator.Coordinator).RemoveNode, &epochvolv1.RemoveNodeRequest{Name: n.name})
	if connect.CodeOf(err) == connect.CodeFailedPrecondition {
		return err
	}
	s.countPath("node removed")
	task.SleepFor(s.chooseDuration(0, 2*time.Second))
	s.addRemovedNode(task, n)
	n.killProcess()
	s.beginOutage(n, 0)
	return nil
}

func (s *simulation) addRemovedNode(task *eventloop.Task, n *node) {
	settings := s.cluster.Nodes[n.index]
	s.waitUntil(task, recoveryTimeout, func() error {
		_, err := callAdmin(s, task, (*coordinator.Coordinator).AddNode, &epochvolv1.AddNodeRequest{
			Name: n.name, Region: settings.Region, ControlAddress: settings.ControlAddress, PeerAddress: settings.PeerAddress, NbdAddress: settings.NBDAddress,
		})
		return err
	})
}

func (s *simulation) verifyVolume(task *eventloop.Task, volume string) error {
	response, err := callAdmin(s, task, (*coordinator.Coordinator).VerifyVolume, &epochvolv1.VerifyVolumeRequest{Name: volume})
	if err == nil && !response.IsIdentical {
		s.reportFailure("the replicas of volume %s differ: %v", volume, response)
	}
	if err != nil && slices.ContainsFunc(s.listUnrepairableBlocks(), func(lost store.CorruptionError) bool { return strings.Contains(err.Error(), lost.Error()) }) {
		return nil // The command reports the block.
	}
	return err
}

func (s *simulation) moveVolumes(task *eventloop.Task, request *epochvolv1.MoveVolumesRequest) error {
	_, err := callAdmin(s, task, (*coordinator.Coordinator).MoveVolumes, request)
	return err
}

func (s *simulation) promoteGroup(task *eventloop.Task, g *groupModel, isForced bool) error {
	if isForced {
		s.faults.forcedEpochs = append(s.faults.forcedEpochs, g.getCurrentEpoch())
	}
	_, err := callAdmin(s, task, (*coordinator.Coordinator).PromoteVolume, &epochvolv1.PromoteVolumeRequest{Name: g.record.Volumes[0].Name, Epoch: g.record.Epoch, Force: isForced})
	return err
}
