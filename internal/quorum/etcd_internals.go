package quorum

import (
	"net/http"
	"reflect"
	"unsafe"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3"
)

// etcd has no interface for Raft's status, its outgoing messages, its dialer or its commits, so this file alone uses unexported fields.
// With a version of etcd that changes one's name or type it panics, in every test that starts a member.

// getField returns the address of the field of *structure that the nested names select.
func getField[T any](structure any, names ...string) *T {
	field := reflect.ValueOf(structure).Elem()
	for _, name := range names {
		field = field.FieldByName(name)
	}
	return reflect.NewAt(field.Type(), unsafe.Pointer(field.UnsafeAddr())).Interface().(*T)
}

// installAppendFilter requires that server has not started.
func installAppendFilter(server *etcdserver.EtcdServer) *appendFilter {
	transport := getField[rafthttp.Transporter](server, "r", "transport")
	filter := &appendFilter{Transport: (*transport).(*rafthttp.Transport), raftNode: *getField[raft.Node](server, "r", "Node")}
	*transport = filter
	return filter
}

// installDigestWriter requires that server has not started. The hooks also serve each later database.
func installDigestWriter(server *etcdserver.EtcdServer, reportCorruption func(error)) {
	transaction := server.Backend().BatchTx()
	transaction.LockOutsideApply()
	defer transaction.Unlock()
	indexer := getField[cindex.ConsistentIndexer](*getField[*storage.BackendHooks](server, "beHooks"), "indexer")
	*indexer = &digestWriter{ConsistentIndexer: *indexer, reportCorruption: reportCorruption}
}

// isMemberConnected reports whether the member with id has a working stream, or has recently answered this leader.
func isMemberConnected(server *runningServer, id uint64) bool {
	transport := *getField[rafthttp.Transporter](server.EtcdServer, "r", "transport")
	return !transport.ActiveSince(types.ID(id)).IsZero() || server.raftNode.Status().Progress[id].RecentActive
}

// replaceDialers applies dialPeersByName to each transport, and makes a member replace a stream that
// is silent for 5 s. etcd puts that timeout in Dial, but also sets DialContext, which takes precedence.
// The peers are added again because they already use the old dialer.
func (m *Member) replaceDialers(server *etcdserver.EtcdServer, transport *rafthttp.Transport) {
	transport.RemoveAllPeers()
	roundTripper := getField[http.RoundTripper](transport, "streamRt")
	m.dialPeersByName(server, (*roundTripper).(*http.Transport)) // The health probe keeps using it.
	corrected := (*roundTripper).(*http.Transport).Clone()
	corrected.DialContext, *roundTripper = nil, corrected
	m.dialPeersByName(server, corrected)
	m.dialPeersByName(server, (*getField[http.RoundTripper](transport, "pipelineRt")).(*http.Transport))
	m.dialPeersByName(server, (*getField[http.RoundTripper](server, "peerRt")).(*http.Transport))
	for _, member := range server.Cluster().Members() {
		if member.ID != server.MemberID() {
			transport.AddPeer(member.ID, member.PeerURLs)
		}
	}
}
