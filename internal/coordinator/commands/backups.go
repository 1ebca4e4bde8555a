package commands

import (
	"cmp"
	"fmt"
	"regexp"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator/clusterstate"
	"github.com/epochvol/epochvol/internal/coordinator/planner"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	// maxDestinationSnapshotCount covers the base and the snapshot of a running backup.
	maxDestinationSnapshotCount = 2
	// maxBackupDestinationCount bounds the destinations for which one group has snapshots.
	maxBackupDestinationCount = 8
)

var destinationPattern = regexp.MustCompile(`^[0-9a-f]{1,16}$`)

// findBackupGroup returns the group with groupID, or that of target if groupID is 0.
func (c *Service) findBackupGroup(target string, groupID uint64, destination string) (*clusterstate.Group, error) {
	if !destinationPattern.MatchString(destination) {
		return nil, clusterstate.CreateError(connect.CodeInvalidArgument,
			"invalid destination %.40q: it must be 1 to 16 lowercase hexadecimal digits", destination)
	}
	if err := cmp.Or(c.CheckReady(), c.CheckVolumesKnown()); err != nil {
		return nil, err
	}
	if !c.HasFormatVersion(5) {
		return nil, clusterstate.CreateError(connect.CodeFailedPrecondition,
			"a backup needs format version 5: finish the upgrade that `epochvol status` describes")
	}
	if groupID == 0 {
		return c.FindTarget(target)
	}
	if g := c.Groups[groupID]; g != nil {
		return g, nil
	}
	return nil, clusterstate.CreateError(connect.CodeNotFound, "the volumes of group ID %016x were deleted", groupID)
}

// ClaimBackup implements AdminService.
func (c *Service) ClaimBackup(
	_ *eventloop.Task, request *epochvolv1.ClaimBackupRequest,
) (*epochvolv1.ClaimBackupResponse, error) {
	g, err := c.findBackupGroup(request.Target, request.GroupId, request.Destination)
	if err != nil {
		return nil, err
	}
	record, now := g.Record, c.GetTime()
	key := planner.BackupKey{GroupID: record.Id, Destination: request.Destination}
	if request.IsRelease {
		c.planner.BackupClaims.ReleaseClaim(key, request.ClaimId)
		return &epochvolv1.ClaimBackupResponse{}, nil
	}
	response := &epochvolv1.ClaimBackupResponse{
		IsGranted: c.planner.BackupClaims.AcquireClaim(key, request.ClaimId, now),
		ClusterId: c.ClusterRecord.ClusterId, GroupId: record.Id,
	}
	volumes := record.CreateCatalog().Volumes
	for _, volume := range volumes {
		response.Volumes = append(response.Volumes, c.describeVolume(g, volume, now))
	}
	for _, snapshot := range record.Snapshots {
		for _, volume := range volumes {
			if snapshot.SizeBytesByVolume[volume.Id] != 0 && snapshot.BackupDestination != "" && !snapshot.IsDeleting {
				response.Snapshots = append(response.Snapshots, c.describeSnapshot(record, volume, snapshot))
			}
		}
	}
	if tenant := c.Tenants[record.Tenant].Record; tenant != nil {
		response.Tenant = &epochvolv1.Tenant{
			Name: record.Tenant, QuotaBytes: tenant.QuotaBytes,
			MaxIops: tenant.MaxIops, MaxBandwidthBytes: tenant.MaxBandwidthBytes,
		}
	}
	return response, nil
}

// CreateBackupSnapshot implements AdminService.
func (c *Service) CreateBackupSnapshot(
	task *eventloop.Task, request *epochvolv1.CreateBackupSnapshotRequest,
) (*epochvolv1.CreateBackupSnapshotResponse, error) {
	if request.RequestId == 0 {
		request.RequestId = c.GenerateID()
	}
	tag := ComputeRequestTag(request)
	name := fmt.Sprintf("backup-%016x", tag)
	err := c.applyRequest(task, request, func() ([]quorum.Transaction, error) {
		g, err := c.findBackupGroup("", request.GroupId, request.Destination)
		if err != nil || g.Record.FindSnapshot(name) != nil {
			return nil, err
		}
		if err := checkBackupSnapshotAllowed(g.Record, request.Destination); err != nil {
			return nil, err
		}
		next := proto.CloneOf(g.Record)
		c.addSnapshot(next, name, tag).BackupDestination = request.Destination
		return []quorum.Transaction{clusterstate.CreateGroupPut(next)}, nil
	})
	return &epochvolv1.CreateBackupSnapshotResponse{Id: tag}, err
}

func checkBackupSnapshotAllowed(record *wire.GroupRecord, destination string) error {
	name := cmp.Or(record.Name, record.Volumes[0].Name)
	snapshotCounts := map[string]int{destination: 0}
	for _, snapshot := range record.Snapshots {
		if snapshot.BackupDestination != "" && !snapshot.IsDeleting {
			snapshotCounts[snapshot.BackupDestination]++
		}
	}
	switch {
	case record.PendingClone != nil:
		return clusterstate.CreateError(connect.CodeFailedPrecondition, "%s is a clone that is not served yet", name)
	case snapshotCounts[destination] >= maxDestinationSnapshotCount:
		return clusterstate.CreateError(connect.CodeResourceExhausted,
			"%s already has %d backup snapshots for this destination", name, maxDestinationSnapshotCount)
	case len(snapshotCounts) > maxBackupDestinationCount:
		return clusterstate.CreateError(connect.CodeResourceExhausted,
			"%s keeps base snapshots for %d other destinations, which is the limit: "+
				"delete one of the snapshots backup-* in `epochvol snapshot list %s`",
			name, maxBackupDestinationCount, name)
	}
	for _, volume := range record.Volumes {
		if !volume.IsRestoring() && !volume.IsDeleting() {
			return nil
		}
	}
	return clusterstate.CreateError(connect.CodeFailedPrecondition,
		"%s has no content to back up: its restore is incomplete, or it is being deleted", name)
}
