package simulation

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// In the model, sequence 1 of a clone writes each sector that has data in the source's snapshot.
// Every check of a read, a replica or a recovery then applies to clones unchanged.

var cloneSeedCount = flag.Uint64("clone-seeds", 150, "number of seeds to run with clones")

// sectorWrites holds, for each sector, the ID of the write whose payload it has.
type sectorWrites [maxVolumeBlocks * blockSectorCount]uint32

// getWriteID returns the write whose payload the entry at sequence has put in a sector.
func (e *epochModel) getWriteID(sequence uint16, volume uint32, sector uint64) uint32 {
	entry := e.log[sequence-1]
	if entry.clonedWrites != nil {
		return entry.clonedWrites[volume][sector]
	}
	return entry.operation.id
}

// addCloneEntry gives the first epoch of a new clone its sequence 1.
func (s *simulation) addCloneEntry(e *epochModel) {
	clone := e.record.PendingClone
	source := s.findGroup(clone.SourceGroupId)
	from, snapshot := source.getCurrentEpoch(), source.record.FindSnapshotByID(clone.SnapshotId)
	if source.isDeleted || snapshot.GetSequence() == 0 || snapshot.Sequence != clone.SnapshotSequence ||
		snapshot.IsDeleting {
		s.reportFailure("%s clones %v, and its source has the snapshot %v", e, clone, snapshot)
		return
	}
	entry := &logEntry{epoch: 1, volumes: map[uint32]volumeState{}, clonedWrites: map[uint32]*sectorWrites{}}
	for _, volume := range e.record.Volumes {
		if volume.SizeBytes < snapshot.SizeBytesByVolume[volume.Id] || snapshot.SizeBytesByVolume[volume.Id] == 0 {
			s.reportFailure("volume %s has %d bytes, and clones %v", volume.Name, volume.SizeBytes, snapshot)
		}
		state, writes := make(volumeState, len(sectorWrites{})), &sectorWrites{}
		for sector, writer := range from.getVolumeState(volume.Id, snapshot.Sequence) {
			if from.isDataWrite(writer) {
				state[sector], writes[sector] = 1, from.getWriteID(writer, volume.Id, uint64(sector))
			}
		}
		entry.volumes[volume.Id], entry.clonedWrites[volume.Id] = state, writes
	}
	e.log, e.acknowledged = []*logEntry{entry}, 1
	s.countPath("clone created")
	s.triggerFault()
}

// observeClone runs when the quorum commits a change of g.
func (s *simulation) observeClone(g *groupModel, previous *wire.GroupRecord) {
	if previous.PendingClone == nil || g.record.PendingClone != nil {
		return
	}
	s.countPath("clone completed")
	s.triggerFault()
	mayHoldBase := func(follower *wire.Follower) bool {
		i := s.findNode(follower.Member.Node).instance
		isUnknown := i == nil || s.isStoreLost(follower.Member)
		return follower.Member.Region != previous.Owner.Region &&
			(isUnknown || i.store.GetReplica(g.id).Ranges[0].End > 0)
	}
	if !slices.ContainsFunc(previous.Followers, mayHoldBase) {
		s.reportFailure("%s is complete, and no other region holds its data", g.name)
	}
	if i := s.findNode(g.record.Owner.Node).instance; i != nil && !s.isStoreLost(g.record.Owner) {
		i.checkDurability(g.getCurrentEpoch(), 1, "completed")
	}
}

// checkCloneServed runs when a node accepts a client of the volume of c.
func (s *simulation) checkCloneServed(c *connection) {
	if c.group.record.PendingClone != nil {
		s.reportFailure("node %s serves %s, which is a pending clone", c.instance.name, c.name)
	}
}

// countBasePaths notes what has happened to the source of each replica that still has its base.
func (i *instance) countBasePaths(g *groupModel) {
	clone := g.epochs[0].record.PendingClone
	if clone == nil || !i.store.HasBase(g.id) {
		return
	}
	s, source := i.simulation, i.simulation.findGroup(clone.SourceGroupId)
	for name, isReached := range map[string]bool{
		"base of a written clone":         len(g.getCurrentEpoch().log) > 1,
		"base after a change of epoch":    len(g.epochs) > 1,
		"base of a deleted snapshot":      source.record.FindSnapshotByID(clone.SnapshotId) == nil,
		"base of a discarded replica":     uint64(i.store.GetReplica(source.id).Ranges[0].End) < clone.SnapshotSequence,
		"base on the owner of a failover": i.isOwner(g.getCurrentEpoch()) && g.record.Owner.Node != g.epochs[0].record.Owner.Node,
	} {
		if isReached {
			s.countPath(name)
		}
	}
}

// checkBaseReleased returns an error if the node has not copied the base of g yet.
func (i *instance) checkBaseReleased(g *groupModel) error {
	if i.store.HasBase(g.id) {
		return fmt.Errorf("node %s still has the base of %s", i.name, g.name)
	}
	return nil
}

func hasCloneWork(record *wire.GroupRecord) bool {
	return record.PendingClone != nil || record.SpreadStep != wire.SpreadStep_SPREAD_STEP_NONE ||
		slices.ContainsFunc(record.Snapshots, (*wire.SnapshotRecord).GetIsForClones)
}

// cloneRandomly clones a volume of g or the whole group, and may then take the source away from the
// clone's nodes.
func (s *simulation) cloneRandomly(task *eventloop.Task, g *groupModel, volume string) error {
	if len(s.groups) >= maxGroupCount+2 {
		return nil
	}
	clone := &epochvolv1.Clone{Names: []string{fmt.Sprintf("c%d", s.random.IntN(6))}, Source: volume}
	request := &epochvolv1.CreateVolumesRequest{
		RequestId: s.random.Uint64(),
		Clone:     clone,
		Mode:      chooseItem(s, "", "", "async", "sync"),
		Region: chooseItem(
			s,
			"",
			"",
			"",
			chooseItem(s, regionNames...),
		),
		StandbyRegion: chooseItem(s, "", "", "", chooseItem(s, regionNames...)),
	}
	if g.record.Name != "" && s.hasChance(60) {
		clone.Source = g.record.Name
	} else if s.hasChance(30) {
		request.SizeBytes = maxVolumeBlocks * store.BlockSizeBytes
	}
	if snapshot := chooseItem(s, g.record.Snapshots...); s.hasChance(50) {
		clone.Snapshot = snapshot.GetName()
	}
	if s.hasChance(15) {
		clone.Names = append(clone.Names, clone.Names[0]+"b")
	}
	if err := callWithCopies(s, task, (*coordinator.Coordinator).CreateVolumes, request); err != nil {
		return err
	}
	task.SleepFor(s.chooseDuration(0, chooseItem(s, 0, 2*time.Second)))
	switch s.random.IntN(5) {
	case 0:
		return s.deleteAndReuseName(task, g, volume)
	case 1:
		_, err := callAdmin(s, task, (*coordinator.Coordinator).UpdateVolume,
			&epochvolv1.UpdateVolumeRequest{Name: volume, LocalCopies: 1, RemoteCopies: 1})
		return err
	case 2:
		return s.moveVolumes(
			task,
			&epochvolv1.MoveVolumesRequest{Names: []string{volume}, TargetRegion: chooseItem(s, regionNames...)},
		)
	}
	return nil
}

// runCloneCommands clones random groups until isStopped reports true.
func (s *simulation) runCloneCommands(task *eventloop.Task, isStopped func() bool) {
	for ; !isStopped(); task.SleepFor(s.chooseDuration(0, 4*time.Second)) {
		g := chooseItem(s, s.listLiveGroups()...)
		if g == nil {
			continue
		}
		s.faults.commandCount++
		s.tasks.SpawnTask(func(task *eventloop.Task) {
			if s.cloneRandomly(task, g, chooseItem(s, g.record.Volumes...).Name) != nil {
				s.countPath("clone refused")
			}
			s.faults.commandCount--
		})
	}
}

// runCloneScript is runRandomScript with clones. Their copies are slow, so that faults meet them.
func (s *simulation) runCloneScript(task *eventloop.Task) {
	s.startWorkload(task, chooseItem(s, 1, 1, 2))
	for _, g := range s.groups {
		c := s.openVolume(s.findNode(g.record.Owner.Node), g, g.record.Volumes[0])
		if s.awaitConnection(task, c) == nil && s.hasChance(80) {
			s.submitRequest(c, nbd.Request{Command: nbd.CommandWrite, Length: uint32(c.export.GetInfo().SizeBytes)})
		}
	}
	task.SleepFor(s.chooseDuration(time.Second, 3*time.Second))
	isStopped := false
	s.tasks.SpawnTask(func(task *eventloop.Task) { s.runCloneCommands(task, func() bool { return isStopped }) })
	task.SleepFor(s.chooseDuration(0, 4*time.Second))
	s.runFaults(task, chooseItem(s, 6*time.Second, 12*time.Second, 20*time.Second))
	isStopped = true
	s.checkLiveness(task)
}

var requiredClonePaths = []string{
	"clone created",
	"clone completed",
	"base of a written clone",
	"base after a change of epoch",
	"base of a deleted snapshot",
	"base of a discarded replica",
	"base on the owner of a failover",
}

func TestRandomFaultsWithClones(t *testing.T) {
	seedCount := *cloneSeedCount
	if testing.Short() || *isTraced {
		seedCount = 1
	}
	var mutex sync.Mutex
	seedCountsByPath := map[string]int{}
	t.Run("seeds", func(t *testing.T) {
		for seed := *firstSeed; seed < *firstSeed+seedCount; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				s := newSimulation(seed, getTraceWriter())
				s.backfillRate, s.maxWriteBlockCount = chooseItem[uint64](
					s,
					16<<10,
					16<<10,
					48<<10,
					256<<20,
				), max(
					s.maxWriteBlockCount,
					4,
				)
				if seed%3 == 0 {
					s.leafVersionCount = 4
				}
				if err := s.runScript(s.runCloneScript); err != nil {
					t.Errorf("failed %v", err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				for path := range s.pathCounts {
					seedCountsByPath[path]++
				}
			})
		}
	})
	for _, path := range requiredClonePaths {
		t.Logf("%d seeds reached the path %q", seedCountsByPath[path], path)
		if seedCountsByPath[path] == 0 && seedCount >= 100 {
			t.Errorf("no seed reached the path %q", path)
		}
	}
}
