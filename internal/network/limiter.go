package network

import (
	"net"
	"sync"
)

// ClientLimiter counts connections by the client's IP address, so that one client cannot exhaust a listener.
type ClientLimiter struct {
	maxConnectionCount int
	mutex              sync.Mutex
	connectionCounts   map[string]int
}

// NewClientLimiter returns a limiter that admits maxConnectionCount connections per client.
func NewClientLimiter(maxConnectionCount int) *ClientLimiter {
	return &ClientLimiter{maxConnectionCount: maxConnectionCount, connectionCounts: make(map[string]int)}
}

// AddConnection counts connection, and reports whether it is within the limit. RemoveConnection must follow in either case.
func (l *ClientLimiter) AddConnection(connection net.Conn) bool {
	return l.changeCount(connection, 1) <= l.maxConnectionCount
}

// RemoveConnection reverses AddConnection.
func (l *ClientLimiter) RemoveConnection(connection net.Conn) { l.changeCount(connection, -1) }

func (l *ClientLimiter) changeCount(connection net.Conn, difference int) int {
	host := getHostName(connection.RemoteAddr().String())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := l.connectionCounts[host] + difference
	if l.connectionCounts[host] = count; count == 0 {
		delete(l.connectionCounts, host)
	}
	return count
}
