package simulation

import (
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

// The model's checks of a recovery within the region.

func (s *simulation) handOverVolume(task *eventloop.Task, volume string, isOwnerSlow bool) error {
	type message = *wrapperspb.StringValue
	method := func(c *coordinator.Coordinator, task *eventloop.Task, name message) (message, error) {
		return name, c.HandOverGroup(task, name.Value, isOwnerSlow)
	}
	_, err := callAdmin(s, task, method, wrapperspb.String(volume))
	return err
}

func (s *simulation) handOverRandomly(task *eventloop.Task, _ *groupModel, volume string) error {
	return s.handOverVolume(task, volume, s.hasChance(50))
}

// listRemoteFollowers returns the followers whose confirmations the floor may not cover.
func listRemoteFollowers(record *wire.GroupRecord) []*wire.Follower {
	return slices.DeleteFunc(slices.Clone(record.Followers), func(follower *wire.Follower) bool {
		return follower.Role == wire.Role_ROLE_MIRROR || follower.State > wire.FollowerState_FOLLOWER_STATE_REMOVING
	})
}

func (s *simulation) checkFences(records []*wire.GroupRecord) {
	s.countPath("owner fenced in memory")
	for _, record := range records {
		e := s.findEpoch(s.findGroup(record.Id), record.Epoch)
		for _, follower := range listRemoteFollowers(record) {
			if !slices.Contains(slices.Concat(e.sealedStores, e.volatileSealedStores), follower.Member.StoreId) {
				s.reportFailure("the owner of %s was fenced before follower %s was sealed", e, follower.Member.Node)
			}
		}
	}
	s.triggerFault()
}

// observeVolatileSeal notes a seal that a crash may remove, and whose end may not be durable.
func (i *instance) observeVolatileSeal(e *epochModel, result *wire.SealResult) {
	if len(result.Ranges) == 0 {
		return
	}
	i.simulation.countPath("seal answered from memory")
	e.volatileSealedStores = append(e.volatileSealedStores, i.getIdentity().StoreId)
	e.sealedHorizon = max(e.sealedHorizon, result.Horizon)
	if result.IsEndUnproven {
		e.unprovenStores = append(e.unprovenStores, i.getIdentity().StoreId)
	}
	i.simulation.triggerFault()
}

func (i *instance) observeSealedEnd(e *epochModel, result *wire.SealResult) {
	if regionNames[i.node.region] != e.record.Owner.Region {
		end := result.Ranges[len(result.Ranges)-1].End
		e.sealedRemoteEnd = max(e.sealedRemoteEnd, end)
	}
	if result.Ranges[0].End > 0 {
		i.sealedCopyEpochs = append(i.sealedCopyEpochs, e)
	}
	e.sealedHorizon = max(e.sealedHorizon, result.Horizon)
	if result.IsEndUnproven {
		e.unprovenStores = append(e.unprovenStores, i.getIdentity().StoreId)
	}
}

// getMaxNextFloor bounds the floor after a recovery within the region. Only the promotion of the
// mirror also counts its horizon, which may rest on a confirmation of an earlier epoch, and what
// a remote follower has reported in a seal and in no confirmation.
func (e *epochModel) getMaxNextFloor() uint64 {
	if e.next.record.Owner.Node == e.record.Owner.Node {
		return e.getRemoteEnd()
	}
	return max(e.getRemoteEnd(), min(e.sealedHorizon, e.getMaxHorizon()), e.sealedRemoteEnd)
}

// mayLoseWritesAtMirror reports whether the promotion that ends e is the only lossy one of a mirror:
// it has returned from its region's loss with the only reachable full copy, and keeps every write
// that another region has confirmed.
func (s *simulation) mayLoseWritesAtMirror(e *epochModel, previous *wire.GroupRecord) bool {
	promoted := previous.FindFollower(e.next.record.Owner.Node)
	hasAlternative := slices.ContainsFunc(s.nodes, func(n *node) bool {
		isCandidate := regionNames[n.region] != previous.Owner.Region || n.name == previous.Owner.Node
		return isCandidate && n.instance != nil && slices.Contains(n.instance.sealedCopyEpochs, e)
	})
	return e.report.GetReason() == "region_loss" && promoted.GetHoldsCopy() && !hasAlternative &&
		e.next.getFork() >= e.getRemoteEnd()
}

// checkRecoveryWithinRegion checks the record that ends old, whose last record was previous.
func (s *simulation) checkRecoveryWithinRegion(old *epochModel, previous *wire.GroupRecord) {
	record := old.next.record
	if record.Owner.Region != previous.Owner.Region || old.isVoid() {
		return
	}
	for _, follower := range listRemoteFollowers(previous) {
		if !proto.Equal(follower, record.FindFollower(follower.Member.Node)) {
			s.reportFailure("%s changes remote follower %s", old.next, follower.Member.Node)
		}
	}
	if record.Floor < previous.Floor {
		s.reportFailure("%s lowers the floor from %d to %d", old.next, previous.Floor, record.Floor)
	}
	if record.Owner.Node == previous.Owner.Node {
		return
	}
	reason := "handover"
	if old.report != nil {
		reason = old.report.Reason
	}
	s.countPath("mirror promoted: " + reason)
	mirror := previous.FindCountedFollower(wire.Role_ROLE_MIRROR)
	if promoted := previous.FindFollower(record.Owner.Node); reason == "node_loss" && mirror != nil && promoted.GetHoldsCopy() {
		mirror = promoted
	}
	if mirror.GetState() != wire.FollowerState_FOLLOWER_STATE_COUNTED {
		s.countPath("uncounted copy promoted")
	}
	isForkLossless := !old.report.GetIsLossPossible() || old.hasOnlyContentChanged(previous)
	if !proto.Equal(record.Owner, mirror.GetMember()) || !isForkLossless && !s.mayLoseWritesAtMirror(old, previous) {
		s.reportFailure("%s is no lossless promotion of a local copy: %v", old.next, old.report)
	}
	if i := s.findNode(record.Owner.Node).instance; i != nil && i.isOwner(old.next) {
		i.checkDurability(old, record.GetFork(), "inherited")
	}
}
