package nbd

import "time"

const leasePollInterval = 20 * time.Millisecond

// awaitLease is the last step before the socket. It returns true if the batch must wait for a wakeup.
// Without a lease, a connection that is stopping discards its replies.
func (s *replySender) awaitLease() bool {
	switch c := s.connection; {
	case s.lease == nil || s.lease.IsValid():
		return false
	case c.stopContext.Err() != nil:
		c.abortConnection()
		return false
	case s.leaseTimer == nil:
		s.leaseTimer = time.AfterFunc(leasePollInterval, c.writer.SendWakeup)
	default:
		s.leaseTimer.Reset(leasePollInterval)
	}
	if !s.isBlocked {
		s.connection.sendTimer.restartTimer() // The wait is not the client's.
	}
	return true
}
