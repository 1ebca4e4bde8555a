package loadgen

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/history"
)

const deletionTimeout = 30 * time.Second

// provisionVolumes creates the missing volumes, waits until all are served, and declares them in the history.
func (r *Run) provisionVolumes(ctx context.Context) error {
	var names []string
	for _, set := range r.options.Sets {
		for index := range set.Count {
			names = append(names, set.getVolumeName(index))
		}
	}
	listings, err := r.client.ListExistingVolumes(ctx, names)
	if err != nil {
		return err
	}
	existing := map[string]*epochvolv1.Volume{}
	for _, listing := range listings {
		existing[listing.GetName()] = listing
	}
	for index := range r.options.Sets {
		if err := r.addVolumes(&r.options.Sets[index], existing); err != nil {
			return err
		}
	}
	for index := range r.options.Sets {
		if err := r.createVolumes(ctx, &r.options.Sets[index]); err != nil {
			return err
		}
	}
	r.printProgress("created %d volumes, reusing %d", len(r.createdIDs), len(r.names)-len(r.createdIDs))
	waitContext, cancel := context.WithTimeout(ctx, r.options.StopTimeout)
	defer cancel()
	requestTime := r.getTime()
	listings, err = r.client.WaitUntilServing(waitContext, r.names, nil)
	if err != nil {
		return err
	}
	for index, listing := range listings {
		v := r.volumes[index]
		declaration := &history.Volume{
			Name: v.name, ID: listing.GetId(), Group: listing.GetGroup(), IsSynchronous: isSynchronous(listing),
			IsReused: v.isReused, Epoch: listing.GetEpoch(), Generation: listing.GetGeneration(),
		}
		v.listing = listing
		v.payloads = history.NewPayloads(r.runID, declaration).WithIncompressibleSectors(r.options.IsIncompressible)
		v.isInitiallySynchronous = declaration.IsSynchronous
		r.recordEvent(history.Event{Volume: declaration})
		r.recordOwnership(listing, requestTime, r.getTime())
	}
	return r.claimVolumes(waitContext)
}

func (s *VolumeSet) getVolumeName(index int) string {
	return fmt.Sprintf("%s-%d", s.Prefix, s.FirstIndex+index)
}

// addVolumes gives each volume of set one extent, and its share of the rate and of the remaining working set.
func (r *Run) addVolumes(set *VolumeSet, existing map[string]*epochvolv1.Volume) error {
	actionRate := set.Rate / computeBlocksPerAction(set)
	sharedExtentCount := float64(set.WorkingSetBytes/extentBytes - uint64(set.Count))
	var cumulativeShare float64
	var assignedExtentCount uint64
	for index, share := range set.computeShares() {
		name := set.getVolumeName(index)
		listing := existing[name]
		if listing != nil && set.LocalCopies != 0 && listing.GetLocalCopies() != set.LocalCopies {
			return fmt.Errorf("volume %s exists with local_copies=%d, expected %d; choose another prefix",
				name, listing.GetLocalCopies(), set.LocalCopies)
		}
		if listing != nil && set.RemoteCopies != 0 && listing.GetRemoteCopies() != set.RemoteCopies {
			return fmt.Errorf("volume %s exists with remote_copies=%d, expected %d; choose another prefix",
				name, listing.GetRemoteCopies(), set.RemoteCopies)
		}
		if listing != nil && (listing.GetSizeBytes() < set.SizeBytes || listing.GetMode() != set.Mode) {
			return fmt.Errorf("volume %s exists with size=%d mode=%s, expected size=%d mode=%s; choose another prefix",
				name, listing.GetSizeBytes(), listing.GetMode(), set.SizeBytes, set.Mode)
		}
		cumulativeShare += share
		extentCount := uint64(cumulativeShare*sharedExtentCount+0.5) - assignedExtentCount
		assignedExtentCount += extentCount
		v := &volume{
			run: r, set: set, name: name, isReused: listing != nil, workingSet: newWorkingSet(1+extentCount, set.SizeBytes),
			meter: r.meters[len(r.volumes)%meterCount], actionRate: actionRate * share, listingSignal: make(chan struct{}, 1),
		}
		v.generator = newGenerator(set, v.workingSet.sizeBytes, r.options.Seed, uint64(len(r.volumes)))
		v.model = make(volumeModel, v.workingSet.sizeBytes/history.SectorBytes)
		v.setLimits(r.options.BurstFactor)
		r.volumes, r.names, r.volumesByName[name] = append(r.volumes, v), append(r.names, name), v
	}
	return nil
}

func (r *Run) createVolumes(ctx context.Context, set *VolumeSet) error {
	regions := r.options.Cluster.Regions
	if set.Region != "" {
		regions = []string{set.Region}
	} else if regions = slices.DeleteFunc(slices.Clone(regions), func(region string) bool { return region == set.StandbyRegion }); set.Group != "" {
		regions = regions[:1]
	}
	namesByRegion := make([][]string, len(regions))
	for index := range set.Count {
		if name := set.getVolumeName(index); !r.volumesByName[name].isReused {
			regionIndex := (set.FirstIndex - 1 + index) % len(regions)
			namesByRegion[regionIndex] = append(namesByRegion[regionIndex], name)
		}
	}
	for regionIndex, regionNames := range namesByRegion {
		for names := range slices.Chunk(regionNames, client.MaxNamesPerRequest) {
			// An interrupted call would leave it unknown whether the volumes exist, so only the client's timeout ends it.
			if _, err := r.client.CreateVolumes(context.WithoutCancel(ctx), &epochvolv1.CreateVolumesRequest{
				Names: names, SizeBytes: set.SizeBytes, Region: regions[regionIndex], StandbyRegion: set.StandbyRegion, Mode: set.Mode, Group: set.Group,
				LocalCopies: set.LocalCopies, RemoteCopies: set.RemoteCopies,
			}); err != nil {
				return err
			}
			listings, err := r.client.ListExistingVolumes(context.WithoutCancel(ctx), names)
			if err != nil {
				return err
			}
			for _, listing := range listings {
				r.createdIDs[listing.GetName()] = listing.GetId()
			}
			if err := context.Cause(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Run) deleteCreatedVolumes() error {
	for names := range slices.Chunk(slices.Sorted(maps.Keys(r.createdIDs)), client.MaxNamesPerRequest) {
		if err := r.deleteCreatedBatch(names); err != nil {
			return fmt.Errorf("delete the volumes from %s on: %w", names[0], err)
		}
	}
	return nil
}

// deleteCreatedBatch omits a volume that is already deleted. The IDs protect a later volume of its name.
func (r *Run) deleteCreatedBatch(names []string) error {
	ctx, cancel := context.WithTimeout(context.Background(), deletionTimeout)
	defer cancel()
	listings, err := r.client.ListExistingVolumes(ctx, names)
	if err != nil || len(listings) == 0 {
		return err
	}
	request := &epochvolv1.DeleteVolumesRequest{Ids: map[string]string{}}
	for _, listing := range listings {
		name := listing.GetName()
		request.Names, request.Ids[name] = append(request.Names, name), r.createdIDs[name]
	}
	_, err = r.client.DeleteVolumes(ctx, request)
	return err
}
