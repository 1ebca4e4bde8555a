package cli

import (
	"testing"

	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

func TestDeletionNamesTheVolumeFromBeforeItsPrompt(t *testing.T) {
	mock := startMockAdminCluster(t)
	mock.answerVolumeStates(&epochvolv1.Volume{Name: "db", Id: "earlier"}, &epochvolv1.Volume{Name: "db", Id: "later"})
	answerCall[epochvolv1.DeleteVolumesRequest](mock, &epochvolv1.DeleteVolumesResponse{})
	mock.runCommand("volume delete db", "y\n", 0)
	if requests := getRequests[*epochvolv1.DeleteVolumesRequest](mock); len(requests) != 1 || requests[0].GetIds()["db"] != "earlier" {
		t.Errorf("requests are %v, expected one with the ID \"earlier\"", requests)
	}
}

func TestForcedPromotionNamesTheVolumeAndOutcomeOfItsPreview(t *testing.T) {
	mock := startMockAdminCluster(t)
	mock.answerVolumeStates(&epochvolv1.Volume{Name: "db", Id: "a", Epoch: 3, IsServing: true})
	outcome := &epochvolv1.PromotionOutcome{LastSurvivingSequence: 8, UnsealedNodes: []string{"north-1"}}
	answerCall[epochvolv1.PromoteVolumeRequest](mock, &epochvolv1.PromoteVolumeResponse{Failover: &epochvolv1.Failover{}, Outcome: outcome})
	mock.expectSuccess("volume promote db --force --yes")
	requests := getRequests[*epochvolv1.PromoteVolumeRequest](mock)
	if len(requests) != 2 || requests[1].GetVolumeId() != "a" || !proto.Equal(requests[1].GetAcceptedOutcome(), outcome) {
		t.Errorf("requests are %v, expected a second one with the ID \"a\" and the outcome %v", requests, outcome)
	}
}

func TestSnapshotCreationFailsIfItsSnapshotIsRemoved(t *testing.T) {
	mock := startMockAdminCluster(t)
	answerCall[epochvolv1.CreateSnapshotRequest](mock, &epochvolv1.CreateSnapshotResponse{Id: 1})
	for _, snapshots := range [][]*epochvolv1.Snapshot{nil, {{Name: "nightly", Volume: "db", Id: 2, IsReady: true}}} {
		answerCall[epochvolv1.ListSnapshotsRequest](mock, &epochvolv1.ListSnapshotsResponse{Snapshots: snapshots})
		mock.expectFailure("snapshot create db nightly", "was removed before it was ready")
	}
}

func TestTargetMayHaveAPrefix(t *testing.T) {
	mock := startMockAdminCluster(t)
	answerCall[epochvolv1.CreateSnapshotRequest](mock, &epochvolv1.CreateSnapshotResponse{})
	answerCall[epochvolv1.UpdateVolumeRequest](mock, &epochvolv1.UpdateVolumeResponse{})
	mock.expectSuccess("snapshot create group:orders nightly --no-wait")
	mock.expectSuccess("volume update volume:orders --mode sync --no-wait")
	mock.expectFailure("snapshot create tenant:orders nightly --no-wait", "tenant:orders")
	if requests := getRequests[*epochvolv1.CreateSnapshotRequest](mock); len(requests) != 1 || requests[0].GetTarget() != "group:orders" {
		t.Errorf("requests are %v, expected one with the target group:orders", requests)
	}
}
