package nbd

import (
	"net"

	"github.com/epochvol/epochvol/internal/network"
)

// GetWaiterCount returns the length of the queue for memory.
func (s *Server) GetWaiterCount() int {
	s.budget.mutex.Lock()
	defer s.budget.mutex.Unlock()
	return s.budget.waiters.GetItemCount()
}

// GetRequestBytesByTenant has an entry for each tenant's account.
func (s *Server) GetRequestBytesByTenant() map[string]int64 {
	s.budget.mutex.Lock()
	defer s.budget.mutex.Unlock()
	requestBytes := map[string]int64{}
	for name, tenant := range s.budget.tenants {
		requestBytes[name] = tenant.used[resourceRequestBytes]
	}
	return requestBytes
}

// HasUnacknowledgedOutput reports whether the TCP of the client at address owes an acknowledgement.
func (s *Server) HasUnacknowledgedOutput(address net.Addr) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for c := range s.watched {
		if c.socket.RemoteAddr().String() == address.String() {
			byteCount, _ := network.CountUnacknowledgedBytes(c.socket)
			return byteCount > 0
		}
	}
	return false
}
