package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// A fault beyond a documented limit exempts only the groups and the period that it can affect.

// clockFaultMargin exceeds the remainder of a lease that was valid at the end of a clock fault.
const clockFaultMargin = 5 * time.Second

// clockFault is a period in which a clock's rate was more than 10% off.
type clockFault struct {
	// node is nil for a controller's clock.
	node    *node
	endTime time.Duration
}

// setInvalidClock gives a clock a rate that voids lease exclusivity and the loss window, and no other promise.
func (s *simulation) setInvalidClock(p *process, rate float64, duration time.Duration) {
	s.writeTrace("the clock of %s has rate %.1f", p.name, rate)
	fault := &clockFault{endTime: math.MaxInt64}
	for _, n := range s.nodes {
		if n.instance != nil && n.instance.process == p {
			fault.node = n
		}
	}
	s.faults.clockFaults = append(s.faults.clockFaults, fault)
	p.setClockRate(rate)
	s.scheduleFaultEnd(duration, func() {
		p.setClockRate(1)
		fault.endTime = min(fault.endTime, s.now)
	})
}

// hasInvalidClock reports whether the clock of n, or of a controller if n is nil, can affect events from startTime on.
func (s *simulation) hasInvalidClock(n *node, startTime time.Duration) bool {
	return slices.ContainsFunc(s.faults.clockFaults, func(fault *clockFault) bool {
		return fault.node == n && fault.endTime >= startTime-clockFaultMargin
	})
}

// hasInvalidMemberClock is hasInvalidClock for the owner and the followers of e.
func (s *simulation) hasInvalidMemberClock(e *epochModel, startTime time.Duration) bool {
	names := e.record.ListNodes()
	for _, progress := range e.followers {
		if progress.instance != nil {
			names = append(names, progress.instance.node.name)
		}
	}
	return slices.ContainsFunc(names, func(name string) bool { return s.hasInvalidClock(s.findNode(name), startTime) })
}

// hasInvalidMemberOrControllerClock extends hasInvalidMemberClock to the controllers, which time fences and reports.
func (s *simulation) hasInvalidMemberOrControllerClock(e *epochModel, startTime time.Duration) bool {
	return s.hasInvalidClock(nil, startTime) || s.hasInvalidMemberClock(e, startTime)
}

// markStoreLost records that the disk of n was replaced, restored or corrupted. The node's next store is not exempt.
func (s *simulation) markStoreLost(n *node) {
	s.faults.lostStoreIDs = append(s.faults.lostStoreIDs, s.quorum.nodes[n.name].GetStoreId())
}

func (s *simulation) isStoreLost(member *wire.Member) bool {
	return slices.Contains(s.faults.lostStoreIDs, member.StoreId)
}

// isArchiveLost extends isStoreLost: the removal of a node that is down gives up the lost writes that it keeps.
func (s *simulation) isArchiveLost(member *wire.Member) bool {
	return s.isStoreLost(member) || slices.Contains(s.faults.abandonedStoreIDs, member.StoreId)
}

// countDiskLoss counts the loss or corruption of n's disk for each group that names n.
func (s *simulation) countDiskLoss(n *node) {
	s.faults.diskLossCount++
	for _, g := range s.groups {
		if slices.Contains(g.record.ListNodes(), n.name) {
			g.lostStoreIDs[s.quorum.nodes[n.name].GetStoreId()] = true
		}
	}
}

// recordLostStores records the new members of record whose stores were lost before the quorum learned of it.
func (s *simulation) recordLostStores(g *groupModel, record *wire.GroupRecord, previousNodes []string) {
	members := []*wire.Member{record.Owner}
	for _, follower := range record.Followers {
		members = append(members, follower.Member)
	}
	for _, member := range members {
		if s.isStoreLost(member) && !slices.Contains(previousNodes, member.Node) {
			g.lostStoreIDs[member.StoreId] = true
		}
	}
}

// countDataLosses returns the number of lost disks and voided epochs of g.
func (g *groupModel) countDataLosses() int {
	lossCount := len(g.lostStoreIDs)
	for _, e := range g.epochs {
		if e.isVoid() {
			lossCount++
		}
	}
	return lossCount
}

// wasForcedSince reports whether the operator has forced the end of e or of a later epoch of its group.
func (s *simulation) wasForcedSince(e *epochModel) bool {
	return slices.ContainsFunc(s.faults.forcedEpochs, func(forced *epochModel) bool {
		return forced.group == e.group && forced.number >= e.number
	})
}
