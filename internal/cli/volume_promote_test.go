package cli

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

func TestOnlyUnforcedPromotionFollowsRestartOfOwner(t *testing.T) {
	mock := startMockAdminCluster(t)
	handleCall(mock, func(request *epochvolv1.PromoteVolumeRequest) (*epochvolv1.PromoteVolumeResponse, error) {
		if request.GetEpoch() == 3 && !request.GetIsPreview() {
			return nil, connect.NewError(connect.CodeFailedPrecondition, errors.New("nothing was promoted"))
		}
		return &epochvolv1.PromoteVolumeResponse{Failover: &epochvolv1.Failover{Volume: "db", NewEpoch: 5}}, nil
	})
	answerNextEpoch := func(id, node string) {
		mock.answerVolumeStates(
			&epochvolv1.Volume{Name: "db", Id: "a", Node: "east-1", Epoch: 3},
			&epochvolv1.Volume{Name: "db", Id: id, Node: node, Epoch: 4, IsServing: true},
		)
	}
	answerNextEpoch("a", "east-1")
	mock.expectSuccess("volume promote db", "epoch 5")
	answerNextEpoch("a", "east-1")
	mock.expectFailure("volume promote db --force --yes", "nothing was promoted")
	answerNextEpoch("a", "north-1")
	mock.expectFailure("volume promote db", "nothing was promoted")
	answerNextEpoch("b", "east-1")
	mock.expectFailure("volume promote db", "nothing was promoted")
}

func TestPromotionPreviewShowsUnavailableReason(t *testing.T) {
	var notices bytes.Buffer
	app := &application{stderr: &notices}
	app.printPromotionPreview(&epochvolv1.Volume{Name: "db"}, &epochvolv1.PromoteVolumeResponse{UnavailableReason: "no lease"})
	if expected := "would not be served yet: no lease"; !strings.Contains(notices.String(), expected) {
		t.Errorf("the preview is %q, expected it to contain %q", notices.String(), expected)
	}
}

func TestPromotionOfBlockedVolumesSelectsByRecoveryState(t *testing.T) {
	mock := startMockAdminCluster(t)
	answerCall[epochvolv1.PromoteVolumeRequest](mock, &epochvolv1.PromoteVolumeResponse{})
	mock.answerVolumeStates(&epochvolv1.Volume{Name: "db", BlockedReason: "a new witness waits", RecoveryState: "pending"})
	mock.runCommand("volume promote --blocked --yes --no-wait", "", 1, "did not count as blocked", "db")
	mock.answerVolumeStates(&epochvolv1.Volume{Name: "db", BlockedReason: "a new witness waits"})
	mock.expectFailure("volume promote --blocked --yes --no-wait", "earlier release")
	mock.answerVolumeStates(&epochvolv1.Volume{Name: "db", BlockedReason: "a move waits", RecoveryState: "none"})
	mock.expectSuccess("volume promote --blocked --yes --no-wait", "Promoted 0 volumes")
	if requests := getRequests[*epochvolv1.PromoteVolumeRequest](mock); len(requests) != 0 {
		t.Fatalf("the command sent %v, expected no promotion", requests)
	}
	mock.answerVolumeStates(&epochvolv1.Volume{Name: "db", BlockedReason: "recovery waits", RecoveryState: "blocked"})
	mock.expectSuccess("volume promote --blocked --yes --no-wait", "Promoted 1 volume")
}
