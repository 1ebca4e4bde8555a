package transfer

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// A partial copy protects nothing, so a node runs few backfills at a time, the most urgent first.
// Every backfill reads its first chunk at once. That completes a small hole, and measures a large one.

const (
	// A source supplies minSourceJobCount backfills, and more while they do not fill its window.
	minSourceJobCount = 2
	// maxLongJobCount bounds the backfills that exceed the window of their source. It applies
	// separately to the sources in the node's region and to the others.
	maxLongJobCount = 4
)

// jobPriority orders the backfills of a node. Its fields are in the order of their precedence.
type jobPriority struct {
	isAwaitedByFlushes bool
	// copyCount is the number of the group's followers with a complete, reachable copy.
	copyCount             uint32
	isRemote, isFirstCopy bool
	remainingBytes        uint64
}

// comparePriorities returns a negative number if a runs before b.
func comparePriorities(a, b jobPriority) int {
	return cmp.Or(
		compareBooleans(b.isAwaitedByFlushes, a.isAwaitedByFlushes),
		cmp.Compare(a.copyCount, b.copyCount),
		compareBooleans(a.isRemote, b.isRemote),
		compareBooleans(a.isFirstCopy, b.isFirstCopy),
		cmp.Compare(a.remainingBytes, b.remainingBytes),
	)
}

// compareBooleans orders false before true.
func compareBooleans(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}

// yieldsToFlushes is false for a catch-up, which is short and bounds its group's recovery time.
func (p jobPriority) yieldsToFlushes() bool {
	return p.isRemote && p.isFirstCopy && !p.isAwaitedByFlushes
}

// isAwaitedByFlushes reports whether synchronous flushes may wait for the group's remote copy.
func (g *Group) isAwaitedByFlushes() bool {
	record := g.getRecord()
	return !record.GetIsRemotePrefixWhole() && !g.replica.GetState().IsMirror &&
		slices.ContainsFunc(record.GetVolumes(), (*wire.VolumeRecord).GetIsSynchronous)
}

// getRemainingBytes omits each hole whose first chunk has not arrived.
func (g *Group) getRemainingBytes() (remainingBytes uint64) {
	for _, hole := range g.getHoles() {
		if !hole.IsScanned {
			remainingBytes += hole.RemainingBytes
		}
	}
	return remainingBytes
}

// computePriority requires that the replica has a hole.
func (g *Group) computePriority() jobPriority {
	return jobPriority{
		isAwaitedByFlushes: g.isAwaitedByFlushes(), copyCount: g.sources.copies.GetFollowerCount(),
		isRemote:    g.manager.node.GetSource(g.selectBackfillSource()).peer.IsRemote(),
		isFirstCopy: g.getHoles()[0].Start == 0, remainingBytes: g.getRemainingBytes(),
	}
}

// jobSlots counts the backfills that one pass of the scheduler has admitted.
type jobSlots struct {
	jobCounts      map[*Source]int
	remainingBytes map[*Source]uint64
	// The key of longJobCounts is jobPriority.isRemote.
	longJobCounts map[bool]int
}

// takeSlot reports whether the backfill of g may run beside the admitted ones, and counts it if so.
func (s *jobSlots) takeSlot(g *Group) bool {
	source, job := g.manager.node.GetSource(g.selectBackfillSource()), g.backfill.priority
	windowBytes := uint64(g.getRateLimit().limitRequestBytes(source.window.getSizeBytes()))
	// A slow source leaves the node's capacity unused, so it must not delay the other sources.
	isLong := job.remainingBytes > windowBytes && !source.isSlow()
	isSourceBusy := s.jobCounts[source] >= minSourceJobCount && s.remainingBytes[source] >= windowBytes
	if isSourceBusy || isLong && s.longJobCounts[job.isRemote] >= maxLongJobCount {
		return false
	}
	s.jobCounts[source]++
	s.remainingBytes[source] += job.remainingBytes
	if isLong {
		s.longJobCounts[job.isRemote]++
	}
	return true
}

// scheduleJobs sorts the node's backfills by priority, and defers those that must wait.
func (m *Manager) scheduleJobs(now time.Duration) {
	groups := m.backfill.groups
	for _, g := range groups {
		g.backfill.priority, g.backfill.isDeferred = g.computePriority(), false
	}
	slices.SortStableFunc(groups, func(a, b *Group) int {
		return comparePriorities(a.backfill.priority, b.backfill.priority)
	})
	slots := jobSlots{map[*Source]int{}, map[*Source]uint64{}, map[bool]int{}}
	areFlushesWaiting := false
	for _, g := range groups {
		job := g.backfill.priority
		if g.backfill.retryTime > now || g.findUnscannedHole() == nil {
			continue
		}
		areFlushesWaiting = areFlushesWaiting || job.isAwaitedByFlushes
		if areFlushesWaiting && job.yieldsToFlushes() {
			g.backfill.isDeferred = true
		} else if job.remainingBytes > 0 {
			g.backfill.isDeferred = g.yieldsToRecovery() || !slots.takeSlot(g)
		}
	}
}
