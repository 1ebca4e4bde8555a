package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

const deviceTestBytes = 64 << 20

type mockOwner struct {
	backend *nbdtest.Backend
	volume  *nbdtest.Volume
	uri     string
}

func startMockOwner(t *testing.T, exportName string, volume *nbdtest.Volume) mockOwner {
	backend := nbdtest.NewBackend()
	return mockOwner{backend, backend.AddVolume(exportName, volume), nbdtest.StartServer(t, nbd.ServerOptions{Backend: backend}).GetURI(exportName)}
}

type deviceFixture struct {
	controller *nbdtest.Controller
	owner      mockOwner
	client     *Client
	device     *Device
}

func startDeviceFixture(t *testing.T) deviceFixture {
	t.Parallel()
	f := deviceFixture{controller: nbdtest.StartController(t), owner: startMockOwner(t, "db", nbdtest.NewVolume(deviceTestBytes))}
	f.announceOwner(f.owner.uri, 1)
	var err error
	f.client, err = NewClient(f.controller.Cluster)
	nbdtest.RequireSuccess(t, err)
	t.Cleanup(f.client.Close)
	f.device = f.openDevice(t, "db")
	return f
}

func (f deviceFixture) openDevice(t *testing.T, name string) *Device {
	device, err := f.client.OpenDevice(t.Context(), name)
	nbdtest.RequireSuccess(t, err)
	t.Cleanup(func() { _ = device.Close() })
	return device
}

func (f deviceFixture) announceOwner(uri string, epoch uint64) {
	f.controller.EditVolume("db", func(volume *epochvolv1.Volume) { volume.Uri, volume.Epoch = uri, epoch })
}

// announceFork starts generation 2. Its confirmed sequence is past every write of generation 1.
func (f deviceFixture) announceFork(epoch, sequence uint64) {
	f.controller.EditVolume("db", func(volume *epochvolv1.Volume) {
		volume.Epoch, volume.Generation, volume.ConfirmedSequence = epoch, 2, 1000
		volume.Forks = []*epochvolv1.Fork{{Epoch: epoch, Sequence: sequence}}
	})
}

// submitWrites writes the values 1 to count to the first byte.
func (f deviceFixture) submitWrites(count int) <-chan *Request {
	completed := make(chan *Request, count)
	for index := range count {
		f.device.SubmitRequest(&Request{Command: CommandWrite, Length: 1, Data: []byte{byte(index + 1)}, OnComplete: func(request *Request) { completed <- request }})
	}
	return completed
}

func (f deviceFixture) writeSectors(t *testing.T, firstIndex, count int64) {
	for index := firstIndex; index < firstIndex+count; index++ {
		_, err := f.device.WriteAt(make([]byte, 512), index*512)
		nbdtest.RequireSuccess(t, err)
	}
}

func expectOrderedWrites(t *testing.T, completed <-chan *Request, count int, epoch uint64) {
	t.Helper()
	for index := range count {
		request := nbdtest.ReceiveValue(t, completed)
		if request.Err != nil || request.Epoch != epoch || request.Sequence != uint64(index+1) || request.Data[0] != byte(index+1) {
			t.Fatalf("completion %d is write %d with epoch=%d sequence=%d error=%v", index, request.Data[0], request.Epoch, request.Sequence, request.Err)
		}
	}
}

func TestDeviceBlockingMethods(t *testing.T) {
	f := startDeviceFixture(t)
	expected := bytes.Repeat([]byte("epochvol!"), MaxPayloadBytes/9+1000)
	_, err := f.device.WriteAt(expected, 7)
	nbdtest.RequireSuccess(t, err)
	nbdtest.RequireSuccess(t, f.device.TrimRange(7, 5000))
	nbdtest.RequireSuccess(t, f.device.WriteZeroes(10007, 3))
	nbdtest.RequireSuccess(t, f.device.FlushWrites())
	clear(expected[:5000])
	clear(expected[10000:10003])
	actual := make([]byte, len(expected))
	if byteCount, err := f.device.ReadAt(actual, 7); err != nil || byteCount != len(actual) || !bytes.Equal(actual, expected) {
		t.Fatalf("ReadAt returned %d and %v, or the content differs", byteCount, err)
	}
	if byteCount, err := f.device.ReadAt(actual, deviceTestBytes-5); byteCount != 5 || err != io.EOF { //nolint:errorlint // io.ReaderAt specifies the bare value.
		t.Fatalf("ReadAt at the end returned %d and %v, expected 5 and EOF", byteCount, err)
	}
	_, sequence := f.owner.volume.GetPosition()
	_, err = f.device.WriteAt(expected, deviceTestBytes-MaxPayloadBytes)
	nbdtest.RequireError(t, err, ErrNoSpace)
	_, err = f.device.ReadAt(actual, -1)
	nbdtest.RequireError(t, err, ErrInvalid)
	nbdtest.RequireError(t, f.device.executeRequest(&Request{Command: CommandWrite, Length: 1}), ErrInvalid)
	if _, actual := f.owner.volume.GetPosition(); actual != sequence {
		t.Fatalf("refused calls advanced the sequence from %d to %d", sequence, actual)
	}
	f.owner.volume.SetInterceptor(func(request *Request) { request.CompleteRequest(nbd.ErrNoSpace) })
	nbdtest.RequireError(t, f.device.WriteZeroes(0, 1), ErrNoSpace)
}

func TestOpenDeviceReportsCause(t *testing.T) {
	f := startDeviceFixture(t)
	if _, err := f.client.OpenDevice(t.Context(), "absent"); connect.CodeOf(err) != connect.CodeNotFound {
		t.Fatalf("error is %v, expected not_found", err)
	}
	f.owner.backend.RemoveVolume("db")
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	result := make(chan error, 1)
	go func() {
		_, err := f.client.OpenDevice(ctx, "db")
		result <- err
	}()
	nbdtest.WaitUntil(t, "the attempt after the first refusal", func() bool { return f.owner.backend.GetRefusalCount() > 1 })
	cancel()
	nbdtest.RequireError(t, nbdtest.ReceiveValue(t, result), nbd.ErrUnknownExport)
}

func TestDeviceResendsInOrderToNewOwner(t *testing.T) {
	for name, handleAtOldOwner := range map[string]func(*Request){
		"silent":  func(*Request) {},
		"fenced":  func(request *Request) { request.CompleteRequest(nbd.ErrNotPermitted) },
		"closing": func(request *Request) { request.CompleteRequest(nbd.ErrDisconnected) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startDeviceFixture(t)
			var receivedCount atomic.Int32
			f.owner.volume.SetInterceptor(func(request *Request) {
				receivedCount.Add(1)
				handleAtOldOwner(request)
			})
			completed := f.submitWrites(200)
			nbdtest.WaitUntil(t, "the old owner received a write", func() bool { return receivedCount.Load() > 0 })
			f.announceOwner(startMockOwner(t, "db", f.owner.volume.CloneVolume()).uri, 2)
			expectOrderedWrites(t, completed, 200, 2)
		})
	}
}

func TestDeviceAbandonsHandshakeWithPausedOwner(t *testing.T) {
	f := startDeviceFixture(t)
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	nbdtest.RequireSuccess(t, err)
	defer paused.Close()
	f.announceOwner("nbd://"+paused.Addr().String()+"/db", 2)
	socket, err := paused.Accept()
	nbdtest.RequireSuccess(t, err)
	defer socket.Close()
	completed := f.submitWrites(3)
	f.announceOwner(f.owner.uri, 3)
	expectOrderedWrites(t, completed, 3, 1)
}

func TestDeviceReconnectsWithoutQuorum(t *testing.T) {
	f := startDeviceFixture(t)
	first := f.owner.backend.GetClients()[0]
	f.controller.SetDown(true)
	f.owner.backend.RemoveVolume("db")
	f.owner.backend.DisconnectClients()
	nbdtest.WaitUntil(t, "a handshake was refused", func() bool {
		f.device.mutex.Lock()
		defer f.device.mutex.Unlock()
		return f.device.lastDialError != nil
	})
	completed := f.submitWrites(10)
	f.owner.backend.AddVolume("db", f.owner.volume.CloneVolume())
	expectOrderedWrites(t, completed, 10, 2)
	if second := f.owner.backend.GetClients()[0]; second.SessionID != first.SessionID || second.ConnectionNumber <= first.ConnectionNumber {
		t.Fatalf("connection %+v does not replace %+v", second, first)
	}
}

func TestDeviceListsLostWritesAcrossEpochs(t *testing.T) {
	f := startDeviceFixture(t)
	startTime := time.Now()
	f.writeSectors(t, 0, 4)
	second := startMockOwner(t, "db", f.owner.volume.CloneVolume())
	f.owner.volume.HoldRequests()
	f.announceOwner(second.uri, 2)
	f.writeSectors(t, 4, 2)
	second.volume.HoldRequests()
	unanswered := f.submitWrites(1)
	f.announceFork(3, 3)

	nbdtest.RequireError(t, nbdtest.ReceiveValue(t, unanswered).Err, ErrGenerationChanged)
	nbdtest.RequireError(t, f.device.FlushWrites(), ErrGenerationChanged)
	nbdtest.RequireSuccess(t, f.device.Close())
	lostWrites, isComplete := f.device.GetLostWrites()
	for index, write := range lostWrites {
		if write.Time.Before(startTime) || write.Time.After(time.Now()) {
			t.Errorf("lost write %d has time %s, which is outside the test", index, write.Time)
		}
		lostWrites[index].Time = time.Time{}
	}
	expected := []LostWrite{{Sequence: 4, Epoch: 1, Offset: 1536, Length: 512}, {Sequence: 5, Epoch: 2, Offset: 2048, Length: 512}, {Sequence: 6, Epoch: 2, Offset: 2560, Length: 512}}
	if !isComplete || !slices.Equal(lostWrites, expected) {
		t.Fatalf("lost writes are %v with isComplete=%t, expected %v", lostWrites, isComplete, expected)
	}
}

func TestDeviceDetectsLossWithinItsGeneration(t *testing.T) {
	f := startDeviceFixture(t)
	f.writeSectors(t, 0, 3)
	f.controller.EditVolume("db", func(volume *epochvolv1.Volume) {
		volume.Epoch, volume.Forks = 2, []*epochvolv1.Fork{{Epoch: 2, Sequence: 2}}
	})
	nbdtest.ReceiveValue(t, f.device.GetDoneChannel())
	nbdtest.RequireError(t, f.device.GetError(), ErrGenerationChanged)
	if lostWrites, isComplete := f.device.GetLostWrites(); len(lostWrites) != 1 || lostWrites[0].Sequence != 3 || !isComplete {
		t.Fatalf("lost writes are %v with isComplete=%t, expected sequence 3", lostWrites, isComplete)
	}
}

func TestDevicePrunesConfirmedWrites(t *testing.T) {
	for fork, isExpectedComplete := range map[uint64]bool{8: true, 7: false} {
		t.Run(fmt.Sprint("fork ", fork), func(t *testing.T) {
			f := startDeviceFixture(t)
			f.writeSectors(t, 0, 10)
			f.controller.EditVolume("db", func(volume *epochvolv1.Volume) { volume.ConfirmedSequence = 8 })
			nbdtest.WaitUntil(t, "the confirmed records were discarded", func() bool { return f.device.watcher.recordCount.Load() == 2 })
			f.announceFork(2, fork)
			nbdtest.ReceiveValue(t, f.device.GetDoneChannel())
			if lostWrites, isComplete := f.device.GetLostWrites(); len(lostWrites) != 2 || isComplete != isExpectedComplete {
				t.Fatalf("lost writes are %v with isComplete=%t", lostWrites, isComplete)
			}
		})
	}
}

func TestWriteJournalIsBounded(t *testing.T) {
	journal := writeJournal{sharedRecordCount: new(atomic.Int64)}
	journal.sharedRecordCount.Store(maxSharedRecordCount)
	for sequence := range uint64(3 * reservedRecordCount) {
		journal.recordWrite(&Request{Epoch: 1, Sequence: sequence + 1}, time.Now())
	}
	journal.collectLostWrites([]*epochvolv1.Fork{{Epoch: 2, Sequence: 5}})
	if len(journal.lostWrites) != reservedRecordCount || !journal.hasUnlistedLoss {
		t.Fatalf("journal lists %d writes with hasUnlistedLoss=%t", len(journal.lostWrites), journal.hasUnlistedLoss)
	}
}

func TestIdleDeviceEndsWithItsVolume(t *testing.T) {
	for expectedText, changeVolume := range map[string]func(*nbdtest.Controller){
		"was deleted": func(controller *nbdtest.Controller) { controller.RemoveVolume("db") },
		"created again": func(controller *nbdtest.Controller) {
			controller.EditVolume("db", func(volume *epochvolv1.Volume) { volume.Id = "2" })
		},
	} {
		t.Run(expectedText, func(t *testing.T) {
			f := startDeviceFixture(t)
			changeVolume(f.controller)
			nbdtest.ReceiveValue(t, f.device.GetDoneChannel())
			nbdtest.RequireError(t, f.device.GetError(), ErrGenerationChanged)
			if !strings.Contains(f.device.GetError().Error(), expectedText) {
				t.Fatalf("error %q lacks %q", f.device.GetError(), expectedText)
			}
		})
	}
}

func TestDeviceFollowsResize(t *testing.T) {
	f := startDeviceFixture(t)
	resizeVolume := func(sizeBytes uint64) {
		f.owner.volume.SetInfo(nbd.ExportInfo{SizeBytes: sizeBytes})
		f.controller.EditVolume("db", func(volume *epochvolv1.Volume) { volume.SizeBytes = sizeBytes })
	}
	resizeVolume(2 * deviceTestBytes)
	f.writeSectors(t, deviceTestBytes/512, 1)
	resizeVolume(3 * deviceTestBytes)
	nbdtest.WaitUntil(t, "the device grew", func() bool { return f.device.GetSize() == 3*deviceTestBytes })
}

func TestDeviceCloseFailsPendingRequests(t *testing.T) {
	f := startDeviceFixture(t)
	f.owner.volume.HoldRequests()
	completed := f.submitWrites(1)
	nbdtest.RequireSuccess(t, f.device.Close())
	nbdtest.RequireError(t, nbdtest.ReceiveValue(t, completed).Err, ErrDeviceClosed)
	nbdtest.RequireError(t, f.device.FlushWrites(), ErrDeviceClosed)
}

func TestDevicesShareListCalls(t *testing.T) {
	f := startDeviceFixture(t)
	const deviceCount = 300
	var devices []*Device
	for index := range deviceCount {
		name := fmt.Sprint("db-", index)
		f.controller.EditVolume(name, func(volume *epochvolv1.Volume) { volume.Uri, volume.ConfirmedSequence = f.owner.uri, deviceCount })
		devices = append(devices, f.openDevice(t, name))
	}
	initialCallCount := f.controller.GetCallCount()
	for _, device := range devices {
		nbdtest.RequireSuccess(t, device.WriteZeroes(0, 1))
	}
	nbdtest.WaitUntil(t, "every device was refreshed", func() bool { return f.device.watcher.recordCount.Load() == 0 })
	if callCount := f.controller.GetCallCount() - initialCallCount; callCount > deviceCount/4 {
		t.Fatalf("refreshing %d devices took %d calls", deviceCount, callCount)
	}
}
