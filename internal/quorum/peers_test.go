package quorum

import "testing"

func TestRegionIsNotVotingWhileItsMemberHasABacklog(t *testing.T) {
	c := startTestCluster(t)
	leaderIndex := c.findLeader()
	followerIndex := (leaderIndex + 1) % len(c.members)
	leader, follower := c.members[leaderIndex], c.config.Controllers[followerIndex]
	isVoting := func() bool { return leader.IsRegionVoting(follower.Region) }
	c.waitUntil("the region votes", isVoting)
	c.link.stalledMemberID.Store(c.getMemberID(followerIndex))
	defer c.link.stalledMemberID.Store(0)
	c.putKey(leaderIndex, "key")
	c.waitUntil("the region does not vote although its member is ready", func() bool {
		return !isVoting() && c.members[followerIndex].CheckReady() == nil
	})
	c.link.stalledMemberID.Store(0)
	c.waitUntil("the region votes again", isVoting)
}
