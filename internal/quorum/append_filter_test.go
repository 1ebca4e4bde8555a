package quorum

import (
	"slices"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const backlogBytes = 256 << 10

// createBacklog stops a follower, commits backlogBytes without it, and limits the link so that ten heartbeats pass during their transfer.
func (c *testCluster) createBacklog() (followerIndex int) {
	followerIndex = (c.findLeader() + 1) % len(c.members)
	c.stopMembers(followerIndex)
	result := c.putBacklog(c.findLeader(), "backlog")
	if !result.IsCommitted {
		c.Fatalf("the backlog was not committed: %+v", result)
	}
	c.link.bytesPerSecond.Store(backlogBytes)
	c.link.streamBytes.Store(0)
	c.link.requestBytes.Store(0)
	return followerIndex
}

func TestBacklogCrossesASlowLinkOnce(t *testing.T) {
	c := startTestCluster(t)
	followerIndex := c.createBacklog()
	c.startMembers(false, followerIndex)
	c.waitUntilReady(followerIndex)
	// This entry follows every copy of the backlog.
	c.putKey(followerIndex, "later")
	c.checkKeys(followerIndex, "backlog", "later")
	if sentBytes := c.link.streamBytes.Load() + c.link.requestBytes.Load(); sentBytes/backlogBytes != 1 {
		t.Errorf("the members sent %d bytes, expected one copy of the backlog of %d", sentBytes, backlogBytes)
	}
}

// A resumed follower rejects old probes while it accepts new ones.
func TestStaleRejectionsDoNotRepeatTheBacklog(t *testing.T) {
	c := startTestCluster(t)
	leaderIndex := c.findLeader()
	followerIndex := (leaderIndex + 1) % len(c.members)
	leader, followerID := c.members[leaderIndex].server.Load(), c.getMemberID(followerIndex)
	c.putKey(followerIndex, "earlier")
	c.link.stalledMemberID.Store(followerID)
	defer c.link.stalledMemberID.Store(0)
	c.link.streamBytes.Store(0)
	c.checkError(c.putBacklog(leaderIndex, "backlog").Err)
	status := leader.raftNode.Status()
	matchIndex := status.Progress[followerID].Match
	for range 10 {
		for _, index := range []uint64{matchIndex + 1, matchIndex} {
			c.checkError(leader.Process(t.Context(), &raftpb.Message{
				Type: raftpb.MsgAppResp.Enum(), From: &followerID, To: &status.ID, Term: status.Term, Index: &index, Reject: new(index > matchIndex), RejectHint: &matchIndex,
			}))
		}
	}
	c.link.stalledMemberID.Store(0)
	c.putKey(followerIndex, "later")
	if sentBytes := c.link.streamBytes.Load(); sentBytes/backlogBytes > 2 {
		t.Errorf("the members sent %d bytes, expected one copy of the backlog of %d for each follower", sentBytes, backlogBytes)
	}
}

func TestProbeCarriesNoEntries(t *testing.T) {
	c := startTestCluster(t)
	followerIndex := (c.findLeader() + 1) % len(c.members)
	followerID := c.getMemberID(followerIndex)
	c.stopMembers(followerIndex)
	leader := c.members[c.findLeader()].server.Load()
	leader.ReportUnreachable(followerID)
	message := &raftpb.Message{Type: raftpb.MsgApp.Enum(), To: &followerID, Entries: []*raftpb.Entry{{}}}
	filter := appendFilter{Transport: &rafthttp.Transport{}, raftNode: leader.raftNode}
	if filter.Send([]*raftpb.Message{message}); len(message.Entries) != 0 {
		t.Errorf("the probe has %d entries, expected none", len(message.Entries))
	}
}

func TestEntriesAreRepeatedOnlyAfterTheTimeout(t *testing.T) {
	var stream openStream
	now := time.Now()
	for index, step := range []struct {
		delay                      time.Duration
		term, startIndex, endIndex uint64
		isExpected                 bool
	}{
		{0, 1, 10, 12, true},
		{0, 1, 12, 14, true},
		{time.Minute, 1, 10, 12, false},
		{0, 1, 13, 15, true},
		{repeatTimeout - 1, 1, 10, 15, false},
		{1, 1, 10, 12, true},
		{0, 1, 12, 15, true},
		{0, 1, 12, 15, false},
		{0, 1, 5, 12, true},
		{0, 1, 20, 22, true},
		{0, 1, 12, 20, true},
		{0, 2, 12, 20, true},
	} {
		now = now.Add(step.delay)
		message := &raftpb.Message{Term: &step.term, Index: &step.startIndex, Entries: make([]*raftpb.Entry, step.endIndex-step.startIndex)}
		if isAdmitted := stream.admitAppend(message, now); isAdmitted != step.isExpected {
			t.Errorf("step %d: isAdmitted=%t, expected %t", index, isAdmitted, step.isExpected)
		}
	}
}

func TestBacklogStaysOffTheStreamOfHeartbeats(t *testing.T) {
	c := startTestCluster(t)
	followerIndex := c.createBacklog()
	c.link.refusesAppendStreams.Store(true)
	c.startMembers(false, followerIndex)
	c.waitUntil("the follower knows the leader", func() bool { return c.members[followerIndex].GetLeaderName() != "" })
	time.Sleep(10 * heartbeatInterval)
	if sentBytes := c.link.streamBytes.Load(); sentBytes >= backlogBytes/4 {
		t.Errorf("%d bytes were streamed without an append stream, expected no part of the backlog of %d", sentBytes, backlogBytes)
	}
	c.link.refusesAppendStreams.Store(false)
	c.checkKeys(followerIndex, "backlog")
}

func TestCommitsContinueWithoutAppendStreams(t *testing.T) {
	c := newTestCluster(t)
	c.link.refusesAppendStreams.Store(true)
	c.startMembers(true, 0, 1, 2)
	c.waitUntilReady(0, 1, 2)
	var writers sync.WaitGroup
	for _, key := range []string{"a", "b", "c", "d"} {
		writers.Go(func() { c.putKey(0, key) })
	}
	writers.Wait()
	c.checkKeys(1, "a", "b", "c", "d")
}

func TestLargeAppendIsSplitIntoConsecutiveParts(t *testing.T) {
	message := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Index: new(uint64(10)), LogTerm: new(uint64(1)), Term: new(uint64(9)), Commit: new(uint64(12))}
	for index, sizeBytes := range []int{appendPartBytes - 1, 1, 3 * appendPartBytes, 0, appendPartBytes} {
		message.Entries = append(message.Entries, &raftpb.Entry{Index: new(uint64(11 + index)), Term: new(uint64(2 + index)), Data: make([]byte, sizeBytes)})
	}
	type part struct{ index, logTerm, firstIndex, entryCount, term, commit uint64 }
	var parts []part
	var filter appendFilter
	filter.openStreams.Store(rafthttp.RaftStreamPrefix+"/msgapp/0", &openStream{})
	for _, p := range filter.filterAppend(message, tracker.Progress{State: tracker.StateReplicate}) {
		parts = append(parts, part{p.GetIndex(), p.GetLogTerm(), p.Entries[0].GetIndex(), uint64(len(p.Entries)), p.GetTerm(), p.GetCommit()})
	}
	if expected := []part{{10, 1, 11, 2, 9, 12}, {12, 3, 13, 1, 9, 12}, {13, 4, 14, 2, 9, 12}}; !slices.Equal(parts, expected) {
		t.Errorf("the parts are %+v, expected %+v", parts, expected)
	}
}
