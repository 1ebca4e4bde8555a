package hostsetup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/security"
)

// createCores numbers the CPUs as Linux does on x86: every first thread, and then every second.
func createCores(coreCount, threadCount int) []core {
	cores := make([]core, coreCount)
	for cpu := range coreCount * threadCount {
		cores[cpu%coreCount].cpus = append(cores[cpu%coreCount].cpus, cpu)
	}
	return cores
}

func TestNodesGetWholeCores(t *testing.T) {
	for _, test := range []struct {
		coreCount, threadCount, nodeCount int
		expected                          string
	}{
		{4, 2, 2, "[[0 1 4 5] [2 3 6 7]]"},
		{7, 1, 3, "[[0 1] [2 3] [4 5 6]]"},
		{2, 2, 2, "[[0 2] [1 3]]"},
		{5, 1, 3, "[[] [] []]"},
		{2, 4, 3, "[[] [] []]"},
		{8, 2, 1, "[[]]"},
		{8, 2, 0, "[]"},
	} {
		actual := fmt.Sprint(divideCores(createCores(test.coreCount, test.threadCount), test.nodeCount))
		if actual != test.expected {
			t.Errorf("%+v: the shares are %s", test, actual)
		}
	}
}

func TestCoresCoverEveryAllowedCPU(t *testing.T) {
	cores, err := listCores()
	cpuCount := 0
	for _, c := range cores {
		cpuCount += len(c.cpus)
	}
	if err != nil || cpuCount != runtime.NumCPU() {
		t.Errorf("cores=%v err=%v, expected %d CPUs", cores, err, runtime.NumCPU())
	}
}

func createCluster(dataDirectories ...string) *config.Cluster {
	cluster := &config.Cluster{Nodes: []config.Node{{Name: "other", PeerAddress: "b.example:11000"}}}
	for index, directory := range dataDirectories {
		cluster.Nodes = append(cluster.Nodes, config.Node{
			Name: fmt.Sprint("east-", index+1), PeerAddress: fmt.Sprint("a.example:", 11000+index),
			DataDirectory: directory, Capacity: 1 << 30,
		})
	}
	return cluster
}

func TestDropInNamesTheDirectoryAndTheCPUs(t *testing.T) {
	units, err := planUnits(createCluster("/mnt/a/east-1", "/mnt/100% b/east-2"), "A.example", createCores(2, 2))
	if err != nil || len(units) != 2 {
		t.Fatalf("units=%v err=%v, expected two units", units, err)
	}
	const expected = "[Unit]\nRequiresMountsFor=\"/mnt/100%% b/east-2\"\n\n" +
		"[Service]\nReadWritePaths=\"/mnt/100%% b/east-2\"\nCPUAffinity=1,3\n"
	if actual := units[1].formatDropIn(); !strings.HasSuffix(actual, expected) {
		t.Errorf("the drop-in is:\n%s\nexpected:\n%s", actual, expected)
	}
	if _, err := planUnits(createCluster("/mnt/a\nUser=root"), "a.example", nil); err == nil {
		t.Error("a data_directory with a newline is accepted")
	}
	if _, err := planUnits(createCluster("/mnt/a/east-1"), "c.example", nil); err == nil {
		t.Error("an unknown host is accepted")
	}
}

func TestUnmountedDiskIsRefused(t *testing.T) {
	mounts := map[string]filesystem{
		"/": {1, 100 << 30}, "/mnt/a": {2, 1 << 30}, "/mnt/b": {3, 2 << 30}, "/mnt/small": {4, 1 << 29},
	}
	inspect := func(path string) (filesystem, error) {
		for mounts[path].deviceID == 0 {
			path = filepath.Dir(path)
		}
		return mounts[path], nil
	}
	for directories, expectedError := range map[string]string{
		"/mnt/a/1 /mnt/b/2 /mnt/b/3": "",
		"/var/lib/1 /var/lib/2":      "",
		"/mnt/a/1 /mnt/c/2":          "/mnt/c of node east-2 is on the same filesystem as /:",
		"/mnt/b/x/1 /mnt/b/y/2":      "/mnt/b/y of node east-2 is on the same filesystem as /mnt/b/x:",
		"/mnt/a/1 /mnt/a/2":          "has 1.0 GiB, and its nodes need 2.0 GiB",
		"/mnt/small/1":               "has 512 MiB, and its nodes need 1.0 GiB",
	} {
		units, err := planUnits(createCluster(strings.Fields(directories)...), "a.example", nil)
		if err != nil {
			t.Fatal(err)
		}
		err = checkDisks(units, inspect)
		if (err == nil) != (expectedError == "") || !strings.Contains(fmt.Sprint(err), expectedError) {
			t.Errorf("%s: the error is %v, expected %q", directories, err, expectedError)
		}
	}
}

func TestUnmountedMountPointIsRefused(t *testing.T) {
	mounts := map[string]filesystem{"/": {1, 100 << 30}, "/mnt": {2, 100 << 30}, "/mnt/a": {3, 100 << 30}}
	inspect := func(path string) (filesystem, error) {
		for mounts[path].deviceID == 0 {
			path = filepath.Dir(path)
		}
		return mounts[path], nil
	}
	for _, test := range []struct{ mountPoint, directory, expectedError string }{
		{"/mnt/a", "/mnt/a/1", ""},
		{"/mnt/a/", "/mnt/a/x/1", ""},
		{"/", "/srv/1", ""},
		{"/srv/disk", "/srv/disk/1", "mount its disk"},
		{"/mnt/b", "/mnt/b/1", "mount its disk"},
		{"/mnt/a", "/mnt/b/1", "is not on the disk"},
	} {
		cluster := createCluster(test.directory)
		cluster.Nodes[1].MountPoint = test.mountPoint
		units, err := planUnits(cluster, "a.example", nil)
		if err != nil {
			t.Fatal(err)
		}
		err = checkDisks(units, inspect)
		if (err == nil) != (test.expectedError == "") || !strings.Contains(fmt.Sprint(err), test.expectedError) {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}

func TestSymbolicLinkToUnmountedDirectoryIsRefused(t *testing.T) {
	linkDirectory, targetDirectory := t.TempDir(), t.TempDir()
	for name, isMounted := range map[string]bool{"mounted": true, "unmounted": false} {
		link, target := filepath.Join(linkDirectory, name), filepath.Join(targetDirectory, name)
		if err := errors.Join(os.Mkdir(target, 0o700), os.Symlink(target, link)); err != nil {
			t.Fatal(err)
		}
		inspect := func(path string) (filesystem, error) {
			switch base := filepath.Base(path); {
			case path == linkDirectory:
				return filesystem{deviceID: 1}, nil
			case base == "mounted":
				return filesystem{deviceID: 3}, nil
			}
			return filesystem{deviceID: 2}, nil
		}
		found, _ := inspect(link)
		if err := checkMountPoint(Unit{mountPoint: link}, found, inspect); (err == nil) != isMounted {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}

func TestDiskAtAnotherMountPointIsRefused(t *testing.T) {
	for _, test := range []struct{ configured, existing, expectedError string }{
		{"a/1 b/2", "", ""},
		{"a/1 b/2", "a/1 b/2", ""},
		{"a/1 b/2", "a/1 b/lost+found", ""},
		{"a/data b/data", "a/data", ""},
		{"a/1 b/2", "a/2 b/1", "/b/1 exists"},
		{"a/1 b/2", "a/2", "/a/2 exists"},
	} {
		root := t.TempDir()
		var directories []string
		for path := range strings.FieldsSeq(test.configured) {
			directories = append(directories, filepath.Join(root, path))
		}
		units, err := planUnits(createCluster(directories...), "a.example", nil)
		for path := range strings.FieldsSeq(test.existing) {
			err = errors.Join(err, os.MkdirAll(filepath.Join(root, path), 0o700))
		}
		if err != nil {
			t.Fatal(err)
		}
		err = checkMountPoints(units)
		if (err == nil) != (test.expectedError == "") || !strings.Contains(fmt.Sprint(err), test.expectedError) {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}

func TestEachMissingCertificateFileIsRefused(t *testing.T) {
	cluster, units := createCluster(), []Unit{{Identity: security.GetNodeIdentity("east-1")}}
	cluster.Security.CertificateDirectory = t.TempDir()
	files := security.GetFiles(cluster.Security.CertificateDirectory, units[0].Identity)
	paths := []string{files.KeyFile, files.CertificateFile, files.BundleFile}
	for _, missingPath := range paths {
		err := os.MkdirAll(files.Directory, 0o700)
		for _, path := range paths {
			err = errors.Join(err, os.WriteFile(path, nil, 0o600))
		}
		if err := errors.Join(err, checkCertificates(cluster, units), os.Remove(missingPath)); err != nil {
			t.Fatal(err)
		}
		if err := checkCertificates(cluster, units); !strings.Contains(fmt.Sprint(err), missingPath) {
			t.Errorf("the error is %v, expected the absence of %s", err, missingPath)
		}
	}
}
