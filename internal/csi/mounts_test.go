package csi

import (
	"testing"

	"github.com/moby/sys/mountinfo"
)

func TestBindMountOfUnlinkedFileHasItsDevice(t *testing.T) {
	for _, root := range []string{"/nbd3", "/mapper/epochvol-nbd3", "/mapper/epochvol-nbd3//deleted"} {
		if actual := convertMount(&mountinfo.Info{FSType: "devtmpfs", Root: root}).devicePath; actual != "/dev/nbd3" {
			t.Errorf("the mount of %s has the device %s, expected /dev/nbd3", root, actual)
		}
	}
}
