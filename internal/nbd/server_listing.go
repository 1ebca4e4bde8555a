package nbd

import (
	"context"
	"fmt"

	"golang.org/x/sync/semaphore"
)

// handleList sends its replies itself. They can take megabytes, so the connections of one
// certificate name hold one listing at a time.
func (h *serverHandshake) handleList(ctx context.Context) error {
	var clientName string
	if h.client.Certificate != nil {
		clientName = h.client.Certificate.Subject.CommonName
	}
	value, _ := h.server.listingSemaphores.LoadOrStore(clientName, semaphore.NewWeighted(1))
	listings := value.(*semaphore.Weighted)
	if err := listings.Acquire(ctx, 1); err != nil {
		h.reportBackendError(fmt.Errorf("wait for the client's earlier NBD_OPT_LIST: %w", err))
		return nil
	}
	defer listings.Release(1)
	names, err := h.server.backend.ListExports(ctx, h.client)
	if err != nil {
		h.reportBackendError(err)
		return nil
	}
	for _, name := range names {
		h.appendOptionReply(replyServer, appendString(nil, name))
	}
	h.appendOptionReply(replyAck, nil)
	return h.flushOutput()
}
