package network

import (
	"encoding/binary"
	"net"
	"net/netip"

	"golang.org/x/sys/unix"
)

// socketID is Linux's inet_diag_sockid. Its ports and addresses are big-endian.
type socketID struct {
	LocalPort, RemotePort       [2]byte
	LocalAddress, RemoteAddress [16]byte
	InterfaceIndex              uint32
	Cookie                      uint64
}

// socketQuery is a netlink message with an inet_diag_req_v2.
type socketQuery struct {
	Header           unix.NlMsghdr
	Family, Protocol uint8
	_                [6]byte
	ID               socketID
}

// socketDescription is a netlink message with an inet_diag_msg.
type socketDescription struct {
	Header      unix.NlMsghdr
	_           [4]byte
	ID          socketID
	_           [4]byte
	UnreadBytes uint32
	// UnacknowledgedBytes includes the output that is not sent yet.
	UnacknowledgedBytes uint32
	_                   [4]byte
	// Inode is 0 if no process has the socket open.
	Inode uint32
}

// CheckLocalPeerOpen is CheckPeerOpen for a peer in this network namespace, whose close it also
// reports if the FIN is behind unsent data. isLocal is false for any other peer.
func CheckLocalPeerOpen(connection net.Conn) (isLocal bool, _ error) {
	if connection.LocalAddr().Network() != "unix" {
		switch peer, isFound := findPeerSocket(connection); {
		case !isFound:
			return false, nil
		case peer.Inode == 0:
			return true, unix.ECONNRESET
		}
	}
	return true, CheckPeerOpen(connection)
}

// HasPeerReadOutput reports whether the peer's process has read all output. For a peer in another network
// namespace, it reports whether that kernel has acknowledged it.
func HasPeerReadOutput(connection net.Conn) bool {
	if byteCount, err := CountUnacknowledgedBytes(connection); err != nil || byteCount > 0 {
		return false
	}
	if connection.LocalAddr().Network() == "unix" {
		return true
	}
	peer, isFound := findPeerSocket(connection)
	return !isFound || peer.UnreadBytes == 0
}

// CountPendingInput returns an upper bound of the input that the peer's process has written, and this one has
// not read. For a peer in another network namespace, isLocal is false and the bound is unknown.
func CountPendingInput(connection net.Conn) (byteCount int, isLocal bool) {
	if connection.LocalAddr().Network() != "unix" {
		peer, isFound := findPeerSocket(connection)
		if !isFound {
			return 0, false
		}
		byteCount = int(peer.UnacknowledgedBytes)
	}
	unreadBytes, err := CountUnreadBytes(connection) // In this order, a segment in transit is not missed.
	return byteCount + unreadBytes, err == nil
}

// findPeerSocket looks up the other end of a TCP connection with sock_diag(7).
func findPeerSocket(connection net.Conn) (description socketDescription, isFound bool) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return description, false
	}
	defer unix.Close(descriptor)
	query := createPeerQuery(connection)
	message, _ := binary.Append(nil, binary.NativeEndian, query) // The type has a fixed size.
	if _, err := unix.Write(descriptor, message); err != nil {
		return description, false
	}
	// The kernel replies within the write. The read discards the attributes after the description.
	message = make([]byte, binary.Size(description))
	if _, err := unix.Read(descriptor, message); err != nil {
		return description, false
	}
	_, _ = binary.Decode(message, binary.NativeEndian, &description)
	// The lookup can also return a listener, which has no remote port.
	return description, description.Header.Type == unix.SOCK_DIAG_BY_FAMILY && description.ID.RemotePort == query.ID.RemotePort
}

func createPeerQuery(connection net.Conn) socketQuery {
	const anyCookie = ^uint64(0)
	peer, _ := netip.ParseAddrPort(connection.RemoteAddr().String())
	own, _ := netip.ParseAddrPort(connection.LocalAddr().String())
	query := socketQuery{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, ID: socketID{Cookie: anyCookie}}
	query.Header = unix.NlMsghdr{Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if peer.Addr().Is4() {
		query.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(query.ID.LocalPort[:], peer.Port())
	binary.BigEndian.PutUint16(query.ID.RemotePort[:], own.Port())
	copy(query.ID.LocalAddress[:], peer.Addr().AsSlice())
	copy(query.ID.RemoteAddress[:], own.Addr().AsSlice())
	return query
}
