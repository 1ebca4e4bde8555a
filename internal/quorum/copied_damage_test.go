package quorum

import "testing"

// startClusterWithLaggingVoter stops every member. Member 2 needs a snapshot, and path is the database of member 0.
func startClusterWithLaggingVoter(t *testing.T) (c *testCluster, path string) {
	c = startTestCluster(t)
	c.stopMembers(2)
	for range retainedEntryCount {
		c.putKey(0, "key-00")
	}
	path = c.storeKeysAndStop()
	c.stopMembers(1)
	return c, path
}

func TestLeaderWithValidButOutdatedPage(t *testing.T) {
	t.Parallel()
	c, path := startClusterWithLaggingVoter(t)
	c.removeEntry(path, "key-50")
	c.startMembers(false, 0, 2)
	c.checkStaysStopped(0)
	c.startMembers(false, 1)
	c.checkKeyCount(2)
	c.checkKeyCount(0)
}

func TestLaggingVoterDoesNotCopyDatabaseWithWrongElementCount(t *testing.T) {
	t.Parallel()
	c, path := startClusterWithLaggingVoter(t)
	c.damageKeyPages(path, "key-50", hideLastElement)
	c.startMembers(false, 0, 2)
	c.checkStaysStopped(0)
	c.startMembers(false, 1)
	c.checkKeyCount(2)
	c.checkKeyCount(0)
}
