package quorum

import (
	"cmp"
	"net/http"
	"path"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"
)

const (
	// An append takes no further entry beyond appendPartBytes, since an election discards one that has only partly arrived.
	appendPartBytes = 16 << 10
	// repeatTimeout outlasts a burst of stale responses. Raft repeats entries for longer only if the follower has discarded them.
	repeatTimeout = 3 * time.Second
)

// appendFilter keeps a follower's backlog from stalling the quorum on a slow link. A stream carries it once, and in parts.
// Raft tolerates lost appends and empty ones. journal/quorum.md has the measurements.
type appendFilter struct {
	*rafthttp.Transport
	raftNode raft.Node
	// openStreams holds an *openStream by URL path. A stream is the response to a request of its receiver.
	openStreams sync.Map
}

// openStream has carried the entries (startIndex, endIndex] in term. Only Send uses its fields.
type openStream struct {
	term, startIndex, endIndex uint64
	firstRepeatTime            time.Time
}

// Send implements rafthttp.Transporter.
func (f *appendFilter) Send(messages []*raftpb.Message) {
	getStatus := sync.OnceValue(f.raftNode.Status)
	for _, message := range messages {
		parts := []*raftpb.Message{message}
		if message.GetType() == raftpb.MsgApp && len(message.Entries) > 0 {
			parts = f.filterAppend(message, getStatus().Progress[message.GetTo()])
		}
		f.Transport.Send(parts)
	}
}

// filterAppend returns what to send instead of message, which has entries.
func (f *appendFilter) filterAppend(message *raftpb.Message, follower tracker.Progress) []*raftpb.Message {
	if follower.State == tracker.StateProbe {
		message.Entries = nil // The follower may reject a probe, and each heartbeat response repeats it.
		return []*raftpb.Message{message}
	}
	stream := f.findStream("msgapp", message.GetTo())
	isHeartbeatStream := stream == nil
	if stream = cmp.Or(stream, f.findStream("message", message.GetTo())); stream == nil {
		return []*raftpb.Message{message} // etcd then sends concurrent requests, which would reorder the parts.
	}
	parts := splitAppend(message)
	if isHeartbeatStream {
		// One small part at a time delays the heartbeats little. A larger entry waits for the stream of appends.
		if parts = parts[:1]; parts[0].GetIndex() != follower.Match || proto.Size(parts[0]) > 2*appendPartBytes {
			return nil
		}
	}
	return slices.DeleteFunc(parts, func(part *raftpb.Message) bool { return !stream.admitAppend(part, time.Now()) })
}

// admitAppend reports whether message is to be sent. Each stale rejection makes Raft repeat every entry that is in flight.
func (s *openStream) admitAppend(message *raftpb.Message, now time.Time) bool {
	startIndex, endIndex := message.GetIndex(), message.GetIndex()+uint64(len(message.Entries))
	if message.GetTerm() == s.term && s.startIndex <= startIndex && startIndex <= s.endIndex {
		if endIndex > s.endIndex {
			s.endIndex = endIndex
			return true
		}
		if s.firstRepeatTime = cmp.Or(s.firstRepeatTime, now); now.Sub(s.firstRepeatTime) < repeatTimeout {
			return false
		}
	}
	*s = openStream{term: message.GetTerm(), startIndex: startIndex, endIndex: endIndex}
	return true
}

// splitAppend divides an append, which holds up to 1 MiB, into consecutive ones.
func splitAppend(message *raftpb.Message) (parts []*raftpb.Message) {
	for count, sizeBytes := 1, 0; count < len(message.Entries); count++ {
		last := message.Entries[count-1]
		if sizeBytes += len(last.Data); sizeBytes >= appendPartBytes {
			parts = append(parts, &raftpb.Message{
				Type: message.Type, From: message.From, To: message.To, Term: message.Term, Commit: message.Commit,
				Index: message.Index, LogTerm: message.LogTerm, Entries: message.Entries[:count],
			})
			message.Index, message.LogTerm, message.Entries = last.Index, last.Term, message.Entries[count:]
			count, sizeBytes = 0, 0
		}
	}
	return append(parts, message)
}

// findStream returns nil unless such a stream is open.
func (f *appendFilter) findStream(streamType string, memberID uint64) *openStream {
	value, _ := f.openStreams.Load(path.Join(rafthttp.RaftStreamPrefix, streamType, types.ID(memberID).String()))
	stream, _ := value.(*openStream)
	return stream
}

// trackStreams wraps etcd's peer handler, in which a new stream replaces the one with the same path.
func (f *appendFilter) trackStreams(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		stream := &openStream{}
		f.openStreams.Store(request.URL.Path, stream)
		defer f.openStreams.CompareAndDelete(request.URL.Path, stream)
		handler.ServeHTTP(writer, request)
	})
}
