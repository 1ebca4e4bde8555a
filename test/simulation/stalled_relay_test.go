package simulation

import (
	"testing"

	"github.com/epochvol/epochvol/internal/store"
)

// As behind an MTU black hole, leases and offers reach the standby, and blocks do not.
func TestStandbyThatReceivesOnlySmallMessagesDoesNotSlowWriters(t *testing.T) {
	runBacklogScenario(t, func(c *backlogScenario) {
		c.cutLink(east, north, untilEnd)
		c.blockSessions(func(from *endpoint) bool {
			return c.isRelayReply(from) && len(from.inFlight[0].data) > store.BlockSizeBytes
		})
		c.network.relayBytesPerSecond = 0
		c.requireUnthrottledWriters()
		c.blockSessions(nil)
	})
}
