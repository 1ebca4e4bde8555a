package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/client-go/kubernetes/scheme"
)

// A container that uses a device cannot end while the device has no server, and would so keep the next
// server from starting.
func TestDeviceServerHasItsOwnPod(t *testing.T) {
	paths, err := filepath.Glob("../../packaging/kubernetes/*.yaml")
	if err != nil {
		t.Fatal(err)
	}
	isServer := func(container corev1.Container) bool { return slices.Contains(container.Command, "serve") }
	var serverPods []corev1.PodSpec
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for document := range strings.SplitSeq(string(content), "\n---\n") {
			if !strings.Contains(document, "\nkind: DaemonSet\n") {
				continue
			}
			var daemonSet appsv1.DaemonSet
			if _, _, err := scheme.Codecs.UniversalDeserializer().Decode([]byte(document), nil, &daemonSet); err != nil {
				t.Fatalf("decode %s: %v", path, err)
			}
			if pod := daemonSet.Spec.Template.Spec; slices.ContainsFunc(pod.Containers, isServer) {
				serverPods = append(serverPods, pod)
			}
		}
	}
	if len(serverPods) != 1 {
		t.Fatalf("%d DaemonSets run `attachment serve`, expected 1", len(serverPods))
	}
	if pod := serverPods[0]; len(pod.Containers) != 1 || !pod.HostPID {
		t.Errorf("the pod of `attachment serve` has %d containers and hostPID=%t, expected 1 and true", len(pod.Containers), pod.HostPID)
	}
}

func TestWaitEndsOnceDirectoryIsUnserved(t *testing.T) {
	runWait := func(path string) error {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		command := newWaitCommand()
		command.SetContext(ctx)
		return command.RunE(command, []string{path})
	}
	path := t.TempDir()
	directory, err := os.Open(path)
	if err == nil {
		err = unix.Flock(int(directory.Fd()), unix.LOCK_EX)
	}
	if err != nil {
		t.Fatal(err)
	}
	if err := runWait(path); !errors.Is(err, unix.EWOULDBLOCK) {
		t.Errorf("the wait for a locked directory returned %v, expected EWOULDBLOCK", err)
	}
	if err := errors.Join(directory.Close(), runWait(path), runWait(filepath.Join(path, "absent"))); err != nil {
		t.Error(err)
	}
}
