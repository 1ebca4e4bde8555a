package client

import (
	"errors"
	"slices"
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

// A rebuild of the quorum gives ID 0 to an attachment that another host may have taken over.
func TestReservationIsReplacedButNotResumed(t *testing.T) {
	reservation, err := createAttachment(AttachOptions{})
	nbdtest.RequireSuccess(t, err)
	reservation.Id = 0
	volume := &epochvolv1.Volume{
		Name: "db", AttachmentVersion: new(uint64(1)), Attachments: []*epochvolv1.Attachment{reservation},
	}
	for _, resumedID := range []uint64{UnknownAttachmentID, 7} {
		resumption := AttachOptions{IsResuming: true, ResumedID: resumedID}
		if _, err := createAttachRequest(volume, resumption); !errors.Is(err, ErrFenced) {
			t.Errorf("resuming returned %v, expected ErrFenced", err)
		}
	}
	// All volumes' reservations have the same ID, so its lock proves nothing.
	if lock, err := lockAttachment(0); err == nil {
		defer lock.Close()
	}
	request, err := createAttachRequest(volume, AttachOptions{})
	if actual := request.GetRemovedIds(); err != nil || !slices.Equal(actual, []uint64{0}) {
		t.Errorf("removedIDs=%v err=%v, expected the reservation's ID", actual, err)
	}
}
