package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/wire"
)

type selectedVolume struct {
	group  *group
	volume *wire.VolumeRecord
}

// selectVolumes returns the volumes called names, or every volume if there are no names.
// tenant is that of findVolumeUnchecked.
func (c *Coordinator) selectVolumes(names []string, tenant string) ([]selectedVolume, error) {
	if err := cmp.Or(c.checkReady(), c.checkVolumesKnown()); err != nil {
		return nil, err
	}
	var volumes []selectedVolume
	for _, name := range names {
		g, volume, err := c.findVolumeUnchecked(name, tenant)
		if err != nil {
			return nil, err
		}
		volumes = append(volumes, selectedVolume{g, volume})
	}
	if len(names) == 0 {
		for _, g := range c.listGroups() {
			for _, volume := range g.record.Volumes {
				volumes = append(volumes, selectedVolume{g, volume})
			}
		}
	}
	return volumes, nil
}

// selectListedVolumes is selectVolumes with the option request.OmitsUnknownNames.
func (c *Coordinator) selectListedVolumes(request *epochvolv1.ListVolumesRequest) (volumes []selectedVolume, unavailableNames []string, err error) {
	tenant := c.getCallerTenant(request)
	if !request.OmitsUnknownNames || len(request.Names) == 0 {
		volumes, err = c.selectVolumes(request.Names, tenant)
		return volumes, nil, err
	}
	if err := cmp.Or(c.checkReady(), c.checkVolumesKnown()); err != nil {
		return nil, nil, err
	}
	for _, name := range request.Names {
		if g, volume, err := c.findVolumeUnchecked(name, tenant); err == nil {
			volumes = append(volumes, selectedVolume{g, volume})
		} else if connect.CodeOf(err) != connect.CodeNotFound {
			unavailableNames = append(unavailableNames, name)
		}
	}
	return volumes, unavailableNames, nil
}

// ListVolumes implements AdminService.
func (c *Coordinator) ListVolumes(task *eventloop.Task, request *epochvolv1.ListVolumesRequest) (*epochvolv1.ListVolumesResponse, error) {
	volumes, _, err := c.selectListedVolumes(request)
	if err != nil {
		return nil, err
	}
	owners := make([]*node, len(volumes))
	for index, selected := range volumes {
		owners[index] = c.nodes[selected.group.record.Owner.Node]
	}
	c.refreshStatuses(task, owners)
	volumes, unavailableNames, err := c.selectListedVolumes(request)
	if err != nil {
		return nil, err
	}
	response, now := &epochvolv1.ListVolumesResponse{UnavailableNames: unavailableNames}, c.getTime()
	for _, selected := range volumes {
		response.Volumes = append(response.Volumes, c.describeVolume(selected.group, selected.volume, now))
	}
	if len(request.Names) == 0 {
		slices.SortFunc(response.Volumes, func(a, b *epochvolv1.Volume) int { return strings.Compare(a.Name, b.Name) })
	}
	return response, nil
}

func (c *Coordinator) describeVolume(g *group, volume *wire.VolumeRecord, now time.Duration) *epochvolv1.Volume {
	record, status := g.record, c.getStatus(g, now)
	standby := c.findListedStandby(record)
	described := &epochvolv1.Volume{
		Id: formatVolumeID(record, volume), Name: volume.Name, Uri: c.formatURI(record.Owner.Node, volume.GetExportName()),
		Region: record.Owner.Region, Node: record.Owner.Node, HomeRegion: record.HomeRegion, Group: record.Name, Tenant: record.Tenant,
		Epoch: record.Epoch, Generation: volume.Generation, Mode: modeAsync, SizeBytes: volume.SizeBytes,
		StandbyRegion: standby.GetRegion(), StandbyNode: standby.GetNode(),
		WitnessNode:  record.FindCountedFollower(wire.Role_ROLE_WITNESS).GetMember().GetNode(),
		MirrorNode:   record.FindCountedFollower(wire.Role_ROLE_MIRROR).GetMember().GetNode(),
		TargetRegion: record.TargetRegion, BlockedReason: g.blockedReason, Protection: protectionNames[c.getProtection(g, status)],
		IsServing: g.isServing(status), IsThrottled: status.GetIsThrottled(),
		LastSequence: max(status.GetAcknowledged(), g.floor), ConfirmedSequence: g.floor,
		BackfilledBytes: status.GetBackfill().GetTotalTransferredBytes(),
	}
	described.Backfill = c.describeBackfill(record, status, wire.Role_ROLE_STANDBY)
	described.ChosenStandbyRegion = record.ChosenStandbyRegion
	described.IsStandbyComplete = status.GetIsStandbyComplete() &&
		status.StandbyNumber == record.FindCountedFollower(wire.Role_ROLE_STANDBY).GetNumber()
	described.IsMirrorSynchronized = described.MirrorNode != "" && status.GetIsMirrorSynchronized()
	described.LocalCopies, described.IsMirrorComplete = record.CountLocalCopies(), c.isMirrorComplete(g, status, now)
	described.RemoteCopies, described.IsWitnessComplete = record.CountRemoteCopies(), c.hasCompleteWitness(record, status)
	copyCount, isCopyCountKnown := c.countFullCopies(g, now)
	described.MinFullCopyCount = copyCount
	if isCopyCountKnown {
		described.FullCopyCount = &copyCount
	}
	described.WitnessBackfill = c.describeBackfill(record, status, wire.Role_ROLE_WITNESS)
	described.MaxIops, described.HasOwnMaxIops = volume.MaxIops, volume.HasOwnMaxIops
	described.MaxBandwidthBytes, described.HasOwnMaxBandwidth = volume.MaxBandwidthBytes, volume.HasOwnMaxBandwidth
	described.SnapshotAndResizeCount = record.LastSnapshotId + volume.ResizeCount
	described.IsUpdatePending = record.PendingUpdateVersion != 0
	described.MirrorBackfill = c.describeBackfill(record, status, wire.Role_ROLE_MIRROR)
	described.UsedBytes = g.getUsedBytes(volume)
	described.Attachments = convertAttachments(volume.Attachments)
	described.AttachmentVersion, described.RestoreSource = new(volume.AttachmentVersion), volume.RestoreSource
	described.Origin, described.RecoveryState = volume.Origin, c.getRecoveryState(g, now)
	described.CreationParameters = volume.CreationParameters
	described.IsCloning = record.PendingClone != nil
	if volume.IsDeleting() {
		described.IsServing, described.BlockedReason = false, describeFence(g, "deletion")
	}
	if estimate, isKnown := c.estimateRecoveryTime(g, status); isKnown {
		described.EstimatedRecoverySeconds = new(estimate.Seconds())
	}
	if volume.IsSynchronous {
		described.Mode = modeSync
	}
	if status != nil && !status.IsSealed {
		described.LagSeconds = new(time.Duration(status.LagNanoseconds).Seconds())
		described.CorruptBlockCount = new(status.Damage.GetBlockCount())
	}
	for _, report := range record.Reports {
		if report.IsLossPossible {
			described.Forks = append(described.Forks, &epochvolv1.Fork{Epoch: report.NewEpoch, Sequence: report.Fork})
		}
	}
	// A client may know of a lost write that the cluster does not, if the owner's disk was restored.
	if record.Epoch > 1 && !record.FindReport(record.Epoch).GetIsLossPossible() {
		present := &epochvolv1.Fork{Epoch: record.Epoch, Sequence: record.GetFork(), IsLossless: true}
		described.Forks = append(described.Forks, present)
	}
	return described
}

// isServing reports whether status, which may be nil, shows that clients can use g's present volumes.
func (g *group) isServing(status *wire.GroupStatus) bool {
	return status.GetIsServing() && status.Version >= g.volumesVersion && g.record.PendingClone == nil
}

func formatVolumeID(record *wire.GroupRecord, volume *wire.VolumeRecord) string {
	return fmt.Sprintf("%016x-%d", record.Id, volume.Id)
}
