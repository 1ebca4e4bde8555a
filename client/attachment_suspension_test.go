package client

import (
	"errors"
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

func TestResumptionRequiresOwnSuspendedAttachment(t *testing.T) {
	options := AttachOptions{IsResuming: true, ResumedID: UnknownAttachmentID}
	volume := &epochvolv1.Volume{Name: "db", AttachmentVersion: new(uint64(1))}
	if _, err := createAttachRequest(volume, options); !errors.Is(err, ErrFenced) {
		t.Errorf("resuming a released volume returned %v, expected ErrFenced", err)
	}
	suspended, err := createAttachment(options)
	nbdtest.RequireSuccess(t, err)
	volume.Attachments = append(volume.Attachments, suspended)
	_, err = createAttachRequest(volume, options)
	nbdtest.RequireSuccess(t, err)

	options.ResumedID = suspended.Id
	_, err = createAttachRequest(volume, options)
	nbdtest.RequireSuccess(t, err)
	volume.Attachments = nil
	_, err = createAttachRequest(volume, options)
	nbdtest.RequireError(t, err, ErrFenced)
}
