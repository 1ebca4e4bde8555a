package quorum

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

const (
	// absentPeerDelay is how long a leaderless majority waits for the remaining controllers,
	// which may hold a longer log or know that a log is outdated.
	absentPeerDelay = 2 * time.Second
	// shorterLogDelay is how long a member waits for a majority with longer logs to elect a leader.
	shorterLogDelay = 6 * time.Second
	// minControllerCount is the size of the smallest valid configuration.
	minControllerCount = 3
)

type joinAction int

const (
	actionWait joinAction = iota
	// actionCreateBootstrap forms a new quorum from the processes that answered.
	actionCreateBootstrap
	// actionFollowBootstrap starts as a voter of the bootstrap in joinDecision.peer.
	actionFollowBootstrap
	// actionAskLeader leaves the decision to the leader joinDecision.peer.
	actionAskLeader
	// actionStart starts with the local log.
	actionStart
)

type joinDecision struct {
	action joinAction
	peer   *wire.MemberState
	// reason explains actionWait.
	reason string
	// hasMajority is true if a leaderless majority with usable logs has answered.
	hasMajority bool
}

// joinView is what a member that is not running knows.
type joinView struct {
	controllerCount int
	// isFirstController selects the one member that may create a bootstrap.
	isFirstController bool
	local             *wire.MemberState
	// peers holds the other controllers that answered.
	peers []*wire.MemberState
	// majorityDuration is how long joinDecision.hasMajority has been true.
	majorityDuration time.Duration
}

// decideJoin applies the rules in doc.go, "Starting a controller".
func (v joinView) decideJoin() joinDecision {
	for _, peer := range v.peers {
		if v.local.BootstrapProcessId != 0 && slices.Contains(peer.Bootstrap.GetProcessIds(), v.local.BootstrapProcessId) {
			return joinDecision{action: actionFollowBootstrap, peer: peer}
		}
	}
	if leader := FindLeader(v.peers); leader != nil {
		return joinDecision{action: actionAskLeader, peer: leader}
	}
	if v.local.BootstrapProcessId != 0 {
		return v.decideBootstrap()
	}
	if v.local.Log == nil {
		return joinDecision{reason: "the directory has no log; waiting for a leader (a new cluster needs --bootstrap on every controller)"}
	}
	if v.isOutdated(v.local.Log) {
		return joinDecision{reason: "the directory was restored from an older state; waiting for the other controllers to elect a leader"}
	}
	return v.decideWithoutLeader()
}

func (v joinView) decideBootstrap() joinDecision {
	readyCount := 1
	for _, peer := range v.peers {
		if peer.BootstrapProcessId != 0 {
			readyCount++
		}
	}
	if readyCount == v.controllerCount && v.isFirstController {
		return joinDecision{action: actionCreateBootstrap}
	}
	return joinDecision{reason: fmt.Sprintf("%d of %d controllers run with --bootstrap and an empty directory; waiting for all, or for a leader",
		readyCount, v.controllerCount)}
}

func (v joinView) decideWithoutLeader() joinDecision {
	log := v.local.Log
	usableCount, precedingCount := 1, 0
	for _, peer := range v.peers {
		switch {
		case peer.Raft != nil && peer.Raft.RaftClusterId != log.RaftClusterId:
		case peer.Raft.GetLeaderId() != 0 && !peer.Raft.IsCaughtUp:
			// A new learner lists itself as a voter until it has applied the entry that added it.
		case peer.Raft.GetLeaderId() != 0 && !IsVoter(peer):
			// A learner never campaigns, so it names its last leader for as long as no other is elected.
			// Its vote counts if that leader had committed its promotion.
			usableCount++
		case peer.Raft.GetLeaderId() != 0:
			return joinDecision{reason: "the other controllers have a leader that does not answer this one"}
		case peer.Raft != nil:
			usableCount++
			precedingCount++
		case peer.Log != nil && peer.Log.RaftClusterId == log.RaftClusterId && !v.isOutdated(peer.Log):
			usableCount++
			if cmp.Or(cmp.Compare(peer.Log.LastTerm, log.LastTerm), cmp.Compare(peer.Log.LastIndex, log.LastIndex), cmp.Compare(peer.Name, v.local.Name)) > 0 {
				precedingCount++
			}
		}
	}
	majorityCount := computeMajority(v.countVoters())
	switch {
	case usableCount < majorityCount:
		return joinDecision{reason: fmt.Sprintf("%d of %d controllers have a usable log; waiting for %d", usableCount, v.controllerCount, majorityCount)}
	case len(v.peers)+1 < v.controllerCount && v.majorityDuration < absentPeerDelay:
		return joinDecision{hasMajority: true, reason: "waiting briefly for the remaining controllers"}
	case precedingCount >= majorityCount && v.majorityDuration < shorterLogDelay:
		return joinDecision{hasMajority: true, reason: "waiting for the controllers with the longest logs to elect a leader"}
	}
	return joinDecision{action: actionStart, hasMajority: true}
}

// countVoters is below controllerCount while the configuration lists controllers that have not joined yet.
func (v joinView) countVoters() int {
	storedCount := cmp.Or(int(v.local.Log.VoterCount), v.controllerCount)
	return countJoinedControllers(v.controllerCount, storedCount)
}

func countJoinedControllers(configuredCount, memberCount int) int {
	return min(configuredCount, max(memberCount, minControllerCount))
}

func computeMajority(count int) int { return count/2 + 1 }

// isOutdated reports whether any controller has seen the member apply an entry that log lacks.
func (v joinView) isOutdated(log *wire.LogPosition) bool {
	hasSeenMore := func(state *wire.MemberState) bool { return state.ObservedIndexes[log.MemberId] > log.LastIndex }
	return hasSeenMore(v.local) || slices.ContainsFunc(v.peers, hasSeenMore)
}

// FindLeader returns the state of the leader with the highest term, or nil. states may contain nil.
func FindLeader(states []*wire.MemberState) *wire.MemberState {
	var leader *wire.MemberState
	for _, state := range states {
		if IsLeader(state) && (leader == nil || state.Raft.Term > leader.Raft.Term) {
			leader = state
		}
	}
	return leader
}
