package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/client-go/kubernetes/scheme"
)

// readPodTemplates returns that of each DaemonSet and Deployment, by its kind and name.
func readPodTemplates(t *testing.T) map[string]corev1.PodTemplateSpec {
	paths, err := filepath.Glob("../../packaging/kubernetes/*.yaml")
	if err != nil {
		t.Fatal(err)
	}
	templates := map[string]corev1.PodTemplateSpec{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for document := range strings.SplitSeq(string(content), "\n---\n") {
			if !strings.Contains(document, "apiVersion: apps/v1\n") {
				continue
			}
			decoded, _, err := scheme.Codecs.UniversalDeserializer().Decode([]byte(document), nil, nil)
			switch workload := decoded.(type) {
			case *appsv1.DaemonSet:
				templates["DaemonSet/"+workload.Name] = workload.Spec.Template
			case *appsv1.Deployment:
				templates["Deployment/"+workload.Name] = workload.Spec.Template
			default:
				t.Fatalf("%s has a %T (error: %v), expected a DaemonSet or a Deployment", path, decoded, err)
			}
		}
	}
	return templates
}

// The image's tag has no version, so `kubectl apply` replaces only the pods whose template has changed.
func TestEachReleaseChangesEveryPodTemplate(t *testing.T) {
	changelog, err := os.ReadFile("../../CHANGELOG.md")
	match, templates := regexp.MustCompile(`The previous release is (\d+\.\d+\.\d+)`).FindSubmatch(changelog), readPodTemplates(t)
	if match == nil || len(templates) < 4 {
		t.Fatalf("match=%q templateCount=%d err=%v, expected the previous release and 4 templates", match, len(templates), err)
	}
	for name, template := range templates {
		if actual := template.Annotations["csi.epochvol.io/previous-release"]; actual != string(match[1]) {
			t.Errorf("the pods of %s have previous-release=%q, expected %s as in CHANGELOG.md", name, actual, match[1])
		}
	}
}

// A container that uses a device cannot end while the device has no server, and would so keep the next
// server from starting.
func TestDeviceServerHasItsOwnPod(t *testing.T) {
	isServer := func(container corev1.Container) bool { return slices.Contains(container.Command, "serve") }
	var serverPods []corev1.PodSpec
	for name, template := range readPodTemplates(t) {
		if strings.HasPrefix(name, "DaemonSet/") && slices.ContainsFunc(template.Spec.Containers, isServer) {
			serverPods = append(serverPods, template.Spec)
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
