package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/config"
)

const (
	restoreHostName = "epochvol-backup-restore"
	// maxFillCount bounds the attempts to fill one volume, each of which a failover has interrupted.
	maxFillCount = 5
	// finalListingTimeout bounds the listing of the volumes after a failure or an interrupt.
	finalListingTimeout = 2 * time.Second
)

// RestoreOptions configures RestoreBackup.
type RestoreOptions struct {
	// ClusterID is that of the cluster's configuration.
	ClusterID string
	// StandbyRegion may be empty.
	Region, StandbyRegion string
	// Name, unless it is empty, is that of the volume. For a group it is the group's, and each volume
	// is called NAME-VOLUME, as in a clone.
	Name string
	// Tenant, unless it is nil, replaces the backup's tenant. An empty one means none.
	Tenant *string
}

// restore is one call of RestoreBackup.
type restore struct {
	*openedBackup
	cluster       *client.Client
	options       RestoreOptions
	group, tenant string
	// names and volumes have the order of Summary.Volumes. A volume is nil until it exists.
	names   []string
	volumes []*epochvolv1.Volume
}

// RestoreBackup creates the volumes of the backup id, and returns them once they are served. It never
// writes to a volume that it has not created. After an interruption, another call continues.
func (t *Target) RestoreBackup(
	ctx context.Context, cluster *client.Client, id string, options RestoreOptions,
) ([]*epochvolv1.Volume, error) {
	b, err := t.openBackup(ctx, id)
	if err != nil {
		return nil, err
	}
	r := &restore{openedBackup: b, cluster: cluster, options: options, tenant: *cmp.Or(options.Tenant, &b.Tenant)}
	if err := r.chooseNames(); err != nil {
		return nil, err
	}
	isResumed, err := r.findPartialVolumes(ctx)
	if err != nil {
		return nil, err
	}
	mustCreateTenant, err := r.checkTenant(ctx, isResumed)
	if err != nil {
		return nil, err
	}
	if isResumed {
		t.ReportNotice("Continuing the interrupted restore.")
	}
	err = r.createVolumes(ctx)
	if err == nil && mustCreateTenant {
		err = r.createTenant(ctx)
	}
	if err == nil {
		err = r.fillVolumes(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("%w%s", cmp.Or(context.Cause(ctx), err), r.describeIncompleteVolumes(ctx))
	}
	return cluster.WaitUntilServing(ctx, r.names, nil)
}

// describeIncompleteVolumes returns the advice for a failed restore, or "" if it has left no incomplete
// volume. It asks the cluster, since another restore may have completed a volume that is now in use.
func (r *restore) describeIncompleteVolumes(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finalListingTimeout)
	defer cancel()
	const advice = "\nAn incomplete volume is not served. Repeat the command to continue"
	existing, err := r.cluster.ListExistingVolumes(ctx, r.names)
	if err != nil {
		return advice
	}
	var names []string
	for _, volume := range existing {
		if volume.RestoreSource == r.formatSource(slices.Index(r.names, volume.Name)) {
			names = append(names, volume.Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("%s, or run `epochvol volume delete %s`", advice, strings.Join(names, " "))
}

func (r *restore) chooseNames() error {
	r.names, r.group = r.ListVolumeNames(), r.Group
	if r.options.Name != "" && r.group == "" {
		r.names[0] = r.options.Name
	} else if r.options.Name != "" {
		r.group = r.options.Name
		for index, name := range r.names {
			r.names[index] = r.group + "-" + name
		}
	}
	for _, name := range r.names {
		if err := config.ValidateName("volume", name); err != nil {
			return err
		}
	}
	r.volumes = make([]*epochvolv1.Volume, len(r.names))
	return nil
}

// formatSource has no "+", by which the CSI driver recognizes the restores that it may delete.
func (r *restore) formatSource(index int) string { return fmt.Sprintf("backup:%s:%d", r.ID, index) }

// findPartialVolumes finds the volumes of an interrupted restore, and refuses any other use of the names.
func (r *restore) findPartialVolumes(ctx context.Context) (isResumed bool, _ error) {
	existing, err := r.cluster.ListExistingVolumes(ctx, r.names)
	if err != nil {
		return false, err
	}
	isResumed = slices.ContainsFunc(existing, func(volume *epochvolv1.Volume) bool {
		return volume.RestoreSource != ""
	})
	for _, volume := range existing {
		index := slices.Index(r.names, volume.Name)
		if !isResumed || volume.Origin != r.formatSource(index) || volume.Group != r.group {
			return false, fmt.Errorf("volume %s already exists, and a restore overwrites nothing: pass --as NAME",
				volume.Name)
		}
		if volume.HomeRegion != r.options.Region || r.options.Tenant != nil && volume.Tenant != r.tenant {
			return false, fmt.Errorf("the interrupted restore of %s has the region %s and the tenant %q: "+
				"use the same, or delete the volume",
				volume.Name, volume.HomeRegion, volume.Tenant)
		}
		r.volumes[index], r.tenant = volume, volume.Tenant
	}
	if isResumed || r.group == "" {
		return isResumed, nil
	}
	_, err = r.cluster.ListSnapshots(ctx,
		&epochvolv1.ListSnapshotsRequest{Target: epochvolv1.GroupTargetPrefix + r.group})
	if err == nil {
		return false, fmt.Errorf("group %s already exists, and a restore creates a new one: pass --as NAME", r.group)
	} else if connect.CodeOf(err) != connect.CodeNotFound {
		return false, err
	}
	return false, nil
}

// checkTenant refuses a tenant of another cluster that only has the same name, since it would get the data.
func (r *restore) checkTenant(ctx context.Context, isResumed bool) (mustCreate bool, _ error) {
	if r.tenant == "" || r.tenant != r.Tenant {
		return false, nil
	}
	tenant, err := r.cluster.GetTenant(ctx, r.tenant)
	switch {
	case connect.CodeOf(err) == connect.CodeNotFound:
		return r.TenantSettings != nil, nil
	case err != nil:
		return false, err
	case isResumed:
		// The interrupted restore may have introduced the tenant.
		return r.TenantSettings != nil && tenant.IsImplicit && int(tenant.VolumeCount) <= len(r.names), nil
	case r.options.Tenant == nil && r.options.ClusterID != r.ClusterID:
		return false, fmt.Errorf("the backup belongs to tenant %s of cluster %s, "+
			"and this cluster has its own tenant %s: "+
			"pass --tenant %s if they are the same, or else another name", r.tenant, r.ClusterID, r.tenant, r.tenant)
	}
	return false, nil
}

func (r *restore) createTenant(ctx context.Context) error {
	settings := r.TenantSettings
	_, err := r.cluster.CreateTenant(ctx, &epochvolv1.CreateTenantRequest{
		Name: r.tenant, QuotaBytes: settings.QuotaBytes, MaxIops: settings.MaxIOPS,
		MaxBandwidthBytes: settings.MaxBandwidthBytes,
	})
	if err != nil && connect.CodeOf(err) != connect.CodeAlreadyExists {
		return fmt.Errorf("create tenant %s: %w", r.tenant, err)
	}
	return nil
}

// getRemoteCopies returns 0 for the default, which then keeps following the mode.
func (r *restore) getRemoteCopies() uint32 {
	defaultCopies := uint32(1)
	if slices.ContainsFunc(r.Volumes, func(volume Volume) bool { return volume.Mode == "sync" }) {
		defaultCopies = 2
	}
	if r.RemoteCopies == defaultCopies {
		return 0
	}
	return r.RemoteCopies
}

// createVolumes creates them without limits, which would slow the copy.
func (r *restore) createVolumes(ctx context.Context) error {
	for index, volume := range r.Volumes {
		if r.volumes[index] != nil {
			continue
		}
		name, source := r.names[index], r.formatSource(index)
		_, err := r.cluster.CreateVolumes(ctx, &epochvolv1.CreateVolumesRequest{
			Restore: &epochvolv1.Restore{Name: name, Source: source}, SizeBytes: uint64(volume.SizeBytes),
			Mode:   volume.Mode,
			Region: r.options.Region, StandbyRegion: r.options.StandbyRegion, Group: r.group, Tenant: r.tenant,
			LocalCopies: r.LocalCopies, RemoteCopies: r.getRemoteCopies(), MaxIops: new(uint64),
			MaxBandwidthBytes: new(uint64),
		})
		if err != nil {
			return fmt.Errorf("create volume %s: %w", name, err)
		}
		created, err := r.cluster.GetVolume(ctx, name)
		if err != nil {
			return err
		} else if created.Origin != source {
			return fmt.Errorf("volume %s was deleted, and another has its name", name)
		}
		r.volumes[index] = created
	}
	return nil
}

// fillVolumes completes no volume before all are copied.
func (r *restore) fillVolumes(ctx context.Context) (err error) {
	r.progress.startPhase(sumLayerBytes(r.segments...))
	completions := make([]*epochvolv1.UpdateVolumeRequest, len(r.volumes))
	for index, volume := range r.volumes {
		if volume.RestoreSource == "" {
			continue
		}
		if completions[index], err = r.fillVolume(ctx, index); err != nil {
			return fmt.Errorf("volume %s: %w", volume.Name, err)
		}
	}
	for index, completion := range completions {
		if completion == nil {
			continue
		}
		if err := r.completeVolume(ctx, index, completion); err != nil {
			return fmt.Errorf("complete volume %s: %w", r.names[index], err)
		}
	}
	return nil
}

// deviceImage needs no flush, since a volume's writes survive in the order of their acknowledgement.
type deviceImage struct{ *client.Device }

func (deviceImage) orderWrites() error { return nil }

// fillVolume continues in the new generation after a failover.
func (r *restore) fillVolume(ctx context.Context, index int) (*epochvolv1.UpdateVolumeRequest, error) {
	volume, earlierBytes := &r.Volumes[index], r.progress.CompletedBytes.Load()
	for fillCount := 1; ; fillCount++ {
		r.progress.CompletedBytes.Store(earlierBytes)
		request, err := r.cluster.FillRestoringVolume(ctx, r.volumes[index], restoreHostName,
			func(device *client.Device) error {
				defer context.AfterFunc(ctx, func() { _ = device.Close() })()
				return r.extractVolume(ctx, volume, deviceImage{device})
			})
		if err == nil {
			request.MaxIops, request.ResetMaxIops = volume.MaxIOPS, volume.MaxIOPS == nil
			request.MaxBandwidthBytes = volume.MaxBandwidthBytes
			request.ResetMaxBandwidth = volume.MaxBandwidthBytes == nil
		}
		if !errors.Is(err, client.ErrGenerationChanged) || fillCount == maxFillCount {
			return request, err
		}
	}
}

// completeVolume fills the volume again if a failover may have lost a part of it.
func (r *restore) completeVolume(ctx context.Context, index int, request *epochvolv1.UpdateVolumeRequest) error {
	for fillCount := 1; ; fillCount++ {
		err := r.cluster.CompleteRestore(ctx, request)
		if connect.CodeOf(err) != connect.CodeFailedPrecondition || fillCount == maxFillCount {
			return err
		}
		if request, err = r.fillVolume(ctx, index); err != nil {
			return err
		}
	}
}
