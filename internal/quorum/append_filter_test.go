package quorum

import (
	"testing"
	"time"
)

const backlogBytes = 256 << 10

// createBacklog stops a follower, commits backlogBytes without it, and limits the link so that ten heartbeats pass during their transfer.
func (c *testCluster) createBacklog() (followerIndex int) {
	followerIndex = (c.findLeader() + 1) % len(c.members)
	c.stopMembers(followerIndex)
	transactions := []Transaction{{Changes: []Change{{Key: schemaPrefix + "backlog", Value: make([]byte, backlogBytes)}}}}
	result := c.members[c.findLeader()].CommitTransactions(c.Context(), transactions)[0]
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

func TestBacklogStaysOffTheStreamOfHeartbeats(t *testing.T) {
	c := startTestCluster(t)
	followerIndex := c.createBacklog()
	c.link.refusesAppendStreams.Store(true)
	c.startMembers(false, followerIndex)
	c.waitUntil("the follower knows the leader", func() bool { return c.members[followerIndex].GetLeaderName() != "" })
	time.Sleep(10 * heartbeatInterval)
	if sentBytes := c.link.streamBytes.Load(); sentBytes >= backlogBytes {
		t.Errorf("%d bytes were streamed without an append stream, expected less than the backlog of %d", sentBytes, backlogBytes)
	}
	c.link.refusesAppendStreams.Store(false)
	c.checkKeys(followerIndex, "backlog")
}
