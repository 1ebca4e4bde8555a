package quorum

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"golang.org/x/sync/errgroup"

	"github.com/epochvol/epochvol/internal/buildinfo"
	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/internal/wire/wireconnect"
)

const (
	// memberFormatVersion is the version of wire.MemberState and wire.ObservationFile.
	memberFormatVersion = 1
	// statePollInterval separates the checks of local state for which etcd has no notification.
	statePollInterval = 25 * time.Millisecond
)

// ErrNotRunning means that the etcd member has not joined the quorum, or has stopped.
var ErrNotRunning = errors.New("the quorum member is not running")

// Options configures a Member.
type Options struct {
	Cluster *config.Cluster
	// Name selects one of Cluster.Controllers.
	Name string
	// Bootstrap permits forming a new quorum if every controller has it and an empty directory.
	Bootstrap bool
	Logger    *slog.Logger
	// FlushLog, if it is not nil, is called before etcd ends the process.
	FlushLog func()
	// Listener accepts etcd's peer traffic, and terminates TLS if PeerTLS is set. RunMember closes it.
	Listener net.Listener
	// PeerTLS configures the connections that etcd opens. Nil selects plaintext.
	PeerTLS *PeerTLS
	// NewPeerClient returns a client of another controller.
	NewPeerClient func(*wire.ControllerAddress) wireconnect.QuorumServiceClient
	// Registerer receives the member's metrics.
	Registerer prometheus.Registerer
}

// Member is one controller's etcd member. It implements wireconnect.QuorumServiceHandler.
type Member struct {
	options    Options
	logger     *slog.Logger
	controller config.Controller
	directory  dataDirectory
	metrics    *metrics
	// peers holds the clients of selectPeers, by name.
	peers map[string]wireconnect.QuorumServiceClient
	// addresses is wire.ObservationFile.Controllers.
	addresses []*wire.ControllerAddress

	// server is nil until the member has joined.
	server atomic.Pointer[runningServer]
	// requestSlots bounds the commit requests in flight.
	requestSlots chan struct{}
	// membershipMutex serializes the leader's membership changes.
	membershipMutex sync.Mutex
	// receivedAppendBytes is wire.MemberState.ReceivedAppendBytes.
	receivedAppendBytes atomic.Uint64

	mutex              sync.Mutex
	logPosition        *wire.LogPosition
	bootstrapProcessID uint64
	bootstrap          *wire.Bootstrap
	waitingReason      string
	observedIndexes    map[uint64]uint64
	// peerStates holds each peer's answer to the latest poll. A peer that did not answer is absent.
	peerStates map[string]*wire.MemberState
	// laggingPeers is true for a peer that, at its latest poll, lacked what this member had applied after the poll before.
	laggingPeers map[string]bool
}

// NewMember opens the data directory. The member takes part in nothing until RunMember.
func NewMember(options Options) (*Member, error) {
	controller, err := options.Cluster.FindController(options.Name)
	if err != nil {
		return nil, err
	}
	m := &Member{
		options:       options,
		logger:        options.Logger.With("component", "quorum"),
		controller:    controller,
		directory:     dataDirectory{path: controller.DataDirectory, clusterID: options.Cluster.ClusterID, name: options.Name},
		requestSlots:  make(chan struct{}, maxRequestsInFlight),
		waitingReason: "starting",
		peers:         map[string]wireconnect.QuorumServiceClient{},
		peerStates:    map[string]*wire.MemberState{},
		laggingPeers:  map[string]bool{},
	}
	observations, err := m.directory.loadObservations()
	if err != nil {
		return nil, err
	}
	m.observedIndexes = observations.ObservedIndexes
	if err := m.selectPeers(observations.Controllers); err != nil {
		return nil, err
	}
	// A directory that has observed a quorum is not empty, even if its log is gone.
	if options.Bootstrap && !m.directory.hasLog() && len(m.observedIndexes) == 0 {
		m.bootstrapProcessID = rand.Uint64() | 1
	}
	m.metrics = newMetrics(m, options.Registerer)
	return m, nil
}

// RunMember joins the quorum, and joins again whenever the member is removed. When ctx is done
// it transfers leadership, stops the member and returns nil.
func (m *Member) RunMember(ctx context.Context) error {
	peerTransport, err := m.startPeerTransport()
	if err != nil {
		return err
	}
	defer peerTransport.closeTransport()
	group, ctx := errgroup.WithContext(ctx)
	for name, peer := range m.peers {
		group.Go(func() error {
			m.pollPeer(ctx, name, peer)
			return nil
		})
	}
	group.Go(func() error { return m.saveObservations(ctx) })
	group.Go(func() error {
		for ctx.Err() == nil {
			if err := m.joinAndServe(ctx, peerTransport); err != nil && ctx.Err() == nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// joinAndServe runs one etcd server, until it stops by itself or ctx is done.
func (m *Member) joinAndServe(ctx context.Context, peerTransport *peerTransport) error {
	plan, err := m.waitForAdmission(ctx)
	if err != nil {
		return err
	}
	if err := m.directory.openCrashLog(); err != nil {
		return fmt.Errorf("open the crash log of the quorum member: %w", err)
	}
	server, err := m.startServer(plan, peerTransport)
	if err != nil {
		if plan.learnerID != 0 {
			// Starting a learner reads the membership from a peer, so a partition can fail it.
			m.logger.Warn("starting as a learner failed; retrying", "error", err)
			clock.SleepFor(ctx, time.Second)
			return nil
		}
		m.directory.recordStartFailure(err.Error())
		return fmt.Errorf("start quorum member: name=%s directory=%s: %w", m.options.Name, m.directory.path, err)
	}
	m.server.Store(server)
	m.logger.Info("quorum member started", "member_id", server.MemberID().String(), "is_replacement", plan.learnerID != 0)
	verificationContext, stopVerification := context.WithCancel(ctx)
	var verification sync.WaitGroup
	verification.Go(func() { m.verifyDatabases(verificationContext, server) })
	m.maintainServer(ctx, server)
	stopVerification()
	verification.Wait()
	transferLeadership(server, m.getHealthyVoters(server))
	m.setLogPosition(nil)
	m.server.Store(nil)
	server.stopServer()
	m.finishStart()
	if ctx.Err() == nil {
		m.logger.Warn("quorum member stopped; joining again")
		clock.SleepFor(ctx, peerPollIntervalRunning)
	}
	return nil
}

// GetState describes the member.
func (m *Member) GetState() *wire.MemberState {
	m.mutex.Lock()
	state := &wire.MemberState{
		FormatVersion:      memberFormatVersion,
		ClusterId:          m.options.Cluster.ClusterID,
		Name:               m.options.Name,
		Log:                m.logPosition,
		ObservedIndexes:    maps.Clone(m.observedIndexes),
		BootstrapProcessId: m.bootstrapProcessID,
		Bootstrap:          m.bootstrap,
		WaitingReason:      m.waitingReason,
		IsCutOff:           2*(1+len(m.peerStates)) <= len(m.options.Cluster.Controllers),

		PeerUrl:             m.getPeerURL(m.controller),
		ControllerNames:     m.listControllerNames(),
		ReceivedAppendBytes: m.receivedAppendBytes.Load(),

		BinaryVersion:          buildinfo.GetVersion(),
		MaxRecordFormatVersion: wire.FormatVersion,
	}
	m.mutex.Unlock()
	if peerTLS := m.options.PeerTLS; peerTLS != nil {
		state.CertificateFailure = peerTLS.Credentials.GetReloadFailure()
	}
	if server := m.server.Load(); server != nil {
		state.Log, state.WaitingReason = nil, ""
		status := server.raftNode.Status()
		state.Raft = &wire.RaftState{
			RaftClusterId: uint64(server.Cluster().ID()),
			MemberId:      uint64(server.MemberID()),
			LeaderId:      status.Lead,
			Term:          status.GetTerm(),
			AppliedIndex:  status.Applied,
			IsCaughtUp:    isClosed(server.ReadyNotify()),
			DatabaseBytes: uint64(server.Backend().Size()),
			Members:       listMembers(server.EtcdServer),
		}
	}
	return state
}

// GetLeaderName returns the name of the leader that this member knows, or "".
func (m *Member) GetLeaderName() string {
	if server := m.server.Load(); server != nil {
		if leader := server.Cluster().Member(server.Leader()); leader != nil {
			return leader.Name
		}
	}
	return ""
}

// CheckReady returns nil if the member is a voter that has caught up and knows a leader.
func (m *Member) CheckReady() error { return checkVoting(m.GetState()) }

// IsRegionVoting reports whether every controller of region is ready and has no backlog, as of its latest poll.
func (m *Member) IsRegionVoting(region string) bool {
	states := append(m.getPeerStates(), m.GetState())
	for _, controller := range m.options.Cluster.Controllers {
		isVoting := func(state *wire.MemberState) bool { return state.Name == controller.Name && checkVoting(state) == nil }
		if controller.Region == region && (!slices.ContainsFunc(states, isVoting) || m.isPeerLagging(controller.Name)) {
			return false
		}
	}
	return true
}

func checkVoting(state *wire.MemberState) error {
	switch {
	case state.Raft == nil:
		return fmt.Errorf("%w: %s", ErrNotRunning, state.WaitingReason)
	case state.Raft.LeaderId == 0 && state.IsCutOff:
		return ExplainMissingLeader(state)
	case state.Raft.LeaderId == 0: // Raft can detect a partition before the polls do.
		return fmt.Errorf("controller %s knows no leader", state.Name)
	case !IsVoter(state) || !state.Raft.IsCaughtUp:
		return errors.New("the quorum member is catching up")
	}
	return nil
}

// IsLeader reports whether state describes a member that considers itself the leader.
func IsLeader(state *wire.MemberState) bool {
	return state.GetRaft() != nil && state.Raft.LeaderId == state.Raft.MemberId
}

// IsVoter reports whether state describes a running member that lists itself as a voter.
func IsVoter(state *wire.MemberState) bool {
	member := FindMember(state.GetRaft().GetMembers(), state.GetName())
	return member != nil && member.Id == state.Raft.MemberId && !member.IsLearner
}

// FindMember returns the member with the given name, or nil.
func FindMember(members []*wire.RaftMember, name string) *wire.RaftMember {
	for _, member := range members {
		if member.Name == name {
			return member
		}
	}
	return nil
}

func listMembers(server *etcdserver.EtcdServer) []*wire.RaftMember {
	var members []*wire.RaftMember
	for _, member := range server.Cluster().Members() {
		members = append(members, &wire.RaftMember{Id: uint64(member.ID), Name: member.Name, PeerUrl: member.PeerURLs[0], IsLearner: member.IsLearner})
	}
	return members
}

func (m *Member) setLogPosition(position *wire.LogPosition) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.logPosition = position
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
