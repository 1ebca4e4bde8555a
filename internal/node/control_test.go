package node

import (
	"net/http"
	"testing"

	"github.com/epochvol/epochvol/internal/security"
)

func TestOnlyListedNodesReadMetrics(t *testing.T) {
	cluster := createCluster(t, "east-2")
	cluster.Nodes = cluster.Nodes[:2]
	cluster.startVolume()
	for name, expectedStatus := range map[string]int{"east-1": http.StatusOK, "west-1": http.StatusOK, "east-2": http.StatusForbidden} {
		requireSuccess(t, cluster.checkResponse(security.GetNodeIdentity(name), cluster.Nodes[0], "/metrics", expectedStatus, ""))
	}
}
