package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// No controller answers for the first 20 s of the command, and the controller's clock is an hour ahead.
func TestCloneNoticesFailoverDuringItsLookup(t *testing.T) {
	const outageTime, clockOffset = 20 * time.Second, time.Hour
	for name, test := range map[string]struct {
		failoverDelay, commitDuration            time.Duration
		snapshot                                 string
		isLossless, omitsListTime, expectRefusal bool
	}{
		"during the lookup":  {failoverDelay: 12 * time.Second, expectRefusal: true},
		"before the command": {failoverDelay: -time.Second},
		"committed late":     {failoverDelay: -time.Second, commitDuration: 2 * time.Second, expectRefusal: true},
		"lossless":           {failoverDelay: 12 * time.Second, isLossless: true},
		"of a snapshot":      {failoverDelay: 12 * time.Second, snapshot: "nightly"},
		"earlier release":    {failoverDelay: -time.Second, omitsListTime: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				handleCall := func(_ context.Context, request any) (connect.AnyResponse, error) {
					if time.Since(startTime) < outageTime {
						return nil, connect.NewError(connect.CodeUnavailable, errors.New("no quorum"))
					}
					switch request.(type) {
					case *epochvolv1.ListVolumesRequest:
						volume := &epochvolv1.Volume{Name: "db", Id: "1", Generation: 2, Forks: []*epochvolv1.Fork{{Epoch: 2}}}
						return connect.NewResponse(&epochvolv1.ListVolumesResponse{Volumes: []*epochvolv1.Volume{volume}}), nil
					case *epochvolv1.ListFailoversRequest:
						response := &epochvolv1.ListFailoversResponse{Failovers: []*epochvolv1.Failover{{
							IsLossPossible: !test.isLossless,
							FetchedTime:    timestamppb.New(startTime.Add(clockOffset + test.failoverDelay)),
						}}}
						if test.commitDuration > 0 {
							commitTime := startTime.Add(clockOffset + test.failoverDelay + test.commitDuration)
							response.Failovers[0].CommittedBeforeTime = timestamppb.New(commitTime)
						}
						if !test.omitsListTime {
							response.ListTime = timestamppb.New(time.Now().Add(clockOffset))
						}
						return connect.NewResponse(response), nil
					}
					return connect.NewResponse(&epochvolv1.CreateVolumesResponse{}), nil
				}
				c := newMockAdminClient(t, DefaultRetryTimeout, newMockAdminHandler(handleCall))
				clone := &epochvolv1.Clone{Names: []string{"copy"}, Source: "db", Snapshot: test.snapshot}
				_, err := c.CreateVolumes(t.Context(), &epochvolv1.CreateVolumesRequest{Clone: clone})
				isRefused := connect.CodeOf(err) == connect.CodeFailedPrecondition
				if isRefused != test.expectRefusal || !isRefused && err != nil {
					t.Fatalf("CreateVolumes returned err=%v with expectRefusal=%t", err, test.expectRefusal)
				}
			})
		})
	}
}
