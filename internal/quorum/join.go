package quorum

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/wire"
)

// waitingLogDelay is how long a reason for waiting must last before it is logged.
const waitingLogDelay = time.Second

// startPlan is the permission to start an etcd server. The zero value restarts from the log.
type startPlan struct {
	// peerURLs is the initial membership, by name, of a member without a log.
	peerURLs map[string]string
	// bootstrapToken is set for the voters of a new quorum.
	bootstrapToken string
	// learnerID is the ID that the leader gave a replaced member.
	learnerID uint64
}

// waitForAdmission returns once the member may start. Until then no etcd server runs, so the member cannot vote.
func (m *Member) waitForAdmission(ctx context.Context) (startPlan, error) {
	position, err := m.directory.readLogPosition()
	if err != nil {
		m.logger.Error("the log or the database is unreadable; the member will be replaced once the quorum has a leader", "error", err)
	}
	m.setLogPosition(position)
	view := joinView{
		controllerCount:   len(m.options.Cluster.Controllers),
		isFirstController: m.options.Cluster.Controllers[0].Name == m.options.Name,
	}
	majorityStartTime, reasonStartTime, loggedReason := time.Now(), time.Now(), ""
	for clock.SleepFor(ctx, statePollInterval) {
		view.local, view.peers, view.majorityDuration = m.GetState(), m.getPeerStates(), time.Since(majorityStartTime)
		decision := view.decideJoin()
		switch decision.action {
		case actionStart:
			return startPlan{}, nil
		case actionCreateBootstrap:
			bootstrap := &wire.Bootstrap{Token: rand.Text()}
			for _, peer := range view.peers {
				bootstrap.ProcessIds = append(bootstrap.ProcessIds, peer.BootstrapProcessId)
			}
			return m.adoptBootstrap(bootstrap), nil
		case actionFollowBootstrap:
			return m.adoptBootstrap(decision.peer.Bootstrap), nil
		case actionAskLeader:
			members, err := m.requestAdmission(ctx, view, decision.peer)
			if err == nil {
				return m.adoptAdmission(members)
			}
			decision.reason = fmt.Sprintf("leader %s has not admitted this member: %v", decision.peer.Name, err)
			clock.SleepFor(ctx, 4*peerPollIntervalJoining)
		}
		if !decision.hasMajority {
			majorityStartTime = time.Now()
		}
		if decision.reason != view.local.WaitingReason {
			reasonStartTime = time.Now()
		} else if decision.reason != loggedReason && time.Since(reasonStartTime) > waitingLogDelay {
			loggedReason = decision.reason
			m.logger.Warn("quorum member is waiting to start", "reason", decision.reason)
		}
		m.mutex.Lock()
		m.waitingReason = decision.reason
		m.mutex.Unlock()
	}
	return startPlan{}, ctx.Err()
}

// adoptBootstrap also withdraws the process ID, so that a process starts at most once as a voter with an empty log.
func (m *Member) adoptBootstrap(bootstrap *wire.Bootstrap) startPlan {
	m.mutex.Lock()
	m.bootstrap, m.bootstrapProcessID = bootstrap, 0
	m.mutex.Unlock()
	plan := startPlan{peerURLs: map[string]string{}, bootstrapToken: bootstrap.Token}
	for _, controller := range m.options.Cluster.Controllers {
		plan.peerURLs[controller.Name] = m.getPeerURL(controller)
	}
	m.logger.Info("forming a new quorum", "member_count", len(plan.peerURLs))
	return plan
}

func (m *Member) requestAdmission(ctx context.Context, view joinView, leader *wire.MemberState) ([]*wire.RaftMember, error) {
	request := &wire.AdmitMemberRequest{Name: m.options.Name, ListedMemberId: FindMember(leader.Raft.Members, m.options.Name).GetId()}
	if log := view.local.Log; log != nil && !view.isOutdated(log) && m.directory.countCrashedStarts() < maxCrashedStartCount {
		request.Log = log
	}
	ctx, cancel := context.WithTimeout(ctx, membershipTimeout+peerPollTimeout)
	defer cancel()
	response, err := m.peers[leader.Name].AdmitMember(ctx, request)
	return response.GetMembers(), err
}

// adoptAdmission applies the leader's wire.AdmitMemberResponse.
func (m *Member) adoptAdmission(members []*wire.RaftMember) (startPlan, error) {
	if len(members) == 0 {
		return startPlan{}, nil
	}
	m.logger.Warn("the leader replaced this member, whose state is absent, outdated or damaged; joining as a learner")
	m.mutex.Lock()
	m.logPosition, m.bootstrapProcessID = nil, 0
	m.mutex.Unlock()
	if err := m.directory.archiveMember(); err != nil {
		return startPlan{}, fmt.Errorf("archive the replaced member: %w", err)
	}
	plan := startPlan{peerURLs: map[string]string{}, learnerID: FindMember(members, m.options.Name).GetId()}
	for _, member := range members {
		plan.peerURLs[member.Name] = member.PeerUrl
	}
	return plan, nil
}
