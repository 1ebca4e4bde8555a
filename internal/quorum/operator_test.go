package quorum

import (
	"context"
	"maps"
	"testing"

	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/internal/wire/wireconnect"
)

// slowJoiningClient makes each poll of a controller time out while its member is no voter.
type slowJoiningClient struct {
	wireconnect.QuorumServiceClient
}

func (c slowJoiningClient) GetMemberState(ctx context.Context, request *wire.GetMemberStateRequest) (*wire.MemberState, error) {
	state, err := c.QuorumServiceClient.GetMemberState(context.WithoutCancel(ctx), request)
	if !IsVoter(state) {
		return nil, context.DeadlineExceeded
	}
	return state, err
}

func TestReplacementWaitsForRunningControllerWhosePollsTimeOut(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	name, operator := c.config.Controllers[0].Name, maps.Clone(c.operator)
	operator[name] = slowJoiningClient{operator[name]}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	if isPromoted, err := operator.ReplaceMember(ctx, name); err != nil || !isPromoted {
		t.Fatalf("ReplaceMember returned %t, %v; expected a promotion", isPromoted, err)
	}
}
