package quorum

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"sync/atomic"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	serverconfig "go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/raft/v3"

	"github.com/epochvol/epochvol/internal/clock"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	electionTimeout   = time.Second
	// historyRetention is how long overwritten values stay in the database, at least.
	historyRetention   = 10 * time.Second
	databaseQuotaBytes = 8 << 30
	// databaseCommitInterval bounds only what a restart replays, since Raft's log is durable.
	// etcd's default wakes an idle process ten times a second.
	databaseCommitInterval = time.Second
	// retainedEntryCount is the number of log entries between snapshots, and the number kept in
	// memory after one. It is below etcd's default because one entry holds many transactions.
	retainedEntryCount  = 1000
	maintenanceInterval = 200 * time.Millisecond
)

// runningServer is one start of an etcd server.
type runningServer struct {
	*etcdserver.EtcdServer
	client      *clientv3.Client
	peerHandler http.Handler
	// raftNode has Raft's own status. Its Applied advances only after the log is durable, while etcd's AppliedIndex can run ahead of the log.
	raftNode raft.Node
	// isCorrupt means that a record in the database has failed its checksum, or that the records differ from the stored digest or the peers'.
	isCorrupt atomic.Bool
	// verifiedBackend is the database that verifyDatabases has accepted, or nil.
	verifiedBackend atomic.Pointer[backend.Backend]
}

// startServer uses etcdserver rather than embed, so that the listener and its TLS
// configuration are the same as those of every other socket of the process.
func (m *Member) startServer(plan startPlan, peerTransport *peerTransport) (*runningServer, error) {
	ownURLs, err := types.NewURLs([]string{m.getPeerURL(m.controller)})
	if err != nil {
		return nil, err
	}
	initialURLs, err := types.NewURLsMapFromStringMap(plan.peerURLs, ",")
	if err != nil {
		return nil, err
	}
	clientTLS := peerTransport.clientTLS
	if plan.learnerID != 0 {
		clientTLS = peerTransport.learnerTLS
	}
	logger := newEtcdLogger(m.options.Logger.With("component", "etcd"), m.directory, m.options.FlushLog)
	server, err := etcdserver.NewServer(serverconfig.ServerConfig{
		Name:                m.options.Name,
		DataDir:             m.directory.path,
		PeerURLs:            ownURLs,
		PeerTLSInfo:         clientTLS,
		InitialPeerURLsMap:  initialURLs,
		InitialClusterToken: plan.bootstrapToken,
		NewCluster:          plan.bootstrapToken != "",
		// etcd's own check for a repeated bootstrap costs round trips and is weaker than decideJoin.
		BootstrapTimeout: time.Nanosecond,
		// checkRemoval checks for a majority without etcd's delay of 5 s.
		StrictReconfigCheck: false,
		// Each member checks MaxLearners when it applies an entry, so it must not depend on the configuration.
		MaxLearners: math.MaxInt,

		TickMs:                     uint(heartbeatInterval.Milliseconds()),
		ElectionTicks:              int(electionTimeout / heartbeatInterval),
		InitialElectionTickAdvance: true,
		PreVote:                    true,

		SnapshotCount:          retainedEntryCount,
		SnapshotCatchUpEntries: retainedEntryCount,
		MaxSnapFiles:           2,
		MaxWALFiles:            2,
		QuotaBackendBytes:      databaseQuotaBytes,
		BackendFreelistType:    bbolt.FreelistMapType,
		BackendBatchInterval:   databaseCommitInterval,
		MaxRequestBytes:        2 * maxTransactionBytes,

		Logger:                      logger,
		WarningApplyDuration:        time.Second,
		WarningUnaryRequestDuration: time.Second,
		DowngradeCheckTime:          time.Minute,
		AuthToken:                   "simple",
		BcryptCost:                  10, // Unused, but etcd logs a warning about 0.
		V2Deprecation:               serverconfig.V2DeprDefault,
		ServerFeatureGate:           features.NewDefaultServerFeatureGate(m.options.Name, logger),
	})
	if err != nil {
		return nil, err
	}
	// etcd takes its ID from any peer's membership, and a peer that lags still lists the replaced voter.
	if plan.learnerID != 0 && uint64(server.MemberID()) != plan.learnerID {
		server.PauseSending()
		server.Start() // Only a started server releases its files.
		server.HardStop()
		return nil, errors.Join(fmt.Errorf("a peer lists this member as %s, expected %x", server.MemberID(), plan.learnerID), m.directory.removeMember())
	}
	filter := installAppendFilter(server)
	m.replaceDialers(server, filter.Transport)
	running := &runningServer{EtcdServer: server, raftNode: filter.raftNode}
	installDigestWriter(server, func(err error) {
		m.logger.Error("the database is damaged; this member asks to be replaced", "error", err)
		running.isCorrupt.Store(true)
	})
	server.Start()
	running.client, running.peerHandler = v3client.New(server), filter.trackStreams(etcdhttp.NewPeerHandler(logger, server))
	if err := running.startCompactor(); err != nil {
		running.stopServer()
		return nil, err
	}
	return running, nil
}

func (s *runningServer) isLeader() bool {
	return s.Leader() == s.MemberID() && !isClosed(s.StoppingNotify())
}

func (s *runningServer) stopServer() {
	_ = s.client.Close() // An in-process client returns only the error of its own cancellation.
	s.HardStop()
}

// maintainServer updates the membership, defragments the database and has a corrupt one replaced, until ctx is done,
// server stops, or server must restart.
func (m *Member) maintainServer(ctx context.Context, server *runningServer) {
	var monitor commitMonitor
	for clock.WaitForTick(ctx, maintenanceInterval) && !isClosed(server.StoppingNotify()) {
		if m.shouldResign(server, &monitor) {
			// Raft transfers leadership only to a follower that has every entry.
			m.logger.Error("this leader's entries reach no majority; restarting its member, so that the others elect a leader",
				"timeout", commitStallTimeout)
			server.HardStop()
			return
		}
		m.updateOwnURL(ctx, server)
		if server.isCorrupt.Load() {
			m.requestReplacement(ctx, server)
		} else {
			m.replaceOutdatedLeader(ctx, server)
		}
		if server.isLeader() {
			m.promoteLearners(ctx, server)
			m.removeUnconfiguredMembers(ctx, server)
			m.transferToListedVoter(server)
		}
		m.reclaimSpace(ctx, server)
	}
}
