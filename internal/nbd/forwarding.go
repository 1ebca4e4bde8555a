package nbd

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/epochvol/epochvol/internal/network"
)

// The private forwarding option extends a writeOrder to the clients of a proxy, whose own open socket
// says nothing about them. The proxy checks its clients after each handshake instead. So where the
// server would confirm another peer, it ends the proxy's connection.
const (
	optionForwarding        = 0x45505646 // "EPVF"
	forwardingOptionBytes   = 8          // version(4) flags(4)
	forwardingOptionVersion = 1
)

// ForwardingFlags describes the connection of a proxy. It is 0 for any other connection.
type ForwardingFlags uint32

const (
	// ForwardingEnabled means that the proxy sends only the writes of clients that were open after the handshake.
	ForwardingEnabled ForwardingFlags = 1 << iota
	// ForwardingHasWrites means that writes are waiting for the connection.
	ForwardingHasWrites
	// ForwardingHasNewWriter means that one of those writes is the first of its client.
	ForwardingHasNewWriter
)

// negotiateForwarding accepts the refusal of a node that has not been upgraded yet.
func (h *clientHandshake) negotiateForwarding() error {
	data := byteOrder.AppendUint32(nil, forwardingOptionVersion)
	_, refusal, err := h.exchangeOption(optionForwarding, byteOrder.AppendUint32(data, uint32(h.options.Forwarding)))
	h.hasForwarding = refusal == nil
	return err
}

func (h *serverHandshake) handleForwarding(data []byte) {
	if h.answerPrivateOption("forwarding", data, forwardingOptionVersion, forwardingOptionBytes) {
		h.features.forwarding = ForwardingFlags(byteOrder.Uint32(data[4:]))
	}
}

// isNewWriter is false for a proxy that only reconnects. Two of them would otherwise end each other forever.
func (c *connection) isNewWriter() bool {
	return c.features.forwarding == 0 || c.features.forwarding&ForwardingHasNewWriter != 0
}

// EndClosedConnections ends each connection whose client has closed its socket, and waits until
// its export is closed or ctx ends.
func (s *Server) EndClosedConnections(ctx context.Context) {
	s.mutex.Lock()
	connections := slices.Collect(maps.Keys(s.watched))
	s.mutex.Unlock()
	var checks sync.WaitGroup
	for _, c := range connections {
		checks.Go(func() {
			if err := c.checkClientOpen(); err != nil {
				c.abortConnection()
				awaitSignal(ctx, c.exportClosed)
			}
		})
	}
	checks.Wait()
}

// checkClientOpen probes a client on another machine. If that has no unanswered write, its next write is probed.
func (c *connection) checkClientOpen() error {
	if isLocal, err := network.CheckLocalPeerOpen(c.socket); isLocal {
		return err
	}
	c.probeMutex.Lock()
	defer c.probeMutex.Unlock()
	c.order.setMinConfirmedNumber(c, c.server.acceptCount.Add(1))
	isConfirmed, err := c.probePeer()
	if isConfirmed {
		c.order.setMinConfirmedNumber(c, 0)
	}
	return err
}

func (o *writeOrder) setMinConfirmedNumber(c *connection, number uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	c.minConfirmedNumber = number
}
