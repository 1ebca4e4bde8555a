package placement

import (
	"cmp"
	"math"
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/health"
)

// A node whose delay is longer than its peers' hands over a part of its work, and is then measured
// again. So it keeps what it can carry, whatever slows it. journal/load-shedding.md explains the values.
const (
	delaySearchInterval = time.Second
	// A node sheds once its excess delays in consecutive searches add up to minDelayEvidence usual delays.
	minDelayEvidence = 2
	// A smaller excess than minUrgentDelayExcess causes a step only once the mean delay shows it too.
	minUrgentDelayExcess = 12 * time.Millisecond
	// A mean delay covers about meanDelaySearchCount searches. A stall counts as maxAveragedDelayFactor usual delays.
	meanDelaySearchCount, maxAveragedDelayFactor = 30, 3
	// stepInterval covers a handover, and the samples that show its effect.
	stepInterval = 4 * time.Second
	// A step is stepShare of the node's work for each usual delay by which its own is longer, up to maxStepShare.
	stepShare, maxStepShare = 0.1, 0.2
	// No step takes a mirror above maxLoadShare times its share.
	maxLoadShare = 1.3
	// Below minBusyWork for each node, a delay is not the result of load.
	minBusyWork = 32 << 20
	// A node that has shed load may take loadSharePerMinute of its share more in each later minute.
	loadSharePerMinute = 0.03
	// urgentDuration exceeds the time that a health.Tracker needs for its next verdict.
	urgentDuration = 10 * time.Second
	// For saturationExpiry after RelieveOverload, a node refuses the excess of another such node.
	saturationExpiry = 10 * time.Minute
)

// shedding is a node's last reaction to its delay.
type shedding struct {
	hasShed  bool
	shedTime time.Duration
	// keptLoadShare is the work that the node was to keep, divided by its share.
	keptLoadShare float64
	// hasGroupsToShed means that the last step found groups that can leave, now or once their mirrors have room.
	hasGroupsToShed bool
	// hadExcessWork means that the node was above its share before the last step.
	hadExcessWork bool
}

// getMaxLoadShare keeps a node from taking back the load that it could not carry.
func (s *shedding) getMaxLoadShare(now time.Duration) float64 {
	if !s.hasShed {
		return math.Inf(1)
	}
	return s.keptLoadShare + loadSharePerMinute*(now-s.shedTime).Minutes()
}

func (s *shedding) hasShedWithin(duration, now time.Duration) bool {
	return s.hasShed && now-s.shedTime < duration
}

// IsShedding reports whether the handovers of the node called name are urgent.
func (f *Fleet) IsShedding(name string, now time.Duration) bool {
	return f.nodes[name].hasShedWithin(urgentDuration, now)
}

func (b *Batch) searchDelayedNodes(now time.Duration) {
	for _, region := range b.fleet.regionNames {
		var s *workSearch
		usualDelay := b.getLowerMedian(region, (*candidate).getDelay)
		for _, listed := range b.fleet.regionNodes[region] {
			n := b.candidates[listed.record.Name]
			n.meanDelay = cmp.Or(n.meanDelay, n.Delay)
			n.meanDelay += (min(n.Delay, maxAveragedDelayFactor*usualDelay) - n.meanDelay) / meanDelaySearchCount
			isDelayed := n.IsAvailable && !n.AwaitsVerdict && health.IsDelayLonger(n.Delay, usualDelay)
			if !isDelayed {
				n.delayEvidence = 0
				continue
			}
			n.delayEvidence += float64(n.Delay-usualDelay) / float64(usualDelay)
			isWorthPauses := n.Delay-usualDelay >= minUrgentDelayExcess || health.IsDelayLonger(n.meanDelay, usualDelay)
			if n.delayEvidence < minDelayEvidence || !isWorthPauses || n.hasShedWithin(stepInterval, now) {
				continue
			}
			if s == nil {
				s = b.newWorkSearch(region, now, false)
			}
			if s.isBusy(n) && !s.isHandingOver(n) {
				s.shedStep(n)
			}
		}
	}
}

func (s *workSearch) isBusy(n *candidate) bool { return max(s.work[n], s.shares[n]) >= minBusyWork }

// isHandingOver reports whether a handover of an earlier step of n is pending.
func (s *workSearch) isHandingOver(n *candidate) bool {
	for _, g := range n.groups {
		if g.record.Owner.Node == n.record.Name && s.findNextOwner(g, false) != n.record.Name && s.findCompleteMirror(g) != nil {
			return true
		}
	}
	return false
}

// shedStep hands one step of the work of n, and at least its excess, to mirrors with shorter delays.
func (s *workSearch) shedStep(n *candidate) {
	formerWork, hadExcessWork := s.work[n], s.isAboveShare(n, minExcessWork/2)
	step := min(maxStepShare, stepShare*max(0, float64(n.Delay)/float64(max(s.usualDelay, 1))-1))
	plan := handoverPlan{targetWork: min((1-step)*formerWork, relievedFactor*s.shares[n])}
	plan.minWork = plan.targetWork - step*formerWork
	plan.getLimit = func(mirror *candidate) float64 {
		if !health.IsDelayLonger(n.Delay, mirror.Delay) || health.IsDelayLonger(mirror.Delay, s.usualDelay) {
			return 0
		}
		return s.shares[mirror] * min(maxLoadShare, mirror.getMaxLoadShare(s.now))
	}
	groupCount, isLimited := s.selectHandovers(n, plan)
	if groupCount == 0 && !s.isAboveShare(n, minExcessWork) {
		// Only groups that exceed a step are left, and the machine is the cause of their delay.
		plan.minWork = 0
		groupCount, isLimited = s.selectHandovers(n, plan)
	}
	s.recordShedding(n, plan.targetWork)
	s.recordRelief(n, "long_delay", formerWork, groupCount)
	n.hasGroupsToShed = groupCount > 0 || isLimited
	n.hadExcessWork = hadExcessWork
}

func (s *workSearch) recordShedding(n *candidate, keptWork float64) {
	n.shedding = shedding{hasShed: true, shedTime: s.now, keptLoadShare: keptWork / s.shares[n]}
}

// HasExcessWork reports whether the node called name is above its share, or was so before a step
// whose effect its samples do not show yet.
func (f *Fleet) HasExcessWork(name string, now time.Duration, observer Observer) bool {
	b := f.NewBatch(observer)
	n := b.candidates[name]
	return n.hadExcessWork && n.hasShedWithin(stepInterval, now) ||
		b.newWorkSearch(n.record.Region, now, false).isAboveShare(n, minExcessWork/2)
}

// RelieveOutlier is called for a node that appears slow but still does most of its work. It reports
// whether the node sheds load in steps, instead of losing all its groups.
func (f *Fleet) RelieveOutlier(name string, now time.Duration, observer Observer) bool {
	b := f.NewBatch(observer)
	n := b.candidates[name]
	if !n.hasShedWithin(stepInterval, now) {
		s := b.newWorkSearch(n.record.Region, now, false)
		if !n.IsAvailable || !s.isBusy(n) {
			return false
		}
		s.shedStep(n)
	}
	return n.hasGroupsToShed
}

// RelieveOverload is called for a node that appears very slow, and reports whether to treat it as
// overloaded instead of taking all its groups. Only the loss of its excess work shows which it is.
// The excess goes to any mirror that is not known to saturate, and otherwise the node keeps it.
func (f *Fleet) RelieveOverload(name string, now time.Duration, observer Observer) bool {
	b := f.NewBatch(observer)
	n := b.candidates[name]
	s := b.newWorkSearch(n.record.Region, now, false)
	if !n.IsAvailable || !s.isAboveShare(n, minExcessWork/2) {
		return false
	}
	formerWork := s.work[n]
	s.countReturns(n)
	groupCount, isLimited := s.selectHandovers(n, handoverPlan{
		targetWork: relievedFactor * s.shares[n],
		getLimit: func(mirror *candidate) float64 {
			if !mirror.saturation.hasShedWithin(saturationExpiry, now) {
				return math.Inf(1)
			}
			return s.shares[mirror] * mirror.saturation.getMaxLoadShare(now)
		},
	})
	s.recordShedding(n, min(s.work[n], formerWork/hotFactor))
	n.saturation = n.shedding
	s.recordRelief(n, "outlier", formerWork, groupCount)
	return s.work[n] < formerWork || isLimited
}

// countReturns moves the work of the groups that can return from n to their former owners now.
func (s *workSearch) countReturns(n *candidate) {
	for _, g := range n.groups {
		record := g.record
		if record.Owner.Node != n.record.Name || record.PreferredOwner == "" || record.IsPreferredForLoad {
			continue
		}
		if mirror := s.findCompleteMirror(g); mirror == s.candidates[record.PreferredOwner] && mirror != nil {
			s.work[n] -= math.Floor(g.getHandoverWork())
			s.work[mirror] += math.Floor(g.getHandoverWork())
		}
	}
}
