package client

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/dynamicpb"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/apitest"
)

func TestRequestWithAddedFieldNeverReachesAControllerThatIgnoresIt(t *testing.T) {
	var deletionCount atomic.Int32
	earlierHandler := newMockAdminHandler(func(_ context.Context, request any) (connect.AnyResponse, error) {
		if _, isStatus := request.(*epochvolv1.GetStatusRequest); isStatus {
			return connect.NewResponse(&epochvolv1.GetStatusResponse{}), nil
		}
		deletionCount.Add(1)
		return connect.NewResponse(&epochvolv1.DeleteVolumesResponse{}), nil
	})
	upgradedHandler := http.NewServeMux()
	upgradedHandler.Handle("/", earlierHandler)
	upgradedHandler.Handle(epochvolv1.StrictPathPrefix+"/", http.StripPrefix(epochvolv1.StrictPathPrefix, earlierHandler))

	type response = epochvolv1.DeleteVolumesResponse
	type method = adminMethod[dynamicpb.Message, response]
	deleteVolumes := func(service adminService, ctx context.Context, _ *dynamicpb.Message) (*response, error) {
		return service.DeleteVolumes(ctx, &epochvolv1.DeleteVolumesRequest{})
	}
	for name, call := range map[string]func(context.Context, *Client, method, *dynamicpb.Message) (*response, error){
		"hedged": callHedged[dynamicpb.Message, response], "monitored": callMonitored[dynamicpb.Message, response],
	} {
		for _, test := range []struct {
			handler       http.Handler
			request       string
			expectedCount int32
		}{
			{earlierHandler, `released: "a"`, 1},
			{earlierHandler, `changes { added: "a" }`, 0},
			{upgradedHandler, `added: "a"`, 1},
		} {
			deletionCount.Store(0)
			c := newMockAdminClient(t, time.Minute, test.handler)
			_, err := call(t.Context(), c, deleteVolumes, apitest.ParseVersionedRequest(t, test.request))
			isRefused := err != nil && strings.Contains(err.Error(), "earlier release")
			if deletionCount.Load() != test.expectedCount || isRefused != (test.expectedCount == 0) {
				t.Errorf("%s call with %s: deletionCount=%d err=%v, expected %d deletions",
					name, test.request, deletionCount.Load(), err, test.expectedCount)
			}
		}
	}
}
