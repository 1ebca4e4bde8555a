package simulation

import "time"

// IsCongested is false, since a simulated link has no TCP that could report progress.
func (*endpoint) IsCongested(time.Duration) bool { return false }
