package quorum

import (
	"maps"
	"net"
	"testing"
	"time"

	"github.com/epochvol/epochvol/test/knownissue"
)

func TestVoterWithNewAddressStartsWhileOnlyLeaderIsRenamed(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	leaderIndex := c.findLeader()
	restartedIndex, thirdIndex := (leaderIndex+1)%3, (leaderIndex+2)%3
	c.putKey(restartedIndex, "a")
	c.waitUntilObserved(restartedIndex, leaderIndex)
	c.editController(leaderIndex).Name += "-renamed"
	restarted := c.editController(restartedIndex)
	c.operator = maps.Clone(c.operator)
	delete(c.operator, restarted.Name)
	host, _, _ := net.SplitHostPort(restarted.APIAddress)
	listener := c.openListener(host + ":0")
	restarted.APIAddress = listener.Addr().String()
	c.checkError(listener.Close())

	c.stopMembers(restartedIndex)
	c.startMembers(false, restartedIndex)
	// The member also starts if the third voter knows no leader for absentPeerDelay, which needs no new term.
	var err error
	deadline := time.Now().Add(3 * absentPeerDelay)
	c.waitUntil("the member is ready or has waited", func() bool {
		err = c.members[restartedIndex].CheckReady()
		if c.members[thirdIndex].GetState().GetRaft().GetLeaderId() != c.getMemberID(leaderIndex) {
			t.Skip("the third voter has lost the omitted leader")
		}
		return err == nil || time.Now().After(deadline)
	})
	knownissue.ExpectFailure(t, "A controller with a new API address waits if the same edit renames the leader", err)
}
