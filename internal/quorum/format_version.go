package quorum

import (
	"context"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/wire"
)

// Each function returns the format version in one member's copy of the cluster's record,
// or 0 if that record is absent or damaged.

// ReadStoredFormatVersion reads the data directory of a stopped member, and changes nothing.
func ReadStoredFormatVersion(directory string) uint32 {
	summary, _ := scanDatabase(datadir.ToBackendFileName(directory)) // The member's start handles damage.
	return summary.recordFormatVersion
}

// ReadFormatVersion reads the records that the member has applied.
func (m *Member) ReadFormatVersion(ctx context.Context) uint32 {
	if server := m.server.Load(); server != nil {
		return server.readRecordFormatVersion(ctx)
	}
	return 0
}

func (s *runningServer) readRecordFormatVersion(ctx context.Context) uint32 {
	result, err := s.KV().Range(ctx, []byte(TableCluster.GetKey("")), nil, mvcc.RangeOptions{})
	if err != nil || len(result.KVs) == 0 {
		return 0
	}
	return decodeFormatVersion(result.KVs[0].Value)
}

// decodeEntryFormatVersion accepts any entry of the database's bucket of keys.
func decodeEntryFormatVersion(encodedEntry []byte) uint32 {
	var entry mvccpb.KeyValue
	if proto.Unmarshal(encodedEntry, &entry) != nil || string(entry.Key) != TableCluster.GetKey("") {
		return 0
	}
	return decodeFormatVersion(entry.Value)
}

func decodeFormatVersion(storedValue []byte) uint32 {
	value, isValid := removeChecksum(TableCluster.GetKey(""), storedValue)
	record := &wire.ClusterRecord{}
	if proto.Unmarshal(value, record) != nil || !isValid && record.FormatVersion != 1 { // Version 1 has no checksums.
		return 0
	}
	return record.FormatVersion
}
