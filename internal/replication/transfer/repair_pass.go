package transfer

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A pass reads a replica's damaged extents again, repairs what it can, and removes from the list
// each extent that has no corrupt version left.

const (
	// A pass follows each new record. It is repeated after awaitedPassInterval while an awaited node may
	// be reachable, and otherwise after passInterval, since an unreadable copy may become readable.
	awaitedPassInterval = time.Second
	passInterval        = 30 * time.Second
	maxPassCount        = 16
)

type repairPasses struct {
	// groups have damaged extents.
	groups       []*Group
	runningCount int
}

// ResumeRepairs schedules passes if the replica's metadata lists damage.
func (g *Group) ResumeRepairs() {
	if len(g.replica.GetMetadata().DamagedExtents) > 0 && !g.damage.isListed {
		g.damage.isListed, g.damage.passVersion = true, 0
		g.manager.repairs.groups = append(g.manager.repairs.groups, g)
	}
}

// advanceRepairs starts the passes that are due.
func (m *Manager) advanceRepairs() {
	passes := &m.repairs
	var started []*Group
	passes.groups = slices.DeleteFunc(passes.groups, func(g *Group) bool {
		g.damage.isListed = len(g.replica.GetMetadata().DamagedExtents) > 0
		if g.damage.isListed && passes.runningCount+len(started) < maxPassCount && g.isPassDue(m.getTime()) {
			started = append(started, g)
			return true
		}
		return !g.damage.isListed
	})
	passes.groups = append(passes.groups, started...) // The others get the next turns.
	for _, g := range started {
		passes.runningCount++
		g.damage.isRunning, g.damage.passVersion = true, g.getRecord().GetVersion()
		m.options.Scheduler.SpawnTask(func(task *eventloop.Task) {
			if err := g.runRepairPass(task); err != nil {
				m.options.Logger.Debug("the repair of corrupt blocks will be retried", "group", g.id, "error", err)
			}
			passes.runningCount--
			g.damage.isRunning, g.damage.passEndTime = false, m.getTime()
		})
	}
}

func (g *Group) isPassDue(now time.Duration) bool {
	d := &g.damage
	mayBeReachable := func(node string) bool { return !g.manager.node.GetSource(node).peer.IsUnreachable(now) }
	interval := passInterval
	if slices.ContainsFunc(g.GetDamage().AwaitedNodes, mayBeReachable) {
		interval = awaitedPassInterval
	}
	return !d.isRunning && (d.passVersion != g.getRecord().GetVersion() || now-d.passEndTime >= interval)
}

// repairPass holds the outcome of each block that a pass has tried to repair.
type repairPass struct {
	group      *Group
	isRepaired map[store.CorruptionError]bool
	// corruptCount counts the blocks that stay corrupt.
	corruptCount uint64
}

func (g *Group) runRepairPass(task *eventloop.Task) error {
	d, changeCount := &g.damage, g.getChangeCount()
	d.passNodes = g.listOtherNodes()
	pass := repairPass{group: g, isRepaired: map[store.CorruptionError]bool{}}
	defer g.replica.ReportDamage()
	for _, extent := range slices.Clone(g.replica.GetMetadata().DamagedExtents) {
		isIntact := true
		err := g.readExtent(task, extent, func(versions []store.Version) {
			isIntact = pass.repairBlocks(task, listPlaceholders(versions)) && isIntact
		})
		switch metadata := g.replica.GetMetadata(); {
		case err != nil:
			return g.manager.node.CheckStoreError(err)
		case g.getChangeCount() != changeCount:
			return ErrReplicaChanged
		case isIntact:
			metadata.DamagedExtents = slices.DeleteFunc(metadata.DamagedExtents, func(listed *wire.DamagedExtent) bool { return listed == extent })
			g.replica.SaveMetadata()
		}
	}
	// A node that has answered once gets its data only from the others, so it is not awaited again.
	d.answeredNodes = intersectNodes(g.listOtherNodes(), slices.Concat(d.answeredNodes, d.passNodes))
	d.blockCount = pass.corruptCount
	return nil
}

// repairBlocks reports whether all blocks are good now. The pass asks no node again that has failed to answer.
func (p *repairPass) repairBlocks(task *eventloop.Task, blocks []*store.CorruptionError) bool {
	g, areAllRepaired := p.group, true
	task.RunParallel(len(blocks), maxRepairTaskCount, func(task *eventloop.Task, index int) {
		block := blocks[index]
		block.Group = g.id
		if _, isAttempted := p.isRepaired[*block]; !isAttempted {
			outcome, _ := g.fetchGoodCopy(task, block, g.damage.passNodes)
			if p.isRepaired[*block] = outcome.isRepaired; !outcome.isRepaired {
				p.corruptCount++
				g.damage.passNodes = intersectNodes(g.damage.passNodes, outcome.answeredNodes)
			}
		}
		areAllRepaired = areAllRepaired && p.isRepaired[*block]
	})
	return areAllRepaired
}

// readExtent visits at least the retained versions of extent, with a placeholder for each corrupt block.
// It reads the tail first, because records move from there to the index.
func (g *Group) readExtent(task *eventloop.Task, extent *wire.DamagedExtent, visitVersions func([]store.Version)) error {
	m := g.manager
	readStep := func(read func() ([]store.Version, error)) (err error) {
		var versions []store.Version
		m.node.AwaitReadTurn(task, minSourceBytes)
		task.RunBlocking(func() { versions, err = read() })
		if err != nil && store.ListCorruptions(err) == nil {
			return err
		}
		visitVersions(versions)
		return nil
	}
	span := store.Range{Start: store.Sequence(extent.After), End: min(store.Sequence(extent.Through), g.replica.GetState().End)}
	var err error
	for after := max(span.Start, g.replica.GetState().Horizon); after < span.End && err == nil; {
		err = readStep(func() (versions []store.Version, _ error) {
			records, err := m.store.ReadRecords(g.id, after, span.End, minSourceBytes)
			for _, record := range records {
				versions, after = record.AppendVersions(versions), record.Sequence
			}
			return versions, err
		})
	}
	span.End = min(span.End, g.replica.GetState().Horizon)
	cursor, last := getExtentBounds(extent)
	for isDone := span.Start >= span.End; !isDone && compareCursors(cursor, last) <= 0 && err == nil; {
		err = readStep(func() (versions []store.Version, err error) {
			versions, cursor, isDone, err = m.store.ScanVersions(g.id, span, cursor, minSourceBytes)
			return versions, err
		})
	}
	return err
}
