package replication

import "slices"

// maxTombstoneCount bounds the tombstones to 16 KiB of the node's metadata.
const maxTombstoneCount = 2048

// addTombstones remembers the latest deleted groups, so that a rebuild of the quorum does not
// restore them from a node that missed their deletion. The caller saves the identity.
func (e *Engine) addTombstones(groupIDs []uint64) {
	if len(groupIDs) > 0 {
		ids := slices.Concat(e.identity.DeletedGroupIds, groupIDs)
		e.identity.DeletedGroupIds = ids[max(0, len(ids)-maxTombstoneCount):]
	}
}
