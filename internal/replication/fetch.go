package replication

import (
	"fmt"
	"math"
	"slices"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// maxFetchBytes is about the most data that one call of a controller has in flight.
const maxFetchBytes = 4 * maxSourceBytes

// fetchBudget divides the bytes in flight among the groups of a batch that are not finished.
type fetchBudget struct{ totalBytes, groupCount int }

func (b *fetchBudget) getRequestBytes() int {
	return min(max(b.totalBytes/b.groupCount, minSourceBytes), maxSourceBytes)
}

// runFetches calls fetchGroup for each index below groupCount, with about totalBytes in flight.
func runFetches(task *eventloop.Task, groupCount, totalBytes int, fetchGroup func(*eventloop.Task, int, *fetchBudget)) {
	budget := &fetchBudget{totalBytes, groupCount}
	task.RunParallel(groupCount, totalBytes/minSourceBytes, func(task *eventloop.Task, index int) {
		fetchGroup(task, index, budget)
		budget.groupCount--
	})
}

// fetchGroups completes each candidate replica through its fork, from sealed replicas. It only adds
// data, since another recovery may commit a different fork.
func (e *Engine) fetchGroups(task *eventloop.Task, request *wire.FetchRequest) *wire.NodeResponse {
	return e.runGroupFetches(task, len(request.Groups), func(task *eventloop.Task, index int, budget *fetchBudget) error {
		return e.fetchSealedGroup(task, request.Groups[index], budget)
	})
}

// runGroupFetches returns the result of fetchGroup for each index below groupCount, once all are durable.
func (e *Engine) runGroupFetches(task *eventloop.Task, groupCount int, fetchGroup func(*eventloop.Task, int, *fetchBudget) error) *wire.NodeResponse {
	results := make([]*wire.GroupResult, groupCount)
	runFetches(task, len(results), maxFetchBytes, func(task *eventloop.Task, index int, budget *fetchBudget) {
		results[index] = &wire.GroupResult{}
		if err := fetchGroup(task, index, budget); err != nil {
			results[index].Error = describeError(err)
		}
	})
	e.awaitDurable(task)
	return &wire.NodeResponse{Results: results}
}

func (e *Engine) fetchSealedGroup(task *eventloop.Task, fetch *wire.GroupFetch, budget *fetchBudget) error {
	g := e.groups[store.GroupID(fetch.GroupId)]
	if g != nil && !task.WaitUntil(&e.stateChanged, sourceTimeout, func() bool { return !g.isFetching }) {
		return fmt.Errorf("node %s is still fetching the writes through sequence %d", e.options.NodeName, fetch.Fork)
	}
	if g == nil || g.getEpoch() != store.Epoch(fetch.Epoch) || !g.isSealed() || g.mirror != nil {
		return errReplicaChanged
	}
	return g.fetchThroughFork(task, fetch, budget)
}

// fetchThroughFork requires that neither a stream nor a backfill changes the replica until g.changeCount does.
func (g *group) fetchThroughFork(task *eventloop.Task, fetch *wire.GroupFetch, budget *fetchBudget) error {
	g.isFetching = true
	defer func() { g.isFetching = false }()
	for g.getCompleteEnd() < store.Sequence(fetch.Fork) {
		err := g.fetchNextRange(task, fetch, budget)
		g.reconcileHoles()
		if err != nil {
			return err
		}
	}
	return nil
}

// fetchNextRange extends the range that starts at 0, from the source that reaches furthest.
func (g *group) fetchNextRange(task *eventloop.Task, fetch *wire.GroupFetch, budget *fetchBudget) error {
	ranges := g.getRanges()
	start, end := ranges[0].End, ranges[0].End
	var source *wire.FetchSource
	for _, candidate := range fetch.Sources {
		for _, held := range candidate.Ranges {
			if heldEnd := store.Sequence(min(held.End, fetch.Fork)); store.Sequence(held.Start) <= start && heldEnd > end {
				source, end = candidate, heldEnd
			}
		}
	}
	if source == nil {
		return fmt.Errorf("no sealed replica holds sequence %d", start+1)
	}
	if indexedEnd := min(end, store.Sequence(source.Horizon)); start < indexedEnd {
		// The source has these only as versions. They are all confirmed, so no fork lies among them.
		g.beginRange(indexedEnd)
		g.raiseHorizon(indexedEnd)
		pin, err := g.pinRangeEnd(indexedEnd)
		if err != nil {
			return err
		}
		defer g.removeTemporaryPin(pin)
		for hole := (&wire.Hole{Start: uint64(start), End: uint64(indexedEnd)}); !hole.IsScanned; {
			if err := g.scanHole(task, source.Node, hole, budget.getRequestBytes()); err != nil {
				return err
			}
			if hole.RequiredEnd > source.Horizon {
				return fmt.Errorf("node %s has raised its horizon from %d to %d, and may have discarded versions", source.Node, source.Horizon, hole.RequiredEnd)
			}
		}
		g.addRange(store.Range{Start: start, End: indexedEnd})
		return nil
	}
	if len(ranges) > 1 {
		end = min(end, ranges[1].Start)
	}
	result, err := g.callSource(task, source.Node, &wire.SourceRequest{
		Operation: wire.SourceOperation_SOURCE_OPERATION_RECORDS, After: uint64(start), Through: uint64(end), MaxBytes: uint32(budget.getRequestBytes()),
	})
	if err != nil {
		return err
	}
	return g.addFetchedRecords(task, start, result.records)
}

// addFetchedRecords appends the records after start, or inserts them as versions if they lie in a hole.
func (g *group) addFetchedRecords(task *eventloop.Task, start store.Sequence, records []*store.Record) error {
	for index, record := range records {
		if record.Sequence != start+store.Sequence(index)+1 {
			return fmt.Errorf("fetched sequence %d at index %d after sequence %d", record.Sequence, index, start)
		}
	}
	changeCount := g.changeCount
	g.engine.awaitSpace(task)
	switch {
	case g.changeCount != changeCount || len(records) == 0:
		return errReplicaChanged
	case start == g.end:
		for _, record := range records {
			g.appendRecord(record)
		}
		return nil
	}
	var versions []store.Version
	for _, record := range records {
		if record.Kind == store.KindMarker {
			g.pinSnapshot(record.Offset, record.Sequence)
		}
		versions = record.AppendVersions(versions)
	}
	end := start + store.Sequence(len(records))
	pin, err := g.pinRangeEnd(end)
	if err != nil {
		return err
	}
	defer g.removeTemporaryPin(pin)
	if err := g.insertVersions(task, versions); err != nil {
		return err
	}
	g.addRange(store.Range{Start: start, End: end})
	return nil
}

// pinRangeEnd keeps the state at end while the range that will end there is filled. Otherwise the store may discard
// a version as it arrives, because a later one overwrites it. The pin is nil if end is not inside a hole.
func (g *group) pinRangeEnd(end store.Sequence) (*temporaryPin, error) {
	if slices.ContainsFunc(g.getRanges(), func(held store.Range) bool { return held.Start <= end && end <= held.End }) {
		return nil, nil
	}
	pin := &temporaryPin{sequence: end, expiry: math.MaxInt64}
	return pin, g.addTemporaryPin(pin)
}
