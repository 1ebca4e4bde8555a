package coordinator

import (
	"errors"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// MoveVolumes implements AdminService. It records the target; the planner builds a standby there and switches over.
func (c *Coordinator) MoveVolumes(task *eventloop.Task, request *epochvolv1.MoveVolumesRequest) (*epochvolv1.MoveVolumesResponse, error) {
	if request.RequestId == 0 {
		request.RequestId = c.generateID()
	}
	tag := ComputeRequestTag(request)
	err := c.applyRequest(task, request, func() ([]quorum.Transaction, error) {
		groups, target, err := c.selectMovedGroups(request, tag)
		if err != nil {
			return nil, err
		}
		transactions := c.cancelMovesInto(request.EvacuateRegion)
		for _, g := range groups {
			if g.record.MoveRequestId != tag {
				next := proto.CloneOf(g.record)
				if next.TargetRegion, err = c.chooseTargetRegion(g.record, target, request.EvacuateRegion != ""); err != nil {
					return nil, err
				}
				if next.MoveRequestId = tag; next.VacatedNode == next.Owner.Node {
					next.VacatedNode = "" // The move relieves the node too.
				}
				next.ReturnRegion = "" // The operator has decided where the group belongs.
				// A changed record would restart a move that is under way, and an explicit target is idempotent without its ID.
				if isRepeated := target != "" && target == g.record.TargetRegion && next.VacatedNode == g.record.VacatedNode; !isRepeated {
					transactions = append(transactions, createGroupPut(next))
				}
			}
		}
		return transactions, nil
	})
	if err != nil {
		return nil, err
	}
	response := &epochvolv1.MoveVolumesResponse{}
	groups, _, _ := c.selectMovedGroups(request, tag) // A later deletion or failure does not change the outcome.
	for _, g := range groups {
		for _, volume := range g.record.Volumes {
			response.Names = append(response.Names, volume.Name)
		}
	}
	return response, nil
}

// selectMovedGroups returns the groups that request moves, and their target, which is empty for the standby's region.
func (c *Coordinator) selectMovedGroups(request *epochvolv1.MoveVolumesRequest, tag uint64) (groups []*group, target string, err error) {
	if err := c.checkVolumesKnown(); err != nil {
		return nil, "", err
	}
	var isMoved func(*wire.GroupRecord) bool
	failbackRegion, tenant := request.FailbackRegion, request.TenantFailback.GetTenant()
	if request.TenantFailback != nil {
		if err := c.checkTenantFailback(request); err != nil {
			return nil, "", err
		}
		failbackRegion = request.TenantFailback.Region
	}
	switch hasNames := len(request.Names) > 0; {
	case hasNames && failbackRegion == "" && request.EvacuateRegion == "":
		isListed := map[*group]bool{}
		for _, name := range request.Names {
			if c.findByName(quorum.TableVolumeNames, name) != nil {
				name = epochvolv1.VolumeTargetPrefix + name // These are the names of volumes first.
			}
			g, err := c.findTarget(name)
			if err != nil {
				return nil, "", err
			}
			if !isListed[g] {
				isListed[g], groups = true, append(groups, g)
			}
		}
		return groups, request.TargetRegion, nil
	case !hasNames && failbackRegion != "" && request.EvacuateRegion == "":
		target = failbackRegion
		_, err = c.findActiveRegion(target)
		isMoved = func(record *wire.GroupRecord) bool {
			isSelected := tenant == "" || record.Tenant == tenant
			hasPendingMove := record.TargetRegion != "" || record.ReturnRegion != ""
			return isSelected && record.HomeRegion == target && (record.Owner.Region != target || hasPendingMove)
		}
	case !hasNames && failbackRegion == "" && request.EvacuateRegion != "":
		_, err = c.findRegion(request.EvacuateRegion)
		isMoved = func(record *wire.GroupRecord) bool { return record.Owner.Region == request.EvacuateRegion }
	default:
		return nil, "", createError(connect.CodeInvalidArgument, "exactly one of names, failback_region and evacuate_region must be set")
	}
	for _, g := range c.listGroups() {
		if isMoved(g.record) || g.record.MoveRequestId == tag {
			groups = append(groups, g)
		}
	}
	return groups, target, err
}

func (c *Coordinator) checkTenantFailback(request *epochvolv1.MoveVolumesRequest) error {
	switch tenant := request.TenantFailback.Tenant; {
	case request.FailbackRegion != "" || request.TenantFailback.Region == "" || tenant == "":
		return createError(connect.CodeInvalidArgument, "tenant_failback requires a region and a tenant, and excludes failback_region")
	case c.tenants[tenant].record == nil && c.bytesByTenant[tenant] == 0:
		return createError(connect.CodeNotFound, "tenant %q does not exist", tenant)
	}
	return nil
}

func (c *Coordinator) chooseTargetRegion(record *wire.GroupRecord, target string, isEvacuation bool) (string, error) {
	if target == record.Owner.Region {
		return "", nil
	}
	if target == "" {
		standby := c.findListedStandby(record)
		if standby == nil && isEvacuation {
			return c.chooseEvacuationRegion(record)
		}
		if standby == nil {
			return "", createError(connect.CodeUnavailable, "volume %s has no standby at present", record.Volumes[0].Name)
		}
		target = standby.Region
	}
	_, err := c.findActiveRegion(target)
	return target, err
}

// chooseEvacuationRegion returns the region that is to get the standby which record lacks.
// The move waits for that standby, so that the other groups of the evacuation can proceed.
func (c *Coordinator) chooseEvacuationRegion(record *wire.GroupRecord) (string, error) {
	witnessRegion := record.FindCountedFollower(wire.Role_ROLE_WITNESS).GetMember().GetRegion()
	for _, r := range c.regionList {
		if r.isActive() && r.name != record.Owner.Region && r.name != witnessRegion {
			return r.name, nil
		}
	}
	return "", createError(connect.CodeFailedPrecondition, "volume %s has no standby, and no active region for one", record.Volumes[0].Name)
}

// PromoteVolume implements AdminService.
func (c *Coordinator) PromoteVolume(task *eventloop.Task, request *epochvolv1.PromoteVolumeRequest) (*epochvolv1.PromoteVolumeResponse, error) {
	var response *epochvolv1.PromoteVolumeResponse
	err := c.executeOnce(task, request, func() (err error) {
		response, err = c.promoteGroup(task, request)
		return err
	})
	if err != nil || response != nil {
		return response, err
	}
	// Another copy of the request has promoted the volume.
	g, volume, err := c.findVolumeWithID(request.Name, request.VolumeId)
	if err != nil {
		return nil, err
	}
	return c.describePromotion(g, volume, request.Epoch)
}

// describePromotion returns the report of the failover that ended epoch.
func (c *Coordinator) describePromotion(g *group, volume *wire.VolumeRecord, epoch uint64) (*epochvolv1.PromoteVolumeResponse, error) {
	for _, report := range g.record.Reports {
		if report.OldEpoch == epoch {
			return &epochvolv1.PromoteVolumeResponse{Failover: c.describeFailover(g, volume, report)}, nil
		}
	}
	return nil, createError(connect.CodeFailedPrecondition, "volume %s is in epoch %d, not in epoch %d: nothing was promoted", volume.Name, g.record.Epoch, epoch)
}

func (c *Coordinator) promoteGroup(task *eventloop.Task, request *epochvolv1.PromoteVolumeRequest) (*epochvolv1.PromoteVolumeResponse, error) {
	g, volume, err := c.findVolumeWithID(request.Name, request.VolumeId)
	if err != nil {
		return nil, err
	}
	if !task.WaitUntil(&c.stateChanged, fetchTimeout, func() bool { return !g.isBusy }) || g.isDeleted {
		return nil, createError(connect.CodeUnavailable, "volume %s is being changed", volume.Name)
	}
	if request.Epoch != g.record.Epoch {
		return c.describePromotion(g, volume, request.Epoch)
	}
	if c.getTime()-c.observationStart < replyTimeout && slices.ContainsFunc(c.nodeList, func(n *node) bool { return n.status == nil }) {
		return nil, createError(connect.CodeUnavailable, "the controller has not heard from every node yet")
	}
	r := c.runPromotion(task, g, request)
	var blocked *blockedError
	switch {
	case errors.As(r.err, &blocked):
		return nil, connect.NewError(connect.CodeFailedPrecondition, r.err)
	case r.err != nil:
		return nil, connect.NewError(connect.CodeUnavailable, r.err)
	}
	response := &epochvolv1.PromoteVolumeResponse{Failover: c.describeFailover(g, volume, r.report)}
	if request.IsPreview {
		response.Outcome = r.choice.describeOutcome()
		response.UnavailableReason = c.describeLeaseWait(r.record)
	}
	return response, nil
}

// runPromotion repeats the recovery after a concurrent change of the record or the failure of a source,
// and returns the last attempt.
// g stays busy in between, or the planner would restart the owner that an attempt sealed.
func (c *Coordinator) runPromotion(
	task *eventloop.Task, g *group, request *epochvolv1.PromoteVolumeRequest,
) (r *recovery) {
	for range maxConflictCount {
		r = c.newRecovery(g, causePromote)
		r.isForced, r.isPreview, r.acceptedOutcome = request.Force, request.IsPreview, request.AcceptedOutcome
		c.recoverGroups(task, []*recovery{r})
		_, isSourceUnreadable := errors.AsType[unreadableSourceError](r.err)
		_, isRefused := errors.AsType[spaceRefusalError](r.err)
		if !errors.Is(r.err, errConflict) && !isSourceUnreadable && !isRefused || g.isDeleted || g.record.Epoch != request.Epoch {
			break
		}
	}
	g.isBusy = false
	c.stateChanged.NotifyWaiters()
	return r
}
