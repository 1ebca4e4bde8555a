package simulation

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	electionTimeout = time.Second
	commitTimeout   = 2 * time.Second
)

var (
	errTimeout = errors.New("the deadline passed")
	errRefused = errors.New("connection refused")
)

// quorumState is a linearizable key-value store with one voter in each region.
type quorumState struct {
	values map[string]quorum.Event
	// changes holds the events of revision index+2. An empty quorum has revision 1.
	changes     [][]quorum.Event
	outageCount int
	// commitDelay is added to each commit, and pendingCommitCount counts those that are in flight.
	commitDelay        time.Duration
	pendingCommitCount int
	// If lateCommitDelay is not 0, each transaction times out, and is evaluated that much later.
	lateCommitDelay time.Duration
	// lossCount is the number of earlier quorums that were lost for good.
	lossCount int
	// regionOutageCounts counts the faults that stop a region's controller.
	regionOutageCounts [regionCount]int

	// outdatedControllers keep the format version from rising.
	outdatedControllers []string

	// terms holds every live coordinator. All but leader are stale.
	terms     []*term
	leader    *term
	termCount int
	// returnedRequestIDs are the requests whose final outcome a client has received.
	returnedRequestIDs []uint64

	nodes   map[string]*wire.NodeRecord
	floors  map[string]*wire.FloorRecord
	regions [regionCount]regionModel
}

// term is one coordinator.
type term struct {
	*process
	host        host
	coordinator *coordinator.Coordinator
	// revision is that of the last update that the watch has delivered.
	revision         int64
	isWatchScheduled bool
	watchStallCount  int
	lastQuorumTime   time.Duration
	quorumLossCount  int
}

func (q *quorumState) getRevision() int64 { return int64(len(q.changes)) + 1 }

func (s *simulation) startQuorum() {
	s.quorum = quorumState{values: map[string]quorum.Event{}, nodes: map[string]*wire.NodeRecord{}, floors: map[string]*wire.FloorRecord{}}
	s.superviseLeader()
}

// loseQuorum replaces the quorum with a newly bootstrapped one.
func (s *simulation) loseQuorum() {
	q := &s.quorum
	s.writeTrace("FAULT the quorum is lost")
	for _, t := range q.terms {
		t.stopTerm()
	}
	clear(q.values)
	clear(q.floors)
	q.changes, q.regions = nil, [regionCount]regionModel{}
	q.lossCount++
}

// hasQuorum reports whether the controller of region reaches a majority of the voters.
func (s *simulation) hasQuorum(region int) bool {
	q := &s.quorum
	for other := range regionCount {
		if other != region && q.regionOutageCounts[other] == 0 && s.isConnected(getControllerHost(region), getControllerHost(other)) {
			return q.outageCount == 0 && q.regionOutageCounts[region] == 0
		}
	}
	return false
}

// superviseLeader elects a leader if the present one has been without a majority for electionTimeout.
func (s *simulation) superviseLeader() {
	s.scheduleEvent(250*time.Millisecond, s.superviseLeader)
	leader := s.quorum.leader
	if leader != nil && !leader.isDead && leader.pauseCount == 0 && s.hasQuorum(leader.host.region) {
		leader.lastQuorumTime = s.now
	}
	if leader == nil || s.now-leader.lastQuorumTime > electionTimeout {
		s.electLeader(chooseItem(s, 0, time.Second, 6*time.Second))
	}
}

// electLeader starts a coordinator in a region that has a majority. The previous one runs on for staleTime.
func (s *simulation) electLeader(staleTime time.Duration) {
	q := &s.quorum
	regions := slices.DeleteFunc(s.random.Perm(regionCount), func(region int) bool { return !s.hasQuorum(region) })
	if len(regions) == 0 {
		return
	}
	if q.leader != nil {
		s.countPath("leader change")
		s.scheduleEvent(staleTime, q.leader.stopTerm)
	}
	q.termCount++
	t := &term{process: s.newProcess(fmt.Sprintf("controller-%d@%s", q.termCount, regionNames[regions[0]])), host: getControllerHost(regions[0]), lastQuorumTime: s.now}
	t.quorumLossCount = q.lossCount
	s.writeTrace("%s is elected", t.name)
	t.coordinator = coordinator.NewCoordinator(coordinator.Options{
		Loop: t, Logger: slog.New(logHandler{t.process}), Cluster: s.cluster, ControllerName: t.name, NBDScheme: "nbd",
		Random: rand.New(rand.NewPCG(s.random.Uint64(), 0)), Commit: t.commitTransactions, CallNode: t.callNode,
		ReadRevision: t.readRevision, ListOutdatedControllers: func() []string { return q.outdatedControllers },
		ChecksIdleGroups: true,
	})
	q.leader, q.terms = t, append(slices.DeleteFunc(q.terms, func(other *term) bool { return other.isDead }), t)
	t.deliverUpdate(true)
}

func (t *term) stopTerm() {
	if !t.isDead {
		t.simulation.writeTrace("%s stops", t.name)
		t.isDead = true
		t.coordinator.StopTasks()
	}
}

func (t *term) scheduleWatch(delay time.Duration) {
	s := t.simulation
	if t.isWatchScheduled || t.isDead {
		return
	}
	t.isWatchScheduled = true
	s.scheduleEvent(delay, func() {
		if t.isWatchScheduled = false; t.isDead || t.watchStallCount > 0 || !s.hasQuorum(t.host.region) {
			t.scheduleWatch(200 * time.Millisecond)
		} else {
			t.deliverUpdate(s.faults.isActive && s.hasChance(2))
		}
	})
}

// deliverUpdate brings the coordinator up to date. A snapshot is what follows a compaction or an election.
func (t *term) deliverUpdate(isSnapshot bool) {
	q := &t.simulation.quorum
	update := quorum.Update{IsSnapshot: isSnapshot, Revision: q.getRevision()}
	if isSnapshot {
		for _, key := range slices.Sorted(maps.Keys(q.values)) {
			update.Events = append(update.Events, q.values[key])
		}
	} else {
		update.Events = slices.Concat(q.changes[t.revision-1:]...)
	}
	t.revision = update.Revision
	t.PostCallback(func() { t.coordinator.ApplyUpdate(update) })
}

// readRevision implements coordinator.Options.ReadRevision.
func (t *term) readRevision(done func(int64, error)) {
	s := t.simulation
	revision, err := s.quorum.getRevision(), error(nil)
	if !s.hasQuorum(t.host.region) {
		revision, err = 0, errTimeout
	}
	t.PostAfter(s.chooseDuration(20*time.Millisecond, 80*time.Millisecond), func() { done(revision, err) })
}

// commitTransactions implements coordinator.Options.Commit. After an error, a transaction may commit much later.
func (t *term) commitTransactions(transactions []quorum.Transaction, done func([]quorum.Outcome)) {
	s := t.simulation
	s.quorum.pendingCommitCount++
	s.scheduleEvent(s.quorum.commitDelay+s.chooseDuration(20*time.Millisecond, 80*time.Millisecond), func() {
		s.quorum.pendingCommitCount--
		outcomes, replyDelay := make([]quorum.Outcome, len(transactions)), s.chooseDuration(0, 20*time.Millisecond)
		for index, transaction := range transactions {
			if delay := s.quorum.lateCommitDelay; delay != 0 {
				outcomes[index].Err = errTimeout
				s.scheduleEvent(delay, func() { s.applyTransaction(t, transaction) })
				continue
			}
			if s.hasQuorum(t.host.region) && (!s.faults.isActive || !s.hasChance(s.ambiguousPercent)) {
				outcomes[index] = s.applyTransaction(t, transaction)
				continue
			}
			outcomes[index].Err, replyDelay = errTimeout, s.chooseDuration(0, commitTimeout)
			if s.hasChance(60) {
				s.scheduleEvent(chooseItem(s, 0, s.chooseDuration(0, 3*commitTimeout)), func() {
					if s.hasQuorum(t.host.region) && s.applyTransaction(t, transaction).IsCommitted {
						s.countPath("ambiguous transaction committed")
					}
				})
			}
		}
		t.PostAfter(replyDelay, func() { done(outcomes) })
	})
}

func (s *simulation) applyTransaction(t *term, transaction quorum.Transaction) quorum.Outcome {
	q := &s.quorum
	if t.quorumLossCount != q.lossCount {
		return quorum.Outcome{Err: errTimeout}
	}
	for _, condition := range transaction.Conditions {
		if q.values[condition.Key].Revision != condition.Revision {
			s.countPath("transaction conflict")
			return quorum.Outcome{Revision: q.getRevision()}
		}
	}
	if t != q.leader {
		s.countPath("stale coordinator committed")
	}
	var events []quorum.Event
	for _, change := range transaction.Changes {
		event := quorum.Event{Change: change, Revision: q.getRevision() + 1}
		if q.values[change.Key] = event; change.IsDelete {
			delete(q.values, change.Key)
		}
		events = append(events, event)
		s.observeChange(t, event)
	}
	q.changes = append(q.changes, events)
	for _, watcher := range q.terms {
		watcher.scheduleWatch(s.chooseDuration(0, 30*time.Millisecond))
	}
	return quorum.Outcome{IsCommitted: true, Revision: q.getRevision()}
}

// canCall reports whether a packet passes directly, or through the controller of a third region.
func (s *simulation) canCall(from, to host) bool {
	if !s.isBlocked(from, to) {
		return true
	}
	third := regionCount - from.region - to.region
	return from.region != to.region && s.quorum.regionOutageCounts[third] == 0 &&
		!s.isBlocked(from, getControllerHost(third)) && !s.isBlocked(getControllerHost(third), to)
}

// sendCallPacket runs deliver after the network's delay. It may lose the packet, or delay it beyond any timeout.
func (s *simulation) sendCallPacket(from, to host, deliver func()) {
	delay := s.chooseLatency(from, to)
	if s.faults.isActive && s.hasChance(s.callFaultPercent) {
		if s.hasChance(30) {
			return
		}
		delay += s.chooseDuration(0, chooseItem(s, 300*time.Millisecond, 8*time.Second))
	}
	s.scheduleEvent(delay, func() {
		if s.canCall(from, to) {
			deliver()
		}
	})
}

// callNode implements coordinator.Options.CallNode. The node may receive the request twice.
func (t *term) callNode(record *wire.NodeRecord, request *wire.NodeRequest, timeout time.Duration, done func(*wire.NodeResponse, error)) {
	s, isAnswered := t.simulation, false
	n := s.findNode(record.Name)
	finish := func(response *wire.NodeResponse, err error) {
		if !isAnswered {
			isAnswered = true
			done(response, err)
		}
	}
	transferTime := s.getTransferTime(request)
	s.scheduleEvent(transferTime+timeout, func() { finish(nil, errTimeout) })
	deliver := func() {
		i, received := n.instance, proto.CloneOf(request)
		if i == nil {
			if !n.isPoweredOff {
				s.sendCallPacket(n.host, t.host, func() { finish(nil, errRefused) })
			}
			return
		}
		i.PostCallback(func() {
			i.engine.HandleRequest(received, func(response *wire.NodeResponse) {
				if !i.isDead {
					i.inspectCall(t, received, response)
					if s.network.editResponse != nil {
						s.network.editResponse(n, response)
					}
					s.sendCallPacket(n.host, t.host, func() { finish(response, nil) })
				}
			})
		})
	}
	if s.network.isCallLost != nil && s.network.isCallLost(n, request) {
		return
	}
	if transferTime > 0 {
		s.scheduleEvent(transferTime, func() { s.sendCallPacket(t.host, n.host, deliver) })
		return
	}
	s.sendCallPacket(t.host, n.host, deliver)
	if s.faults.isActive && s.hasChance(s.callFaultPercent) {
		s.scheduleEvent(s.chooseDuration(0, 5*time.Second), func() { s.sendCallPacket(t.host, n.host, deliver) })
	}
}
