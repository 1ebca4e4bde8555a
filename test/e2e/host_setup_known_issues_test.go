package e2e_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/test/knownissue"
)

// The mount point has mode 0700 and belongs to root. setup must fail or make the directory writable.
func TestSetupSucceedsOnlyIfServiceUserCanWriteDataDirectory(t *testing.T) {
	acquireClusterSlot(t)
	h := startStorageGuest(t)
	h.RunScript(`ip address add 127.0.1.1/24 dev lo
		mkdir -p /mnt/disk
		mount -t tmpfs -o size=2G,mode=0700 disk /mnt/disk
		epochvol init --dir /etc/epochvol --capacity 1GiB --disks /mnt/disk \
			--nodes east=127.0.1.1 --nodes west=127.0.1.2 --nodes north=127.0.1.3
		chmod a+rX /etc/epochvol /etc/epochvol/cluster.yaml`)
	output := h.RunScript(`if epochvol setup 127.0.1.1 >/dev/null 2>&1; then
			chroot --userspec epochvol:epochvol / touch /mnt/disk/east-1/probe 2>&1 || true
		fi`)
	var err error
	if output = strings.TrimSpace(output); output != "" {
		err = errors.New("setup succeeded, and a write as the user epochvol gives: " + output)
	}
	knownissue.ExpectFailure(t, "`setup` accepts a directory that the node cannot write", err, `east-1/probe.*Permission denied`)
}
