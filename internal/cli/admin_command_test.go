package cli

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

func TestStatusShowsClusterState(t *testing.T) {
	mock := startMockAdminCluster(t)
	answerCall[epochvolv1.GetStatusRequest](mock, &epochvolv1.GetStatusResponse{
		Regions:     []*epochvolv1.Region{{Name: "east", State: "resyncing", AwayVolumeCount: 300}},
		Nodes:       []*epochvolv1.Node{{Name: "east-1", State: "down"}},
		Links:       []*epochvolv1.Link{{FromRegion: "west", ToRegion: "north", IsUp: true, RoundTripSeconds: new(0.08)}},
		VolumeCount: 300, ProtectionCounts: map[string]uint32{"protected": 298, "unknown": 2}, MaxLagSeconds: new(0.25),
		Backfill:    &epochvolv1.Backfill{TransferredBytes: 1 << 30, EstimatedTotalBytes: 4 << 30, EstimatedRemainingSeconds: new(90.0)},
		AwayVolumes: []string{"a", "b"}, Warnings: []string{"west has no mirror"},
	})
	stdout := mock.expectSuccess("status", "298 protected", "250ms (unknown for 2 volumes)", "a, b and 298 more", "1m30s remaining",
		"resyncing", "west -> north", "80ms", "east-1", "Warning: west has no mirror")
	t.Log("\n" + stdout)
	mock.expectJSON("status", `"protection_counts":{"degraded":0,"exposed":0,"protected":298,"unknown":2}`)
	mock.expectJSON("region list", `[{"name":"east","state":"resyncing",`)
	mock.expectJSON("node list", `[{"name":"east-1",`)
}

func TestSnapshotCommands(t *testing.T) {
	mock := startMockAdminCluster(t)
	newListing := func(isReady bool) *epochvolv1.ListSnapshotsResponse {
		return &epochvolv1.ListSnapshotsResponse{Snapshots: []*epochvolv1.Snapshot{
			{Name: "older", Volume: "data", Group: "db", Uri: "nbd://host/data+older"},
			{Name: "daily", Volume: "data", Group: "db", Uri: "nbd://host/data+daily", IsReady: isReady},
			{Name: "daily", Volume: "log", Group: "db", Uri: "nbd://host/log+daily", IsReady: isReady},
		}}
	}
	answerCall[epochvolv1.CreateSnapshotRequest](mock, &epochvolv1.CreateSnapshotResponse{})
	answerCall[epochvolv1.ListSnapshotsRequest](mock, newListing(false), newListing(true))
	mock.expectJSON("snapshot create db daily", `"is_ready":true`)
	for target, expected := range map[string]string{"db": "nbd://host/data+daily\nnbd://host/log+daily\n", "log": "nbd://host/log+daily\n"} {
		if stdout := mock.expectSuccess("snapshot uri " + target + " daily"); stdout != expected {
			t.Errorf("target=%s: stdout=%q, expected %q", target, stdout, expected)
		}
	}
	mock.expectSuccess("snapshot list", "pending", "ready")
	mock.expectFailure("snapshot delete db weekly --yes", `no snapshot "weekly"`)
	mock.expectFailure("snapshot delete log daily", "every volume in group db", "not confirmed")
	if requests := getRequests[*epochvolv1.DeleteSnapshotRequest](mock); len(requests) != 0 {
		t.Fatalf("sent %v without confirmation", requests)
	}
	answerCall[epochvolv1.DeleteSnapshotRequest](mock, &epochvolv1.DeleteSnapshotResponse{})
	mock.expectSuccess("snapshot delete db daily --yes", "Deleted")
}

func TestDrillRenewsUntilInterrupted(t *testing.T) {
	t.Parallel()
	mock := startMockAdminCluster(t)
	ctx, interrupt := context.WithCancel(t.Context())
	handleCall(mock, func(request *epochvolv1.UpdateDrillRequest) (*epochvolv1.UpdateDrillResponse, error) {
		if request.GetIsRenewal() {
			interrupt()
		}
		return &epochvolv1.UpdateDrillResponse{Uris: map[string]string{"db": "nbd://host/db+drill.1f"}, LostWriteCount: new(uint64(12)), LagSeconds: new(0.04)}, nil
	})
	var stdout strings.Builder
	if status := RunCommandLine(ctx, []string{"drill", "db", "--config", mock.configPath}, strings.NewReader(""), &stdout, io.Discard); status != 0 {
		t.Fatalf("status=%d, expected 0", status)
	}
	for _, expected := range []string{"12 acknowledged writes (lag 40ms)", "qemu-img create -f qcow2 -F raw -b 'nbd://host/db+drill.1f' 'db-drill.qcow2'"} {
		if !strings.Contains(stdout.String(), expected) {
			t.Errorf("the output lacks %q:\n%s", expected, &stdout)
		}
	}
	requests := getRequests[*epochvolv1.UpdateDrillRequest](mock)
	if len(requests) != 3 || !proto.Equal(requests[2], &epochvolv1.UpdateDrillRequest{Target: "db", DrillId: requests[0].GetDrillId()}) {
		t.Fatalf("requests=%v, expected the opening, renewal and closing of one drill", requests)
	}
}

func TestDrillEndsAtDurationOrFailedRenewal(t *testing.T) {
	t.Parallel()
	mock := startMockAdminCluster(t)
	handleCall(mock, func(request *epochvolv1.UpdateDrillRequest) (*epochvolv1.UpdateDrillResponse, error) {
		if request.GetIsRenewal() {
			return nil, connect.NewError(connect.CodeNotFound, errors.New("the drill has closed"))
		}
		return &epochvolv1.UpdateDrillResponse{}, nil
	})
	mock.expectJSON("drill db --duration 1ms", `"lost_write_count":null`)
	mock.runCommand("drill db", "", 1, "the drill has closed")
}

func TestDrillClosesAfterDeletionOfItsVolume(t *testing.T) {
	t.Parallel()
	mock := startMockAdminCluster(t)
	handleCall(mock, func(request *epochvolv1.UpdateDrillRequest) (*epochvolv1.UpdateDrillResponse, error) {
		if request.GetIsRenewal() {
			return nil, connect.NewError(connect.CodeNotFound, errors.New("volume data does not exist"))
		}
		return &epochvolv1.UpdateDrillResponse{Group: "db"}, nil
	})
	mock.runCommand("drill data", "", 1, "does not exist")
	requests := getRequests[*epochvolv1.UpdateDrillRequest](mock)
	if last := requests[len(requests)-1]; last.GetTarget() != "group:db" || last.GetLifetimeSeconds() != 0 {
		t.Fatalf("the last request is %v, expected the closing of the drill of group:db", last)
	}
}

func TestNodeAdministration(t *testing.T) {
	mock := startMockAdminCluster(t)
	answerCall[epochvolv1.AddNodeRequest](mock, &epochvolv1.AddNodeResponse{})
	mock.expectSuccess("node add west-1")
	expected := &epochvolv1.AddNodeRequest{Name: "west-1", Region: "west", NbdAddress: "127.0.0.1:12", PeerAddress: "127.0.0.1:13", ControlAddress: "127.0.0.1:14"}
	expected.FailureDomain = "127.0.0.1"
	request := getRequests[*epochvolv1.AddNodeRequest](mock)[0]
	expected.RequestId = max(request.GetRequestId(), 1)
	if !proto.Equal(request, expected) {
		t.Errorf("request=%v, expected %v", request, expected)
	}

	answerCall[epochvolv1.DrainNodeRequest](mock, &epochvolv1.DrainNodeResponse{})
	busyStatus := &epochvolv1.GetStatusResponse{Nodes: []*epochvolv1.Node{{Name: "west-1", Region: "west", WitnessCount: 2}}}
	drainedStatus := &epochvolv1.GetStatusResponse{Nodes: []*epochvolv1.Node{{Name: "west-1", Region: "west"}}}
	answerCall[epochvolv1.ListVolumesRequest](mock, &epochvolv1.ListVolumesResponse{Volumes: []*epochvolv1.Volume{{Name: "db", Node: "west-1", TargetRegion: "east"}}})
	answerCall[epochvolv1.GetStatusRequest](mock, drainedStatus)
	mock.expectFailure("node drain west-1 --wait-timeout 1s", "db is moving to east")
	answerCall[epochvolv1.ListVolumesRequest](mock, &epochvolv1.ListVolumesResponse{Volumes: []*epochvolv1.Volume{{Name: "db", Node: "east-1", TargetRegion: "north"}}})
	answerCall[epochvolv1.GetStatusRequest](mock, busyStatus)
	mock.expectFailure("node drain west-1 --wait-timeout 1s", "2 witness")
	mock.expectSuccess("node drain west-1 --cancel", "no longer draining")
	answerCall[epochvolv1.GetStatusRequest](mock, busyStatus, busyStatus, drainedStatus)
	mock.expectSuccess("node drain west-1", "is drained")

	answerCall[epochvolv1.RemoveNodeRequest](mock, &epochvolv1.RemoveNodeResponse{})
	mock.expectFailure("node remove west-9 --yes", "does not exist")
	mock.expectFailure("node remove west-1", "not confirmed")
	mock.expectSuccess("node remove west-1 --yes", "Removed")
}
