package transfer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	// repairTimeout is how long a copy waits for a silent replica that may hold a corrupt block. It leaves a failover within its bound.
	repairTimeout      = 30 * time.Second
	maxRepairTaskCount = 64
)

// readWithRepair runs read outside the loop, and repairs each corrupt block that it reports.
func (g *Group) readWithRepair(task *eventloop.Task, read func() error) (mayHaveCopy bool, err error) {
	task.RunBlocking(func() { err = read() })
	return g.RetryAfterRepair(task, read, err)
}

// RetryAfterRepair tries once to repair each corrupt block that err lists, and repeats read until it meets no other.
// mayHaveCopy is true if a replica that may have a copy of one did not answer.
func (g *Group) RetryAfterRepair(task *eventloop.Task, read func() error, err error) (mayHaveCopy bool, _ error) {
	isAttempted := map[store.CorruptionError]bool{}
	for {
		corruptions := store.ListCorruptions(err)
		if corruptions == nil {
			return false, g.manager.node.CheckStoreError(err)
		}
		corruptions = slices.DeleteFunc(slices.Clone(corruptions), func(corruption *store.CorruptionError) bool { return isAttempted[*corruption] })
		if len(corruptions) == 0 {
			return mayHaveCopy, err
		}
		task.RunParallel(len(corruptions), maxRepairTaskCount, func(task *eventloop.Task, index int) {
			isAttempted[*corruptions[index]] = true
			if g.RepairBlock(task, corruptions[index]) != nil {
				mayHaveCopy = true
			}
		})
		// Even without a repair, a newer version may have replaced the block meanwhile.
		task.RunBlocking(func() { err = read() })
	}
}

// ReadForCopy is readWithRepair for data that goes to another replica. A block without a good copy must not
// stop the group, so read succeeds with a placeholder for it. This replica keeps its own bytes, which may
// become readable again. While a replica that may have a copy does not answer, it fails for up to repairTimeout.
// A pending clone has no client that a placeholder would help, so it fails for as long as that lasts.
func (g *Group) ReadForCopy(task *eventloop.Task, read func() error) error {
	mayHaveCopy, err := g.readWithRepair(task, read)
	if store.ListCorruptions(err) == nil {
		return err
	}
	if mayHaveCopy && (g.getRecord().GetPendingClone() != nil || !g.repairWait.noteFailure(g.manager.getTime())) {
		return err
	}
	return nil
}

// repairWait is a series of repairs that failed because a replica did not answer.
type repairWait struct{ startTime, lastTime time.Duration }

// noteFailure reports whether the series has lasted repairTimeout. A pause of twice that starts a new one.
func (w *repairWait) noteFailure(now time.Duration) (hasTimedOut bool) {
	if w.lastTime == 0 || now-w.lastTime > 2*repairTimeout {
		w.startTime = now
	}
	w.lastTime = now
	return now-w.startTime >= repairTimeout
}

// RepairBlock replaces one version of a block with the first good copy that another replica returns.
// If none does, it lists the block as damaged, and returns the errors of the replicas that did not say whether they have one.
func (g *Group) RepairBlock(task *eventloop.Task, corruption *store.CorruptionError) error {
	return g.repairBlock(task, corruption, true)
}

// RepairScrubbedBlock is RepairBlock for a version that no read has requested. An outdated replica can hold one
// that the owner has discarded. That one is listed as damaged too, but does not count as unrepaired.
func (g *Group) RepairScrubbedBlock(task *eventloop.Task, corruption *store.CorruptionError) {
	_ = g.repairBlock(task, corruption, false) // It has logged the failure, and the next pass tries again.
}

func (g *Group) repairBlock(task *eventloop.Task, corruption *store.CorruptionError, hasReader bool) error {
	m, record := g.manager, g.getRecord()
	if record == nil {
		return ErrReplicaChanged
	}
	m.metrics.CorruptBlockCount++
	outcome, errs := g.fetchGoodCopy(task, corruption, g.listOtherNodes())
	if outcome.isRepaired {
		return nil
	}
	g.noteDamage([]*store.CorruptionError{corruption}, outcome.answeredNodes)
	if outcome.isDiscardedByOwner && !hasReader {
		m.options.Logger.Warn("an outdated version of a block is corrupt; the owner has overwritten it", "corruption", corruption)
		return errs
	}
	m.metrics.UnrepairedBlockCount++
	m.options.Logger.Error("no replica could repair a corrupt block; its reads fail until it is overwritten",
		"volume", record.FindVolumeByID(uint32(corruption.Volume)).GetName(), "offset", corruption.Block*store.BlockSizeBytes,
		"corruption", corruption, "error", errs)
	return errs
}

// repairOutcome is the result of asking other replicas for one version of a block.
type repairOutcome struct {
	isRepaired bool
	// isDiscardedByOwner means that neither the volume nor a snapshot has the version any longer.
	isDiscardedByOwner bool
	// answeredNodes have no good copy.
	answeredNodes []string
}

// fetchGoodCopy stores the first good copy that one of nodes returns, or else the source of a pending clone.
func (g *Group) fetchGoodCopy(task *eventloop.Task, corruption *store.CorruptionError, nodes []string) (outcome repairOutcome, errs error) {
	m := g.manager
	for _, node := range nodes {
		if m.node.GetSource(node).peer.IsUnreachable(m.getTime()) {
			errs = errors.Join(errs, fmt.Errorf("node %s is unreachable", node))
			continue
		}
		result, err := g.CallSource(task, node, &wire.SourceRequest{
			Operation: wire.SourceOperation_SOURCE_OPERATION_BLOCK, Through: uint64(corruption.Sequence),
			CursorVolume: uint32(corruption.Volume), CursorBlock: corruption.Block,
		})
		switch {
		case err != nil:
			errs = errors.Join(errs, err)
		case g.storeGoodCopy(task, corruption, result.DecodedVersions, node):
			return repairOutcome{isRepaired: true}, nil
		default:
			outcome.answeredNodes = append(outcome.answeredNodes, node)
			outcome.isDiscardedByOwner = outcome.isDiscardedByOwner || result.Horizon > 0
		}
	}
	if clone := g.getRecord().GetPendingClone(); clone.GetRepairNode() != "" {
		versions, err := g.requestSourceBlock(task, clone, getAddress(corruption))
		if err == nil && g.storeGoodCopy(task, corruption, versions, clone.RepairNode) {
			return repairOutcome{isRepaired: true}, nil
		}
		errs = errors.Join(errs, err)
	}
	return outcome, errs
}

// storeGoodCopy reports whether versions, which node has returned, is the data of the corrupt block.
func (g *Group) storeGoodCopy(
	task *eventloop.Task, corruption *store.CorruptionError, versions []store.Version, node string,
) bool {
	if len(versions) != 1 || !slices.Equal(versions[0].Checksums, []uint32{corruption.Checksum}) {
		return false
	}
	m, version := g.manager, versions[0]
	version.Sequence = corruption.Sequence
	m.store.RepairBlock(g.id, version)
	m.node.AwaitDurable(task)
	m.metrics.RepairedBlockCount++
	m.options.Logger.Warn("repaired a corrupt block", "corruption", corruption.Error(), "source", node)
	return true
}
