package client

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

// attachmentService records the changes of attachments in a mock controller, under the real one's conditions.
type attachmentService struct {
	adminService
	controller *nbdtest.Controller
	// editVolume precedes each change, unless it is nil.
	editVolume func(*epochvolv1.Volume)
	// fenceTime is when the fences of additions begin to end.
	fenceTime time.Time
}

// startAttachmentFixture gives the client a retry timeout of 2 s.
func startAttachmentFixture(t *testing.T) (deviceFixture, *attachmentService) {
	f := startDeviceFixture(t)
	nbdtest.RequireSuccess(t, f.device.Close())
	var err error
	f.client, err = NewClient(f.controller.Cluster, WithRetryTimeout(2*time.Second))
	nbdtest.RequireSuccess(t, err)
	t.Cleanup(f.client.Close)
	service := &attachmentService{adminService: f.controller, controller: f.controller}
	f.client.controllers = f.client.controllers[:1]
	f.client.controllers[0].service = service
	return f, service
}

func (s *attachmentService) UpdateAttachments(
	_ context.Context, request *epochvolv1.UpdateAttachmentsRequest,
) (*epochvolv1.UpdateAttachmentsResponse, error) {
	response := &epochvolv1.UpdateAttachmentsResponse{}
	for _, change := range request.Changes {
		s.controller.EditVolume(change.Name, func(volume *epochvolv1.Volume) {
			response.Results = append(response.Results, s.applyChange(volume, change))
		})
	}
	return response, nil
}

func (s *attachmentService) applyChange(
	volume *epochvolv1.Volume, change *epochvolv1.AttachmentChange,
) *epochvolv1.AttachmentResult {
	if s.editVolume != nil {
		s.editVolume(volume)
	}
	if !slices.Contains(listAttachmentIDs(volume.Attachments), change.Added.GetId()) {
		if change.Added != nil && change.AttachmentVersion != volume.GetAttachmentVersion() {
			return &epochvolv1.AttachmentResult{ErrorCode: uint32(connect.CodeAborted)}
		}
		volume.Attachments = slices.DeleteFunc(append(volume.Attachments, change.Added), func(a *epochvolv1.Attachment) bool {
			return a == nil || slices.Contains(change.RemovedIds, a.Id)
		})
		*volume.AttachmentVersion++
	}
	result := &epochvolv1.AttachmentResult{AttachmentVersion: volume.GetAttachmentVersion()}
	if change.Added != nil && time.Now().Before(s.fenceTime) {
		result.ErrorCode = uint32(connect.CodeUnavailable)
	}
	return result
}

// attachAndSuspend returns the options that resume the attachment.
func (f deviceFixture) attachAndSuspend(t *testing.T, options AttachOptions) AttachOptions {
	t.Helper()
	device, err := f.client.AttachDevice(t.Context(), "db", options)
	nbdtest.RequireSuccess(t, err)
	device.SuspendAttachment()
	return AttachOptions{IsShared: options.IsShared, IsResuming: true, ResumedID: device.GetAttachmentID()}
}

func TestResumptionIsRefusedAfterTakeoverOnSameHost(t *testing.T) {
	f, _ := startAttachmentFixture(t)
	first := f.attachAndSuspend(t, AttachOptions{})
	f.attachAndSuspend(t, first)
	f.attachAndSuspend(t, first)
	second := f.attachAndSuspend(t, AttachOptions{IsTakeover: true})
	_, err := f.client.AttachDevice(t.Context(), "db", first)
	nbdtest.RequireError(t, err, ErrFenced)
	nbdtest.RequireSuccess(t, f.client.ReleaseSuspendedAttachments("db", first))
	f.attachAndSuspend(t, second)
}

func TestSharedAttachmentFromBeforeUpgradeIsResumed(t *testing.T) {
	f, _ := startAttachmentFixture(t)
	unrecorded := AttachOptions{IsShared: true, IsResuming: true, ResumedID: unrecordedAttachmentID}
	f.attachAndSuspend(t, f.attachAndSuspend(t, unrecorded))
	f.attachAndSuspend(t, AttachOptions{IsTakeover: true})
	_, err := f.client.AttachDevice(t.Context(), "db", unrecorded)
	nbdtest.RequireError(t, err, ErrFenced)
}

func TestReleaseRemovesAttachmentThatIsResumedMeanwhile(t *testing.T) {
	f, service := startAttachmentFixture(t)
	f.attachAndSuspend(t, AttachOptions{Host: "old-host"})
	var resumption sync.Once
	service.editVolume = func(volume *epochvolv1.Volume) { resumption.Do(func() { volume.Attachments[0].Id++ }) }
	_, err := f.client.ReleaseHost(t.Context(), "db", "old-host")
	nbdtest.RequireSuccess(t, err)
	if volume, err := f.client.GetVolume(t.Context(), "db"); err != nil || len(volume.Attachments) > 0 {
		t.Errorf("attachments=%v err=%v, expected no attachment", volume.GetAttachments(), err)
	}
}

func TestTakeoverThatIsTakenOverIsNotRepeated(t *testing.T) {
	f, service := startAttachmentFixture(t)
	service.fenceTime = time.Now().Add(time.Hour)
	service.editVolume = func(volume *epochvolv1.Volume) {
		if len(volume.Attachments) > 0 && volume.Attachments[0].Host != "other" {
			volume.Attachments = []*epochvolv1.Attachment{{Id: GenerateID(), Host: "other"}}
			*volume.AttachmentVersion++
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err := f.client.AttachDevice(ctx, "db", AttachOptions{IsTakeover: true})
	nbdtest.RequireError(t, err, ErrFenced)
}

func TestNewAttachmentWaitsForItsFenceBeyondRetryTimeout(t *testing.T) {
	f, service := startAttachmentFixture(t)
	service.fenceTime = time.Now().Add(f.client.retryTimeout + time.Second)
	f.attachAndSuspend(t, AttachOptions{})
}

func TestRenamedHostResumesAndReleasesItsAttachment(t *testing.T) {
	f, _ := startAttachmentFixture(t)
	options := f.attachAndSuspend(t, AttachOptions{Host: "old-name"})
	options.Host = "new-name"
	f.attachAndSuspend(t, options)
	nbdtest.RequireSuccess(t, f.client.ReleaseSuspendedAttachments("db", options))
	_, err := f.client.AttachDevice(t.Context(), "db", options)
	nbdtest.RequireError(t, err, ErrFenced)
}

func TestSuspendedAttachmentIsKeptForItsService(t *testing.T) {
	suspended, err := createAttachment(AttachOptions{ServiceName: "first"})
	nbdtest.RequireSuccess(t, err)
	volume := &epochvolv1.Volume{Name: "db", Attachments: []*epochvolv1.Attachment{suspended}}
	checkReplacement := func(options AttachOptions, expected bool) {
		t.Helper()
		request, err := createAttachRequest(volume, options)
		if actual := len(request.GetRemovedIds()) > 0; err != nil || actual != expected {
			t.Errorf("options=%+v: isReplaced=%t err=%v, expected %t", options, actual, err, expected)
		}
	}
	checkReplacement(AttachOptions{}, false)
	checkReplacement(AttachOptions{ServiceName: "second"}, false)
	checkReplacement(AttachOptions{ServiceName: "first"}, true)
	checkReplacement(AttachOptions{IsTakeover: true}, true)
	checkReplacement(AttachOptions{ServiceName: "renamed", IsResuming: true, ResumedID: suspended.Id}, true)
	suspended.BootId++
	checkReplacement(AttachOptions{}, true)
}
