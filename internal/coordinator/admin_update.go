package coordinator

import (
	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

func validateUpdateRequest(request *epochvolv1.UpdateVolumeRequest) error {
	if request.MaxIops != nil && request.ResetMaxIops ||
		request.MaxBandwidthBytes != nil && request.ResetMaxBandwidth {
		return createError(connect.CodeInvalidArgument, "the request both sets and resets a limit")
	}
	if tenant := request.GetTenant(); tenant != "" {
		if err := validateName("tenant", tenant); err != nil {
			return err
		}
	}
	return validateVolumeSettings(request)
}

// UpdateVolume implements AdminService. It marks the group's record, and waits until every process
// that could serve the earlier settings is fenced.
func (c *Coordinator) UpdateVolume(
	task *eventloop.Task, request *epochvolv1.UpdateVolumeRequest,
) (*epochvolv1.UpdateVolumeResponse, error) {
	if err := validateUpdateRequest(request); err != nil {
		return nil, err
	}
	plan := func() (provisioningPlan, error) { return c.planUpdate(request) }
	if err := c.applyProvisioning(task, request, request.GetTenant(), plan); err != nil {
		return nil, err
	}
	response := &epochvolv1.UpdateVolumeResponse{Warnings: c.listTenantWarnings(request.GetTenant())}
	g, err := c.findTarget(request.Name)
	if connect.CodeOf(err) == connect.CodeNotFound {
		return response, nil // A later deletion does not change the outcome.
	} else if err != nil {
		return nil, err
	}
	if request.HomeRegion != "" {
		var arrivingBytes uint64
		if g.record.HomeRegion != request.HomeRegion {
			arrivingBytes = g.record.SumProvisionedBytes()
		}
		warnings := c.listProvisioningWarnings(request.HomeRegion, arrivingBytes)
		response.Warnings = append(response.Warnings, warnings...)
	}
	for _, volume := range selectUpdatedVolumes(request, g.record) {
		response.Volumes = append(response.Volumes, c.describeVolume(g, volume, c.getTime()))
	}
	return response, awaitFences(c, task, []*group{g}, c.checkNotUpdating)
}

func selectUpdatedVolumes(request *epochvolv1.UpdateVolumeRequest, record *wire.GroupRecord) []*wire.VolumeRecord {
	if request.IsWholeGroup {
		return record.Volumes
	}
	return selectTargetVolumes(record, request.Name)
}

func (c *Coordinator) planUpdate(request *epochvolv1.UpdateVolumeRequest) (plan provisioningPlan, err error) {
	g, err := c.findTarget(request.Name)
	if err != nil {
		return plan, err
	}
	next := proto.CloneOf(g.record)
	if err := c.updateGroupSettings(request, next); err != nil {
		return plan, err
	}
	volumes := selectUpdatedVolumes(request, next)
	if len(volumes) < len(next.Volumes) && !proto.Equal(next, g.record) {
		return plan, createError(connect.CodeFailedPrecondition,
			"the %d volumes of group %s share their tenant, regions and numbers of copies: "+
				"pass --whole-group to change all of them", len(next.Volumes), next.Name)
	}
	var events []*wire.StoredEvent
	if next.Tenant != g.record.Tenant {
		plan.tenant, plan.addedBytes = next.Tenant, next.SumProvisionedBytes()
		markTenantChange(next)
		events = c.removeTenantAttachments(g.record, next, c.callers[request])
	}
	for _, volume := range volumes {
		completionEvents, err := c.completeRestore(request, g, next, volume)
		if err != nil {
			return plan, err
		}
		events = append(events, completionEvents...)
		if request.Mode == modeSync && !volume.IsSynchronous {
			c.applySynchronousDefault(next)
		}
		setMode(volume, request.Mode)
		setOwnLimits(volume, request.MaxIops, request.MaxBandwidthBytes)
		volume.HasOwnMaxIops = volume.HasOwnMaxIops && !request.ResetMaxIops
		volume.HasOwnMaxBandwidth = volume.HasOwnMaxBandwidth && !request.ResetMaxBandwidth
		if next.Tenant != g.record.Tenant || request.ResetMaxIops || request.ResetMaxBandwidth {
			volume.ApplyDefaults(c.tenants[next.Tenant].record)
		}
	}
	if !proto.Equal(next, g.record) {
		next.PendingUpdateVersion = next.Version + 1
		plan.transactions = []quorum.Transaction{c.addEvents(createGroupPut(next), events...)}
	}
	return plan, nil
}

func (c *Coordinator) updateGroupSettings(request *epochvolv1.UpdateVolumeRequest, next *wire.GroupRecord) (err error) {
	if request.Tenant != nil {
		next.Tenant = *request.Tenant
	}
	if request.LocalCopies != 0 && request.LocalCopies != next.CountLocalCopies() {
		next.LocalCopies = request.LocalCopies
		// Without holds_copy, this record would free the mirror's former copy. The reconciler does that with proof.
		if mirror := next.FindCountedFollower(wire.Role_ROLE_MIRROR); mirror != nil && !next.NeedsMirrorCopy() {
			mirror.HoldsCopy = true
		}
	}
	if err := c.setRemoteCopies(next, request.RemoteCopies); err != nil {
		return err
	}
	if err := c.updateStandbyRegion(request, next); err != nil || request.HomeRegion == "" {
		return err
	}
	if next.TargetRegion, err = c.chooseTargetRegion(next, request.HomeRegion, false); err != nil {
		return err
	}
	// The home changes on arrival, so that the group keeps its mirror's copy until then.
	next.NextHomeRegion, next.ReturnRegion = request.HomeRegion, ""
	settleHomeRegion(next)
	if next.TargetRegion != "" && next.VacatedNode == next.Owner.Node {
		next.VacatedNode = "" // The move relieves the node too.
	}
	return nil
}

// settleHomeRegion ends a change of the home region whose move has arrived or was superseded.
func settleHomeRegion(next *wire.GroupRecord) {
	if next.NextHomeRegion == next.Owner.Region {
		if next.ChosenStandbyRegion == next.NextHomeRegion {
			next.ChosenStandbyRegion = next.HomeRegion // The two regions exchange their roles.
		}
		next.HomeRegion = next.NextHomeRegion
	}
	if next.NextHomeRegion != next.TargetRegion {
		next.NextHomeRegion = ""
	}
	if next.NextHomeRegion == "" && next.ChosenStandbyRegion == next.HomeRegion {
		next.ChosenStandbyRegion = "" // That choice depended on the superseded move.
	}
}

func planHomeRegion(edit *recordEdit) {
	if record := edit.record; record.NextHomeRegion != "" && record.NextHomeRegion != record.TargetRegion {
		settleHomeRegion(edit.editRecord())
	}
}

// setMode keeps the volume's mode if mode is empty.
func setMode(volume *wire.VolumeRecord, mode string) {
	switch {
	case mode == modeAsync:
		volume.IsSynchronous, volume.LastAsyncSequence = false, 0
	case mode == modeSync && !volume.IsSynchronous:
		volume.IsSynchronous, volume.LastAsyncSequence = true, wire.UnknownSequence
	}
}

// setOwnLimits sets each limit that is not nil.
func setOwnLimits(volume *wire.VolumeRecord, maxIOPS, maxBandwidthBytes *uint64) {
	if maxIOPS != nil {
		volume.MaxIops, volume.HasOwnMaxIops = *maxIOPS, true
	}
	if maxBandwidthBytes != nil {
		volume.MaxBandwidthBytes, volume.HasOwnMaxBandwidth = *maxBandwidthBytes, true
	}
}

// planLastAsyncSequences requires a status of the record's version, whose modes the owner follows.
func planLastAsyncSequences(edit *recordEdit, status *wire.GroupStatus) {
	for index, volume := range edit.record.Volumes {
		if volume.LastAsyncSequence == wire.UnknownSequence && status.IsServing {
			edit.editRecord().Volumes[index].LastAsyncSequence = max(status.Acknowledged, edit.record.GetFork())
		}
	}
}

// checkNotUpdating returns `unavailable` until the last update of g holds. If the owner reports,
// that includes the sequences from which failover reports can guarantee flushes, and belong to the tenant.
func (c *Coordinator) checkNotUpdating(g *group) error {
	lacksSequence := g.record.LastFormerTenantSequence == wire.UnknownSequence
	for _, volume := range g.record.Volumes {
		lacksSequence = lacksSequence || volume.LastAsyncSequence == wire.UnknownSequence
	}
	isPending := g.record.PendingUpdateVersion != 0 || lacksSequence && c.getStatus(g, c.getTime()).GetIsServing()
	if g.isDeleted || !isPending {
		return nil
	}
	return createError(connect.CodeUnavailable, "volume %s has its new settings in the quorum, and %s",
		g.record.Volumes[0].Name, describeFence(g, "update"))
}
