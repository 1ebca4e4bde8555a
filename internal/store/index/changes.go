package index

import (
	"cmp"
	"slices"

	"github.com/epochvol/epochvol/internal/store/log"
)

// HashVersion is HashBlock for data. For a zeroed run it is the difference of the hashes of its two
// bounds, so the sum does not depend on how the run is split. It is part of the wire format.
func (v *Version) HashVersion(volume log.VolumeID) uint64 {
	if v.HasData() {
		return HashBlock(volume, v.Block, v.Sequence, v.checksum)
	}
	return mixBits(HashBlock(volume, v.GetEnd(), v.Sequence, 0)) - mixBits(HashBlock(volume, v.Block, v.Sequence, 0))
}

// OverlayVersions returns the newest version of each block in bounds. It takes over the array of
// versions, which is sorted and within bounds. added can have any order, and can exceed bounds.
func OverlayVersions(versions, added []Version, bounds Range) []Version {
	var e editor
	var changes buffer
	for _, version := range added {
		if version.HasData() {
			changes.updates = append(changes.updates, makeWrite(&version))
		} else {
			changes.zeroRuns = e.insertZeroRun(changes.zeroRuns, version)
		}
	}
	slices.SortFunc(changes.updates, func(a, b update) int { return cmp.Compare(a.getBlock(), b.getBlock()) })
	return e.applyBuffer(versions, &changes, bounds)
}
