package replication

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// describeCopies lists the complete ones of replicas, which are sorted by ID. The controller thereby
// counts a group's copies without its owner.
func (e *Engine) describeCopies(replicas []*group, now time.Duration) *wire.CopyReport {
	report := &wire.CopyReport{CurrentGroupIds: make([]uint64, 0, len(e.report.copies.GetCurrentGroupIds()))}
	for _, g := range replicas {
		end, isComplete := g.end, e.store.HasSingleRange(g.id)
		if g.mirror != nil {
			end, isComplete = max(end, g.mirror.getEnd()), isComplete && g.isMirrorComplete()
		}
		isCopyExpected := g.isNamedOwner() || g.holdsRemoteCopy() || g.mirror != nil
		switch {
		case !isComplete || end == 0 && !isCopyExpected:
		case g.owner != nil || g.isReceivingLiveLog(now):
			report.CurrentGroupIds = append(report.CurrentGroupIds, uint64(g.id))
		default:
			report.DetachedGroupIds = append(report.DetachedGroupIds, uint64(g.id))
			report.DetachedEnds = append(report.DetachedEnds, uint64(end))
		}
	}
	return report
}

func (g *group) isReceivingLiveLog(now time.Duration) bool {
	r := g.inbound.receiver
	return r != nil && !r.link.isClosed && g.inbound.isFlowing && !g.isSealed() && r.link.peer.isReachable(now)
}

func areCopyReportsEqual(a, b *wire.CopyReport) bool {
	return slices.Equal(a.CurrentGroupIds, b.CurrentGroupIds) &&
		slices.Equal(a.DetachedGroupIds, b.DetachedGroupIds) && slices.Equal(a.DetachedEnds, b.DetachedEnds)
}
