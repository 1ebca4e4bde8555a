package quorum

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/internal/wire/wireconnect"
)

// outdatedPeer reports the previous format version for the member whose ID is in memberID.
type outdatedPeer struct {
	wireconnect.QuorumServiceClient
	memberID *atomic.Uint64
}

func (p outdatedPeer) GetMemberState(ctx context.Context, request *wire.GetMemberStateRequest) (*wire.MemberState, error) {
	state, err := p.QuorumServiceClient.GetMemberState(ctx, request)
	if state.GetRaft() != nil && state.Raft.MemberId == p.memberID.Load() {
		state.MaxRecordFormatVersion = wire.FormatVersion - 1
	}
	return state, err
}

func TestLeaderThatCannotReadTheRecordsIsReplaced(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	var outdatedID atomic.Uint64
	for name, peer := range c.operator {
		c.operator[name] = outdatedPeer{peer, &outdatedID}
	}
	c.startMembers(true, 0, 1, 2)
	c.waitUntilReady(0, 1, 2)
	record := wire.MarshalMessage(&wire.ClusterRecord{FormatVersion: wire.FormatVersion})
	transactions := []Transaction{{Changes: []Change{{Key: TableCluster.GetKey(""), Value: record}}}}
	c.waitUntil("the cluster's record commits", func() bool {
		return c.members[0].CommitTransactions(t.Context(), transactions)[0].IsCommitted
	})

	outdatedIndex, startTime := c.findLeader(), time.Now()
	outdatedID.Store(c.getMemberID(outdatedIndex))
	c.waitUntil("another member is the leader", func() bool { return c.findLeader() != outdatedIndex })
	t.Logf("the leadership moved after %s", time.Since(startTime))
}
