package placement

import (
	"cmp"
	"time"

	"github.com/epochvol/epochvol/internal/coordinator/health"
)

// A hot node has more than its share of the work. It hands groups over before it is overloaded,
// so that it has as much room for a burst as its peers. journal/load-shedding.md explains the values.
const (
	// A node is hot once its work has exceeded both hotFactor times its share, and its share plus
	// minExcessWork, for minHotDuration.
	hotFactor      = 1.1
	minHotDuration = time.Minute
	// A hot node hands groups over until it is within relievedFactor times its share, to mirrors
	// that do not become hot. So no handover causes another.
	relievedFactor    = 1.03
	hotSearchInterval = 5 * time.Second
	// A node takes back at most refillShare of its share in each refillInterval, so that its mean delay shows the effect.
	refillShare    = 0.05
	refillInterval = time.Minute
)

// hotNodeState is the progress of the periodic searches for groups to hand over.
type hotNodeState struct {
	nextTime, nextDelayTime, nextRefillTime time.Duration
	// startTimes holds since when each node has exceeded the thresholds.
	startTimes map[string]time.Duration
	// selected holds the IDs of the groups that SelectHotGroups has yet to return, and reliefs their reasons.
	selected map[uint64]bool
	reliefs  []Relief
}

// Relief describes the handovers of one node in one search.
type Relief struct {
	Node, Symptom string
	GroupCount    int
	// LoadShare is the node's work divided by its share, and NextLoadShare that after the handovers.
	LoadShare, NextLoadShare float64
	Delay, UsualDelay        time.Duration
}

func (h *hotNodeState) selectGroup(g *group) {
	if h.selected == nil {
		h.selected = map[uint64]bool{}
	}
	h.selected[g.record.Id] = true
}

// recordRelief follows the selection of groupCount groups of n, which had formerWork.
func (s *workSearch) recordRelief(n *candidate, symptom string, formerWork float64, groupCount int) {
	if groupCount == 0 {
		return
	}
	s.fleet.hotNodes.reliefs = append(s.fleet.hotNodes.reliefs, Relief{
		Node: n.record.Name, Symptom: symptom, GroupCount: groupCount, Delay: n.Delay, UsualDelay: s.usualDelay,
		LoadShare: formerWork / s.shares[n], NextLoadShare: s.work[n] / s.shares[n],
	})
}

// SelectHotGroups returns the IDs of the groups that should be handed to their mirrors now.
func (f *Fleet) SelectHotGroups(now time.Duration, observer Observer) (selected map[uint64]bool, reliefs []Relief) {
	state := &f.hotNodes
	if now >= state.nextDelayTime {
		state.nextDelayTime = now + delaySearchInterval
		f.NewBatch(observer).searchDelayedNodes(now)
	}
	if now >= state.nextTime {
		state.nextTime = now + hotSearchInterval
		f.NewBatch(observer).searchHotNodes(now)
	}
	selected, reliefs, state.selected, state.reliefs = state.selected, state.reliefs, nil, nil
	return selected, reliefs
}

func (b *Batch) searchHotNodes(now time.Duration) {
	state := &b.fleet.hotNodes
	previousTimes := state.startTimes
	state.startTimes = map[string]time.Duration{}
	isRefillDue := now >= state.nextRefillTime
	if isRefillDue {
		state.nextRefillTime = now + refillInterval
	}
	for _, region := range b.fleet.regionNames {
		// A group counts where it is going, so a restart of its node makes no other node hot.
		s := b.newWorkSearch(region, now, true)
		for _, n := range s.nodes {
			if !s.isAboveShare(n, minExcessWork) {
				continue
			}
			startTime := cmp.Or(previousTimes[n.record.Name], now)
			state.startTimes[n.record.Name] = startTime
			if now-startTime >= minHotDuration {
				s.relieveHotNode(n)
			}
		}
		if isRefillDue {
			s.refillRecoveredNodes()
		}
	}
}

func (s *workSearch) isAboveShare(n *candidate, minExcess float64) bool {
	return s.work[n] > max(hotFactor*s.shares[n], s.shares[n]+minExcess)
}

func (s *workSearch) relieveHotNode(n *candidate) {
	formerWork := s.work[n]
	groupCount, _ := s.selectHandovers(n, handoverPlan{
		targetWork: relievedFactor * s.shares[n], minWork: s.shares[n] / hotFactor,
		getLimit: func(mirror *candidate) float64 {
			return s.getBalanceLimit(n, mirror, hotFactor)
		},
	})
	s.recordRelief(n, "excess_load", formerWork, groupCount)
}

// getBalanceLimit returns the most work that mirror may have after it has taken groups of n only
// for the balance. An overloaded node carries less than it is offered, so its work alone suggests room.
func (s *workSearch) getBalanceLimit(n, mirror *candidate, maxLoadShare float64) float64 {
	isStillSlower := s.isUnderused(mirror) && mirror.meanDelay > s.usualMeanDelay
	if isStillSlower || health.IsDelayLonger(mirror.Delay, min(n.Delay, s.usualDelay)) {
		return 0
	}
	return s.shares[mirror] * min(maxLoadShare, mirror.getMaxLoadShare(s.now))
}

// isUnderused reports whether n has shed load, and still has clearly less than its share.
func (s *workSearch) isUnderused(n *candidate) bool {
	return n.hasShed && s.work[n] < min(s.shares[n]/hotFactor, s.shares[n]-minExcessWork/2)
}

// refillRecoveredNodes gives one step of work back to the nodes that have shed much of theirs. That
// load has spread over too many peers to make any of them hot.
func (s *workSearch) refillRecoveredNodes() {
	maxLoadShares := map[*candidate]float64{}
	for _, n := range s.nodes {
		if s.isUnderused(n) {
			maxLoadShares[n] = s.work[n]/s.shares[n] + refillShare
		}
	}
	if len(maxLoadShares) == 0 {
		return
	}
	for _, n := range s.nodes {
		s.selectHandovers(n, handoverPlan{
			targetWork: s.shares[n], minWork: s.shares[n] / relievedFactor,
			getLimit: func(mirror *candidate) float64 { return s.getBalanceLimit(n, mirror, maxLoadShares[mirror]) },
		})
	}
}
