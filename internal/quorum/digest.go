package quorum

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc64"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/wire"
)

// An earlier release stores no digest, and a damaged applied index voids it. A member therefore also compares its records
// with those of its peers whenever etcd has indexed a database: at a start, and after a snapshot from the leader.
// If a record disappears later, etcd ends the process on reading it.

const (
	comparisonRetryDelay = time.Second
	// minMismatchCount is 2 because one mismatch does not show which of the two members is damaged.
	minMismatchCount = 2
)

// comparison is the result of comparing this member's records with one peer's.
type comparison int

const (
	comparisonFailed comparison = iota
	comparisonMatched
	comparisonMismatched
	// comparisonUnsupported means that the peer runs an earlier release, or knows that it is corrupt.
	comparisonUnsupported
)

var errUnverifiedDatabase = errors.New("no other controller has confirmed the records of this member")

func computeDigest(snapshot Update) uint64 {
	var digest uint64
	for _, event := range snapshot.Events {
		digest = crc64.Update(digest, digestTable, binary.LittleEndian.AppendUint64([]byte(event.Key), uint64(event.Revision)))
		digest = crc64.Update(digest, digestTable, event.Value)
	}
	return digest
}

// GetRecordDigest implements wireconnect.QuorumServiceHandler.
func (m *Member) GetRecordDigest(ctx context.Context, _ *wire.GetRecordDigestRequest) (*wire.RecordDigest, error) {
	server := m.server.Load()
	if server == nil {
		return nil, connect.NewError(connect.CodeUnavailable, ErrNotRunning)
	}
	snapshot, err := m.readSnapshot(ctx, server, 0)
	if server.isCorrupt.Load() {
		return nil, connect.NewError(connect.CodeDataLoss, errCorruptDatabase)
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return &wire.RecordDigest{RaftClusterId: uint64(server.Cluster().ID()), Revision: snapshot.Revision, Digest: computeDigest(snapshot)}, nil
}

// isVerified reports whether the records of the present database may be used.
func (s *runningServer) isVerified() bool {
	verified := s.verifiedBackend.Load()
	return verified != nil && *verified == s.Backend()
}

// verifyDatabases compares each database of server until a peer confirms it. It returns when ctx is done or server is corrupt.
func (m *Member) verifyDatabases(ctx context.Context, server *runningServer) {
	isConfirmed := false
	for !server.isCorrupt.Load() && server.waitForLeaderChange(ctx) {
		if server.Leader() == 0 || isConfirmed && server.isVerified() {
			continue
		}
		// A member whose applied index is damaged skips entries: it never catches up, and differs only after the next change.
		database, isCaughtUp := server.Backend(), isClosed(server.ReadyNotify())
		counts := m.compareWithPeers(ctx, server)
		isConfirmed = isCaughtUp && counts[comparisonMatched] > 0
		voters := slices.DeleteFunc(listMembers(server.EtcdServer), (*wire.RaftMember).GetIsLearner)
		isIncomparable := counts[comparisonMismatched] == 0 && 1+counts[comparisonUnsupported] >= computeMajority(len(voters))
		switch {
		case counts[comparisonMatched] > 0 || isIncomparable:
			server.verifiedBackend.Store(&database)
			m.finishStart()
		case counts[comparisonMismatched] >= minMismatchCount:
			m.logger.Error("the records differ from those of the other controllers; this member asks to be replaced")
			server.isCorrupt.Store(true)
		case counts[comparisonMismatched] > 0:
			m.logger.Error("the records differ from those of another controller; this member does not lead until a third one confirms them")
			server.verifiedBackend.Store(nil)
			transferLeadership(server, m.getHealthyVoters(server))
		default:
			continue
		}
		if !isConfirmed {
			clock.SleepFor(ctx, comparisonRetryDelay)
		}
	}
}

// compareWithPeers counts the results of the peers, up to the first match.
func (m *Member) compareWithPeers(ctx context.Context, server *runningServer) map[comparison]int {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, 2*snapshotTimeout)
	defer cancel()
	peers := m.getPeerStates()
	results := make(chan comparison, len(peers))
	for _, peer := range peers {
		calls.Go(func() { results <- m.compareWithPeer(ctx, server, peer.Name) })
	}
	counts := map[comparison]int{}
	for index := 0; index < len(peers) && counts[comparisonMatched] == 0; index++ {
		counts[<-results]++
	}
	return counts
}

func (m *Member) compareWithPeer(ctx context.Context, server *runningServer, name string) comparison {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { // A call to a peer that was just cut off must not delay the next comparison with the others.
		for clock.SleepFor(ctx, statePollInterval) {
			if !m.IsPeerReachable(name) {
				cancel()
			}
		}
	}()
	expected, err := m.peers[name].GetRecordDigest(ctx, &wire.GetRecordDigestRequest{})
	if code := connect.CodeOf(err); code == connect.CodeUnimplemented || code == connect.CodeDataLoss {
		return comparisonUnsupported
	}
	if err != nil || expected.RaftClusterId != uint64(server.Cluster().ID()) {
		return comparisonFailed
	}
	// The read is linearizable and follows the peer's, so an intact member has reached that revision.
	snapshot, err := m.readSnapshot(ctx, server, expected.Revision)
	switch {
	case errors.Is(err, rpctypes.ErrFutureRev), err == nil && computeDigest(snapshot) != expected.Digest:
		return comparisonMismatched
	case err != nil:
		return comparisonFailed
	}
	return comparisonMatched
}
