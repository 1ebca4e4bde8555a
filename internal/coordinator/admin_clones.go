package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

// A clone is a new group whose sequence 1 writes a snapshot of its source. This file checks the
// request and takes that snapshot, clone_records.go creates the first record, and clones.go
// completes it.

// After snapshotWaitTimeout a request returns `unavailable`, and its retry continues the wait.
const snapshotWaitTimeout = 10 * time.Second

var errSnapshotPending = errors.New("no other region has confirmed the snapshot of the source yet")

// cloneSource is what a request copies.
type cloneSource struct {
	group   *group
	volumes []*wire.VolumeRecord
	// isGroup means that the request names the consistency group, and not one of its volumes.
	isGroup bool
	// snapshot is nil until the request has taken its own.
	snapshot *wire.SnapshotRecord
}

func validateCloneRequest(request *epochvolv1.CreateVolumesRequest) error {
	clone := request.Clone
	if err := validateOrigin(clone.Origin); clone.Origin != "" && err != nil {
		return err
	}
	switch {
	case clone.SnapshotId != 0 && clone.Snapshot == "":
		return createError(connect.CodeInvalidArgument, "the request has snapshot_id=%d and no snapshot", clone.SnapshotId)
	case len(request.Names) > 0 || request.Restore != nil:
		return createError(connect.CodeInvalidArgument, "the request has clone, and also names or restore")
	case request.Group != "" && len(clone.Names) > 1:
		return createError(connect.CodeInvalidArgument,
			"%d clones cannot share group %s: each clone begins a group of its own", len(clone.Names), request.Group)
	case request.SizeBytes != 0:
		return cmp.Or(validateSize(request.SizeBytes), validateVolumeNames(clone.Names))
	default:
		return validateVolumeNames(clone.Names)
	}
}

// createClones is CreateVolumes for a request with Clone.
func (c *Coordinator) createClones(
	task *eventloop.Task, request *epochvolv1.CreateVolumesRequest,
) (*epochvolv1.CreateVolumesResponse, error) {
	deadline := c.getTime() + snapshotWaitTimeout
	err := c.applyClones(task, request)
	for errors.Is(err, errSnapshotPending) && c.getTime() < deadline {
		if err := c.awaitCloneSnapshot(task, request, deadline); err != nil {
			return nil, err
		}
		err = c.applyClones(task, request)
	}
	if source, _ := c.findCloneSource(request); source != nil && c.requests.hasOutcome(getRequestKey(request)) {
		c.setCloneSnapshotExpiry(source, c.getTime())
	}
	if err != nil {
		return nil, err
	}
	response := &epochvolv1.CreateVolumesResponse{ClonedVolumeNames: c.listClonedVolumes(request)}
	if len(response.ClonedVolumeNames) > 0 {
		record := c.findByName(quorum.TableVolumeNames, response.ClonedVolumeNames[0]).record
		response.Warnings = slices.Concat(
			c.listTenantWarnings(record.Tenant),
			c.listProvisioningWarnings(record.HomeRegion, 0),
		)
	}
	return response, nil
}

func (c *Coordinator) applyClones(task *eventloop.Task, request *epochvolv1.CreateVolumesRequest) error {
	tenant := request.Tenant
	if source, _ := c.findCloneSource(request); source != nil {
		tenant = cmp.Or(tenant, source.getSettings(request).Tenant)
	}
	tag := ComputeRequestTag(request)
	defer delete(c.cloneReservations, tag)
	return c.applyProvisioning(task, request, tenant, func() (provisioningPlan, error) {
		plan, err := c.planClones(request)
		if err != nil {
			delete(c.cloneReservations, tag)
		}
		return plan, err
	})
}

// findCloneSource returns the source of request, with the snapshot that it names or has taken.
func (c *Coordinator) findCloneSource(request *epochvolv1.CreateVolumesRequest) (*cloneSource, error) {
	clone := request.Clone
	g, err := c.findTarget(clone.Source)
	if err != nil {
		return nil, err
	}
	source := &cloneSource{group: g, isGroup: findTargetVolume(g.record, clone.Source) == nil}
	if clone.Snapshot == "" {
		tag := ComputeRequestTag(request)
		for _, snapshot := range g.record.Snapshots {
			if snapshot.RequestId == tag && !snapshot.IsDeleting {
				source.snapshot = snapshot
			}
		}
	} else if source.snapshot = g.record.FindSnapshot(clone.Snapshot); source.snapshot == nil ||
		source.snapshot.IsDeleting || source.snapshot.IsForClones ||
		clone.SnapshotId != 0 && source.snapshot.RequestId != clone.SnapshotId {
		return nil, createError(connect.CodeNotFound, "%s has no snapshot %q", clone.Source, clone.Snapshot)
	}
	for _, volume := range selectTargetVolumes(g.record, clone.Source) {
		if !volume.IsDeleting() && source.getSizeBytes(volume) != 0 {
			source.volumes = append(source.volumes, volume)
		}
	}
	if len(source.volumes) == 0 {
		cause := "is being deleted"
		if clone.Snapshot != "" {
			cause += fmt.Sprintf(", or was created after snapshot %q", clone.Snapshot)
		}
		return nil, cmp.Or(checkTargetRestored(g.record, clone.Source),
			createError(connect.CodeNotFound, "%s %s", clone.Source, cause))
	}
	if err := source.checkGenerations(clone); err != nil {
		return nil, err
	}
	return source, nil
}

// checkGenerations returns an error if the source is not the one that the caller has listed. A
// snapshot that still exists has the same content in every generation.
func (s *cloneSource) checkGenerations(clone *epochvolv1.Clone) error {
	isListed := len(clone.SourceGenerations) == 0
	for _, volume := range s.volumes {
		generation, hasID := clone.SourceGenerations[formatVolumeID(s.group.record, volume)]
		if isListed = isListed || hasID; hasID && s.snapshot == nil && volume.Generation != generation {
			return createError(connect.CodeFailedPrecondition,
				"a failover may have lost acknowledged writes of %s (generation %d, expected %d): "+
					"see `epochvol failover show %s`, and repeat the command to clone the present state",
				volume.Name, volume.Generation, generation, volume.Name)
		}
	}
	if !isListed {
		return createError(connect.CodeNotFound, "%s was deleted, and another source has its name", clone.Source)
	}
	return nil
}

// getSettings returns the record whose settings apply where request has none.
func (s *cloneSource) getSettings(request *epochvolv1.CreateVolumesRequest) *wire.GroupRecord {
	if request.Clone.OmitsSourceSettings {
		return &wire.GroupRecord{}
	}
	return s.group.record
}

// getSizeBytes returns the size of volume in the snapshot, or 0 if that omits it.
func (s *cloneSource) getSizeBytes(volume *wire.VolumeRecord) uint64 {
	switch {
	case s.snapshot != nil:
		return s.snapshot.SizeBytesByVolume[volume.Id]
	case volume.IsRestoring():
		return 0
	}
	return volume.SizeBytes
}

// isSnapshotUsable reports whether the source's owner could attach the snapshot as a base now.
func (c *Coordinator) isSnapshotUsable(source *cloneSource) bool {
	status := c.getStatus(source.group, c.getTime())
	return source.snapshot.GetSequence() != 0 && status.GetIsServing() &&
		status.Acknowledged >= source.snapshot.Sequence
}

// planClones plans the clones that no earlier attempt of request has created. It returns
// errSnapshotPending only after all other checks, so that a request which they refuse takes no
// snapshot.
func (c *Coordinator) planClones(request *epochvolv1.CreateVolumesRequest) (plan provisioningPlan, err error) {
	if !c.hasFormatVersion(4) {
		return plan, createError(connect.CodeFailedPrecondition,
			"a clone needs format version 4: finish the upgrade that `epochvol status` describes")
	}
	tag := ComputeRequestTag(request)
	names := slices.DeleteFunc(
		slices.Clone(request.Clone.Names),
		func(name string) bool { return c.findClone(name, tag) != nil },
	)
	if len(names) == 0 {
		return plan, nil
	}
	source, err := c.findCloneSource(request)
	if err != nil {
		return plan, err
	}
	if err := c.checkCloneSource(request, source); err != nil {
		return plan, err
	}
	if len(c.groups)+len(names) > maxGroupCount {
		return plan, createError(
			connect.CodeResourceExhausted,
			"the cluster has %d groups, and its limit is %d",
			len(c.groups),
			maxGroupCount,
		)
	}
	if plan, err = c.planCloneRecords(request, source, names); err != nil {
		return plan, err
	}
	if err := c.checkQuota(plan.tenant, plan.addedBytes); err != nil {
		return plan, err
	}
	if !c.isSnapshotUsable(source) {
		return plan, connect.NewError(connect.CodeUnavailable, errSnapshotPending)
	}
	return plan, nil
}

func (c *Coordinator) checkCloneSource(request *epochvolv1.CreateVolumesRequest, source *cloneSource) error {
	name, sizeBytes := request.Clone.Source, source.getSizeBytes(source.volumes[0])
	switch volumeCount := len(source.volumes) * len(request.Clone.Names); {
	case source.isGroup && (request.SizeBytes != 0 || request.Group != ""):
		return createError(connect.CodeInvalidArgument,
			"the clone of group %s is a group with the same sizes, so the request can have no size and no group", name)
	case volumeCount > maxRequestNameCount:
		return createError(connect.CodeInvalidArgument,
			"the clones of %s have %d volumes, and one request can create %d", name, volumeCount, maxRequestNameCount)
	case request.SizeBytes != 0 && request.SizeBytes < sizeBytes:
		return createError(connect.CodeInvalidArgument,
			"a clone of %s needs at least its size of %s", name, config.ByteSize(sizeBytes))
	case source.group.record.ReferenceCopy != nil:
		return createError(connect.CodeFailedPrecondition, "%s cannot be cloned until its copy has matched that on node %s, "+
			"which may be the only correct one. Start that node if it is down. `epochvol node drain %[2]s --force` abandons its copy",
			name, source.group.record.ReferenceCopy.Node)
	case source.group.record.PendingClone != nil:
		return createError(connect.CodeUnavailable, "%s is a clone that is not served yet", name)
	case !c.getStatus(source.group, c.getTime()).GetIsServing():
		return createError(connect.CodeUnavailable, "%s is not served: %s", name,
			cmp.Or(source.group.blockedReason, "its owner has not reported on it"))
	}
	return nil
}

// awaitCloneSnapshot takes the snapshot of a live source unless request has one, and waits until it
// is usable.
func (c *Coordinator) awaitCloneSnapshot(
	task *eventloop.Task,
	request *epochvolv1.CreateVolumesRequest,
	deadline time.Duration,
) error {
	if err := c.applyChanges(
		task,
		func() ([]quorum.Transaction, error) { return c.planCloneSnapshot(request) },
	); err != nil {
		return err
	}
	for c.getTime() < deadline {
		task.SleepFor(eagerPollInterval)
		source, err := c.findCloneSource(request)
		if err != nil || source.snapshot == nil || c.isSnapshotUsable(source) {
			break // The caller plans again, and records a refusal.
		}
		c.setCloneSnapshotExpiry(source, c.getTime()+cloneSnapshotLifetime)
		c.refreshStatuses(task, []*node{c.nodes[source.group.record.Owner.Node]})
	}
	return nil
}

func (c *Coordinator) planCloneSnapshot(request *epochvolv1.CreateVolumesRequest) ([]quorum.Transaction, error) {
	key := getRequestKey(request)
	source, _ := c.findCloneSource(request) // planClones reports the error.
	if source == nil || source.snapshot != nil || c.requests.hasOutcome(key) {
		return nil, nil
	}
	next := proto.CloneOf(source.group.record)
	if countSnapshots(next, true) >= maxSnapshotCount {
		return nil, createError(
			connect.CodeUnavailable,
			"%d other requests are cloning %s",
			maxSnapshotCount,
			request.Clone.Source,
		)
	}
	name := fmt.Sprintf("clone.%016x", c.generateID())
	c.addSnapshot(next, name, ComputeRequestTag(request)).IsForClones = true
	guard := quorum.Transaction{Conditions: []quorum.Condition{{Key: key}}}
	return []quorum.Transaction{joinTransactions(createGroupPut(next), guard)}, nil
}

// findClone returns the group that the request with tag has created for name, or nil.
func (c *Coordinator) findClone(name string, tag uint64) *group {
	for _, table := range [...]quorum.Table{quorum.TableVolumeNames, quorum.TableGroupNames} {
		if entry := c.names[table.GetKey(name)].record; entry.GetRequestId() == tag {
			return c.groups[entry.GroupId]
		}
	}
	return nil
}

func (c *Coordinator) listClonedVolumes(request *epochvolv1.CreateVolumesRequest) (names []string) {
	tag := ComputeRequestTag(request)
	for _, name := range request.Clone.Names {
		if g := c.findClone(name, tag); g != nil {
			for _, volume := range g.record.Volumes {
				names = append(names, volume.Name)
			}
		}
	}
	return names
}
