package coordinator

import (
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/coordinator/placement"
	"github.com/epochvol/epochvol/internal/coordinator/reconciler"
	"github.com/epochvol/epochvol/internal/wire"
)

// A pending clone serves no client. The planner completes it once the loss of a node or a region
// would not lose its data, and deletes it if a failure blocks it before that. It then spreads its
// replicas.

// A snapshot for clones outlives the last attempt of its request by cloneSnapshotLifetime.
const cloneSnapshotLifetime = 30 * time.Second

// planClone requires a status of the record's version, and follows planRemotePrefix.
func (c *Coordinator) planClone(g *group, status *wire.GroupStatus, edit *recordEdit, p *placementBatch) {
	c.planCloneSnapshots(g, edit, p.now)
	if edit.record.PendingClone != nil && edit.record.IsRemotePrefixWhole &&
		c.areCloneReplicasReady(g.record, status, p.now) {
		edit.editRecord().PendingClone = nil
	}
	if edit.record.PendingClone != nil {
		c.planCloneRepair(g, status, edit)
	}
	for edit.record.PendingClone == nil && edit.record.SpreadStep != wire.SpreadStep_SPREAD_STEP_NONE {
		if !p.advanceSpreadStep(edit) {
			break
		}
	}
}

// planCloneRepair lets the replicas of a pending clone follow the owner of its source.
func (c *Coordinator) planCloneRepair(g *group, status *wire.GroupStatus, edit *recordEdit) {
	clone := edit.record.PendingClone
	var source *wire.GroupRecord
	if sourceGroup := c.groups[clone.SourceGroupId]; sourceGroup != nil {
		source = sourceGroup.record
	}
	if node, epoch := source.GetOwner().GetNode(), source.GetEpoch(); node != clone.RepairNode || epoch != clone.RepairEpoch {
		clone = edit.editRecord().PendingClone
		clone.RepairNode, clone.RepairEpoch = node, epoch
	}
	if status.Damage != nil && source != nil {
		g.blockedReason = joinReasons("the clone has a corrupt block, and waits until each replica of volume "+
			source.Volumes[0].Name+" has been asked for a good copy. Start their nodes", g.blockedReason)
	}
}

// areCloneReplicasReady reports whether the owner's base is durable, as it is with the record. The
// mirror, a standby in its chosen region and a witness with the source's copy must have caught up,
// unless they cannot.
func (c *Coordinator) areCloneReplicasReady(
	record *wire.GroupRecord,
	status *wire.GroupStatus,
	now time.Duration,
) bool {
	isReached := func(follower *wire.Follower) bool {
		n := c.findStore(follower.GetMember())
		return n.isUp(now) && n.getPeerSilence(record.Owner.Node) < reconciler.WitnessTimeout
	}
	awaitsMirror := isReached(record.FindCountedFollower(wire.Role_ROLE_MIRROR)) && !status.IsMirrorSynchronized
	standby, witness := record.FindCountedFollower(wire.Role_ROLE_STANDBY), record.FindFullWitness()
	awaitsStandby := isReached(standby) && standby.Member.Region == record.ChosenStandbyRegion &&
		c.findStore(standby.Member).isHealthy(now) && !status.IsStandbyComplete && !status.Backfill.GetIsOutOfSpace()
	awaitsWitness := isReached(witness) && c.holdsCloneSource(record.PendingClone, witness) &&
		!status.IsWitnessComplete && !status.WitnessBackfill.GetIsOutOfSpace()
	return c.hasStored(c.findStore(record.Owner), record.Revision) && !awaitsStandby && !awaitsMirror && !awaitsWitness
}

// holdsCloneSource reports whether the node of follower, which may be nil, has a remote copy of the
// source of clone that can be its base.
func (c *Coordinator) holdsCloneSource(clone *wire.PendingClone, follower *wire.Follower) bool {
	source := c.groups[clone.SourceGroupId]
	if source == nil || follower == nil || slices.Contains(clone.ExcludedNodes, follower.Member.Node) {
		return false
	}
	original := source.record.FindFollower(follower.Member.Node)
	return original != nil && original.GetLoadRole() == wire.Role_ROLE_STANDBY
}

// planCloneAbandonment returns the record that deletes a pending clone whose recovery is blocked,
// or nil.
func (c *Coordinator) planCloneAbandonment(g *group, cause recoveryCause) *wire.GroupRecord {
	isKept := func(volume *wire.VolumeRecord) bool { return !volume.IsDeleting() }
	if g.record.PendingClone == nil || cause == causeNone || g.recoveryFailure != recoveryFailureBlocked ||
		mayHaveServedClone(g.record) || !slices.ContainsFunc(g.record.Volumes, isKept) {
		return nil
	}
	c.logger.Warn("a failure has blocked a clone that was never served, so it is deleted",
		"first_volume", g.record.Volumes[0].Name, "reason", g.blockedReason)
	next := proto.CloneOf(g.record)
	for _, volume := range next.Volumes {
		if isKept(volume) {
			volume.DeletionRequestId = c.generateID()
		}
	}
	return next
}

// hasMoveInProgress reports whether the spreading of a clone waits for a move. No node fills the
// clone meanwhile, so it waits neither for the return to a former owner nor for an unhealthy node.
func (p *placementBatch) hasMoveInProgress(record *wire.GroupRecord) bool {
	vacated, preferred := p.coordinator.nodes[record.VacatedNode], p.coordinator.nodes[record.PreferredOwner]
	isHandingOver := record.IsPreferredForLoad && preferred.isHealthy(p.now) && !preferred.isOnProbation(p.now)
	return isHandingOver || vacated.isUp(p.now) || record.TargetRegion != ""
}

// advanceSpreadStep reports whether the present step has ended, or has begun its move.
func (p *placementBatch) advanceSpreadStep(edit *recordEdit) bool {
	record := edit.record
	if p.hasMoveInProgress(record) {
		return false
	}
	if record.SpreadStep >= wire.SpreadStep_SPREAD_STEP_LAST_MOVE {
		edit.editRecord().SpreadStep = wire.SpreadStep_SPREAD_STEP_NONE
		return true
	}
	var decision placement.SpreadDecision
	var name string
	switch record.SpreadStep {
	case wire.SpreadStep_SPREAD_STEP_OWNER:
		decision, name = p.DecideOwnerSpread(record)
	case wire.SpreadStep_SPREAD_STEP_STANDBY:
		decision, name = p.DecideFollowerSpread(record, record.FindCountedFollower(wire.Role_ROLE_STANDBY))
	default:
		decision, name = p.DecideFollowerSpread(record, record.FindCountedFollower(wire.Role_ROLE_MIRROR))
	}
	switch decision {
	case placement.SpreadWait:
		return false
	case placement.SpreadVacate:
		edit.editRecord().VacatedNode = name
	case placement.SpreadHandOver:
		edit.editRecord().PreferredOwner = name
		edit.record.IsPreferredForLoad = true
	}
	edit.editRecord().SpreadStep++
	return true
}

func (c *Coordinator) setCloneSnapshotExpiry(source *cloneSource, expiry time.Duration) {
	if g := source.group; source.snapshot.GetIsForClones() {
		g.setSnapshotExpiry(source.snapshot.Id, expiry)
	}
}

func (g *group) setSnapshotExpiry(id uint64, expiry time.Duration) {
	if g.snapshotExpiries == nil {
		g.snapshotExpiries = map[uint64]time.Duration{}
	}
	g.snapshotExpiries[id] = expiry
}

// planCloneSnapshots deletes each snapshot that neither its request nor a pending clone needs.
func (c *Coordinator) planCloneSnapshots(g *group, edit *recordEdit, now time.Duration) {
	if countSnapshots(edit.record, true) == 0 {
		g.snapshotExpiries = nil
	}
	for index, snapshot := range edit.record.Snapshots {
		if !snapshot.IsForClones || snapshot.IsDeleting {
			continue
		}
		if expiry, isKnown := g.snapshotExpiries[snapshot.Id]; !isKnown {
			g.setSnapshotExpiry(snapshot.Id, now+cloneSnapshotLifetime)
		} else if now >= expiry && c.checkSnapshotUnneeded(g.record, snapshot.Id) == nil {
			edit.editRecord().Snapshots[index].IsDeleting = true
		}
	}
}

// pendingClones has the records of the pending clones, by the ID of their source group.
type pendingClones map[uint64][]*wire.GroupRecord

// listPendingClones relies on hasCloneWork, which keeps each pending clone active.
func (c *Coordinator) listPendingClones() pendingClones {
	clones := pendingClones{}
	for _, g := range c.activeGroups {
		if clone := g.record.PendingClone; clone != nil && !g.isDeleted {
			clones[clone.SourceGroupId] = append(clones[clone.SourceGroupId], g.record)
		}
	}
	return clones
}

// checkUnneeded fails if a volume of a pending clone of source satisfies isDependent. The source's
// replicas may have the only good copy of a block that the clone has yet to read.
func (p pendingClones) checkUnneeded(
	source *wire.GroupRecord, isDependent func(*wire.PendingClone, *wire.VolumeRecord) bool,
) error {
	var names []string
	for _, record := range p[source.Id] {
		for _, volume := range record.Volumes {
			if !volume.IsDeleting() && isDependent(record.PendingClone, volume) {
				names = append(names, volume.Name)
			}
		}
	}
	if len(names) == 0 {
		return nil
	}
	return createError(connect.CodeUnavailable,
		"the clone %s is still being copied from it: wait until the clone is served, or delete the clone", slices.Min(names))
}

// checkSnapshotUnneeded fails while a clone of the snapshot of source is pending.
func (c *Coordinator) checkSnapshotUnneeded(source *wire.GroupRecord, snapshotID uint64) error {
	return c.listPendingClones().checkUnneeded(source, func(clone *wire.PendingClone, _ *wire.VolumeRecord) bool {
		return clone.SnapshotId == snapshotID
	})
}

// hasCloneWork reports whether planClone may change record without an event.
func hasCloneWork(record *wire.GroupRecord) bool {
	return record.PendingClone != nil || record.SpreadStep != wire.SpreadStep_SPREAD_STEP_NONE ||
		countSnapshots(record, true) > 0
}
