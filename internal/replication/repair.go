package replication

import (
	"errors"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// scrubPassInterval is the pause between passes, which keeps a small store from being read continuously.
const scrubPassInterval = time.Minute

// readWithRepair runs read outside the loop, and repairs each corrupt block that it reports.
func (g *group) readWithRepair(task *eventloop.Task, read func() error) error {
	var err error
	task.RunBlocking(func() { err = read() })
	return g.retryAfterRepair(task, read, err)
}

// retryAfterRepair repeats read for as long as its error is a corrupt block that another replica can replace.
func (g *group) retryAfterRepair(task *eventloop.Task, read func() error, err error) error {
	var previous store.CorruptionError
	for {
		var corruption *store.CorruptionError
		if !errors.As(err, &corruption) {
			return g.engine.checkStoreError(err)
		}
		if corruption.Volume == previous.Volume && corruption.Block == previous.Block && corruption.Sequence == previous.Sequence {
			return err
		}
		previous = *corruption
		g.repairBlock(task, corruption)
		// Even without a repair, a newer version may have replaced the block meanwhile.
		task.RunBlocking(func() { err = read() })
	}
}

// repairBlock replaces one version of a block with the first good copy that another replica returns.
func (g *group) repairBlock(task *eventloop.Task, corruption *store.CorruptionError) {
	e := g.engine
	e.metrics.CorruptBlockCount++
	var errs error
	if record := g.metadata.Record; record != nil {
		for _, node := range record.ListNodes() {
			if node == e.options.NodeName || !e.getPeer(node).isReachable(e.getTime()) && e.getPeer(node).heartbeatStartTime != 0 {
				continue
			}
			result, err := g.callSource(task, node, &wire.SourceRequest{
				Operation: wire.SourceOperation_SOURCE_OPERATION_BLOCK, Through: uint64(corruption.Sequence),
				CursorVolume: uint32(corruption.Volume), CursorBlock: corruption.Block,
			})
			if err == nil && len(result.versions) == 1 && len(result.versions[0].Checksums) == 1 {
				e.store.RepairBlock(g.id, result.versions[0])
				e.awaitDurable(task)
				e.metrics.RepairedBlockCount++
				e.logger.Warn("repaired a corrupt block", "corruption", corruption.Error(), "source", node)
				return
			}
			errs = errors.Join(errs, err)
		}
	}
	e.logger.Error("no replica could repair a corrupt block", "corruption", corruption.Error(), "error", errs)
}

// runScrubber reads the whole store, repeatedly and at a bounded rate, and repairs what is corrupt.
func (e *Engine) runScrubber(task *eventloop.Task) {
	task.SleepFor(LossWindow)
	for {
		var result store.ScrubResult
		var err error
		task.RunBlocking(func() { result, err = e.store.RunScrubStep() })
		if e.checkStoreError(err) != nil {
			e.logger.Error("scrub the store", "error", err)
			task.SleepFor(scrubPassInterval)
		}
		e.metrics.ScrubbedBytes += result.ReadBytes
		for _, corruption := range result.Corruptions {
			if g := e.groups[corruption.Group]; g != nil {
				g.repairBlock(task, corruption)
			}
		}
		delay := time.Duration(float64(result.ReadBytes) / float64(e.options.ScrubBytesPerSecond) * float64(time.Second))
		if result.IsPassComplete {
			delay += scrubPassInterval
		}
		task.SleepFor(max(delay, time.Millisecond))
	}
}
