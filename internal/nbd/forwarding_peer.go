package nbd

import "github.com/epochvol/epochvol/internal/network"

// Peer is the client of one of a proxy's connections. Its methods may be called concurrently.
type Peer interface {
	// ConfirmOpen returns true if the client was open at some time during the call. An error means
	// that its connection has ended. A client on another machine needs an unanswered write, and permits
	// few checks until that is answered. So unless isRequired is true, it gets only the first of those.
	ConfirmOpen(isRequired bool) (isConfirmed bool, _ error)
	// GetQueuedCost describes the client's requests that wait for the write order, before their SubmitRequest.
	GetQueuedCost() (requestCount, chargedBytes int64)
	// IsKnownClosed sends nothing to the client, so it can miss the close of one on another machine.
	IsKnownClosed() bool
	// HasRequestedDisconnection reports whether NBD_CMD_DISC has arrived.
	HasRequestedDisconnection() bool
}

// PeerObserver is an optional interface of an Export.
type PeerObserver interface {
	// SetPeer is called once, before the reply that lets the client send requests.
	SetPeer(peer Peer)
}

// HasRequestedDisconnection implements Peer.
func (c *connection) HasRequestedDisconnection() bool { return c.hasRequestedDisconnection.Load() }

// GetQueuedCost implements Peer.
func (c *connection) GetQueuedCost() (requestCount, chargedBytes int64) {
	return int64(c.orderQueue.requestCount.Load()), c.orderQueue.chargedBytes.Load()
}

// IsKnownClosed implements Peer.
func (c *connection) IsKnownClosed() bool {
	isLocal, err := network.CheckLocalPeerOpen(c.socket)
	if !isLocal {
		err = network.CheckPeerOpen(c.socket)
	}
	return err != nil
}

// ConfirmOpen implements Peer.
func (c *connection) ConfirmOpen(isRequired bool) (bool, error) {
	isConfirmed, err := c.checkClientOpen(isRequired)
	if err != nil {
		c.abortConnection()
		return false, err
	}
	return isConfirmed, nil
}

func (c *connection) checkClientOpen(isRequired bool) (isConfirmed bool, _ error) {
	if isLocal, err := network.CheckLocalPeerOpen(c.socket); isLocal {
		return true, err
	}
	c.probeMutex.Lock()
	defer c.probeMutex.Unlock()
	if !isRequired && c.probeCount.Load() > 0 {
		return false, network.CheckPeerOpen(c.socket)
	}
	return c.probePeer()
}
