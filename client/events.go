package client

import (
	"context"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// eventRetryDelay is long because every reader of the cluster retries during an election.
const eventRetryDelay = 250 * time.Millisecond

// ListEvents returns one page of the events after request.Cursor; IterateEvents visits all pages.
func (c *Client) ListEvents(
	ctx context.Context, request *epochvolv1.ListEventsRequest,
) (*epochvolv1.ListEventsResponse, error) {
	delays := callDelays{hedge: hedgeDelay, retry: eventRetryDelay}
	if request.GetWait() {
		delays.hedge += epochvolv1.MaxEventWaitTime
	}
	return callHedgedWithDelays(ctx, c, delays, adminService.ListEvents, request)
}

// IterateEvents yields each event after request.Cursor once, oldest first. With request.Wait it
// continues with new events, through elections, until ctx ends. It ends after yielding an error.
// connect.CodeOutOfRange means that events after the cursor are no longer stored.
func (c *Client) IterateEvents(
	ctx context.Context, request *epochvolv1.ListEventsRequest,
) iter.Seq2[*epochvolv1.Event, error] {
	return func(yield func(*epochvolv1.Event, error) bool) {
		pageRequest := proto.CloneOf(request)
		isFilteredLocally := len(splitNames(request.GetVolumes())) > 1
		if isFilteredLocally {
			pageRequest.Volumes = nil
		}
		for {
			page, err := c.ListEvents(ctx, pageRequest)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, event := range page.GetEvents() {
				isSelected := !isFilteredLocally || slices.Contains(request.GetVolumes(), event.GetVolume())
				if isSelected && !yield(event, nil) {
					return
				}
			}
			if len(page.GetEvents()) == 0 && !request.GetWait() {
				return
			}
			pageRequest.Cursor = page.GetNextCursor()
		}
	}
}

// ListIncidents returns the records of the failures of regions and nodes, oldest first.
func (c *Client) ListIncidents(
	ctx context.Context, request *epochvolv1.ListIncidentsRequest,
) (*epochvolv1.ListIncidentsResponse, error) {
	return callHedged(ctx, c, adminService.ListIncidents, request)
}
