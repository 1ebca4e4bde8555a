package transfer

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// An interim standby repeats the end of the witness's log in the candidate's region. A recovery
// fetches that part first, so that only the holes below it cross a link between regions.

// findInterimSource returns the interim standby that awaits this node, or nil.
// Unpinned ranges need their own order, so it returns nil if a source has any.
func (g *Group) findInterimSource(fetch *wire.GroupFetch) (interim *wire.FetchSource) {
	for _, source := range fetch.Sources {
		if source.HasUnpinnedRanges {
			return nil
		}
		if g.getRecord().FindFollower(source.Node).GetAwaitedNode() == g.manager.options.NodeName {
			interim = source
		}
	}
	return interim
}

// selectRequiredSource is selectSource, but returns the interim standby only if no other source continues from start.
func (g *Group) selectRequiredSource(fetch *wire.GroupFetch, start store.Sequence) (*wire.FetchSource, store.Sequence, error) {
	if index := slices.Index(fetch.Sources, g.findInterimSource(fetch)); index >= 0 {
		others := &wire.GroupFetch{Fork: fetch.Fork, Sources: slices.Delete(slices.Clone(fetch.Sources), index, index+1)}
		if source, end, err := selectSource(others, start); err == nil {
			return source, end, nil
		}
	}
	return selectSource(fetch, start)
}

// fetchInterimRanges extends the replica from the start of each range of interim through the fork, last range first.
func (g *Group) fetchInterimRanges(task *eventloop.Task, fetch *wire.GroupFetch, interim *wire.FetchSource, queue *FetchQueue) error {
	fork := store.Sequence(fetch.Fork)
	for _, held := range slices.Backward(interim.Ranges) {
		heldStart, heldEnd := max(store.Sequence(held.Start), g.getCompleteEnd()), min(store.Sequence(held.End), fork)
		for heldStart < heldEnd && g.findRange(heldStart).End < fork {
			start := g.findRange(heldStart).End
			source, end, err := g.selectRequiredSource(fetch, start)
			if err != nil {
				return err
			}
			if start < heldEnd {
				if source != interim {
					g.fetch.hedge = &readHedge{group: g, optionalNode: interim.Node, fallback: source, span: store.Range{Start: start, End: end}}
				}
				source, end = interim, heldEnd
			}
			g.replica.BeginRange(start)
			err = g.fetchSpan(task, fetch, source, store.Range{Start: start, End: end}, queue)
			g.fetch.hedge = nil
			if g.replica.ReconcileHoles(); err != nil {
				return err
			}
		}
	}
	return nil
}

// findHoleBelowInterimRange returns the part of span below the range that reaches the fork. It returns nil unless
// that range has each write through source.Horizon, since those may have overwritten a version of the hole.
func (g *Group) findHoleBelowInterimRange(fetch *wire.GroupFetch, source *wire.FetchSource, span store.Range) *wire.Hole {
	last := g.findRange(store.Sequence(fetch.Fork))
	isOverlapping := span.Start < last.Start && last.Start < min(span.End, last.End)
	if !isOverlapping || source.Horizon > fetch.Fork || g.findInterimSource(fetch) == nil {
		return nil
	}
	hole := &wire.Hole{Start: uint64(span.Start), End: uint64(last.Start)}
	for _, saved := range g.getHoles() {
		if saved.Start == hole.Start && saved.End == hole.End && g.canCloseHole(saved, saved.RequiredEnd) {
			return proto.CloneOf(saved) // It has the cursor of an interrupted scan.
		}
	}
	return hole
}
