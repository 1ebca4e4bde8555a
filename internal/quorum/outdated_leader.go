package quorum

import (
	"context"

	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/wire"
)

// A controller of an earlier release refuses records of a later format, but can still win an election,
// and never resigns. Raft lets a follower request the transfer of the leadership to itself.

// readRecordFormatVersion returns the format version in this member's copy of the cluster's record,
// or 0 if that record is absent or has no valid checksum.
func (s *runningServer) readRecordFormatVersion(ctx context.Context) uint32 {
	key := TableCluster.GetKey("")
	result, err := s.KV().Range(ctx, []byte(key), nil, mvcc.RangeOptions{})
	if err != nil || len(result.KVs) == 0 {
		return 0
	}
	value, isValid := removeChecksum(key, result.KVs[0].Value)
	record := &wire.ClusterRecord{}
	if !isValid || proto.Unmarshal(value, record) != nil {
		return 0
	}
	return record.FormatVersion
}

// replaceOutdatedLeader requests the leadership if the leader cannot read the cluster's records.
func (m *Member) replaceOutdatedLeader(ctx context.Context, server *runningServer) {
	for _, peer := range m.getPeerStates() {
		supportedVersion := max(peer.MaxRecordFormatVersion, wire.MinFormatVersion)
		if !IsLeader(peer) || peer.Raft.MemberId != uint64(server.Leader()) || supportedVersion >= wire.FormatVersion {
			continue
		}
		version := server.readRecordFormatVersion(ctx)
		if version <= supportedVersion || !wire.IsFormatSupported(version) {
			return
		}
		m.logger.Warn("the leader runs a release that cannot read the records; requesting the leadership",
			"leader", peer.Name, "format_version", version, "leader_format_version", supportedVersion)
		server.raftNode.TransferLeadership(ctx, peer.Raft.MemberId, uint64(server.MemberID()))
	}
}
