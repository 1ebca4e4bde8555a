package device

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

// The identifiers are literal, because a later release must find the devices of this one.
func TestListingHasOnlyEpochvolDevices(t *testing.T) {
	devices, err := listDevicesIn(fstest.MapFS{
		"nbd0/size":     {Data: []byte("0\n")},
		"nbd1/backend":  {Data: []byte("epochvol db.1 ffffffffffffffff 3\n")},
		"nbd2/backend":  {Data: []byte("\n")},
		"nbd3/backend":  {Data: []byte("rbd-nbd db 1 1\n")},
		"nbd4/backend":  {Data: []byte("epochvol db 2 1 more\n")},
		"nbd17/backend": {Data: []byte("epochvol db+nightly a 0\n")},
		"vda/backend":   {Data: []byte("epochvol db 3 1\n")},
	})
	expected := map[string]Identity{
		"/dev/nbd1":  {Name: "db.1", ID: math.MaxUint64, Generation: 3},
		"/dev/nbd17": {Name: "db+nightly", ID: 10},
	}
	if err != nil || len(devices) != len(expected) {
		t.Fatalf("devices=%v err=%v, expected %v", devices, err, expected)
	}
	for id, listed := range devices {
		if identity := expected[listed.GetPath()]; listed.Identity != identity || id != identity.ID {
			t.Errorf("%s has the identity %q under ID %x, expected %q", listed.GetPath(), listed.Identity, id, identity)
		}
	}
}

func TestErrorNamesEachMissingCapability(t *testing.T) {
	if err := checkCapabilities(math.MaxUint32); err != nil {
		t.Errorf("a process with every capability has the error %v", err)
	}
	err := checkCapabilities(1<<unix.CAP_SYS_ADMIN | 1<<unix.CAP_DAC_OVERRIDE)
	if !errors.Is(err, ErrUnsupported) || !strings.Contains(err.Error(), "lacks CAP_SYS_RESOURCE, CAP_IPC_LOCK:") {
		t.Errorf("the error is %v, expected ErrUnsupported with the two missing capabilities", err)
	}
}

func openAndCloseInChild(path string) error {
	child, err := startChild(openerProgramName, path)
	if err != nil {
		return err
	}
	<-child.done
	return child.err
}

// A FIFO without a writer blocks an open, like a device without a server.
func TestBlockedOpenHoldsNoDescriptorOfThisProcess(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fifo")
	nbdtest.RequireError(t, openAndCloseInChild(path), unix.ENOENT)
	nbdtest.RequireSuccess(t, unix.Mkfifo(path, 0o600))
	lock, err := os.Open(filepath.Dir(path))
	nbdtest.RequireSuccess(t, err)
	defer lock.Close()
	result := make(chan error, 1)
	go func() { result <- openAndCloseInChild(path) }()
	var childDirectory string
	nbdtest.WaitUntil(t, "a child opens the path", func() bool {
		commandPaths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
		return slices.ContainsFunc(commandPaths, func(commandPath string) bool {
			content, _ := os.ReadFile(commandPath)
			childDirectory = filepath.Dir(commandPath)
			return string(content) == openerProgramName+"\x00"+path+"\x00"
		})
	})
	if target, _ := os.Readlink(fmt.Sprint(childDirectory, "/fd/", lock.Fd())); target == lock.Name() {
		t.Error("the child has inherited the directory's descriptor")
	}
	nbdtest.RequireSuccess(t, os.WriteFile(path, nil, 0))
	nbdtest.RequireSuccess(t, nbdtest.ReceiveValue(t, result))
}
