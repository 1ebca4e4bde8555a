package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

func TestWaitForADrainEndsWithItsCancellation(t *testing.T) {
	var pollCount atomic.Int32
	c := newMockAdminClient(t, time.Minute, newMockAdminHandler(func(_ context.Context, request any) (connect.AnyResponse, error) {
		if _, isListing := request.(*epochvolv1.ListVolumesRequest); isListing {
			return connect.NewResponse(&epochvolv1.ListVolumesResponse{}), nil
		}
		node := &epochvolv1.Node{Name: "east-1", State: "draining", StandbyCount: 1}
		if pollCount.Add(1) > 2 {
			node.State = "up"
		}
		return connect.NewResponse(&epochvolv1.GetStatusResponse{Nodes: []*epochvolv1.Node{node}}), nil
	}))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := c.WaitUntilDrained(ctx, "east-1", nil); connect.CodeOf(err) != connect.CodeAborted || pollCount.Load() != 3 {
		t.Errorf("err=%v pollCount=%d, expected the code aborted at the third poll", err, pollCount.Load())
	}
}
