package device

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"
)

const (
	sysfsDirectory = "/sys/block"
	// identifierFormat is that of /sys/block/nbdN/backend. A device outlives the process that
	// connected it, so later releases must parse it. packaging/udev reads the first two words.
	identifierFormat = "epochvol %s %x %d"
)

// Identity is stored in the kernel with a device. The kernel refuses a socket or a size that is
// sent with another identity.
type Identity struct {
	// Name is VOLUME or VOLUME+SNAPSHOT.
	Name string
	// ID distinguishes the device from every other one of this machine.
	ID uint64
	// Generation is that of the data which the kernel may have cached. It is 0 for a snapshot.
	Generation uint64
}

func (i Identity) String() string { return fmt.Sprintf(identifierFormat, i.Name, i.ID, i.Generation) }

// parseIdentity returns false for the backend identifier of another program.
func parseIdentity(identifier string) (identity Identity, isValid bool) {
	_, err := fmt.Sscanf(identifier, identifierFormat, &identity.Name, &identity.ID, &identity.Generation)
	return identity, err == nil && identity.String() == identifier
}

// ListDevices returns this machine's epochvol devices, by Identity.ID. That includes a
// disconnected device that is still open.
func ListDevices() (map[uint64]*Device, error) { return listDevicesIn(os.DirFS(sysfsDirectory)) }

// FindDevice returns nil unless path is now a device of the attachment name.
func FindDevice(path, name string) (*Device, error) {
	var index uint32
	if _, err := fmt.Sscanf(path, "/dev/nbd%d", &index); err != nil {
		return nil, fmt.Errorf("the path is %q, expected /dev/nbdN: %w", path, err)
	}
	identifier, err := readIdentifier(os.DirFS(sysfsDirectory), index)
	if identity, isValid := parseIdentity(identifier); isValid && identity.Name == name {
		return &Device{Identity: identity, index: index}, nil
	}
	return nil, err
}

func listDevicesIn(sysfs fs.FS) (map[uint64]*Device, error) {
	entries, err := fs.ReadDir(sysfs, ".")
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", sysfsDirectory, err)
	}
	devices := map[uint64]*Device{}
	for _, entry := range entries {
		var index uint32
		if _, err := fmt.Sscanf(entry.Name(), "nbd%d", &index); err != nil {
			continue
		}
		identifier, err := readIdentifier(sysfs, index)
		if err != nil {
			return nil, err
		}
		if identity, isValid := parseIdentity(identifier); isValid {
			devices[identity.ID] = &Device{Identity: identity, index: index}
		}
	}
	return devices, nil
}

// readIdentifier returns "" for a device that is not configured.
func readIdentifier(sysfs fs.FS, index uint32) (string, error) {
	content, err := fs.ReadFile(sysfs, fmt.Sprintf("nbd%d/backend", index))
	// ENODEV means that the file was removed while it was open.
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENODEV) {
		return "", fmt.Errorf("read a backend identifier in %s: %w", sysfsDirectory, err)
	}
	return strings.TrimSuffix(string(content), "\n"), nil
}
