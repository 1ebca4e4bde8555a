package quorum

import (
	"net/http"
	"path"
	"sync"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// appendFilter keeps a follower's backlog from stalling the quorum on a slow link. It removes the entries from two kinds of appends:
//
//   - Probes. Until the follower has answered one, Raft sends the backlog again for each heartbeat response.
//   - Those that etcd would put on the stream of heartbeats, as it does while the stream of appends is closed.
//
// Raft itself sends appends without entries, and sends again whatever a follower lacks. journal/quorum.md has the measurements.
type appendFilter struct {
	*rafthttp.Transport
	raftNode raft.Node

	mutex sync.Mutex
	// openRequestCounts is by URL path. A stream is the response to a request of its receiver.
	openRequestCounts map[string]int
}

// Send implements rafthttp.Transporter.
func (f *appendFilter) Send(messages []*raftpb.Message) {
	getStatus := sync.OnceValue(f.raftNode.Status)
	for _, message := range messages {
		hasEntries := message.GetType() == raftpb.MsgApp && len(message.Entries) > 0
		if hasEntries && (getStatus().Progress[message.GetTo()].State == tracker.StateProbe || f.hasOnlyHeartbeatStream(message.GetTo())) {
			message.Entries = nil
		}
	}
	f.Transport.Send(messages)
}

// hasOnlyHeartbeatStream is false without any stream: etcd then sends each message as a request of its own.
func (f *appendFilter) hasOnlyHeartbeatStream(memberID uint64) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isOpen := func(streamType string) bool {
		return f.openRequestCounts[path.Join(rafthttp.RaftStreamPrefix, streamType, types.ID(memberID).String())] > 0
	}
	return isOpen("message") && !isOpen("msgapp")
}

// trackStreams wraps etcd's peer handler.
func (f *appendFilter) trackStreams(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		f.addOpenRequests(request.URL.Path, 1)
		defer f.addOpenRequests(request.URL.Path, -1)
		handler.ServeHTTP(writer, request)
	})
}

func (f *appendFilter) addOpenRequests(urlPath string, count int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.openRequestCounts[urlPath] += count
	if f.openRequestCounts[urlPath] == 0 {
		delete(f.openRequestCounts, urlPath)
	}
}
