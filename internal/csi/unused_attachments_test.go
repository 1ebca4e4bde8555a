package csi

import (
	"encoding/json"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/attach"
)

// startFakeHost serves the control API with attachments, and sends each removal to the channel.
func startFakeHost(t *testing.T, attachments []attach.Status) (directory string, _ chan attach.RemoveRequest) {
	t.Helper()
	directory, removals := t.TempDir(), make(chan attach.RemoveRequest, len(attachments))
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var response any = attachments
		if request.URL.Path == "/v1/remove" {
			var removal attach.RemoveRequest
			if err := json.NewDecoder(request.Body).Decode(&removal); err != nil {
				t.Error(err)
			}
			removals <- removal
			response = attach.Status{}
		}
		if err := json.NewEncoder(writer).Encode(response); err != nil {
			t.Error(err)
		}
	}))
	listener, err := net.Listen("unix", filepath.Join(directory, "control.sock"))
	if err != nil {
		t.Fatal(err)
	}
	_ = server.Listener.Close()
	server.Listener = listener
	server.Start()
	t.Cleanup(server.Close)
	return directory, removals
}

func TestUnusedDeviceIsReleased(t *testing.T) {
	mounts, err := listMounts(func(listed mount) bool { return listed.devicePath != "" })
	if err != nil {
		t.Fatal(err)
	}
	directory, removals := startFakeHost(t, []attach.Status{
		{Name: "mounted", State: stateServing, IsDevice: true, Device: mounts[0].devicePath},
		{Name: "unmounting", State: stateServing, IsDevice: true, Device: "/dev/nbd9001"},
		{Name: "unused", State: stateServing, IsDevice: true, Device: "/dev/nbd9002"},
		{Name: "socket", State: stateServing},
		{Name: "shared", State: stateServing, IsDevice: true, IsShared: true, Device: "/dev/nbd9003"},
		{Name: "failed", State: stateFailed, IsDevice: true},
	})
	node := NewNode("a", directory, slog.New(slog.DiscardHandler))
	unlockVolume, _ := node.locks.tryLockVolume("unmounting")
	defer unlockVolume()
	var unusedTimes map[string]time.Time
	for _, step := range []struct {
		seconds  int64
		expected []attach.RemoveRequest
	}{{0, nil}, {29, nil}, {30, []attach.RemoveRequest{{Name: "unused"}, {Name: "failed", IsForced: true}}}} {
		if unusedTimes, err = node.releaseExpiredAttachments(t.Context(), unusedTimes, time.Unix(step.seconds, 0)); err != nil {
			t.Fatal(err)
		}
		if len(removals) != len(step.expected) {
			t.Fatalf("at %d s the node sent %d removals, expected %v", step.seconds, len(removals), step.expected)
		}
		for range step.expected {
			if removal := <-removals; !slices.Contains(step.expected, removal) {
				t.Fatalf("at %d s the node sent the removal %v, expected %v", step.seconds, removal, step.expected)
			}
		}
	}
}
