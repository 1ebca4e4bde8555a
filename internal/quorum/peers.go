package quorum

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/internal/wire/wireconnect"
)

const (
	peerPollIntervalJoining = 50 * time.Millisecond
	peerPollIntervalRunning = 500 * time.Millisecond
	peerPollTimeout         = 2 * time.Second
	observationSaveInterval = 500 * time.Millisecond
)

// pollPeer keeps peerStates[name] and observedIndexes current until ctx is done or the peer is removed.
func (m *Member) pollPeer(ctx context.Context, name string, peer wireconnect.QuorumServiceClient) {
	wasFailing, expectedIndex := false, uint64(0)
	for !m.isPeerRemoved(name) {
		state, err := m.fetchPeerState(ctx, name, peer)
		if err != nil && !wasFailing && ctx.Err() == nil {
			m.logger.Info("controller does not answer", "peer", name, "error", err)
		}
		wasFailing = err != nil
		m.mutex.Lock()
		if err != nil {
			delete(m.peerStates, name)
		} else {
			m.peerStates[name] = state
			// AppliedIndex is in the member's own durable log; see runningServer.raftNode.
			if raft := state.Raft; raft != nil {
				m.observedIndexes[raft.MemberId] = max(m.observedIndexes[raft.MemberId], raft.AppliedIndex)
			}
		}
		m.laggingPeers[name] = state.GetRaft().GetAppliedIndex() < expectedIndex
		m.mutex.Unlock()
		expectedIndex = m.GetState().GetRaft().GetAppliedIndex()
		interval := peerPollIntervalJoining
		if m.GetLeaderName() != "" {
			interval = peerPollIntervalRunning
		}
		if !clock.SleepFor(ctx, interval) {
			return
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.peerStates, name)
}

func (m *Member) fetchPeerState(ctx context.Context, name string, peer wireconnect.QuorumServiceClient) (*wire.MemberState, error) {
	ctx, cancel := context.WithTimeout(ctx, peerPollTimeout)
	defer cancel()
	state, err := peer.GetMemberState(ctx, &wire.GetMemberStateRequest{})
	if err != nil {
		return nil, err
	}
	if state.FormatVersion != memberFormatVersion || state.ClusterId != m.options.Cluster.ClusterID || state.Name != name {
		return nil, fmt.Errorf("answer has format_version=%d cluster_id=%s name=%s, expected %d, %s and %s",
			state.FormatVersion, state.ClusterId, state.Name, memberFormatVersion, m.options.Cluster.ClusterID, name)
	}
	return state, nil
}

// getPeerStates returns the states of the peers that answered their latest poll.
func (m *Member) getPeerStates() []*wire.MemberState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Collect(maps.Values(m.peerStates))
}

// IsPeerReachable reports whether the controller with the given name answered its latest poll.
func (m *Member) IsPeerReachable(name string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.peerStates[name] != nil
}

// GetPeerVersion returns the version in the controller's answer to its latest poll, or "".
func (m *Member) GetPeerVersion(name string) string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.peerStates[name].GetBinaryVersion()
}

// GetCertificateFailure returns MemberState.certificate_failure of this controller, or of a peer's latest answer.
func (m *Member) GetCertificateFailure(name string) string {
	if name == m.options.Name {
		return m.GetState().GetCertificateFailure()
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.peerStates[name].GetCertificateFailure()
}

// getAnnouncedURL returns the peer URL in the controller's answer to its latest poll, or "".
func (m *Member) getAnnouncedURL(name string) string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.peerStates[name].GetPeerUrl()
}

// ListOutdatedPeers returns the controllers whose latest poll did not show support for wire.FormatVersion.
func (m *Member) ListOutdatedPeers() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.peers)), func(name string) bool {
		return m.peerStates[name].GetMaxRecordFormatVersion() >= wire.FormatVersion || m.isPeerRemoved(name)
	})
}

func (m *Member) isPeerLagging(name string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.laggingPeers[name]
}

// saveObservations writes observedIndexes whenever it has changed, and once more when ctx is done.
func (m *Member) saveObservations(ctx context.Context) error {
	var savedIndexes map[uint64]uint64
	for isRunning := true; isRunning; {
		isRunning = clock.WaitForTick(ctx, observationSaveInterval)
		m.mutex.Lock()
		observedIndexes := maps.Clone(m.observedIndexes)
		m.mutex.Unlock()
		if maps.Equal(observedIndexes, savedIndexes) {
			continue
		}
		if err := m.directory.writeObservations(observedIndexes, m.addresses); err != nil {
			return fmt.Errorf("save observations: %w", err)
		}
		savedIndexes = observedIndexes
	}
	return nil
}
