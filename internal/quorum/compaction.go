package quorum

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3compactor"
)

// startCompactor requires a started server. etcd's own compactor already runs in NewServer, and
// panics if that fails, or if the server has not started within historyRetention.
func (s *runningServer) startCompactor() error {
	compactor, err := v3compactor.New(s.Logger(), v3compactor.ModePeriodic, historyRetention, s.KV(), leaderCompaction{s})
	if err != nil {
		return err
	}
	s.GoAttach(func() {
		compactor.Run()
		<-s.StoppingNotify()
		compactor.Stop()
	})
	return nil
}

// leaderCompaction omits a follower's proposals, since every member applies the leader's.
type leaderCompaction struct{ server *runningServer }

func (c leaderCompaction) Compact(ctx context.Context, request *etcdserverpb.CompactionRequest) (*etcdserverpb.CompactionResponse, error) {
	if !c.server.isLeader() {
		return &etcdserverpb.CompactionResponse{}, nil
	}
	return c.server.Compact(ctx, request)
}
