package attach

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

func TestOpenListenerRefusesBadAddresses(t *testing.T) {
	for address, expectedText := range map[string]string{
		":0":        "allow_plaintext_nbd",
		"0.0.0.0:0": "allow_plaintext_nbd",
		"db.sock":   "expected HOST:PORT",
		"unix:":     "path is missing",
	} {
		if _, err := OpenListener(address, false); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("OpenListener(%q) returned %v, expected %q", address, err, expectedText)
		}
	}
}

func TestOpenListenerReplacesOnlyStaleSockets(t *testing.T) {
	path := filepath.Join(t.TempDir(), "s")
	first, err := OpenListener(path, false)
	nbdtest.RequireSuccess(t, err)
	_, err = OpenListener("unix:"+path, false)
	nbdtest.RequireError(t, err, syscall.EADDRINUSE)

	nbdtest.RequireSuccess(t, first.(*unixListener).UnixListener.Close()) // The file stays, as after a kill.
	second, err := OpenListener("unix:"+path, false)
	nbdtest.RequireSuccess(t, err)
	nbdtest.RequireSuccess(t, second.Close())

	nbdtest.RequireSuccess(t, os.WriteFile(path, nil, 0o600))
	_, err = OpenListener(path, false)
	nbdtest.RequireError(t, err, syscall.EADDRINUSE)
}

func TestClosedListenerRemovesOnlyItsOwnSocket(t *testing.T) {
	path := filepath.Join(t.TempDir(), "s")
	first, err := OpenListener(path, false)
	nbdtest.RequireSuccess(t, err)
	nbdtest.RequireSuccess(t, os.Remove(path))
	successor, err := OpenListener(path, false)
	nbdtest.RequireSuccess(t, err)
	nbdtest.RequireSuccess(t, first.Close())
	_, err = os.Lstat(path)
	nbdtest.RequireSuccess(t, err)
	nbdtest.RequireSuccess(t, successor.Close())
	_, err = os.Lstat(path)
	nbdtest.RequireError(t, err, os.ErrNotExist)
}
