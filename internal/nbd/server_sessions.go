package nbd

import "context"

// A client cancels its requests by replacing its connection. That must also work while its tenant has
// no connection to spare, so a session's new connection can take the account of the one that it ends.

type sessionKey struct {
	sessionID  uint64
	exportName string
}

// sessionAccount is the share of the connections that a session's newest connection has.
type sessionAccount struct {
	// released is closed once the connection is no longer counted.
	released chan struct{}
	// Server.mutex guards isTaken.
	isTaken bool
}

// findSession returns nil if the session has no connection.
func (s *Server) findSession(key sessionKey) *sessionAccount {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sessions[key]
}

func (s *Server) addSession(c *connection) {
	if c.sessionID == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c.session = &sessionAccount{released: make(chan struct{})}
	s.sessions[sessionKey{c.sessionID, c.exportName}] = c.session
}

// removeSession requires s.mutex.
func (s *Server) removeSession(c *connection) {
	if c.session == nil {
		return
	}
	close(c.session.released)
	if key := (sessionKey{c.sessionID, c.exportName}); s.sessions[key] == c.session {
		delete(s.sessions, key)
	}
}

// takeAccount returns true at most once for each account.
func (s *Server) takeAccount(account *sessionAccount) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasTaken := account.isTaken
	account.isTaken = true
	return !wasTaken
}

// admitReplacement is admitConnection, except that c waits for the release of replaced, which may be
// nil, instead of being refused.
func (s *Server) admitReplacement(ctx context.Context, c *connection, info ExportInfo, replaced *sessionAccount) error {
	budget, err := s.budget.openAccount(info)
	if err != nil && replaced != nil && s.takeAccount(replaced) && awaitSignal(ctx, replaced.released) {
		budget, err = s.budget.openAccountBeyondShare(info), nil
	}
	return s.finishAdmission(c, budget, err)
}
