package quorum

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/epochvol/epochvol/internal/reactor"
)

func TestStreamIsResetOnceForEachPositionOfAFollowerThatLacksEntries(t *testing.T) {
	var streams appendStreams
	now := time.Now()
	for index, step := range []struct {
		follower      tracker.Progress
		expectedCount int
	}{
		{tracker.Progress{State: tracker.StateReplicate, Match: 100}, 0},
		{tracker.Progress{State: tracker.StateProbe, Match: 10, Next: 50}, 1},
		{tracker.Progress{State: tracker.StateProbe, Match: 10, Next: 50}, 0},
		{tracker.Progress{State: tracker.StateProbe, Match: 10, Next: 11}, 1},
		{tracker.Progress{State: tracker.StateReplicate, Match: 60, Next: 70}, 1},
		{tracker.Progress{State: tracker.StateReplicate, Match: 60, Next: 80}, 0},
		{tracker.Progress{State: tracker.StateSnapshot, Match: 60}, 0},
	} {
		status := raft.Status{BasicStatus: raft.BasicStatus{ID: 1}, Progress: map[uint64]tracker.Progress{1: {Match: 100}, 2: step.follower}}
		earlyCount := len(streams.listStalledFollowers(status, now))
		now = now.Add(appendStallTimeout)
		if count := len(streams.listStalledFollowers(status, now)); earlyCount != 0 || count != step.expectedCount {
			t.Errorf("step %d: %d resets before appendStallTimeout and %d after it, expected 0 and %d", index, earlyCount, count, step.expectedCount)
		}
	}
}

func TestStalledFollowerReconnectsAfterTheReset(t *testing.T) {
	c := startTestCluster(t)
	leaderIndex := c.findLeader()
	followerIndex := (leaderIndex + 1) % len(c.members)
	followerID, opened := c.getMemberID(followerIndex), &c.members[leaderIndex].server.Load().appendStreams.sockets
	waitForStream := func(previous net.Conn) (socket net.Conn) {
		c.waitUntil("the follower has opened a stream", func() bool {
			value, _ := opened.Load(followerID)
			socket, _ = value.(net.Conn)
			return socket != nil && socket != previous
		})
		return socket
	}
	socket := waitForStream(nil)
	streams := appendStreams{progress: map[uint64]followerProgress{followerID: {}}}
	streams.sockets.Store(followerID, socket)
	streams.resetStalledStreams(raft.Status{Progress: map[uint64]tracker.Progress{0: {Match: 1}, followerID: {}}})
	if err := socket.SetDeadline(time.Time{}); !errors.Is(err, net.ErrClosed) {
		t.Fatalf("the socket returned %v, expected %v", err, net.ErrClosed)
	}
	waitForStream(socket)
	c.putKey(leaderIndex, "key")
	c.checkKeys(followerIndex, "key")
}

func TestSocketIsFoundBelowTheWrappersOfATLSListener(t *testing.T) {
	socket := &net.TCPConn{}
	if found := getSocket(writeTimeoutConnection{tls.Server(&reactor.BatchingConnection{Conn: socket}, nil)}); found != socket {
		t.Errorf("found a %T, expected the socket", found)
	}
}
