package admin

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/epochvol/epochvol/internal/controller/remote"
)

const (
	// listingTimePerItem is about four times what describing one volume or report takes on the coordinator's loop.
	listingTimePerItem = 16 * time.Microsecond
	// A listing of at most maxUnpacedItemCount items never waits.
	maxUnpacedItemCount = 64
	// maxTenantNameCount is at least what the clients of any release send.
	maxTenantNameCount = 4096
)

// listingPacer makes large listings take turns. Clients poll fastest during a failover, when
// the coordinator's loop is needed most. A call that is cancelled while it waits costs nothing.
type listingPacer struct {
	turn *semaphore.Weighted
	// waiters admits one listing of each caller to the queue for turn.
	waiters *callerSlots
}

func newListingPacer() listingPacer {
	return listingPacer{turn: semaphore.NewWeighted(1), waiters: &callerSlots{slotCount: 1}}
}

func (p listingPacer) acquireTurn(ctx context.Context) error {
	release, err := p.waiters.acquireSlot(ctx)
	if err != nil {
		return err
	}
	defer release()
	return p.turn.Acquire(ctx, 1)
}

// checkNameCount bounds the turn and the response that one listing of a tenant or a monitor can claim.
func checkNameCount(names []string) error {
	if len(names) > maxTenantNameCount {
		return connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("the request has %d names, expected at most %d", len(names), maxTenantNameCount))
	}
	return nil
}

// runListing calls list, which returns its item count, in turn. expectedCount is 0 if the request does not bound that count.
func (p listingPacer) runListing(ctx context.Context, expectedCount int, list func() int) error {
	if expectedCount > 0 && expectedCount <= maxUnpacedItemCount {
		list()
		return nil
	}
	if err := p.acquireTurn(ctx); err != nil {
		return remote.NewUnavailableError("wait for earlier listings: %v", err)
	}
	releaseTurnAfter := func(itemCount int) {
		time.AfterFunc(listingTimePerItem*time.Duration(itemCount), func() { p.turn.Release(1) })
	}
	if expectedCount == 0 {
		releaseTurnAfter(list())
	} else {
		releaseTurnAfter(expectedCount)
		list()
	}
	return nil
}
