// Package device controls the block devices of Linux's nbd driver, through generic netlink.
//
// A device belongs to the kernel, and outlives this process. While its socket is closed, requests
// wait for ReplaceSocket. Only a disconnection fails them. journal/kernel-device.md has the
// behavior of the driver on which this package depends.
package device

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/clock"
)

const (
	// sectorBytes is the unit of the size in sysfs, and the device's logical block size. A larger
	// block size would not mount a filesystem that was created through QEMU or nbd-client.
	sectorBytes = 512
	// deadConnectionTimeout is how long a request waits for a new socket. The driver has no
	// unlimited value.
	deadConnectionTimeout = 365 * 24 * time.Hour
	// resendInterval is the period of a request's timer. The driver resends a request of a replaced
	// socket only when that timer expires, and logs one line at each expiry.
	resendInterval    = 2 * time.Second
	closePollInterval = 10 * time.Millisecond
)

var (
	// ErrUnsupported means that this kernel or this process cannot serve a device.
	ErrUnsupported = errors.New("this host cannot serve a block device")
	// ErrDisconnected means that the device accepts no socket any more.
	ErrDisconnected = errors.New("the device was disconnected")
	// ErrOpen means that a filesystem, another device or a process has the device open.
	ErrOpen = errors.New("mounted or open")
)

// Device is one /dev/nbdN. It is immutable.
type Device struct {
	Identity Identity
	index    uint32
}

// Export is a connection to an NBD server whose handshake is complete. The kernel takes its own
// reference to Socket, so the caller closes it.
type Export struct {
	Socket            *os.File
	TransmissionFlags uint16
}

// CreateDevice connects an unused device to export. Its size is 0 until InitializeQueue.
func CreateDevice(identity Identity, export Export) (*Device, error) {
	attributes := netlink.NewAttributeEncoder()
	attributes.String(attributeBackendIdentifier, identity.String())
	attributes.Uint64(attributeSizeBytes, 0)
	attributes.Uint64(attributeBlockSizeBytes, sectorBytes)
	attributes.Uint64(attributeServerFlags, uint64(export.TransmissionFlags))
	// Only with one socket and a timeout of 0 does a request wait for as long as the server does.
	attributes.Uint64(attributeTimeout, 0)
	attributes.Uint64(attributeDeadConnectionTimeout, uint64(deadConnectionTimeout.Seconds()))
	encodeSocket(attributes, export.Socket)
	created := &Device{Identity: identity}
	reply, err := executeCommand(commandConnect, attributes)
	if err == nil {
		created.index, err = decodeIndex(reply)
	}
	if err != nil {
		return nil, fmt.Errorf("create a device for %s: %w", identity.Name, err)
	}
	if created.IsRemoved() {
		_, err := executeCommand(commandDisconnect, created.createAttributes())
		return nil, errors.Join(fmt.Errorf("%w: %s is missing, and needs Linux 5.14 or later",
			ErrUnsupported, created.getAttributePath("backend")), err)
	}
	return created, nil
}

// GetPath returns /dev/nbdN.
func (d *Device) GetPath() string { return fmt.Sprintf("/dev/nbd%d", d.index) }

// GetGeneration returns that of the volume when the device was created.
func (d *Device) GetGeneration() uint64 { return d.Identity.Generation }

func (d *Device) getAttributePath(name string) string {
	return fmt.Sprintf("%s/nbd%d/%s", sysfsDirectory, d.index, name)
}

// IsRemoved reports whether the device is known to be disconnected and closed. Its path may then
// belong to another device.
func (d *Device) IsRemoved() bool {
	identifier, err := readIdentifier(os.DirFS(sysfsDirectory), d.index)
	return err == nil && identifier != d.Identity.String()
}

// RunWhileOpen calls useDevice while the device's path can go to no other device. It does nothing if
// the device is removed. The open can wait for the server, so that process must not call it.
func (d *Device) RunWhileOpen(useDevice func() error) error {
	file, err := os.Open(d.GetPath())
	if err == nil {
		defer file.Close()
	}
	if d.IsRemoved() {
		return nil
	}
	if err != nil {
		return err
	}
	return useDevice()
}

// ReadFirstSector bypasses the page cache, and discards the data. It waits uninterruptibly for the
// server, so that process must not call it.
func (d *Device) ReadFirstSector() error { return readFirstSector(d.GetPath()) }

func readFirstSector(path string) error {
	buffer, err := unix.Mmap(-1, 0, sectorBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return fmt.Errorf("allocate an aligned buffer for %s: %w", path, err)
	}
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	if err == nil {
		_, err = file.Read(buffer)
		err = errors.Join(err, file.Close())
	}
	return errors.Join(err, unix.Munmap(buffer))
}

// ReadSize returns the size in bytes that the kernel has.
func (d *Device) ReadSize() (uint64, error) {
	content, err := os.ReadFile(d.getAttributePath("size"))
	if err != nil {
		return 0, err
	}
	sectorCount, err := strconv.ParseUint(strings.TrimSpace(string(content)), 10, 64)
	return sectorCount * sectorBytes, err
}

// InitializeQueue makes a device of size 0 usable. Both of its steps wait uninterruptibly for the
// pending requests, and such a device has none.
func (d *Device) InitializeQueue(sizeBytes uint64) error {
	milliseconds := strconv.AppendInt(nil, resendInterval.Milliseconds(), 10)
	if err := os.WriteFile(d.getAttributePath("queue/io_timeout"), milliseconds, 0); err != nil {
		return fmt.Errorf("set the request timer of %s: %w", d.GetPath(), err)
	}
	return d.sendSize(sizeBytes)
}

// ReplaceSocket gives the device a socket in place of its closed one. If the driver has not yet
// noticed that close, it discards the new socket and reports no error.
func (d *Device) ReplaceSocket(export Export) error {
	attributes := d.createAttributes()
	// A process that was killed in DisconnectIfUnused has left its flag.
	attributes.Uint64(attributeClientFlags, 0)
	encodeSocket(attributes, export.Socket)
	return d.sendConfiguration("replace the socket", attributes)
}

// DisconnectNow fails every pending and future request with EIO. The server must have closed its
// socket, or still read it. The kernel does not reuse the device's path while it is open.
func (d *Device) DisconnectNow() error {
	// The driver does not compare the identity in this command.
	if d.IsRemoved() {
		return nil
	}
	if _, err := executeCommand(commandDisconnect, d.createAttributes()); err != nil {
		return fmt.Errorf("disconnect %s: %w", d.GetPath(), err)
	}
	return nil
}

// DisconnectIfUnused returns ErrOpen, and leaves the device connected, if it is mounted or stays
// open until ctx ends. The kernel decides that at the last close, for all namespaces.
func (d *Device) DisconnectIfUnused(ctx context.Context) error {
	err := d.setClientFlags(clientFlagDisconnectOnClose)
	if err == nil {
		if err = d.waitForLastClose(ctx); err != nil {
			err = errors.Join(err, d.setClientFlags(0))
		}
	}
	if !errors.Is(err, ErrDisconnected) {
		return err
	}
	for !d.IsRemoved() {
		if !clock.SleepFor(ctx, closePollInterval) {
			return fmt.Errorf("%s is %w", d.GetPath(), ErrOpen)
		}
	}
	return nil
}

// waitForLastClose opens and closes the device, which is the last close unless another has it open.
func (d *Device) waitForLastClose(ctx context.Context) error {
	child, err := startChild(openerProgramName, d.GetPath())
	if err != nil {
		return fmt.Errorf("open %s: %w", d.GetPath(), err)
	}
	for done := child.done; !d.IsRemoved(); {
		select {
		case <-done:
			// After EBUSY the holder's close is the last. That can be udev, which rereads the partitions.
			if child.err != nil && !errors.Is(child.err, unix.EBUSY) {
				return fmt.Errorf("open %s: %w", d.GetPath(), child.err)
			}
			done = nil
		case <-ctx.Done():
			return fmt.Errorf("%s is %w", d.GetPath(), ErrOpen)
		case <-time.After(closePollInterval):
		}
	}
	return nil
}

func (d *Device) setClientFlags(flags uint64) error {
	attributes := d.createAttributes()
	attributes.Uint64(attributeClientFlags, flags)
	return d.sendConfiguration("set the flags", attributes)
}

func (d *Device) createAttributes() *netlink.AttributeEncoder {
	attributes := netlink.NewAttributeEncoder()
	attributes.Uint32(attributeIndex, d.index)
	attributes.String(attributeBackendIdentifier, d.Identity.String())
	return attributes
}

func (d *Device) sendConfiguration(operation string, attributes *netlink.AttributeEncoder) error {
	_, err := executeCommand(commandReconfigure, attributes)
	if errors.Is(err, unix.EINVAL) { // The device is not configured, or has another identity.
		err = ErrDisconnected
	}
	if err != nil {
		return fmt.Errorf("%s of %s: %w", operation, d.GetPath(), err)
	}
	return nil
}
