package client

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"syscall"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// A host may replace an attachment of its own only if it can prove that the process has ended.

// reservationID replaces the ID of an attachment that a rebuild of the quorum has fenced.
const reservationID = 0

// createAttachment describes this process, with a new ID.
func createAttachment(options AttachOptions) (*epochvolv1.Attachment, error) {
	host, hostErr := options.Host, error(nil)
	if host == "" {
		host, hostErr = os.Hostname()
	}
	machineID, machineErr := os.ReadFile("/etc/machine-id")
	if errors.Is(machineErr, fs.ErrNotExist) {
		machineErr = nil // The name alone identifies the host.
	}
	bootID, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	namespace, namespaceErr := os.Readlink("/proc/self/ns/net")
	if err := errors.Join(hostErr, machineErr, bootErr, namespaceErr); err != nil {
		return nil, fmt.Errorf("identify this host: %w", err)
	}
	var serviceID uint64
	if options.ServiceName != "" {
		serviceID = hashIdentifier(options.ServiceName)
	}
	return &epochvolv1.Attachment{
		Id: GenerateID(), Host: host, ProcessId: uint32(os.Getpid()), IsShared: options.IsShared,
		MachineId: hashIdentifier(string(machineID)), BootId: hashIdentifier(string(bootID)),
		NamespaceId: hashIdentifier(namespace), ServiceId: serviceID, Region: options.Region,
	}, nil
}

// hashIdentifier also keeps the machine ID confidential, as machine-id(5) requires.
func hashIdentifier(identifier string) uint64 {
	digest := sha256.Sum256([]byte("epochvol " + identifier))
	return binary.LittleEndian.Uint64(digest[:])
}

// lockAttachment binds an abstract socket, which needs no directory or privilege, and which the
// kernel frees when the process ends. It fails while another holds it in this network namespace.
func lockAttachment(id uint64) (io.Closer, error) {
	return net.ListenPacket("unixgram", getLockAddress(id))
}

func getLockAddress(id uint64) string { return fmt.Sprintf("@epochvol-attachment-%016x", id) }

// isAbandoned reports whether other belongs to the host of own, and its process has ended.
func isAbandoned(other, own *epochvolv1.Attachment) (bool, error) {
	switch {
	case other.GetHost() != own.GetHost() || other.GetMachineId() != own.GetMachineId():
		return false, nil
	case other.GetId() == reservationID, other.GetBootId() != own.GetBootId():
		return true, nil
	case other.GetNamespaceId() != own.GetNamespaceId():
		return false, nil
	}
	// Taking the lock instead would make a concurrent probe see a running process.
	probe, err := net.Dial("unixgram", getLockAddress(other.GetId()))
	if errors.Is(err, syscall.ECONNREFUSED) {
		return true, nil
	}
	if err != nil {
		return false, fmt.Errorf("check whether process %d still runs: %w", other.GetProcessId(), err)
	}
	return false, probe.Close()
}

// isKeptForOtherService reports whether clients, such as a mounted device, may wait for another
// service than that of own to resume other.
func isKeptForOtherService(other, own *epochvolv1.Attachment) bool {
	isOtherService := other.GetServiceId() != 0 && other.GetServiceId() != own.GetServiceId()
	return isOtherService && other.GetBootId() == own.GetBootId() && other.GetId() != reservationID
}

// listAbandoned returns the attachments that own may replace without a takeover. resumedID may be 0.
func listAbandoned(
	volume *epochvolv1.Volume, own *epochvolv1.Attachment, resumedID uint64,
) ([]*epochvolv1.Attachment, error) {
	var abandoned []*epochvolv1.Attachment
	for _, other := range volume.GetAttachments() {
		hasEnded, err := isAbandoned(other, own)
		if err != nil {
			return nil, err
		}
		if hasEnded && (!isKeptForOtherService(other, own) || other == findLineage(volume, resumedID)) {
			abandoned = append(abandoned, other)
		}
	}
	return abandoned, nil
}
