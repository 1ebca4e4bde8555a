package admin

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// callerSlots holds one semaphore for each caller, so that a caller's excess waits behind only its own calls.
type callerSlots struct {
	slotCount int64
	// semaphores is bounded by the certificates that the cluster has issued.
	semaphores sync.Map
}

// acquireSlot waits for a slot of the caller of ctx.
func (s *callerSlots) acquireSlot(ctx context.Context) (release func(), err error) {
	value, _ := s.semaphores.LoadOrStore(getCaller(ctx), semaphore.NewWeighted(s.slotCount))
	slots := value.(*semaphore.Weighted)
	if err := slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	return func() { slots.Release(1) }, nil
}
