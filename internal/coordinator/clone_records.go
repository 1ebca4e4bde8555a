package coordinator

import (
	"cmp"
	"slices"

	"connectrpc.com/connect"
	"github.com/dustin/go-humanize"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator/reconciler"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// A clone starts on its source's nodes, which have its data. Its first record claims no remote
// copy: it looks like that of a group whose standby has lost its disk after sequence cloneSequence.

// cloneSequence is the sequence at which a clone has its source's data.
const cloneSequence = 1

// planCloneRecords returns one transaction for each of names. Each requires the source's present
// record.
func (c *Coordinator) planCloneRecords(
	request *epochvolv1.CreateVolumesRequest, source *cloneSource, names []string,
) (plan provisioningPlan, err error) {
	tag, p, sourceRecord := ComputeRequestTag(request), c.newPlacement(c.getTime()), source.group.record
	guard := quorum.Transaction{
		Conditions: []quorum.Condition{{Key: quorum.GetGroupKey(sourceRecord.Id), Revision: sourceRecord.Revision}},
	}
	dataBytes, err := source.estimateDataBytes()
	if err != nil {
		return plan, err
	}
	usedNames := map[string]bool{}
	for index, name := range names {
		next, err := c.createCloneRecord(request, source, p)
		if err == nil && index == 0 {
			err = c.reserveCloneSpace(tag, next, dataBytes, len(names), p)
		}
		if err != nil {
			return plan, err
		}
		next.PendingClone.DataBytes = dataBytes
		transaction, err := c.addClonedVolumes(request, source, next, name, tag)
		if err != nil {
			return plan, err
		}
		for _, name := range slices.Compact(slices.Sorted(slices.Values(next.ListTargetNames()))) {
			if usedNames[name] {
				return plan, createError(connect.CodeInvalidArgument, "two of the clones need the name %q", name)
			}
			usedNames[name] = true
		}
		for _, volume := range next.Volumes {
			plan.tenant, plan.addedBytes = next.Tenant, plan.addedBytes+volume.SizeBytes
		}
		plan.transactions = append(
			plan.transactions,
			joinTransactions(joinTransactions(transaction, guard), createGroupPut(next)),
		)
	}
	return plan, nil
}

// createCloneRecord returns the first record of a clone, without its name and volumes.
func (c *Coordinator) createCloneRecord(
	request *epochvolv1.CreateVolumesRequest, source *cloneSource, p *placementBatch,
) (*wire.GroupRecord, error) {
	from, settings := source.group.record, source.getSettings(request)
	owner := c.findStore(from.Owner)
	home, err := c.findActiveRegion(cmp.Or(request.Region, from.Owner.Region))
	if err != nil {
		return nil, err
	}
	edit := recordEdit{isChanged: true, record: &wire.GroupRecord{
		Id: c.generateID(), Tenant: cmp.Or(request.Tenant, settings.Tenant),
		HomeRegion: home.name, ChosenStandbyRegion: request.StandbyRegion,
		Epoch: 1, Owner: owner.getMember(), OwnerIncarnation: owner.record.Incarnation,
		History: []*wire.EpochEntry{{Epoch: 1, Fork: cloneSequence}}, Floor: cloneSequence, IsStandbyUnproven: true,
		LocalCopies: cmp.Or(request.LocalCopies, settings.LocalCopies), RemoteCopies: request.RemoteCopies,
		PendingClone: c.describeCloneBase(source), SpreadStep: wire.SpreadStep_SPREAD_STEP_MIRROR,
	}}
	next := edit.record
	if next.RemoteCopies == 0 && request.Mode != modeAsync {
		next.RemoteCopies = settings.RemoteCopies
	}
	if request.Mode == modeSync {
		c.applySynchronousDefault(next)
	}
	if request.StandbyRegion == "" && home.name == settings.HomeRegion {
		next.ChosenStandbyRegion = settings.ChosenStandbyRegion
	}
	if home != owner.region {
		next.TargetRegion = home.name
	}
	p.rotation = uint16(next.Id)
	p.countChoice(nil, owner, roleOwner, nil)
	if err := c.addCloneFollowers(&edit, request, from, p); err != nil {
		return nil, err
	}
	return next, nil
}

func (c *Coordinator) describeCloneBase(source *cloneSource) *wire.PendingClone {
	from := source.group.record
	clone := &wire.PendingClone{
		SourceGroupId: from.Id, SourceEpoch: from.Epoch, SourceVersion: from.Version,
		SnapshotId: source.snapshot.GetId(), SnapshotSequence: source.snapshot.GetSequence(),
		RepairNode: from.Owner.Node, RepairEpoch: from.Epoch,
	}
	// A follower that has failed to supply a good copy of a block does not list it as damaged.
	isDamaged := source.group.status.GetDamage() != nil
	for _, follower := range from.Followers {
		if isDamaged || c.needsComparison(from, follower) {
			clone.ExcludedNodes = append(clone.ExcludedNodes, follower.Member.Node)
		}
	}
	return clone
}

// addCloneFollowers gives each role to the source's copy in that region, or else to any node.
func (c *Coordinator) addCloneFollowers(
	edit *recordEdit, request *epochvolv1.CreateVolumesRequest, from *wire.GroupRecord, p *placementBatch,
) error {
	next, owner := edit.record, c.findStore(from.Owner)
	addSourceNode := func(r *region, role wire.Role) bool {
		for _, follower := range from.Followers {
			n := c.findStore(follower.Member)
			isCounted := follower.State == wire.FollowerState_FOLLOWER_STATE_COUNTED
			hasCopy := follower.GetLoadRole() == wire.Role_ROLE_STANDBY || follower.HoldsCopy
			if isCounted && hasCopy && n != nil && n.region == r && r.isActive() && p.isEligible(n, owner, role, next) {
				p.countChoice(owner, n, role, nil)
				edit.addFollower(n, role)
				return true
			}
		}
		return false
	}
	standbyRegions, err := c.listCloneStandbyRegions(request, from, next, p)
	if err != nil {
		return err
	}
	for _, r := range standbyRegions {
		if r.isActive() && len(next.Followers) == 0 && !addSourceNode(r, wire.Role_ROLE_STANDBY) {
			edit.addFollower(p.chooseNode(owner, r, wire.Role_ROLE_STANDBY, nil), wire.Role_ROLE_STANDBY)
		}
	}
	if len(next.Followers) == 0 {
		return createPlacementError(standbyRegions, p)
	}
	for _, r := range p.listOtherRegions(owner.region) {
		if r.name != next.Followers[0].Member.Region && next.NeedsWitnessCopy() {
			addSourceNode(r, wire.Role_ROLE_WITNESS)
		}
	}
	if c.options.Cluster.Replication.Mirror && next.NeedsMirrorCopy() {
		addSourceNode(owner.region, wire.Role_ROLE_MIRROR)
	}
	p.addFirstFollowers(edit)
	return nil
}

// listCloneStandbyRegions returns the regions for the first standby of next, by preference. A clone
// with another home region starts with its standby there, and then moves.
func (c *Coordinator) listCloneStandbyRegions(
	request *epochvolv1.CreateVolumesRequest, from, next *wire.GroupRecord, p *placementBatch,
) ([]*region, error) {
	if request.StandbyRegion == next.HomeRegion {
		return nil, createError(
			connect.CodeInvalidArgument,
			"the standby region must differ from the home region %q",
			next.HomeRegion,
		)
	}
	if request.StandbyRegion != "" {
		if _, err := c.findActiveRegion(request.StandbyRegion); err != nil {
			return nil, err
		}
	}
	if name := cmp.Or(next.TargetRegion, request.StandbyRegion); name != "" {
		return []*region{c.regions[name]}, nil
	}
	regions := p.listOtherRegions(c.regions[next.HomeRegion])
	if regions[1].name == from.FindCountedFollower(wire.Role_ROLE_STANDBY).GetMember().GetRegion() {
		slices.Reverse(regions)
	}
	return regions, nil
}

// estimateDataBytes returns the size of one copy of the source.
func (s *cloneSource) estimateDataBytes() (dataBytes uint64, _ error) {
	for _, volume := range s.volumes {
		usedBytes := s.group.getUsedBytes(volume)
		if usedBytes == nil {
			return 0, createError(connect.CodeUnavailable, "the owner has not measured volume %s yet", volume.Name)
		}
		dataBytes += min(*usedBytes, s.getSizeBytes(volume)) // The former includes every snapshot.
	}
	return dataBytes, nil
}

// cloneReservation is what one request is about to assign in each of two regions.
type cloneReservation struct {
	regions   [2]string
	sizeBytes uint64
}

// reserveCloneSpace requires room for cloneCount copies in the regions of the owner and the standby
// of next. It keeps that room from other requests than the one with tag, until applyClones returns.
func (c *Coordinator) reserveCloneSpace(
	tag uint64, next *wire.GroupRecord, dataBytes uint64, cloneCount int, p *placementBatch,
) error {
	regions := [...]string{next.Owner.Region, next.Followers[0].Member.Region}
	for _, name := range regions {
		var reservedBytes uint64
		for otherTag, other := range c.cloneReservations {
			if otherTag != tag && slices.Contains(other.regions[:], name) {
				reservedBytes += other.sizeBytes
			}
		}
		if count := p.CountStorableCopies(name, dataBytes, reservedBytes, cloneCount); count < cloneCount {
			return createError(connect.CodeResourceExhausted,
				"region %s has room for %d copies of %s, and the request needs %d. %s",
				name, count, humanize.IBytes(dataBytes), cloneCount, reconciler.SpaceAdvice)
		}
	}
	c.cloneReservations[tag] = cloneReservation{regions, dataBytes * uint64(cloneCount)}
	return nil
}

// addClonedVolumes completes next, the clone called name, and returns the transaction that reserves
// its names.
func (c *Coordinator) addClonedVolumes(
	request *epochvolv1.CreateVolumesRequest, source *cloneSource, next *wire.GroupRecord, name string, tag uint64,
) (transaction quorum.Transaction, err error) {
	if next.Name = request.Group; source.isGroup {
		next.Name = name
	}
	if next.Name != "" {
		if c.findByName(quorum.TableGroupNames, next.Name) != nil {
			return transaction, createError(
				connect.CodeAlreadyExists,
				"group %q already exists, and a clone begins a new one",
				next.Name,
			)
		}
		if transaction, err = c.reserveGroupName(next, tag); err != nil {
			return transaction, err
		}
	}
	hasSourceMode := request.Mode == "" && !request.Clone.OmitsSourceSettings
	for _, original := range source.volumes {
		volume := &wire.VolumeRecord{
			Id: original.Id, Name: name, SizeBytes: max(request.SizeBytes, source.getSizeBytes(original)),
			IsSynchronous: request.Mode == modeSync || hasSourceMode && original.IsSynchronous, Origin: request.Clone.Origin,
		}
		if source.isGroup {
			volume.Name = name + "-" + original.Name
		}
		if err := cmp.Or(validateName("volume", volume.Name), c.checkVolumeNameFree(volume.Name)); err != nil {
			return transaction, err
		}
		reservation, err := c.addVolume(request, next, volume, tag)
		if err != nil {
			return transaction, err
		}
		transaction = joinTransactions(transaction, reservation)
	}
	return transaction, nil
}
