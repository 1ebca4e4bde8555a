package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
	"github.com/epochvol/epochvol/internal/network"
)

// lossService counts the uploads that are within a tenant's request limit.
type lossService struct {
	adminService
	callCount, writeCount atomic.Int64
	isRefusing            atomic.Bool
}

func startLossFixture(t *testing.T) (deviceFixture, *lossService) {
	f, attachments := startAttachmentFixture(t)
	service := &lossService{adminService: attachments}
	f.client.controllers[0].service = service
	var err error
	f.device, err = f.client.AttachDevice(t.Context(), "db", AttachOptions{})
	nbdtest.RequireSuccess(t, err)
	t.Cleanup(f.device.SuspendAttachment)
	return f, service
}

func (s *lossService) AddLostWrites(
	_ context.Context, request *epochvolv1.AddLostWritesRequest,
) (*epochvolv1.AddLostWritesResponse, error) {
	if s.isRefusing.Load() || proto.Size(request) > network.MaxTenantBodyBytes {
		return nil, connect.NewWireError(connect.CodeResourceExhausted, nil)
	}
	s.callCount.Add(1)
	s.writeCount.Add(int64(len(request.LostWrites)))
	return &epochvolv1.AddLostWritesResponse{IsStored: true}, nil
}

func TestFencedDeviceListsWritesThatALaterFailoverLoses(t *testing.T) {
	f, service := startLossFixture(t)
	f.writeSectors(t, 0, 3)
	f.attachAndSuspend(t, AttachOptions{IsTakeover: true})
	nbdtest.ReceiveValue(t, f.device.GetDoneChannel())
	nbdtest.RequireError(t, f.device.GetError(), ErrFenced)
	if _, isComplete := f.device.GetLostWrites(); isComplete {
		t.Error("the list is complete while 3 writes are unconfirmed")
	}
	f.announceFork(2, 1)
	nbdtest.RequireSuccess(t, f.device.WaitUntilLossReported(t.Context()))
	if lostWrites, isComplete := f.device.GetLostWrites(); len(lostWrites) != 2 || !isComplete || service.writeCount.Load() != 2 {
		t.Errorf("lostWrites=%v isComplete=%t uploadedCount=%d, expected 2 writes", lostWrites, isComplete, service.writeCount.Load())
	}
}

func TestFailedUploadIsRepeatedByTheNextWait(t *testing.T) {
	f, service := startLossFixture(t)
	f.writeSectors(t, 0, 3)
	service.isRefusing.Store(true)
	f.announceFork(2, 1)
	nbdtest.ReceiveValue(t, f.device.GetDoneChannel())
	if f.device.WaitUntilLossReported(t.Context()) == nil {
		t.Fatal("the refused upload has no error")
	}
	service.isRefusing.Store(false)
	if err := f.device.WaitUntilLossReported(t.Context()); err != nil || service.writeCount.Load() != 2 {
		t.Errorf("%d writes were uploaded (err=%v), expected 2", service.writeCount.Load(), err)
	}
}

func TestDeviceThatNeverConnectedAddsNoList(t *testing.T) {
	f, service := startLossFixture(t)
	device := newDevice(f.client, &epochvolv1.Volume{Epoch: 1, Generation: 1})
	device.journal.sharedRecordCount = new(atomic.Int64)
	device.applyVolume(&epochvolv1.Volume{Epoch: 2, Generation: 2, Forks: []*epochvolv1.Fork{{Epoch: 2}}})
	if err := device.WaitUntilLossReported(t.Context()); err != nil || service.callCount.Load() != 0 {
		t.Errorf("err=%v callCount=%d, expected no upload", err, service.callCount.Load())
	}
}

func TestListIsIncompleteWithoutTheForkOfItsGeneration(t *testing.T) {
	f, service := startLossFixture(t)
	f.writeSectors(t, 0, 3)
	f.controller.EditVolume("db", func(volume *epochvolv1.Volume) {
		volume.Epoch, volume.Generation = 18, 2
		volume.Forks = []*epochvolv1.Fork{{Epoch: 18, Sequence: 100, IsLossless: true}}
	})
	nbdtest.ReceiveValue(t, f.device.GetDoneChannel())
	nbdtest.RequireSuccess(t, f.device.WaitUntilLossReported(t.Context()))
	if _, isComplete := f.device.GetLostWrites(); isComplete || service.callCount.Load() != 0 {
		t.Errorf("isComplete=%t callCount=%d, expected false and no upload", isComplete, service.callCount.Load())
	}
}

func TestLongestListOfLostWritesFitsTenantRequests(t *testing.T) {
	f, service := startLossFixture(t)
	completed := f.submitWrites(epochvolv1.MaxClientWriteCount)
	for range epochvolv1.MaxClientWriteCount {
		nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, completed).Err)
	}
	f.announceFork(2, 0)
	nbdtest.ReceiveValue(t, f.device.GetDoneChannel())
	err := f.device.WaitUntilLossReported(t.Context())
	if actual := service.writeCount.Load(); err != nil || actual != epochvolv1.MaxClientWriteCount {
		t.Errorf("%d writes were uploaded (err=%v), expected %d", actual, err, epochvolv1.MaxClientWriteCount)
	}
}

func TestClosedDeviceAddsOnlyAListWithWrites(t *testing.T) {
	for forkSequence, expectedCallCount := range map[uint64]int64{2: 1, 3: 0} {
		t.Run(fmt.Sprint(forkSequence), func(t *testing.T) {
			f, service := startLossFixture(t)
			f.writeSectors(t, 0, 3)
			nbdtest.RequireSuccess(t, f.device.Close())
			f.announceFork(2, forkSequence)
			nbdtest.ReceiveValue(t, f.device.settled)
			err := f.device.WaitUntilLossReported(t.Context())
			if actual := service.callCount.Load(); err != nil || actual != expectedCallCount {
				t.Errorf("forkSequence=%d: %d uploads (err=%v), expected %d", forkSequence, actual, err, expectedCallCount)
			}
		})
	}
}

// A tenant gets the same listings whether its volume was deleted or has another tenant.
func TestListOfAWriterIsIncompleteOnceItsVolumeIsNotFound(t *testing.T) {
	for _, test := range []struct {
		name               string
		volume             *epochvolv1.Volume
		writeCount         int64
		confirmedSequence  uint64
		isExpectedComplete bool
	}{
		{name: "unconfirmed writes", writeCount: 3},
		{name: "confirmed writes, which a forced promotion can lose", writeCount: 3, confirmedSequence: 3},
		{name: "reused name", volume: &epochvolv1.Volume{Id: "2"}, writeCount: 3},
		{name: "no write", isExpectedComplete: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			f, service := startLossFixture(t)
			f.writeSectors(t, 0, test.writeCount)
			f.controller.EditVolume("db", func(volume *epochvolv1.Volume) { volume.ConfirmedSequence = test.confirmedSequence })
			_, err := f.device.RefreshSize(t.Context())
			nbdtest.RequireSuccess(t, err)
			f.device.applyVolume(test.volume)
			nbdtest.RequireError(t, f.device.GetError(), ErrGenerationChanged)
			nbdtest.RequireSuccess(t, f.device.WaitUntilLossReported(t.Context()))
			if _, isComplete := f.device.GetLostWrites(); isComplete != test.isExpectedComplete || service.callCount.Load() != 0 {
				t.Errorf("isComplete=%t callCount=%d, expected %t and no upload", isComplete, service.callCount.Load(), test.isExpectedComplete)
			}
		})
	}
}
