package csi

import (
	"cmp"
	"os"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/epochvol/epochvol/internal/attach"
	"github.com/epochvol/epochvol/internal/device"
)

// The kernel gives the path of a failed device to the next volume, unless the device is open. So the
// plugin uses a path only while it has the device open, or a filesystem has.

// openDevice returns an error unless the path of attachment still leads to a device of its volume.
func openDevice(attachment attach.Status) (*os.File, error) {
	file, err := os.Open(attachment.Device)
	if err != nil {
		return nil, status.Errorf(codes.Unavailable, "open the device of volume %s: %v", attachment.Name, err)
	}
	found, err := device.FindDevice(attachment.Device, attachment.Name)
	if found != nil {
		return file, nil
	}
	_ = file.Close() // It was only read.
	return nil, cmp.Or(err,
		status.Errorf(codes.Unavailable, "%s is no longer a device of volume %s", attachment.Device, attachment.Name))
}

// rawDevices keeps the devices of raw block volumes open, which their bind mounts do not. The kubelet
// opens them too, which covers a restart of the plugin, but only some time after NodePublishVolume.
// The zero value is ready for use. A caller holds the lock of the volume.
type rawDevices struct {
	// filesByVolume has, for each volume name, a map from a mount's path to its open device.
	filesByVolume sync.Map
}

func (r *rawDevices) keepOpen(volumeName, mountPath string, file *os.File) {
	value, _ := r.filesByVolume.LoadOrStore(volumeName, map[string]*os.File{})
	files := value.(map[string]*os.File)
	if previous := files[mountPath]; previous != nil {
		_ = previous.Close() // It was only read.
	}
	files[mountPath] = file
}

// closeUnmounted can wait for the device, because the last close writes its dirty pages.
func (r *rawDevices) closeUnmounted(volumeName string) error {
	value, _ := r.filesByVolume.Load(volumeName)
	files, _ := value.(map[string]*os.File)
	for path, file := range files {
		existing, err := findMount(path)
		if err != nil {
			return err
		}
		if existing == nil {
			_ = file.Close() // It was only read.
			delete(files, path)
		}
	}
	if len(files) == 0 {
		r.filesByVolume.Delete(volumeName)
	}
	return nil
}
