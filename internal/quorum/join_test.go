package quorum

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/epochvol/epochvol/internal/wire"
)

func TestBootstrapNeedsTheFlagOnEveryController(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.startMembers(true, 0, 1)
	c.startMembers(false, 2)
	c.checkStaysStopped(0, 1, 2)
	c.stopMembers(2)
	c.startMembers(true, 2)
	c.waitUntilReady(0, 1, 2)
}

func TestColdStartKeepsDataAndMemberIDs(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	c.putKey(0, "a")
	memberID := c.getMemberID(2)
	c.stopMembers(0, 1, 2)
	c.startMembers(true, 0, 1, 2)
	c.waitUntilReady(0, 1, 2)
	c.putKey(1, "b")
	c.stopMembers(0, 1, 2)
	c.startMembers(false, 1, 2)
	c.waitUntilReady(1, 2)
	c.checkKeys(2, "a", "b")
	if actual := c.getMemberID(2); actual != memberID {
		t.Fatalf("member ID is %x, expected %x", actual, memberID)
	}
}

func TestDamagedMemberRejoinsUnderANewID(t *testing.T) {
	t.Parallel()
	for _, damage := range []string{"wiped", "wiped_with_bootstrap", "restored", "corrupt_log"} {
		t.Run(damage, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t)
			c.putKey(0, "a")
			restoreDirectory := c.backUpDirectory(0)
			c.putKey(0, "b")
			c.waitUntilObserved(1, 0)
			oldID := c.getMemberID(0)
			c.stopMembers(0)
			switch damage {
			case "restored":
				restoreDirectory()
			case "corrupt_log":
				paths, _ := filepath.Glob(filepath.Join(c.config.Controllers[0].DataDirectory, "member/wal/*.wal"))
				c.checkError(os.WriteFile(paths[0], []byte(strings.Repeat("x", 4096)), 0o600))
			default:
				c.wipeDirectory(0)
			}
			c.startMembers(damage == "wiped_with_bootstrap", 0)
			c.waitUntilReady(0)
			if c.getMemberID(0) == oldID {
				t.Fatalf("member kept its ID %x, expected a replacement", oldID)
			}
			c.stopMembers(1)
			c.putKey(0, "c")
			c.checkKeys(0, "a", "b", "c")
		})
	}
}

// Only members 1 and 2 hold the key "b". If member 2 voted after losing it, member 0 would be elected without it.
func TestRestoredMemberDoesNotFormAMajority(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	restoreDirectory := c.backUpDirectory(2)
	c.putKey(2, "a")
	c.waitUntilObserved(0, 2)
	c.stopMembers(0)
	c.putKey(2, "b")
	c.stopMembers(1, 2)
	restoreDirectory()
	c.startMembers(false, 0, 2)
	c.checkStaysStopped(0, 2)
	c.startMembers(false, 1)
	c.waitUntilReady(0, 1, 2)
	c.checkKeys(2, "a", "b")
}

func TestTwoWipedMembersDoNotFormAQuorum(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	c.putKey(0, "a")
	c.stopMembers(0, 1)
	c.wipeDirectory(0)
	c.wipeDirectory(1)
	c.startMembers(true, 0, 1)
	c.checkStaysStopped(0, 1)
}

func TestOperatorReplacesTheRunningLeader(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	c.putKey(0, "a")
	index := c.findLeader()
	oldID := c.getMemberID(index)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	if isPromoted, err := c.operator.ReplaceMember(ctx, c.config.Controllers[index].Name); err != nil || !isPromoted {
		t.Fatalf("ReplaceMember returned %t, %v; expected a promotion", isPromoted, err)
	}
	c.waitUntilReady(index)
	if c.getMemberID(index) == oldID {
		t.Fatalf("member kept its ID %x", oldID)
	}
	c.checkKeys(index, "a")
}

func TestReplacementThatWouldStopTheQuorumIsRefused(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	c.stopMembers(2)
	c.putKey(0, "a")
	leaderIndex := c.findLeader()
	leader, follower := c.members[leaderIndex], c.members[1-leaderIndex].GetState()
	c.waitUntil("the stopped member is unreachable", func() bool { return !leader.IsPeerReachable(c.config.Controllers[2].Name) })
	for memberID, expectedCode := range map[uint64]connect.Code{follower.Raft.MemberId: connect.CodeFailedPrecondition, 7: connect.CodeAborted} {
		_, err := leader.ReplaceMember(t.Context(), &wire.ReplaceMemberRequest{Name: follower.Name, ListedMemberId: memberID})
		if connect.CodeOf(err) != expectedCode {
			t.Errorf("ReplaceMember with ID %x returned %v, expected %s", memberID, err, expectedCode)
		}
	}
}

// waitForAnyLeadership waits on every member, since a leader can lose an election before it is confirmed.
func (c *testCluster) waitForAnyLeadership(ctx context.Context) (int, *Leadership) {
	leaderships := make([]*Leadership, len(c.members))
	indexes := make(chan int, len(c.members))
	for index, member := range c.members {
		go func() {
			leaderships[index] = member.WaitForLeadership(ctx)
			indexes <- index
		}()
	}
	index := <-indexes
	return index, leaderships[index]
}

func TestLeadershipEndsWithoutAMajority(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	index, leadership := c.waitForAnyLeadership(ctx)
	if leadership == nil || !leadership.IsConfirmed() {
		t.Fatal("the leader has no confirmed leadership")
	}
	c.stopMembers((index+1)%3, (index+2)%3)
	time.Sleep(confirmationValidity)
	if leadership.IsConfirmed() {
		t.Errorf("leadership is confirmed %s after both followers stopped", confirmationValidity)
	}
	if <-leadership.Done(); ctx.Err() != nil {
		t.Error("leadership did not end")
	}
}

func TestDirectoryOfAnotherControllerIsRefused(t *testing.T) {
	directory := dataDirectory{path: t.TempDir(), clusterID: "one", name: "east"}
	if _, err := directory.loadObservations(); err != nil {
		t.Fatal(err)
	}
	directory.clusterID = "two"
	if _, err := directory.loadObservations(); err == nil || !strings.Contains(err.Error(), "cluster one") {
		t.Fatalf("error is %v, expected one that names cluster one", err)
	}
}

func TestDecideJoinWithoutALeader(t *testing.T) {
	newState := func(id, lastIndex uint64) *wire.MemberState {
		return &wire.MemberState{Name: fmt.Sprint(id), Log: &wire.LogPosition{RaftClusterId: 1, MemberId: id, LastTerm: 2, LastIndex: lastIndex}}
	}
	observer, foreign := newState(2, 50), newState(2, 50)
	observer.ObservedIndexes, foreign.Log.RaftClusterId = map[uint64]uint64{1: 51}, 9
	newFollower := func(isLearner bool) *wire.MemberState {
		members := []*wire.RaftMember{{Id: 2, Name: "2", IsLearner: isLearner}}
		return &wire.MemberState{Name: "2", Raft: &wire.RaftState{RaftClusterId: 1, MemberId: 2, LeaderId: 3, IsCaughtUp: true, Members: members}}
	}
	follower, learner := newFollower(false), newFollower(true)
	newLearner := newFollower(false)
	newLearner.Raft.IsCaughtUp = false
	for name, test := range map[string]struct {
		peers    []*wire.MemberState
		duration time.Duration
		expected joinAction
	}{
		"alone":                                {nil, time.Hour, actionWait},
		"majority, at once":                    {[]*wire.MemberState{newState(2, 50)}, 0, actionWait},
		"majority, after the delay":            {[]*wire.MemberState{newState(2, 50)}, absentPeerDelay, actionStart},
		"all, second longest log":              {[]*wire.MemberState{newState(2, 60), newState(3, 40)}, 0, actionStart},
		"all, shortest log":                    {[]*wire.MemberState{newState(2, 60), newState(3, 55)}, 0, actionWait},
		"all, shortest log, no election":       {[]*wire.MemberState{newState(2, 60), newState(3, 55)}, shorterLogDelay, actionStart},
		"observed beyond the log":              {[]*wire.MemberState{observer, newState(3, 50)}, time.Hour, actionWait},
		"peer of another quorum":               {[]*wire.MemberState{foreign}, time.Hour, actionWait},
		"peer follows an unreached leader":     {[]*wire.MemberState{follower}, time.Hour, actionWait},
		"learner names a stopped leader":       {[]*wire.MemberState{learner, newState(3, 50)}, 0, actionStart},
		"new learner names a stopped leader":   {[]*wire.MemberState{newLearner, newState(3, 50)}, 0, actionStart},
		"new learner is no part of a majority": {[]*wire.MemberState{newLearner}, time.Hour, actionWait},
		"learner may have been promoted":       {[]*wire.MemberState{learner}, time.Hour, actionStart},
	} {
		view := joinView{controllerCount: 3, local: newState(1, 50), peers: test.peers, majorityDuration: test.duration}
		if decision := view.decideJoin(); decision.action != test.expected {
			t.Errorf("%s: action is %d (%s), expected %d", name, decision.action, decision.reason, test.expected)
		}
	}
}

// The peers still list the old voter, as one that has not applied the replacement does.
func TestLearnerDoesNotAdoptTheReplacedID(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	for _, peer := range c.members {
		// Until then etcd refuses every learner for another reason.
		c.waitUntil("the cluster's version is decided", func() bool { return peer.server.Load().ClusterVersion() != nil })
	}
	member, members := c.members[0], c.members[0].GetState().Raft.Members
	c.stopMembers(0)
	FindMember(members, member.options.Name).Id = 7
	plan, err := member.adoptAdmission(members)
	c.checkError(err)
	if _, err := member.startServer(plan, &peerTransport{}); err == nil || !strings.Contains(err.Error(), "expected 7") || member.directory.hasLog() {
		t.Fatalf("error is %v and hasLog is %t, expected a refusal that leaves no log", err, member.directory.hasLog())
	}
	c.startMembers(false, 0)
	c.waitUntilReady(0)
}
