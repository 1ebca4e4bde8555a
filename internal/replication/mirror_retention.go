package replication

import (
	"slices"

	"github.com/epochvol/epochvol/internal/wire"
)

// holdsMirrorArchive reports whether this node is to keep the lost writes of report as an old mirror.
func (e *Engine) holdsMirrorArchive(report *wire.FailoverReport) bool {
	name := e.options.NodeName
	mirrors := slices.Concat(report.ListRetainingMirrors(), report.ListAbsentMirrors())
	if slices.ContainsFunc(mirrors, func(mirror *wire.Member) bool { return mirror.Node == name }) {
		return true
	}
	return report.GetOldMirror().GetNode() == name && report.FindArchiveHolder().Node == name
}

// retainMirrorTail precedes the adoption of record's epoch. It moves the tail from memory to the store
// if record needs it: as a source for a recovery, or for the lost writes of a report.
func (g *group) retainMirrorTail(record *wire.GroupRecord) {
	if g.mirror == nil || g.mirror.records.count == 0 {
		return
	}
	isSource := record.FindFollower(g.engine.options.NodeName).GetState() == wire.FollowerState_FOLLOWER_STATE_RETIRED
	hasLostWrites := slices.ContainsFunc(record.Reports, func(report *wire.FailoverReport) bool {
		epoch := uint64(g.getEpoch()) // It exceeds report.OldEpoch if a forced rebuild has forgotten it.
		return report.OldEpoch <= epoch && epoch < report.NewEpoch && g.engine.holdsMirrorArchive(report)
	})
	if isSource || hasLostWrites {
		g.storeMirrorTail()
	}
}
