package device

import (
	"errors"
	"fmt"
	"os"

	"github.com/mdlayher/genetlink"
	"github.com/mdlayher/netlink"
)

// The values of <linux/nbd-netlink.h>.
const (
	familyName = "nbd"

	commandConnect     = 1
	commandDisconnect  = 2
	commandReconfigure = 3

	attributeIndex                 = 1
	attributeSizeBytes             = 2
	attributeBlockSizeBytes        = 3
	attributeTimeout               = 4
	attributeServerFlags           = 5
	attributeClientFlags           = 6
	attributeSockets               = 7
	attributeDeadConnectionTimeout = 8
	attributeBackendIdentifier     = 10

	attributeSocketItem       = 1
	attributeSocketDescriptor = 1

	clientFlagDisconnectOnClose = 1 << 1
)

// dialDriver returns ErrUnsupported if the kernel has no nbd driver.
func dialDriver() (*genetlink.Conn, genetlink.Family, error) {
	connection, err := genetlink.Dial(nil)
	if err != nil {
		return nil, genetlink.Family{}, fmt.Errorf("open a generic netlink socket: %w", err)
	}
	family, err := connection.GetFamily(familyName)
	if errors.Is(err, os.ErrNotExist) {
		err = fmt.Errorf("%w: the nbd driver is not loaded, or not visible in this network namespace: "+
			"run `modprobe nbd`", ErrUnsupported)
	}
	if err != nil {
		return nil, family, errors.Join(err, connection.Close())
	}
	return connection, family, nil
}

// executeCommand returns the attributes of the reply. Only commandConnect has any.
func executeCommand(command uint8, attributes *netlink.AttributeEncoder) ([]byte, error) {
	data, err := attributes.Encode()
	if err != nil {
		return nil, err
	}
	connection, family, err := dialDriver()
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	flags := netlink.Request
	if command != commandConnect {
		flags |= netlink.Acknowledge
	}
	request := genetlink.Message{Header: genetlink.Header{Command: command, Version: family.Version}, Data: data}
	replies, err := connection.Execute(request, family.ID, flags)
	if err != nil || len(replies) == 0 {
		return nil, err
	}
	return replies[0].Data, nil
}

func encodeSocket(attributes *netlink.AttributeEncoder, socket *os.File) {
	attributes.Nested(attributeSockets, func(list *netlink.AttributeEncoder) error {
		list.Nested(attributeSocketItem, func(item *netlink.AttributeEncoder) error {
			item.Uint32(attributeSocketDescriptor, uint32(socket.Fd()))
			return nil
		})
		return nil
	})
}

func decodeIndex(reply []byte) (uint32, error) {
	attributes, err := netlink.NewAttributeDecoder(reply)
	for err == nil && attributes.Next() {
		if attributes.Type() == attributeIndex {
			return attributes.Uint32(), attributes.Err()
		}
	}
	return 0, fmt.Errorf("the reply %x has no device index", reply)
}
