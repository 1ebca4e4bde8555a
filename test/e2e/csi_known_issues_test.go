package e2e_test

import (
	"errors"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/epochvol/epochvol/internal/csi"
	"github.com/epochvol/epochvol/test/knownissue"
)

func TestCSIRefusesRepeatedCreationWithAnotherEncryption(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	controller := csi.NewController(c.openClient(), getOrdersGroup)
	_, err := controller.CreateVolume(ctx, createClaimRequest("claim", 32*mebibyte, nil, "encryption=luks"))
	requireSuccess(t, err)
	var checkError error
	if _, err = controller.CreateVolume(ctx, createClaimRequest("claim", 32*mebibyte, nil)); err == nil {
		checkError = errors.New("CreateVolume without encryption returned the volume of an encrypted class")
	} else if status.Code(err) != codes.AlreadyExists {
		t.Fatalf("CreateVolume returned %v, expected %v", err, codes.AlreadyExists)
	}
	knownissue.ExpectFailure(t, "A repeated CSI CreateVolume accepts another encryption", checkError)
}
