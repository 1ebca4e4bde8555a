package simulation

import (
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/vfs"
)

type faultState struct {
	// isActive is true during the safety phase.
	isActive bool
	enabled  []faultKind
	// endFaults ends each fault that has begun. Each function is idempotent.
	endFaults []func()
	// impairedUntil[home][region] is the end of the last fault of region, or of its link with home.
	impairedUntil [regionCount][regionCount]time.Duration
	lossWindowFaults
	// commandCount is the number of administration commands in progress.
	commandCount int
	// slowNodeNames lists each node that has ever been declared slow.
	slowNodeNames []string

	// The following record that a documented limit was exceeded.
	clockFaults  []*clockFault
	lostStoreIDs []uint64
	// abandonedStoreIDs belong to nodes that were removed while they were down.
	abandonedStoreIDs []uint64
	diskLossCount     int
	maxDiskLossCount  int
	forcedEpochs      []*epochModel
	allowsFullDisk    bool
	// fullUntil is when each host ceases to explain ENOSPC.
	fullUntil [maxHostCount]time.Duration
	// hasHiddenRestore means that no running process knew a restored follower's later state.
	hasHiddenRestore bool
	// hasHiddenOwnerRestore is the same for an owner. The scenario then checks the report itself.
	hasHiddenOwnerRestore bool
	// hiddenLostWriteCount is the number of lost writes that only an absent mirror can list.
	hiddenLostWriteCount int
	// lostBlocks are corrupt, and no running node had a good copy when one was needed.
	lostBlocks []store.CorruptionError
}

// faultKind injects one fault at node n, or at its region, for duration.
type faultKind struct {
	name   string
	inject func(s *simulation, n *node, duration time.Duration)
}

var faultKinds = []faultKind{
	{"kill", func(s *simulation, n *node, duration time.Duration) {
		n.killProcess()
		s.beginOutage(n, duration)
	}},
	{"power loss", func(s *simulation, n *node, duration time.Duration) {
		n.cutPower()
		s.beginOutage(n, duration)
	}},
	{"power loss at a disk operation", func(s *simulation, n *node, _ time.Duration) {
		s.changeInstance(n, func(i *instance) { i.crashCountdown = 1 + s.random.IntN(12) })
	}},
	{"disk error", func(s *simulation, n *node, _ time.Duration) {
		s.changeInstance(n, func(i *instance) { i.errorCountdown = 1 + s.random.IntN(12) })
	}},
	{"shutdown", (*simulation).shutDownNode},
	{"termination", (*simulation).terminateNode},
	{"region power loss", func(s *simulation, n *node, duration time.Duration) { s.cutRegionPower(n.region, duration) }},
	{"region power loss", func(s *simulation, n *node, duration time.Duration) {
		s.cutRegionPower(n.region, duration+s.timeouts.RegionTimeout)
	}},
	{"cluster power loss", func(s *simulation, _ *node, duration time.Duration) {
		for region := range regionCount {
			s.cutRegionPower(region, s.chooseDuration(0, duration))
		}
	}},
	{"region partition", func(s *simulation, n *node, duration time.Duration) { s.isolateRegion(n.region, duration) }},
	{"region partition", func(s *simulation, n *node, duration time.Duration) {
		s.isolateRegion(n.region, duration+s.timeouts.RegionTimeout)
	}},
	{"link partition", func(s *simulation, n *node, duration time.Duration) {
		s.cutLink(n.region, s.chooseOtherRegion(n.region), duration)
	}},
	{"one-way partition", func(s *simulation, n *node, duration time.Duration) {
		other, isOutbound, isTotal := s.chooseOtherRegion(n.region), s.hasChance(50), s.hasChance(50)
		s.blockTraffic(duration, func(from, to host) bool {
			if !isOutbound {
				from, to = to, from
			}
			return from.region == n.region && (to.region == other || isTotal && to.region != n.region)
		})
	}},
	{"node partition", func(s *simulation, n *node, duration time.Duration) {
		s.blockTraffic(duration, func(from, to host) bool { return from == n.host || to == n.host })
	}},
	{"host pair partition", func(s *simulation, n *node, duration time.Duration) {
		other := chooseItem(s, s.listHosts()...)
		s.blockTraffic(duration, func(from, to host) bool { return from == n.host && to == other || from == other && to == n.host })
	}},
	{"slow link", func(s *simulation, n *node, duration time.Duration) {
		other := s.chooseOtherRegion(n.region)
		for _, from := range s.listHosts() {
			for _, to := range s.listHosts() {
				if from.region == n.region && to.region == other {
					s.markPathImpaired(from, to, duration+lossWindow)
				}
			}
		}
		s.incrementFor(&s.network.slowCounts[n.region][other], duration)
	}},
	{"session reset", func(s *simulation, n *node, _ time.Duration) {
		s.markNodeImpaired(n, 0)
		s.changeInstance(n, func(i *instance) {
			for _, e := range i.endpoints {
				if s.hasChance(60) {
					e.resetEndpoint()
				}
			}
		})
	}},
	{"pause", func(s *simulation, n *node, duration time.Duration) {
		s.markNodeStopped(n, duration)
		s.changeInstance(n, func(i *instance) { s.pauseProcess(i.process, duration) })
	}},
	{"disk stall", func(s *simulation, n *node, duration time.Duration) {
		s.markNodeImpaired(n, duration)
		s.changeInstance(n, func(i *instance) { s.incrementFor(&i.diskStallCount, duration) })
	}},
	{"slow node", (*simulation).slowDownNode},
	{"clock drift", func(s *simulation, n *node, _ time.Duration) {
		s.changeInstance(n, func(i *instance) {
			i.setClockRate(chooseItem(s, 0.9, 1.1))
			i.wallOffset = s.chooseDuration(-time.Hour, time.Hour)
		})
	}},
	{"invalid clock", func(s *simulation, n *node, duration time.Duration) {
		s.changeInstance(n, func(i *instance) {
			s.markRegionImpaired(n.region, 2*duration)
			s.setInvalidClock(chooseItem(s, i.process, i.process, s.quorum.leader.process), chooseItem(s, 0, 0, 0.3, 5), 2*duration)
		})
	}},
	{"empty disk", func(s *simulation, n *node, duration time.Duration) { s.loseDisk(n, vfs.NewMemory(), duration) }},
	{"restored disk", (*simulation).restoreDisk},
	{"full disk", (*simulation).fillDisk},
	{"bit flip", (*simulation).flipBits},
	{"quorum outage", func(s *simulation, _ *node, duration time.Duration) { s.incrementFor(&s.quorum.outageCount, duration) }},
	{"second coordinator", func(s *simulation, _ *node, duration time.Duration) {
		if s.hasChance(50) {
			s.incrementFor(&s.quorum.leader.watchStallCount, duration)
		}
		s.electLeader(2 * duration)
	}},
	{"controller pause", func(s *simulation, _ *node, duration time.Duration) {
		s.pauseProcess(s.quorum.leader.process, duration)
	}},
	{"late controller", func(s *simulation, _ *node, duration time.Duration) {
		s.delayController(chooseItem(s, 5*time.Millisecond, 200*time.Millisecond, time.Second), duration)
	}},
	{"watch stall", func(s *simulation, _ *node, duration time.Duration) {
		s.incrementFor(&s.quorum.leader.watchStallCount, duration)
	}},
}

// runFaults injects a random subset of the kinds of fault for duration, and then ends every fault.
func (s *simulation) runFaults(task *eventloop.Task, duration time.Duration) {
	f, percent := &s.faults, chooseItem(s, 15, 30, 60)
	for len(f.enabled) == 0 {
		f.enabled = slices.DeleteFunc(slices.Clone(faultKinds), func(faultKind) bool { return !s.hasChance(percent) })
	}
	f.isActive, f.maxDiskLossCount = true, chooseItem(s, 1, 1, 3)
	s.tasks.SpawnTask(s.runAdministration)
	interval := chooseItem(s, time.Second, 3*time.Second, 6*time.Second)
	for deadline := s.now + duration; s.now < deadline; {
		if n := chooseItem(s, s.nodes...); n.instance != nil {
			n.backups = append(n.backups, diskBackup{n.disk.Clone(), n.instance.getIdentity(), n.instance.store.GetPosition()})
		}
		s.injectRandomFault()
		task.SleepFor(min(s.chooseDuration(0, interval), deadline-s.now))
	}
	s.endAllFaults()
}

func (s *simulation) endAllFaults() {
	s.writeTrace("all faults end")
	s.faults.isActive, s.network.isSessionBlocked, s.network.isCallLost = false, nil, nil
	for _, n := range s.nodes {
		s.changeInstance(n, func(i *instance) { i.crashCountdown, i.errorCountdown = 0, 0 })
	}
	for _, endFault := range s.faults.endFaults {
		endFault()
	}
}

// injectRandomFault prefers the nodes that own a group.
func (s *simulation) injectRandomFault() {
	kind, n, duration := chooseItem(s, s.faults.enabled...), chooseItem(s, s.nodes...), s.chooseFaultDuration()
	if g := chooseItem(s, s.listLiveGroups()...); g != nil && s.hasChance(40) {
		n = s.findNode(g.record.Owner.Node)
	}
	s.writeTrace("FAULT %s at %s for %s", kind.name, n.name, duration)
	kind.inject(s, n, duration)
}

// triggerFault may inject a fault just after a step of a recovery, where random timing would seldom put one.
func (s *simulation) triggerFault() {
	if s.faults.isActive && s.hasChance(s.faultTriggerPercent/2) {
		s.scheduleEvent(s.chooseDuration(0, chooseItem(s, time.Millisecond, 200*time.Millisecond)), func() {
			if s.faults.isActive {
				s.injectRandomFault()
			}
		})
	}
}

func (s *simulation) chooseFaultDuration() time.Duration {
	return s.chooseDuration(0, chooseItem(s, 300*time.Millisecond, 3*time.Second, 10*time.Second))
}

func (s *simulation) chooseOtherRegion(region int) int {
	return (region + 1 + s.random.IntN(regionCount-1)) % regionCount
}

// scheduleFaultEnd calls end once, after duration or when all faults end.
func (s *simulation) scheduleFaultEnd(duration time.Duration, end func()) {
	hasEnded := false
	endOnce := func() {
		if !hasEnded {
			hasEnded = true
			end()
		}
	}
	s.faults.endFaults = append(s.faults.endFaults, endOnce)
	s.scheduleEvent(duration, endOnce)
}

func (s *simulation) incrementFor(count *int, duration time.Duration) {
	*count++
	s.scheduleFaultEnd(duration, func() { *count-- })
}

func (*simulation) changeInstance(n *node, change func(*instance)) {
	if n.instance != nil {
		change(n.instance)
	}
}

// beginOutage starts the node's process again after duration.
func (s *simulation) beginOutage(n *node, duration time.Duration) {
	n.outageCount++
	// A node serves only once a coordinator has registered it, which other faults can delay.
	var markUntilReady func()
	markUntilReady = func() {
		if s.markNodeStopped(n, time.Second); n.instance == nil || !n.instance.engine.IsReady() {
			s.scheduleEvent(time.Second, markUntilReady)
		}
	}
	markUntilReady()
	s.scheduleFaultEnd(duration, func() {
		n.outageCount--
		n.startProcess()
	})
}

func (s *simulation) shutDownNode(n *node, duration time.Duration) {
	s.changeInstance(n, func(i *instance) {
		s.markNodeStopped(n, lossWindow)
		i.PostCallback(func() {
			i.engine.ShutDownEngine(func() {
				if err := i.store.Close(); i.filterReadError(err) != nil && !i.hasDiskError {
					s.reportFailure("close the store of node %s: %v", n.name, err)
				}
				n.killProcess()
				s.beginOutage(n, min(duration, 3*time.Second))
			})
		})
	})
}

func (s *simulation) cutRegionPower(region int, duration time.Duration) {
	for _, n := range s.nodes {
		if n.region == region {
			n.cutPower()
			s.beginOutage(n, duration+s.chooseDuration(0, 500*time.Millisecond))
		}
	}
	for _, t := range s.quorum.terms {
		if t.host.region == region {
			t.stopTerm()
		}
	}
	s.incrementFor(&s.quorum.regionOutageCounts[region], duration)
}

func (s *simulation) listHosts() (hosts []host) {
	for _, n := range s.nodes {
		hosts = append(hosts, n.host)
	}
	for region := range regionCount {
		hosts = append(hosts, getControllerHost(region))
	}
	return hosts
}

// blockTraffic silently holds back what passes between the hosts that isBlocked selects.
func (s *simulation) blockTraffic(duration time.Duration, isBlocked func(from, to host) bool) {
	var counts []*int
	for _, from := range s.listHosts() {
		for _, to := range s.listHosts() {
			if from != to && isBlocked(from, to) {
				s.markPathImpaired(from, to, duration)
				counts = append(counts, &s.network.blockCounts[from.index][to.index])
				*counts[len(counts)-1]++
			}
		}
	}
	s.scheduleFaultEnd(duration, func() {
		s.writeTrace("a partition ends")
		for _, count := range counts {
			*count--
		}
	})
}

func (s *simulation) isolateRegion(region int, duration time.Duration) {
	s.blockTraffic(duration, func(from, to host) bool { return (from.region == region) != (to.region == region) })
}

func (s *simulation) cutLink(a, b int, duration time.Duration) {
	s.blockTraffic(duration, func(from, to host) bool {
		return from.region == a && to.region == b || from.region == b && to.region == a
	})
}

func (s *simulation) pauseProcess(p *process, duration time.Duration) {
	p.pauseCount++
	s.scheduleFaultEnd(duration, p.resumeProcess)
}
