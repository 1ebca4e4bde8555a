package nbd

import (
	"fmt"
	"time"

	"github.com/epochvol/epochvol/internal/network"
)

const (
	// A client is stalled if it neither continues a payload nor takes its replies for stallTimeout.
	stallTimeout    = 2 * time.Second
	penaltyDuration = 30 * time.Second
	// A scan reclaims a bounded amount, because the waiting requests that get it all start at once.
	maxReclaimedBytes           = 8 << 20
	maxReclaimedConnectionCount = 64
)

// closeStalledConnections reclaims the memory of stalled clients that have exhausted their share.
func (s *Server) closeStalledConnections(connections []*connection) {
	s.budget.advancePenalties()
	var reclaimedBytes int64
	closedCount := 0
	for _, c := range connections {
		isStalled := c.advanceStallTimers()
		canReclaim := reclaimedBytes < maxReclaimedBytes && closedCount < maxReclaimedConnectionCount
		if !canReclaim || !isStalled {
			continue
		}
		if heldBytes := c.budget.penalizeStall(); heldBytes > 0 {
			s.logWarning("NBD connection closed", c.socket.RemoteAddr(), fmt.Errorf(
				"the client of %q has been stalled for %s with %d bytes, and tenant %q is short of memory",
				c.exportName, stallTimeout, heldBytes, c.budget.getTenant().name))
			c.resetConnection()
			reclaimedBytes += heldBytes
			closedCount++
		}
	}
}

// advanceStallTimers is called in each scan. A wait is the server's own if it has dropped input,
// or if its loop has yet to use a socket that is ready.
func (c *connection) advanceStallTimers() (isStalled bool) {
	if c.socketMemory.getInputDelay() > 0 {
		return false
	}
	isInputStalled := c.receiveStall.advanceTimer(stallTimeout) && c.isAwaitingInput()
	isOutputStalled := c.sendStall.advanceTimer(stallTimeout) && c.isAwaitingAcknowledgement() &&
		!c.socketMemory.isReceivingRetransmission()
	return c.probeStall.advanceTimer(stallTimeout) || isInputStalled || isOutputStalled
}

// resetConnection also discards the kernel's output, which would otherwise outlive the socket.
func (c *connection) resetConnection() {
	if socket := c.socketMemory.socket; socket != nil {
		_ = network.DiscardOutputOnClose(socket) // Fails only on a closed socket.
	}
	c.abortConnection()
}

// penalizeStall returns what the connection holds, or 0 if its share has room for any request.
// On a host, unrelated volumes fill that share, so only the TransferTimeout ends a stalled client.
func (b *connectionBudget) penalizeStall() (heldBytes int64) {
	if b.server.isOfHost {
		return 0
	}
	b.server.mutex.Lock()
	defer b.server.mutex.Unlock()
	if b.requests.overdraftBytes == 0 && b.isWithinShare(resourceRequestBytes, maxRequestCostBytes) {
		return 0
	}
	b.getTenant().penaltyScanCount = int(penaltyDuration / scanInterval)
	return b.requests.getBytes()
}

func (s *serverBudget) advancePenalties() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, tenant := range s.tenants {
		tenant.penaltyScanCount = max(tenant.penaltyScanCount-1, 0)
	}
	s.admitWaiters(nil)
}
