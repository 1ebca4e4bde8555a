package node

import (
	"testing"

	"github.com/epochvol/epochvol/internal/network/networktest"
	"github.com/epochvol/epochvol/internal/security"
)

func TestOwnerRefusesAnotherNodeAtItsFollowersAddress(t *testing.T) {
	c := createCluster(t)
	c.startNode(c.Nodes[0])
	stopFollower := c.startNode(c.Nodes[1])
	c.assignVolume()
	stopFollower()
	other := security.GetNodeIdentity("east-1")
	networktest.RequireRefusal(t, c.Cluster, c.Nodes[1].PeerAddress, other)
}
