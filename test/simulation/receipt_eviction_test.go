package simulation

import (
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/receipt"
)

// A connection holds no copy of its session's receipts, so it must notice their eviction.
func TestWriteIsNotRepeatedIfItsReceiptIsEvictedAfterTheHandshake(t *testing.T) {
	runScenario(t, 1, time.Minute, func(c *scenario) {
		session := c.loseReplies()[0]
		c.reconnectSession(session)
		delayed := session.unanswered
		session.unanswered = nil
		c.evictReceipts()
		c.resendWrite(session.connection, delayed[0])
		c.waitUntilTrue("the owner closed the connection", session.connection.isEnded)
	})
}

// evictReceipts fills the group's table with new sessions.
func (c *scenario) evictReceipts() {
	for range receipt.MaxSessionCount {
		other := c.connectSession().connection
		c.requireSuccess(c.awaitOperation(c.task, c.submitWrite(other, 0)))
		other.closeConnection()
	}
}
