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
	restartedIndex := (leaderIndex + 1) % 3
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

	term := c.members[leaderIndex].GetState().GetRaft().GetTerm()
	c.stopMembers(restartedIndex)
	c.startMembers(false, restartedIndex)
	time.Sleep(3 * absentPeerDelay)
	err := c.members[restartedIndex].CheckReady()
	if err == nil && c.members[leaderIndex].GetState().GetRaft().GetTerm() != term {
		t.Skip("an election has replaced the omitted leader")
	}
	knownissue.ExpectFailure(t, "A controller with a new API address waits if the same edit renames the leader", err)
}
