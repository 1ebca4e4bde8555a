package coordinator

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/wire"
)

// getDetection returns the first detection of the group's present failure, which is now if there was none.
func (c *Coordinator) getDetection(g *group) *wire.FailureDetection {
	if first := cmp.Or(g.record.Detection, g.detection); first != nil {
		return first
	}
	detection := &wire.FailureDetection{DetectedUnixNanoseconds: c.getUnixNanoseconds()}
	if owner := c.nodes[g.record.Owner.Node]; owner != nil && owner.remoteContactTime > 0 {
		silence := max(c.getTime()-owner.remoteContactTime, c.getOwnerSilence(g.record, c.getTime()))
		detection.LastContactUnixNanoseconds = detection.DetectedUnixNanoseconds - int64(silence)
	}
	return detection
}

// planDetection keeps a failure's first detection until the owner serves again or the epoch ends. A failover
// that is blocked may outlast this controller, so only then the record gets it. It returns the next record, or nil.
func (c *Coordinator) planDetection(g *group, cause recoveryCause, now time.Duration) *wire.GroupRecord {
	switch {
	case cause != causeNone && cause != causeRestart:
		g.detection = c.getDetection(g)
		if g.record.Detection != nil || g.blockedReason == "" {
			return nil
		}
	case c.getStatus(g, now).GetIsServing():
		g.detection = nil
		if g.record.Detection == nil {
			return nil
		}
	default:
		return nil
	}
	next := proto.CloneOf(g.record)
	next.Detection = g.detection
	return next
}
