package transport

import (
	"time"

	"github.com/epochvol/epochvol/internal/network"
)

// GetRoundTrip returns network.GetRoundTrip of the stripe that has sent last, or 0 without an open stripe.
func (s *Session) GetRoundTrip() time.Duration {
	var latest *stripeWriter
	s.mutex.Lock()
	for _, w := range s.writers {
		if latest == nil || w.lastBatchTime.After(latest.lastBatchTime) {
			latest = w
		}
	}
	s.mutex.Unlock()
	if latest == nil {
		return 0
	}
	roundTrip, _ := network.GetRoundTrip(latest.connection) // Fails only on a closed socket.
	return roundTrip
}
