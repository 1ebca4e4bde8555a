package polling

import (
	"github.com/epochvol/epochvol/internal/wire"
)

// getRegionsRevision returns the revision of the last change of a region's record.
func (c *Poller) getRegionsRevision() (revision int64) {
	for _, r := range c.RegionList {
		revision = max(revision, r.Revision)
	}
	return revision
}

// listInactiveRegions returns the states that the nodes store for a rebuild of the quorum.
func (c *Poller) listInactiveRegions() map[string]wire.RegionState {
	states := map[string]wire.RegionState{}
	for _, r := range c.RegionList {
		if !r.IsActive() {
			states[r.Name] = r.State
		}
	}
	return states
}
