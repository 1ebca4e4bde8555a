package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/wire"
)

const (
	membershipTimeout         = 3 * time.Second
	leadershipTransferTimeout = time.Second
	// barrierKey is never written. Deleting it commits a log entry without advancing the revision.
	barrierKey = "/barrier"
)

var errControllerRunning = errors.New("its controller is running, and would join again: stop it first")

// GetMemberState implements wireconnect.QuorumServiceHandler.
func (m *Member) GetMemberState(context.Context, *wire.GetMemberStateRequest) (*wire.MemberState, error) {
	return m.GetState(), nil
}

// AdmitMember implements wireconnect.QuorumServiceHandler.
func (m *Member) AdmitMember(ctx context.Context, request *wire.AdmitMemberRequest) (*wire.AdmitMemberResponse, error) {
	controller, err := m.options.Cluster.FindController(request.Name)
	if err != nil {
		return nil, connect.NewError(connect.CodeNotFound, err)
	}
	response := &wire.AdmitMemberResponse{}
	err = m.changeMembership(ctx, request.Name, request.ListedMemberId, func(ctx context.Context, server *runningServer) error {
		log := request.Log
		listed := FindMember(listMembers(server.EtcdServer), request.Name)
		if log != nil && listed != nil && log.RaftClusterId == uint64(server.Cluster().ID()) && log.MemberId == listed.Id &&
			log.LastIndex >= getMatchIndex(server, listed.Id) {
			return nil
		}
		if err := m.replaceWithLearner(ctx, server, controller, request.ListedMemberId); err != nil {
			return err
		}
		response.Members = listMembers(server.EtcdServer)
		return nil
	})
	return response, err
}

// ReplaceMember implements wireconnect.QuorumServiceHandler.
func (m *Member) ReplaceMember(ctx context.Context, request *wire.ReplaceMemberRequest) (*wire.ReplaceMemberResponse, error) {
	controller, err := m.options.Cluster.FindController(request.Name)
	if err != nil {
		return nil, connect.NewError(connect.CodeNotFound, err)
	}
	return &wire.ReplaceMemberResponse{}, m.changeMembership(ctx, request.Name, request.ListedMemberId,
		func(ctx context.Context, server *runningServer) error {
			return m.replaceWithLearner(ctx, server, controller, request.ListedMemberId)
		})
}

// RemoveMember implements wireconnect.QuorumServiceHandler.
func (m *Member) RemoveMember(
	ctx context.Context, request *wire.RemoveMemberRequest,
) (*wire.RemoveMemberResponse, error) {
	return &wire.RemoveMemberResponse{}, m.changeMembership(ctx, request.Name, request.ListedMemberId,
		func(ctx context.Context, server *runningServer) error {
			if request.Name == m.options.Name || m.IsPeerReachable(request.Name) {
				return connect.NewError(connect.CodeFailedPrecondition, errControllerRunning)
			}
			if request.ListedMemberId == 0 {
				return nil
			}
			return m.removeMember(ctx, server, request.Name)
		})
}

// changeMembership calls change on the leader, after it has committed a barrier entry. A member
// that is not running cannot have acknowledged the barrier, so a majority without that member
// then holds every committed entry, and whatever the member has forgotten is harmless.
func (m *Member) changeMembership(ctx context.Context, name string, listedMemberID uint64,
	change func(context.Context, *runningServer) error) error {
	ctx, cancel := context.WithTimeout(ctx, membershipTimeout)
	defer cancel()
	m.membershipMutex.Lock()
	defer m.membershipMutex.Unlock()
	server := m.server.Load()
	if server == nil {
		return connect.NewError(connect.CodeUnavailable, ErrNotRunning)
	}
	if _, err := server.DeleteRange(ctx, &etcdserverpb.DeleteRangeRequest{Key: []byte(barrierKey)}); err != nil {
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("commit barrier: %w", err))
	}
	if !server.isLeader() {
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("controller %s is not the leader", m.options.Name))
	}
	if actualID := FindMember(listMembers(server.EtcdServer), name).GetId(); actualID != listedMemberID {
		return connect.NewError(connect.CodeAborted, fmt.Errorf("member %s has ID %x, expected %x", name, actualID, listedMemberID))
	}
	err := change(ctx, server)
	if err != nil && connect.CodeOf(err) == connect.CodeUnknown {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return err
}

// replaceWithLearner removes the member oldID, unless that is 0, and adds controller as a learner.
func (m *Member) replaceWithLearner(ctx context.Context, server *runningServer, controller config.Controller, oldID uint64) error {
	if !server.isVerified() { // The learner would copy this database, and then confirm it.
		return errUnverifiedDatabase
	}
	if oldID != 0 {
		if err := m.removeMember(ctx, server, controller.Name); err != nil {
			return err
		}
	}
	peerURL := cmp.Or(m.getAnnouncedURL(controller.Name), m.getPeerURL(controller))
	// etcd derives IDs from the time in seconds, and rejects the reuse of a removed ID.
	learner := membership.Member{
		ID:             types.ID(rand.Uint64() | 1),
		RaftAttributes: membership.RaftAttributes{PeerURLs: []string{peerURL}, IsLearner: true},
		Attributes:     membership.Attributes{Name: controller.Name},
	}
	if _, err := server.AddMember(ctx, learner); err != nil {
		return fmt.Errorf("add learner %s: %w", controller.Name, err)
	}
	m.metrics.replacements.Inc()
	m.logger.Warn("replaced a quorum member with a learner", "peer", controller.Name, "old_member_id", types.ID(oldID).String(), "member_id", learner.ID.String())
	return nil
}

// removeMember requires that the membership lists name.
func (m *Member) removeMember(ctx context.Context, server *runningServer, name string) error {
	member := FindMember(listMembers(server.EtcdServer), name)
	if err := m.checkRemoval(server, member); err != nil {
		return connect.NewError(connect.CodeFailedPrecondition, err)
	}
	if member.Id == uint64(server.MemberID()) {
		transferLeadership(server, m.getHealthyVoters(server))
		return errors.New("the member to replace was the leader; retry on the new leader")
	}
	if _, err := server.RemoveMember(ctx, member.Id); err != nil {
		return fmt.Errorf("remove member %s: %w", name, err)
	}
	return nil
}

// checkRemoval returns an error unless the healthy voters without removed are a majority
// of the remaining voters, and of the configured controllers. It does not count more
// controllers than the quorum has members, since added ones may not have joined yet.
func (m *Member) checkRemoval(server *runningServer, removed *wire.RaftMember) error {
	if removed.IsLearner {
		return nil
	}
	healthyIDs, progress := m.getHealthyVoters(server), server.raftNode.Status().Progress
	configuredNames, members := m.listControllerNames(), listMembers(server.EtcdServer)
	// The operator is about to stop an unconfigured voter, so it justifies only the removal of a stopped member.
	isRunning := m.IsPeerReachable(removed.Name) || isMemberConnected(server, removed.Id)
	var remainingCount, healthyCount, activeUnconfiguredCount int
	for _, member := range members {
		if member.IsLearner || member.Id == removed.Id {
			continue
		}
		remainingCount++
		isConfigured := slices.Contains(configuredNames, member.Name)
		if slices.Contains(healthyIDs, member.Id) && (isConfigured || !isRunning) {
			healthyCount++
		} else if !isConfigured && progress[member.Id].RecentActive {
			activeUnconfiguredCount++
		}
	}
	joinedCount := countJoinedControllers(len(configuredNames), len(members))
	requiredCount := max(computeMajority(joinedCount), computeMajority(remainingCount)-activeUnconfiguredCount)
	if healthyCount < requiredCount {
		return fmt.Errorf("replacing %s would stop the quorum: %d of the other controllers are healthy voters, expected %d",
			removed.Name, healthyCount, requiredCount)
	}
	return nil
}

// promoteLearners makes each learner that has caught up a voter.
func (m *Member) promoteLearners(ctx context.Context, server *runningServer) {
	for _, peer := range m.getPeerStates() {
		member := FindMember(listMembers(server.EtcdServer), peer.Name)
		if !member.GetIsLearner() || member.Id != peer.Raft.GetMemberId() || !peer.Raft.IsCaughtUp {
			continue
		}
		err := m.changeMembership(ctx, peer.Name, member.Id, func(ctx context.Context, server *runningServer) error {
			_, err := server.PromoteMember(ctx, member.Id)
			return err
		})
		if err != nil {
			m.logger.Info("promoting a learner failed; retrying", "peer", peer.Name, "error", err)
		} else {
			m.logger.Info("promoted a learner to a voter", "peer", peer.Name)
		}
	}
}

// getHealthyVoters returns the IDs of the voters that run and follow this member, including its own.
func (m *Member) getHealthyVoters(server *runningServer) []uint64 {
	ids := []uint64{uint64(server.MemberID())}
	members := listMembers(server.EtcdServer)
	for _, peer := range m.getPeerStates() {
		if member := FindMember(members, peer.Name); member != nil && !member.IsLearner && member.Id == peer.Raft.GetMemberId() &&
			peer.Raft.LeaderId == ids[0] {
			ids = append(ids, member.Id)
		}
	}
	return ids
}

// transferLeadership offers leadership to at most two of candidates, if server is the leader.
func transferLeadership(server *runningServer, candidates []uint64) {
	attemptCount := 0
	for _, id := range candidates {
		if id == uint64(server.MemberID()) || !server.isLeader() || attemptCount == 2 {
			continue
		}
		attemptCount++
		ctx, cancel := context.WithTimeout(context.Background(), leadershipTransferTimeout)
		// After a failed transfer, the others hold an election.
		_ = server.MoveLeader(ctx, uint64(server.MemberID()), id)
		cancel()
	}
}

// getMatchIndex returns the highest index that memberID has acknowledged to this leader. A member
// that started with a shorter log would panic at the first heartbeat.
func getMatchIndex(server *runningServer, memberID uint64) uint64 {
	return server.raftNode.Status().Progress[memberID].Match
}
