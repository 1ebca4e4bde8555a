package localcluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// Ports are taken in blocks. A block is reserved by binding an abstract Unix socket that is
// named after it, and the WAN process inherits that socket. Another cluster therefore never
// takes the port of a process that is starting or has been killed.
const (
	portsPerBlock = 32
	firstPort     = 10240
	portLimit     = 1 << 16
	// releaseTimeout covers a reservation that a child between fork and exec still refers to.
	releaseTimeout = 2 * time.Second
)

// reservation holds one socket for each reserved block.
type reservation []*os.File

func (r *reservation) reserveBlock(blockIndex int) error {
	name := "@epochvol/ports/" + strconv.Itoa(blockIndex*portsPerBlock)
	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("create socket %s: %w", name, err)
	}
	file := os.NewFile(uintptr(descriptor), name)
	if err := unix.Bind(descriptor, &unix.SockaddrUnix{Name: name}); err != nil {
		file.Close()
		return fmt.Errorf("bind socket %s: %w", name, err)
	}
	*r = append(*r, file)
	return nil
}

func (r *reservation) releaseAll() {
	for _, file := range *r {
		file.Close()
	}
	*r = nil
}

// allocateAddresses returns free loopback addresses that the kernel never assigns to an outgoing connection.
func (r *reservation) allocateAddresses(addressCount int) ([]string, error) {
	const rangePath = "/proc/sys/net/ipv4/ip_local_port_range"
	content, err := os.ReadFile(rangePath)
	if err != nil {
		return nil, fmt.Errorf("read the ephemeral port range: %w", err)
	}
	var firstEphemeralPort, lastEphemeralPort int
	if _, err := fmt.Sscan(string(content), &firstEphemeralPort, &lastEphemeralPort); err != nil {
		return nil, fmt.Errorf("parse %s: %w", rangePath, err)
	}
	var addresses []string
	for _, blockIndex := range rand.Perm(portLimit / portsPerBlock) {
		start, end := blockIndex*portsPerBlock, (blockIndex+1)*portsPerBlock
		if start < firstPort || (end > firstEphemeralPort && start <= lastEphemeralPort) {
			continue
		}
		if err := r.reserveBlock(blockIndex); errors.Is(err, unix.EADDRINUSE) {
			continue
		} else if err != nil {
			return nil, err
		}
		for port := start; port < end; port++ {
			if checkPortIsFree(port) == nil {
				if addresses = append(addresses, "127.0.0.1:"+strconv.Itoa(port)); len(addresses) == addressCount {
					return addresses, nil
				}
			}
		}
	}
	return nil, fmt.Errorf("found %d of %d free ports from %d up, outside net.ipv4.ip_local_port_range (%d to %d)",
		len(addresses), addressCount, firstPort, firstEphemeralPort, lastEphemeralPort)
}

// reserveAddresses reserves the blocks of an existing cluster.
func (r *reservation) reserveAddresses(ctx context.Context, addresses []string) error {
	var blockIndexes []int
	for _, address := range addresses {
		parsed, err := netip.ParseAddrPort(address)
		if err != nil {
			return fmt.Errorf("parse address %q of the local cluster: %w", address, err)
		}
		blockIndex := int(parsed.Port()) / portsPerBlock
		if slices.Contains(blockIndexes, blockIndex) {
			continue
		}
		blockIndexes = append(blockIndexes, blockIndex)
		var reserveError error
		if waitUntil(ctx, releaseTimeout, func() (bool, error) {
			reserveError = r.reserveBlock(blockIndex)
			return reserveError == nil, nil
		}) != nil {
			return fmt.Errorf("address %s is in use by another local cluster: %w", address, reserveError)
		}
	}
	return nil
}

// checkPortIsFree binds without listening, so that a copy of the socket in a concurrently
// forked child cannot keep the port from its process.
func checkPortIsFree(port int) error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	if err := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err != nil {
		return err
	}
	return unix.Bind(descriptor, &unix.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})
}
