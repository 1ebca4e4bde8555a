package replication

import "time"

// The nodes of a stalled region resume at different times. The silence that a node has shared with
// its whole region is no evidence that it has failed, so a status reports that part separately.

// regionContact describes the lease messages from all nodes of one region.
type regionContact struct {
	lastTime time.Duration
	// These bound the last interval of more than contactTimeout between two messages.
	stallStartTime, stallEndTime time.Duration
}

func (e *Engine) noteRegionContact(region string, now time.Duration) {
	contact, hasContact := e.regionContacts[region]
	if hasContact && now-contact.lastTime > contactTimeout {
		contact.stallStartTime, contact.stallEndTime = contact.lastTime, now
	}
	contact.lastTime = now
	e.regionContacts[region] = contact
}

// getStallTimeSince returns the part of the last completed stall that follows startTime.
func (c regionContact) getStallTimeSince(startTime time.Duration) time.Duration {
	return max(0, c.stallEndTime-max(c.stallStartTime, startTime))
}
