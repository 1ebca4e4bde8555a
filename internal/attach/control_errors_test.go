package attach

import (
	"errors"
	"os"
	"sync"
	"testing"

	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

func TestControlErrorsKeepTheirCause(t *testing.T) {
	opener := createOpener(t, startGatedOwner(t).controller)
	directory, err := os.MkdirTemp("", "epochvol-") //nolint:usetesting // t.TempDir is too long for a socket.
	nbdtest.RequireSuccess(t, err)
	var running sync.WaitGroup
	ready := make(chan struct{})
	running.Go(func() { _ = RunHost(t.Context(), opener, directory, func() { close(ready) }) })
	t.Cleanup(func() {
		running.Wait()
		nbdtest.RequireSuccess(t, os.RemoveAll(directory))
	})
	<-ready
	expectCause := func(expected error) func(Status, error) {
		return func(_ Status, err error) {
			t.Helper()
			if !errors.Is(err, expected) {
				t.Errorf("the error is %v, expected %q", err, expected)
			}
		}
	}

	request := AddRequest{Target: Target{Name: "db", Address: "127.0.0.1:0"}, VolumeID: "another"}
	expectCause(ErrNotFound)(AddAttachment(t.Context(), directory, request))
	expectCause(ErrNotAttached)(RemoveAttachment(t.Context(), directory, RemoveRequest{Name: "db"}))
	volume, err := opener.client.GetVolume(t.Context(), "db")
	nbdtest.RequireSuccess(t, err)
	request.VolumeID = volume.GetId()
	status, err := AddAttachment(t.Context(), directory, request)
	if err != nil || status.VolumeID != volume.GetId() || status.Generation != 1 || status.SizeBytes != 1<<30 {
		t.Fatalf("status=%+v err=%v, expected generation 1 of volume %s with 1 GiB", status, err, volume.GetId())
	}
	expectCause(ErrAlreadyAttached)(AddAttachment(t.Context(), directory, request))
	dialWriter(t, status.URI)
	expectCause(ErrInUse)(RemoveAttachment(t.Context(), directory, RemoveRequest{Name: "db"}))
}
