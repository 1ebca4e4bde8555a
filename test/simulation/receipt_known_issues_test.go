package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/node/exports"
	"github.com/epochvol/epochvol/test/knownissue"
)

func TestSessionResendsAfterEvictionOfRecentReceipts(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		client := c.loseReplies()[0].client
		c.evictReceipts()
		client.ConnectionNumber++
		client.MinResentSequence = 1
		owner, actual := c.owner.instance, errors.New("no reply")
		owner.PostCallback(func() {
			owner.exports.OpenExport("first", client, func() {}, func(_ *exports.Export, err error) { actual = err })
		})
		c.task.SleepFor(time.Second)
		if actual != nil && !errors.Is(actual, nbd.ErrOutcomeUnknown) {
			c.reportFailure("the handshake gave the error %v, expected none or %v", actual, nbd.ErrOutcomeUnknown)
		}
		knownissue.ExpectFailure(t, "A device ends if a recent receipt is evicted", actual,
			"the outcome of the unanswered writes is unknown")
	})
}
