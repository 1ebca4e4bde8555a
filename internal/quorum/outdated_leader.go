package quorum

import (
	"context"

	"github.com/epochvol/epochvol/internal/wire"
)

// A controller of an earlier release refuses records of a later format, but can still win an election,
// and never resigns. Raft lets a follower request the transfer of the leadership to itself.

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
