package transport

import (
	"net"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/network"
)

// HasReceivedWithin reports whether any stripe's TCP has received a byte within interval. A reader
// sees no byte of an incomplete TLS record, which can take longer than interval on a slow link.
func (s *Session) HasReceivedWithin(interval time.Duration) bool {
	return slices.ContainsFunc(s.listConnections(), func(connection net.Conn) bool {
		silence, err := network.GetReceiveSilence(connection)
		return err == nil && silence < interval
	})
}

// GetPartialBytes returns what has arrived of the messages that are not yet delivered.
func (s *Session) GetPartialBytes() int {
	s.receiver.mutex.Lock()
	defer s.receiver.mutex.Unlock()
	return s.receiver.partialBytes
}

// GetQueuedBytes returns the size of the messages that are not yet completely sent.
func (s *Session) GetQueuedBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queue.queuedBytes
}

func (s *Session) listConnections() (connections []net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, w := range s.writers {
		connections = append(connections, w.connection)
	}
	return connections
}
