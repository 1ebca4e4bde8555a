package quorum

import (
	"net"
	"net/http"
	"path"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// While Raft probes a follower, each heartbeat response makes it send the follower's whole backlog again. On a slow link, or after
// a pause, hundreds of copies then delay every later entry, and with them every commit that needs that follower.
// A reset of the stream discards them. journal/quorum.md has the measurements.

// appendStallTimeout is how long a follower that lacks entries may keep its position before its stream is reset.
const appendStallTimeout = 2 * time.Second

// socketKey is the context key of the TCP connection of a request.
type socketKey struct{}

// followerPosition changes whenever a follower answers an append, unless that is a copy of one that it has answered.
type followerPosition struct {
	state                  tracker.StateType
	matchIndex, probeIndex uint64
}

type followerProgress struct {
	position   followerPosition
	changeTime time.Time
	// isReset permits one reset for each position, so that an append that is merely slow completes.
	isReset bool
}

// appendStreams holds the streams on which this member sends entries, by the receiver's member ID.
type appendStreams struct {
	sockets sync.Map
	// progress is used only by Member.maintainServer.
	progress map[uint64]followerProgress
}

// addRequest remembers the socket of request if it opens such a stream.
func (a *appendStreams) addRequest(request *http.Request) {
	directory, idText := path.Split(request.URL.Path)
	if memberID, err := types.IDFromString(idText); err == nil && directory == rafthttp.RaftStreamPrefix+"/msgapp/" {
		a.sockets.Store(uint64(memberID), request.Context().Value(socketKey{}))
	}
}

// listStalledFollowers takes the leader's status, and returns the followers whose streams are due for a reset.
func (a *appendStreams) listStalledFollowers(status raft.Status, now time.Time) (memberIDs []uint64) {
	previous := a.progress
	a.progress = map[uint64]followerProgress{}
	for memberID, follower := range status.Progress {
		if follower.Match >= status.Progress[status.ID].Match || follower.State == tracker.StateSnapshot {
			continue
		}
		position := followerPosition{state: follower.State, matchIndex: follower.Match}
		if follower.State == tracker.StateProbe {
			position.probeIndex = follower.Next
		}
		progress, exists := previous[memberID]
		if !exists || progress.position != position {
			progress = followerProgress{position: position, changeTime: now}
		}
		if !progress.isReset && now.Sub(progress.changeTime) >= appendStallTimeout {
			progress.isReset, memberIDs = true, append(memberIDs, memberID)
		}
		a.progress[memberID] = progress
	}
	return memberIDs
}

// resetStalledStreams discards what etcd and the kernel have queued for each stalled follower, which then reconnects.
func (a *appendStreams) resetStalledStreams(status raft.Status) {
	for _, memberID := range a.listStalledFollowers(status, time.Now()) {
		value, _ := a.sockets.LoadAndDelete(memberID)
		if socket, isTCP := value.(*net.TCPConn); isTCP {
			_ = socket.SetLinger(0) // Both fail only if the stream has already ended.
			_ = socket.Close()
		}
	}
}

// getSocket returns the connection below every wrapper, such as TLS.
func getSocket(connection net.Conn) net.Conn {
	if wrapper, isWrapper := connection.(interface{ NetConn() net.Conn }); isWrapper {
		return getSocket(wrapper.NetConn())
	}
	return connection
}
