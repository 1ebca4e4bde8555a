package quorum

import "context"

// ReadRevision returns a revision that includes every transaction committed before the call.
// It takes one round trip to a majority, which concurrent calls share, and writes nothing.
func (m *Member) ReadRevision(ctx context.Context) (int64, error) {
	server := m.server.Load()
	if server == nil {
		return 0, ErrNotRunning
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := server.LinearizableReadNotify(ctx); err != nil {
		return 0, err
	}
	return server.KV().Rev(), nil
}
