package nbd

import (
	"net"
	"time"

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

// ExhaustInputCapacity makes every pause shrink the receive buffer.
func (s *Server) ExhaustInputCapacity() {
	s.budget.mutex.Lock()
	defer s.budget.mutex.Unlock()
	s.budget.capacity[resourceInputBytes] = 0
}

// findConnection returns nil if no client has address.
func (s *Server) findConnection(address net.Addr) *connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for c := range s.watched {
		if c.socket.RemoteAddr().(*net.TCPAddr).Port == address.(*net.TCPAddr).Port {
			return c
		}
	}
	return nil
}

// checkSocket returns false if no client has address.
func (s *Server) checkSocket(address net.Addr, condition func(socket net.Conn) bool) bool {
	c := s.findConnection(address)
	return c != nil && condition(c.socket)
}

// PauseDuringInputDelay pauses and resumes the idle client at address, as if an earlier pause had
// given it inputDelay. It returns the size of the receive buffer during the pause.
func (s *Server) PauseDuringInputDelay(address net.Addr, inputDelay time.Duration) (sizeBytes int) {
	memory := s.findConnection(address).socketMemory
	memory.beginPause(0)
	defer memory.endPause()
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	memory.inputDueTime = time.Now().Add(inputDelay)
	sizeBytes, _ = network.GetReceiveBuffer(memory.socket)
	return sizeBytes
}

// HasLargerReceiveBuffer reports whether the buffer for the client at address exceeds sizeBytes.
func (s *Server) HasLargerReceiveBuffer(address net.Addr, sizeBytes int) bool {
	return s.checkSocket(address, func(socket net.Conn) bool {
		actualBytes, _ := network.GetReceiveBuffer(socket)
		return actualBytes > sizeBytes
	})
}

// HasUnacknowledgedOutput reports whether the TCP of the client at address owes an acknowledgement.
func (s *Server) HasUnacknowledgedOutput(address net.Addr) bool {
	return s.checkSocket(address, func(socket net.Conn) bool {
		byteCount, _ := network.CountUnacknowledgedBytes(socket)
		return byteCount > 0
	})
}

// HasDroppedInput reports whether the kernel holds input of the client at address, and has dropped some.
func (s *Server) HasDroppedInput(address net.Addr) bool {
	return s.checkSocket(address, func(socket net.Conn) bool {
		delay, _ := network.GetRetransmissionDelay(socket)
		unreadBytes, _ := network.CountUnreadBytes(socket)
		return delay > 0 && unreadBytes > 0
	})
}

// IsWindowClosed reports whether output has waited for the window of the client at address.
func (s *Server) IsWindowClosed(address net.Addr) bool {
	return s.checkSocket(address, func(socket net.Conn) bool { return network.IsPeerWindowClosed(socket, scanInterval) })
}

// GetSocketBytes returns the socket memory that is charged.
func (s *Server) GetSocketBytes() int64 { return s.budget.getSocketBytes() }

// HasWait reports whether the oldest wait of a connection has stage, and has lasted for a second.
func (s *Server) HasWait(stage string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for c := range s.watched {
		if wait, _ := c.findSlowWait(s.scanCount.Load()); wait.stage == stage {
			return true
		}
	}
	return false
}
