package simulation

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestRebuildWaitsForNodeOfEarlierRelease(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		c.loseQuorum()
		c.network.isCallLost = func(to *node, request *wire.NodeRequest) bool {
			if to == c.standby {
				request.FormatVersion = wire.FormatVersion + 1
			}
			return false
		}
		request := &epochvolv1.RebuildQuorumRequest{Force: true}
		c.requireCode(retryCommand(c, (*coordinator.Coordinator).RebuildQuorum, request), connect.CodeFailedPrecondition)
		c.network.isCallLost = nil
		c.rebuildQuorum(c.task)
	})
}
