package cli

import (
	"errors"
	"testing"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

func TestSnapshotDeletionFailsIfItsTargetIsGone(t *testing.T) {
	mock := startMockAdminCluster(t)
	listing := &epochvolv1.ListSnapshotsResponse{Snapshots: []*epochvolv1.Snapshot{{Volume: "wal", Name: "nightly", Group: "orders"}}}
	answerCall[epochvolv1.ListSnapshotsRequest](mock, listing)
	handleCall(mock, func(*epochvolv1.DeleteSnapshotRequest) (*epochvolv1.DeleteSnapshotResponse, error) {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("no volume or group is called wal"))
	})
	mock.expectFailure("snapshot delete wal nightly --yes", "no volume or group is called wal")
}
