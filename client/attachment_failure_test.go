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

// blockedFenceService commits each change, and never completes the fence of an addition.
type blockedFenceService struct {
	adminService
	mutex         sync.Mutex
	additionCount int
	attachedIDs   []uint64
}

func (*blockedFenceService) ListVolumes(
	context.Context, *epochvolv1.ListVolumesRequest,
) (*epochvolv1.ListVolumesResponse, error) {
	volume := &epochvolv1.Volume{Name: "db", Id: "1", AttachmentVersion: new(uint64)}
	return &epochvolv1.ListVolumesResponse{Volumes: []*epochvolv1.Volume{volume}}, nil
}

func (s *blockedFenceService) UpdateAttachments(
	_ context.Context, request *epochvolv1.UpdateAttachmentsRequest,
) (*epochvolv1.UpdateAttachmentsResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change, result := request.Changes[0], &epochvolv1.AttachmentResult{}
	isRemoved := func(id uint64) bool { return slices.Contains(change.RemovedIds, id) }
	s.attachedIDs = slices.DeleteFunc(s.attachedIDs, isRemoved)
	if change.Added != nil {
		s.additionCount++
		s.attachedIDs, result.ErrorCode = []uint64{change.Added.Id}, uint32(connect.CodeUnavailable)
	}
	return &epochvolv1.UpdateAttachmentsResponse{Results: []*epochvolv1.AttachmentResult{result}}, nil
}

func TestAttachmentIsReleasedAfterItsFenceTimesOut(t *testing.T) {
	t.Parallel()
	expectReleaseAfterFenceTimeout(t.Context(), t, AttachOptions{IsTakeover: true})
}

func TestPlainAttachmentIsReleasedAfterItsDeadline(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	expectReleaseAfterFenceTimeout(ctx, t, AttachOptions{})
}

func expectReleaseAfterFenceTimeout(ctx context.Context, t *testing.T, options AttachOptions) {
	t.Helper()
	client, err := NewClient(nbdtest.StartController(t).Cluster, WithRetryTimeout(2*time.Second))
	nbdtest.RequireSuccess(t, err)
	defer client.Close()
	service := &blockedFenceService{}
	client.controllers = client.controllers[:1]
	client.controllers[0].service = service
	_, err = client.AttachDevice(ctx, "db", options)
	service.mutex.Lock()
	defer service.mutex.Unlock()
	if err == nil || service.additionCount == 0 || len(service.attachedIDs) > 0 {
		t.Errorf("err=%v additionCount=%d attachedIDs=%v, expected an error and a released attachment",
			err, service.additionCount, service.attachedIDs)
	}
}
