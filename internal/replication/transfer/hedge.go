package transfer

import (
	"errors"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// A read from an optional source is hedged: after hedgeDelay, the fallback source receives a request
// of the same size. If that reply arrives first, all groups bypass the optional source for bypassDuration.
const (
	// hedgeDelay is about a round trip between regions, so the fallback could not have answered much earlier.
	hedgeDelay     = 100 * time.Millisecond
	bypassDuration = 5 * time.Second
)

var errSourceBypassed = errors.New("the optional source is slower than its fallback")

// readHedge states that fallback also holds span, which group is reading from optionalNode.
type readHedge struct {
	group        *Group
	optionalNode string
	fallback     *wire.FetchSource
	span         store.Range
}

// createRequest returns the first request of a fetch of span from the fallback.
func (h *readHedge) createRequest(maxBytes uint32) *wire.SourceRequest {
	start, end := uint64(h.span.Start), uint64(h.span.End)
	if start < h.fallback.Horizon {
		return createScanRequest(&wire.Hole{Start: start, End: min(end, h.fallback.Horizon)}, store.Cursor{}, int(maxBytes))
	}
	return &wire.SourceRequest{
		Operation: wire.SourceOperation_SOURCE_OPERATION_RECORDS, After: start, Through: end,
		MaxBytes: maxBytes, RecordOffset: new(uint32(0)),
	}
}

func (c *Source) isBypassed() bool { return c.manager.getTime() < c.bypassEndTime }

// startHedge hedges the oldest optional call, unless a hedged request is in progress.
func (c *Source) startHedge(now time.Duration) {
	index := slices.IndexFunc(c.calls, (*sourceCall).isOptional)
	if c.isHedging || index < 0 || now-c.calls[index].startTime < hedgeDelay {
		return
	}
	call := c.calls[index]
	c.isHedging = true
	c.manager.options.Scheduler.SpawnTask(func(task *eventloop.Task) {
		_, err := call.hedge.group.awaitReply(task, call.hedge.fallback.Node, call.hedge.createRequest(call.maxBytes))
		c.isHedging = false
		if err == nil && call.reply == nil {
			c.startBypass()
		}
	})
}

// startBypass ends the optional calls. The session stays open, since other groups may require this source.
func (c *Source) startBypass() {
	c.bypassEndTime = c.manager.getTime() + bypassDuration
	calls := slices.Clone(c.calls)
	c.calls = slices.DeleteFunc(c.calls, (*sourceCall).isOptional)
	for _, call := range calls {
		if call.isOptional() {
			call.wake()
		}
	}
}

func (c *sourceCall) isOptional() bool { return c.hedge != nil }
