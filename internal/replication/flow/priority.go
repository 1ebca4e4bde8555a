package flow

import "time"

// ShouldYield reports whether a link must pause for another link to the same region, since they
// share its bandwidth. Each age is that of the link's oldest exposed write that is not sent yet.
// The busiest link would otherwise get only an equal share for the largest backlog.
func ShouldYield(ownAge, otherAge time.Duration) bool {
	return otherAge > max(StallTimeout, ownAge+SilenceTimeout)
}
