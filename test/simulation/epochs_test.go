package simulation

import (
	"fmt"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// These checks run at the moment at which the quorum commits a change.

type regionModel struct {
	state wire.RegionState
	// inactiveRevision is since when the region has not been active.
	inactiveRevision int64
	// activeRevision is when the region last became active again.
	activeRevision int64
	// resyncRecords were the groups' records when the region last began to resynchronize.
	resyncRecords map[*groupModel]*wire.GroupRecord
}

func decodeValue[T proto.Message](s *simulation, event quorum.Event, message T) T {
	if err := proto.Unmarshal(event.Value, message); err != nil {
		s.reportFailure("decode key %s of the quorum: %v", event.Key, err)
	}
	return message
}

func (s *simulation) observeChange(t *term, event quorum.Event) {
	switch table, name := quorum.ParseKey(event.Key); table {
	case quorum.TableGroups:
		id, _ := strconv.ParseUint(name, 16, 64)
		s.observeGroup(t, id, event)
	case quorum.TableVolumeNames:
		s.observeName(name, decodeValue(s, event, &wire.NameRecord{}))
	case quorum.TableRegions:
		s.observeRegion(slices.Index(regionNames, name), decodeValue(s, event, &wire.RegionRecord{}).State, event.Revision)
	case quorum.TableNodes:
		previous, record := s.quorum.nodes[name], decodeValue(s, event, &wire.NodeRecord{})
		s.writeTrace("quorum: node %s store=%04x incarnation=%d draining=%t deleted=%t", name, uint16(record.StoreId), record.Incarnation, record.IsDraining, event.IsDelete)
		if n := s.findNode(name); event.IsDelete && slices.Max(s.faults.impairedUntil[n.region][:]) > s.now-s.timeouts.NodeTimeout {
			s.faults.abandonedStoreIDs = append(s.faults.abandonedStoreIDs, previous.GetStoreId())
		}
		if record.SlowCause != "" && !slices.Contains(s.faults.slowNodeNames, name) {
			s.faults.slowNodeNames = append(s.faults.slowNodeNames, name)
		}
		if s.quorum.nodes[name] = record; previous.GetStoreId() == 0 || record.StoreId == previous.StoreId || record.StoreId == 0 {
			return
		}
		if s.countPath("new store ID"); !s.findNode(name).needsNewStoreID {
			s.reportFailure("node %s got a new store ID, although its disk is intact", name)
		}
	case quorum.TableFloors:
		floors := decodeValue(s, event, &wire.FloorRecord{})
		s.quorum.floors[name] = floors
		for index, id := range floors.GroupIds {
			s.observeFloor(s.findEpoch(s.findGroup(id), floors.Epochs[index]), floors.Floors[index])
		}
	}
}

func (s *simulation) observeFloor(e *epochModel, floor uint64) {
	// A lost store of the group may have confirmed an earlier epoch up to the fork.
	if floor > max(e.confirmed, e.record.Floor) && (floor > e.getFork() || len(e.group.lostStoreIDs) == 0) {
		s.reportFailure("the floor of %s is %d, and only sequence %d was confirmed", e, floor, e.confirmed)
	}
	e.promised, e.floor = max(e.promised, floor), max(e.floor, floor)
}

func (s *simulation) observeGroup(t *term, id uint64, event quorum.Event) {
	g := s.findGroup(id)
	if event.IsDelete {
		s.writeTrace("quorum: %s is deleted", g.name)
		s.countPath("group deleted")
		g.isDeleted = true
		return
	}
	record := decodeValue(s, event, &wire.GroupRecord{})
	record.Revision = event.Revision
	if g == nil {
		g = s.addGroup(record)
	}
	s.writeTrace("quorum: %s by %s: %s", g.name, t.name, lazyText(func() string { return describeRecord(record) }))
	previous := g.record
	s.recordLostStores(g, record, previous.ListNodes())
	if g.record = record; record.Epoch != previous.Epoch {
		s.checkNewEpoch(g, previous)
		if old := s.findEpoch(g, previous.Epoch); !old.hasOnlyContentChanged(previous) {
			s.checkReportBounds(t, old, previous.Followers)
		}
		s.triggerFault()
	}
	s.observeFloor(g.getCurrentEpoch(), record.Floor)
	if record.VacatedNode != previous.VacatedNode && record.VacatedNode != "" {
		s.countPath("group vacates a node")
	}
	s.checkFollowers(g, previous)
	s.checkDroppedFollowers(g, previous)
	s.checkRecordDiscards(g, previous)
	s.checkSnapshots(g)
	s.observeClone(g, previous)
	s.observeSettings(g, previous)
	s.checkAttachmentRecords(g)
	s.checkHostFlushes(g, nil)
	s.checkRequestsPending(g, previous)
	for _, report := range record.Reports {
		isItemized := report.IsComplete || report.ItemizationNote != ""
		if before := previous.FindReport(report.NewEpoch); before != nil && isItemized && !proto.Equal(before, report) {
			s.checkCompletedReport(s.findEpoch(g, report.OldEpoch), report)
		}
	}
}

func (s *simulation) addGroup(record *wire.GroupRecord) *groupModel {
	g := &groupModel{name: fmt.Sprintf("group%d", len(s.groups)+1), record: record, snapshotMinimums: map[uint64]*operation{}}
	g.id, g.epochs = store.GroupID(record.Id), []*epochModel{{group: g, number: 1, record: record}}
	g.modes, g.lostStoreIDs = map[uint32]modeModel{}, map[uint64]bool{}
	s.recordLostStores(g, record, nil)
	s.groups = append(s.groups, g)
	if record.PendingClone != nil {
		s.addCloneEntry(g.epochs[0])
	}
	return g
}

// checkNewEpoch checks the fork and the report against what the clients were told.
func (s *simulation) checkNewEpoch(g *groupModel, previous *wire.GroupRecord) {
	record, old := g.record, g.getCurrentEpoch()
	fork, report := record.GetFork(), record.FindReport(record.Epoch)
	if record.Epoch <= old.number || fork > uint64(len(old.log)) {
		s.reportFailure("%s is followed by epoch %d at fork %d, and its log ends at %d", old, record.Epoch, fork, len(old.log))
		return
	}
	e := &epochModel{group: g, number: record.Epoch, record: record, previous: old, log: slices.Clip(old.log[:fork]), acknowledged: fork, promised: min(old.promised, fork)}
	old.next, old.report, g.epochs = e, report, append(g.epochs, e)
	s.countRecovery(old)
	s.checkRecoveryWithinRegion(old, previous)

	lost := old.listLostWrites()
	switch {
	case len(lost) > 0 && !report.GetIsLossPossible() && !s.faults.hasHiddenOwnerRestore:
		s.reportFailure("%s lost acknowledged sequence %d at fork %d, and no report says so", old, lost[0].sequence, fork)
	case old.promised > fork && !old.isVoid():
		s.reportFailure("%s ends at fork %d, although sequence %d was flushed synchronously or is its floor", old, fork, old.promised)
	case old.isVoid() && !slices.Contains(s.faults.forcedEpochs, old):
		s.reportFailure("the guarantees of %s are void without a forced promotion", old)
	case report != nil && (report.Fork != fork || report.OldEpoch != old.number || !proto.Equal(report.OldOwner, previous.Owner) || !proto.Equal(report.NewOwner, record.Owner)):
		s.reportFailure("the report of %s differs from the record: %v", old, report)
	case len(lost) > 0 && old.hasOnlyContentChanged(previous) && !s.faults.hasHiddenOwnerRestore:
		s.reportFailure("%s lost acknowledged sequence %d at fork %d, and its report lists no write", old, lost[0].sequence, fork)
	case report.GetReason() == "node_loss" && report.IsLossPossible && !old.hasOnlyContentChanged(previous):
		s.reportFailure("the loss of one node ended %s with a possible loss of writes", old)
	case record.Floor < fork && record.Owner.Region != previous.Owner.Region:
		s.reportFailure("%s starts in another region with floor %d, below its fork %d", e, record.Floor, fork)
	case record.Floor > old.getMaxNextFloor() && record.Owner.Region == previous.Owner.Region && !old.isVoid():
		s.reportFailure("%s starts with floor %d, and no other region was known to hold more than sequence %d", e, record.Floor, old.getMaxNextFloor())
	}
	for _, volume := range record.Volumes {
		isIncremented := volume.Generation > previous.FindVolumeByID(volume.Id).Generation
		if isIncremented != report.GetIsLossPossible() && !s.faults.hasHiddenOwnerRestore {
			s.reportFailure("volume %s has generation %d after a recovery with is_loss_possible=%t", volume.Name, volume.Generation, report.GetIsLossPossible())
		}
	}
	for _, snapshot := range previous.Snapshots {
		isAbandoned := snapshot.Sequence == 0 && report.GetIsLossPossible()
		if record.FindSnapshotByID(snapshot.Id) == nil && !old.isVoid() && !isAbandoned {
			s.reportFailure("the end of %s lost snapshot %d", old, snapshot.Id)
		}
	}
	// The coordinator had read previous, and so knew of every earlier change of a region.
	target := s.quorum.regions[slices.Index(regionNames, record.Owner.Region)]
	if target.state != wire.RegionState_REGION_STATE_ACTIVE && target.inactiveRevision < previous.Revision && record.Owner.Region != previous.Owner.Region &&
		report.GetReason() != "region_loss" && !slices.Contains(s.faults.forcedEpochs, old) {
		s.reportFailure("%s begins in region %s, which is %s", e, record.Owner.Region, target.state)
	}
}

// getRemoteEnd returns the highest sequence that a region besides the owner's may have confirmed.
func (e *epochModel) getRemoteEnd() uint64 { return max(e.confirmed, e.floor) }

// listLostWrites returns the acknowledged writes of a fenced epoch, inherited ones too, that the next one lacks.
func (e *epochModel) listLostWrites() (lost []*operation) {
	for _, entry := range e.log[e.next.getFork():] {
		if entry.operation != nil && entry.operation.isAcknowledged {
			lost = append(lost, entry.operation)
		}
	}
	return lost
}

func (s *simulation) countRecovery(old *epochModel) {
	if old.record.FindFollower(old.next.record.Owner.Node).GetIsFullWitness() {
		s.countPath("full witness promoted")
	}
	switch {
	case old.report != nil:
		s.countPath("failover: " + old.report.Reason)
	case old.record.Owner.Node == old.next.record.Owner.Node:
		s.countPath("recovery to the same owner")
	default:
		s.countPath("switchover")
	}
	previous, next := old.record.Owner, old.next.record.Owner
	isHandover := old.report == nil && next.Region == previous.Region && next.Node != previous.Node
	for name, isReached := range map[string]bool{
		"return to the region":                old.report == nil && next.Region == old.record.ReturnRegion,
		"return to the node":                  isHandover && next.Node == old.record.PreferredOwner,
		"failover lost acknowledged writes":   len(old.listLostWrites()) > 0,
		"lossless failover through a mirror":  old.report != nil && !old.report.IsLossPossible && !slices.Contains(old.sealedStores, old.record.Owner.StoreId),
		"forced promotion voided a guarantee": old.isVoid(),
		"handover from a stopping node":       isHandover && s.quorum.nodes[old.record.Owner.Node].IsStopping(),
		"fork decreased":                      old.next.getFork() < old.getFork(),
		"repeated failover":                   len(old.next.record.Reports) > 1 && old.report != nil,
	} {
		if isReached {
			s.countPath(name)
		}
	}
}

// checkFollowers checks the placement, and that a remote follower leaves in steps.
func (s *simulation) checkFollowers(g *groupModel, previous *wire.GroupRecord) {
	record, regions := g.record, []string{g.record.Owner.Region}
	for _, follower := range record.Followers {
		isMirror, region := follower.Role == wire.Role_ROLE_MIRROR, follower.Member.Region
		switch {
		case follower.Member.Node == record.Owner.Node || record.FindFollower(follower.Member.Node) != follower:
			s.reportFailure("%s names node %s twice", g.name, follower.Member.Node)
		case follower.State != wire.FollowerState_FOLLOWER_STATE_COUNTED:
		case isMirror != (region == record.Owner.Region) || record.FindCountedFollower(follower.Role) != follower,
			!isMirror && slices.Contains(regions, region) && !s.mayShareRegion(record, previous, region),
			follower.Role == wire.Role_ROLE_SPARE && record.FindCountedFollower(wire.Role_ROLE_WITNESS).GetMember().GetRegion() != region:
			s.reportFailure("%s has a misplaced or second %s: %s", g.name, follower.Role, describeRecord(record))
		case !isMirror:
			regions = append(regions, region)
		}
		if before := previous.FindFollower(follower.Member.Node); record.Epoch == previous.Epoch && before.GetNumber() == follower.Number {
			switch {
			case before.State != follower.State:
				s.countPath("follower becomes " + follower.State.String())
				s.checkRetirement(g, follower)
				if progress, exists := g.getCurrentEpoch().followers[follower.Number]; exists && follower.State == wire.FollowerState_FOLLOWER_STATE_COUNTED {
					g.getCurrentEpoch().noteConfirmation(progress.end) // The learner's last confirmation may still be on its way.
				}
			case before.Role == wire.Role_ROLE_SPARE && follower.Role != before.Role:
				s.countPath("spare promoted")
			case before.Role != follower.Role:
				s.countPath("standby and witness exchange roles")
			case before.IsFullWitness != follower.IsFullWitness:
				s.countPath(fmt.Sprint("is_full_witness becomes ", follower.IsFullWitness))
			}
		}
	}
}

// checkRetirement requires that the owner has stopped counting a follower before recovery stops sealing it.
func (s *simulation) checkRetirement(g *groupModel, follower *wire.Follower) {
	if follower.Role == wire.Role_ROLE_MIRROR {
		return // It grants no lease and confirms nothing, so it leaves in one step.
	}
	i := s.findNode(g.record.Owner.Node).instance
	if follower.State != wire.FollowerState_FOLLOWER_STATE_RETIRED || i == nil || !i.engine.IsReady() || !i.isOwner(g.getCurrentEpoch()) {
		return
	}
	if counted := i.getReplica(g).Record.FindCountedFollower(follower.Role); counted.GetNumber() == follower.Number {
		s.reportFailure("follower %s of %s is retired while the owner counts it", follower.Member.Node, g.name)
	}
}

// checkDroppedFollowers requires that a follower with data stays named until a standby has been complete.
func (s *simulation) checkDroppedFollowers(g *groupModel, previous *wire.GroupRecord) {
	for _, follower := range previous.Followers {
		name, standby := follower.Member.Node, previous.FindCountedFollower(wire.Role_ROLE_STANDBY)
		if g.record.Epoch == previous.Epoch && follower.Role != wire.Role_ROLE_MIRROR && g.record.FindFollower(name) == nil &&
			s.quorum.nodes[name].GetStoreId() == follower.Member.StoreId && !g.getCurrentEpoch().followers[standby.GetNumber()].wasComplete {
			s.reportFailure("%s drops follower %s before its standby is complete", g.name, name)
		}
	}
}

func (s *simulation) checkSnapshots(g *groupModel) {
	e := g.getCurrentEpoch()
	for _, snapshot := range g.record.Snapshots {
		minimum, isKnown := g.snapshotMinimums[snapshot.Id]
		if !isKnown {
			for _, entry := range e.log {
				if entry.operation != nil && entry.operation.isAcknowledged {
					minimum = entry.operation
				}
			}
			g.snapshotMinimums[snapshot.Id] = minimum
		}
		switch sequence := snapshot.Sequence; {
		case sequence == 0:
		case sequence > uint64(len(e.log)) || e.log[sequence-1].snapshotID != snapshot.Id:
			s.reportFailure("snapshot %d of %s has sequence %d, which is not its marker", snapshot.Id, e, sequence)
		case minimum != nil && (minimum.sequence > sequence || !slices.ContainsFunc(e.log, func(entry *logEntry) bool { return entry.operation == minimum })):
			s.reportFailure("snapshot %d of %s at sequence %d lacks the earlier write at sequence %d", snapshot.Id, e, sequence, minimum.sequence)
		default:
			e.promised = max(e.promised, sequence)
		}
	}
}

func (s *simulation) checkCompletedReport(old *epochModel, report *wire.FailoverReport) {
	if report.ItemizationNote != "" {
		s.countPath("report cannot be itemized")
		if !s.isArchiveLost(report.OldOwner) && !s.wasForcedSince(old) && !s.faults.hasHiddenRestore {
			s.reportFailure("the report of %s is not itemized, although its owner's disk is intact: %s", old, report.ItemizationNote)
		}
		return
	}
	s.countPath("report itemized")
	lost := slices.DeleteFunc(old.listLostWrites(), func(o *operation) bool { return old.group.isVolumeDeleted(o.connection.volume) })
	minCount := uint64(len(lost) - s.faults.hiddenLostWriteCount)
	if count := report.LostWriteCount; count < minCount || count > uint64(len(old.log))-report.Fork {
		s.reportFailure("the report of %s counts %d lost writes; %d were acknowledged after fork %d, and the log ends at %d", old, count, len(lost), report.Fork, len(old.log))
	}
}

func (s *simulation) observeRegion(index int, state wire.RegionState, revision int64) {
	r := &s.quorum.regions[index]
	s.writeTrace("quorum: region %s is %s", regionNames[index], state)
	s.countPath("region becomes " + state.String())
	switch {
	case r.state == wire.RegionState_REGION_STATE_ACTIVE:
		r.inactiveRevision = revision
	case state == wire.RegionState_REGION_STATE_RESYNCING:
		r.resyncRecords = map[*groupModel]*wire.GroupRecord{}
		for _, g := range s.groups {
			r.resyncRecords[g] = g.record
		}
	case state == wire.RegionState_REGION_STATE_ACTIVE && r.state == wire.RegionState_REGION_STATE_FAILED:
		s.reportFailure("region %s went from failed to active without resynchronizing", regionNames[index])
	case state == wire.RegionState_REGION_STATE_ACTIVE:
		r.activeRevision = revision
		for _, g := range s.groups {
			s.checkResynchronized(g, index)
		}
	}
	r.state = state
}

// checkResynchronized requires that a standby which a region has had since it returned holds the group's history.
func (s *simulation) checkResynchronized(g *groupModel, region int) {
	r := &s.quorum.regions[region]
	before, standby := r.resyncRecords[g], g.record.FindCountedFollower(wire.Role_ROLE_STANDBY)
	if g.isDeleted || standby == nil || standby.Member.Region != regionNames[region] || before.GetEpoch() != g.record.Epoch ||
		before.FindCountedFollower(wire.Role_ROLE_STANDBY).GetNumber() != standby.Number {
		return
	}
	n := s.findNode(standby.Member.Node)
	if n.instance == nil || s.isStoreLost(standby.Member) {
		return
	}
	s.countPath("resynchronization checked")
	e, expectedEnd := g.getCurrentEpoch(), before.GetFork()
	if slices.Contains(e.sealedStores, standby.Member.StoreId) {
		expectedEnd = min(expectedEnd, e.getRemoteEnd()) // A restarted owner may have been lost before it shipped its fork.
	}
	isComplete := func(n *node) bool {
		replica := n.instance.getReplica(g)
		return replica.Record.GetEpoch() == before.Epoch && uint64(replica.Ranges[0].End) >= expectedEnd
	}
	// While the standby is unreachable, a recovery may complete the region's previous standby to promote that.
	hasCompleteCandidate := slices.ContainsFunc(g.record.Followers, func(follower *wire.Follower) bool {
		other := s.findNode(follower.Member.Node)
		return other != n && other.region == region && slices.Contains(e.sealedStores, follower.Member.StoreId) && (other.instance == nil || isComplete(other))
	})
	if replica := n.instance.getReplica(g); !isComplete(n) && !hasCompleteCandidate {
		s.reportFailure("region %s is active, and its standby of %s is in epoch %d with ranges %v", regionNames[region], e, replica.Record.GetEpoch(), replica.Ranges)
	}
}

// mayShareRegion reports whether record may count two followers in region: previous did so, or the
// third region has been inactive at some time since previous was committed.
func (s *simulation) mayShareRegion(record, previous *wire.GroupRecord, region string) bool {
	if countCountedFollowers(record, region) > 2 {
		return false
	}
	s.countPath("two followers share a region")
	isThird := func(name string) bool { return name != record.Owner.Region && name != region }
	third := s.quorum.regions[slices.IndexFunc(regionNames, isThird)]
	wasInactive := third.state != wire.RegionState_REGION_STATE_ACTIVE || third.activeRevision > previous.GetRevision()
	return wasInactive || previous.GetOwner().GetRegion() != region && countCountedFollowers(previous, region) == 2
}

func countCountedFollowers(record *wire.GroupRecord, region string) (count int) {
	for _, follower := range record.GetFollowers() {
		if follower.Member.Region == region && follower.State == wire.FollowerState_FOLLOWER_STATE_COUNTED {
			count++
		}
	}
	return count
}
