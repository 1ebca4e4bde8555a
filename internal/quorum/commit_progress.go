package quorum

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"

	"github.com/epochvol/epochvol/internal/wire"
)

// Raft keeps a leader for as long as its heartbeats arrive. They are small and have a stream of
// their own, so they also cross a path that delivers no entry, such as one that drops full-size packets.

const (
	// commitStallTimeout leaves time to replace a silent stream, which takes rafthttp.ConnReadTimeout.
	commitStallTimeout = 10 * time.Second
	// appendProgressBytes exceeds what the empty appends of commitStallTimeout add up to.
	appendProgressBytes = 32 << 10
)

// commitMonitor detects a leader that does not commit. An entry that crosses a slow link is progress.
type commitMonitor struct {
	term, commitIndex uint64
	progressTime      time.Time
	// receivedBytes holds each peer's MemberState.ReceivedAppendBytes at progressTime, by member ID.
	receivedBytes map[uint64]uint64
}

// observeStatus returns for how long the leader has had an uncommitted entry that no majority has or is receiving.
func (c *commitMonitor) observeStatus(status raft.Status, peers []*wire.MemberState, now time.Time) time.Duration {
	receivedBytes := map[uint64]uint64{}
	for _, peer := range peers {
		receivedBytes[peer.Raft.GetMemberId()] = peer.ReceivedAppendBytes
	}
	voterIDs, advancingCount := status.Config.Voters.IDs(), 0
	for id := range voterIDs {
		if status.Progress[id].Match > status.GetCommit() || receivedBytes[id] >= c.receivedBytes[id]+appendProgressBytes {
			advancingCount++
		}
	}
	hasBacklog := status.Progress[status.ID].Match > status.GetCommit() // Only a leader has Progress.
	hasCommitted := status.GetTerm() != c.term || status.GetCommit() != c.commitIndex
	if !hasBacklog || hasCommitted || advancingCount >= computeMajority(len(voterIDs)) {
		*c = commitMonitor{status.GetTerm(), status.GetCommit(), now, receivedBytes}
	}
	return now.Sub(c.progressTime)
}

// shouldResign reports whether server leads without committing, while the other voters can elect a leader.
func (m *Member) shouldResign(server *runningServer, monitor *commitMonitor) bool {
	status := server.raftNode.Status()
	if monitor.observeStatus(status, m.getPeerStates(), time.Now()) < commitStallTimeout {
		return false
	}
	return len(m.getHealthyVoters(server))-1 >= computeMajority(len(status.Config.Voters.IDs()))
}

func isAppendStream(request *http.Request) bool {
	return strings.HasPrefix(request.URL.Path, rafthttp.RaftStreamPrefix+"/msgapp/")
}

type countedBody struct {
	io.ReadCloser
	readBytes *atomic.Uint64
}

func (b countedBody) Read(buffer []byte) (int, error) {
	// A read of a chunked body waits until the buffer is full.
	byteCount, err := b.ReadCloser.Read(buffer[:min(len(buffer), appendProgressBytes)])
	b.readBytes.Add(uint64(byteCount))
	return byteCount, err
}
