package coordinator

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/capacity"
	"github.com/epochvol/epochvol/internal/coordinator/reconciler"
)

// describeMirrorCopies counts the incomplete mirrors, and warns of each region that is too small for
// three copies. Regions that cannot have mirrors have another warning.
func (c *Coordinator) describeMirrorCopies(response *epochvolv1.GetStatusResponse, now time.Duration) {
	if !c.options.Cluster.Replication.Mirror {
		return
	}
	response.Warnings = append(response.Warnings, c.listFailureDomainWarnings()...)
	mirrorBytes := map[*region]int64{}
	for _, g := range c.groups {
		home := c.regions[g.record.Owner.Region]
		if !g.record.NeedsMirrorCopy() || len(home.nodes) < 2 {
			continue
		}
		mirrorBytes[home] += c.getGroupLoad(g).DataBytes
		if !c.isMirrorComplete(g, c.getStatus(g, now), now) {
			response.IncompleteMirrorCount += uint32(len(g.record.Volumes))
		}
	}
	for _, r := range c.regionList {
		requiredBytes := uint64(mirrorBytes[r])
		var capacityBytes uint64
		for _, n := range r.nodes {
			requiredBytes += uint64(c.fleet.GetAssignedBytes(n.record.Name))
			if !n.record.IsDraining {
				capacityBytes += n.getCapacityBytes()
			}
		}
		if mirrorBytes[r] > 0 && requiredBytes > capacity.FurtherCopyLimit.GetBytes(capacityBytes) {
			response.Warnings = append(response.Warnings, fmt.Sprintf(
				"region %s is too small for two local copies: its owners, standbys and mirrors need %s, "+
					"and a mirror gets its copy only within %d%% of the region's %s. %s",
				r.name, humanize.IBytes(requiredBytes), capacity.FurtherCopyLimit,
				humanize.IBytes(capacityBytes), reconciler.SpaceAdvice))
		}
	}
}
