package quorum

import (
	"testing"
	"time"
)

func TestLeaderWhoseEntriesAreDroppedResigns(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	c.link.smallMTUAddress.Store(c.config.Controllers[c.findLeader()].QuorumAddress)
	c.waitUntil("a large entry commits", func() bool { return c.putBacklog(c.findLeader(), "large").IsCommitted })
}

func TestLeaderWhoseEntryIsSlowDoesNotResign(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	leaderIndex := c.findLeader()
	server := c.members[leaderIndex].server.Load()
	revision := server.KV().Rev()
	c.link.bytesPerSecond.Store(backlogBytes / int64(commitStallTimeout/time.Second+3))
	c.waitUntil("the entry is applied", func() bool { return c.putBacklog(c.findLeader(), "large").Revision > revision })
	if isClosed(server.StoppingNotify()) {
		t.Error("the leader restarted its member while its entry was in transit")
	}
}
