package replication

import (
	"time"

	"github.com/epochvol/epochvol/internal/capacity"
)

// Only a commit of the record evicts a second remote copy. The controller makes one once the node
// exceeds capacity.CopyLimit. Meanwhile a write that needs that space waits instead of failing.

// witnessEvictionTimeout bounds the wait for the next such commit, and for the space that it frees.
const witnessEvictionTimeout = 15 * time.Second

type witnessEviction struct {
	// copyCount is the number of evictable second remote copies at the last tick.
	copyCount int
	deadline  time.Duration
}

func (e *Engine) updateWitnessEviction() {
	w, copyCount := &e.classSpace.witnessEviction, e.getRoleIndex().evictableWitnessCount
	isWithinLimit := e.store.GetUsage().LiveBytes <= capacity.CopyLimit.GetBytes(e.store.GetUsableBytes())
	if copyCount < w.copyCount || copyCount > 0 && isWithinLimit {
		w.deadline = e.getTime() + witnessEvictionTimeout
	}
	w.copyCount = copyCount
}
