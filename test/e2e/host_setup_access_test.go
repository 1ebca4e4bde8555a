package e2e_test

import "testing"

// The mount point has mode 0700 and belongs to root.
func TestSetupSucceedsOnlyIfServiceUserCanWriteDataDirectory(t *testing.T) {
	acquireClusterSlot(t)
	h := startStorageGuest(t)
	h.RunScript(`ip address add 127.0.1.1/24 dev lo
		mkdir -p /mnt/disk
		mount -t tmpfs -o size=2G,mode=0700 disk /mnt/disk
		epochvol init --dir /etc/epochvol --capacity 1GiB --data-dir /mnt/disk/absent \
			--nodes east=127.0.1.1 --nodes west=127.0.1.2 --nodes north=127.0.1.3
		chmod a+rX /etc/epochvol /etc/epochvol/cluster.yaml`)
	h.expectError("epochvol setup 127.0.1.1", "the user epochvol cannot enter /mnt/disk:")
	h.RunScript(`chmod a+x /mnt/disk; umask 077; epochvol setup 127.0.1.1
		chroot --userspec epochvol:epochvol / touch /mnt/disk/absent/east-1/probe`)
}
