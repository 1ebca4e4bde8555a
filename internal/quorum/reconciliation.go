package quorum

import (
	"context"
	"slices"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/epochvol/epochvol/internal/wire"
)

// This file makes Raft's membership follow the configuration.

// updateOwnURL proposes this member's URL if the membership lists another. A starting learner
// depends on the listed URLs, and so does a peer whose polls do not reach this member.
func (m *Member) updateOwnURL(ctx context.Context, server *runningServer) {
	ownURL := m.getPeerURL(m.controller)
	// etcd also refuses a URL that another member still has.
	hasOwnURL := func(member *wire.RaftMember) bool { return member.PeerUrl == ownURL }
	if server.Leader() == 0 || !isClosed(server.ReadyNotify()) || slices.ContainsFunc(listMembers(server.EtcdServer), hasOwnURL) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, membershipTimeout)
	defer cancel()
	update := membership.Member{ID: server.MemberID(), RaftAttributes: membership.RaftAttributes{PeerURLs: []string{ownURL}}}
	if _, err := server.UpdateMember(ctx, update); err != nil {
		m.logger.Info("updating this member's URL failed; retrying", "url", ownURL, "error", err)
	} else {
		m.logger.Info("updated this member's URL", "url", ownURL)
	}
}

// mayListController is true for an earlier release, which does not report its configuration.
func mayListController(state *wire.MemberState, name string) bool {
	return len(state.ControllerNames) == 0 || slices.Contains(state.ControllerNames, name)
}

func (m *Member) isListedByAllPeers(name string) bool {
	return !slices.ContainsFunc(m.getPeerStates(), func(peer *wire.MemberState) bool { return !mayListController(peer, name) })
}

// transferToListedVoter passes leadership on if a peer's configuration lacks this controller.
// That peer could neither ask it for admission nor forward a call to it.
func (m *Member) transferToListedVoter(server *runningServer) {
	if m.isListedByAllPeers(m.options.Name) {
		return
	}
	var candidateIDs []uint64
	healthyIDs := m.getHealthyVoters(server)
	for _, member := range listMembers(server.EtcdServer) {
		if slices.Contains(healthyIDs, member.Id) && m.isListedByAllPeers(member.Name) {
			candidateIDs = append(candidateIDs, member.Id)
		}
	}
	transferLeadership(server, candidateIDs)
}

// removeUnconfiguredMembers removes each member that the configuration of no controller lists.
// It would count towards the size of a majority, and never vote.
func (m *Member) removeUnconfiguredMembers(ctx context.Context, server *runningServer) {
	states, members := append(m.getPeerStates(), m.GetState()), listMembers(server.EtcdServer)
	isAnyMemberSilent := slices.ContainsFunc(m.listControllerNames(), func(name string) bool {
		hasAnswered := slices.ContainsFunc(states, func(state *wire.MemberState) bool { return state.Name == name })
		return !hasAnswered && FindMember(members, name) != nil
	})
	for _, member := range members {
		// A silent member may have a newer configuration, and have admitted the others as the leader.
		// A stopped voter does not wait for it, since it only enlarges the majority.
		if isAnyMemberSilent && (member.IsLearner || isMemberConnected(server, member.Id)) {
			continue
		}
		mayListMember := func(state *wire.MemberState) bool {
			return m.isConfigured(state.Name) && mayListController(state, member.Name)
		}
		if slices.ContainsFunc(states, mayListMember) || m.checkRemoval(server, member) != nil {
			continue
		}
		err := m.changeMembership(ctx, member.Name, member.Id, func(ctx context.Context, server *runningServer) error {
			return m.removeMember(ctx, server, member.Name)
		})
		if err != nil {
			m.logger.Info("removing an unconfigured member failed; retrying", "peer", member.Name, "error", err)
		} else {
			m.logger.Warn("removed a quorum member that the configuration does not list", "peer", member.Name)
		}
	}
}
