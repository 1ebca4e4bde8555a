package wire

import "time"

const (
	// ReadLeaseDuration is the validity of a ReadLease on the node's clock, from its request.
	ReadLeaseDuration = 3 * time.Second
	// ReadLeaseWait is the same on a controller's clock. It covers rates that are each within 10% of true.
	ReadLeaseWait = ReadLeaseDuration * 5 / 4
)
