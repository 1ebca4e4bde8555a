package attach

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/nbd"
)

// pairListener accepts one end of each socket pair that it creates. It has no address, so no other
// program can reach a volume that the kernel has mounted.
type pairListener struct {
	accepted    chan net.Conn
	closed      chan struct{}
	closingOnce sync.Once
}

func newPairListener() *pairListener {
	return &pairListener{accepted: make(chan net.Conn), closed: make(chan struct{})}
}

func (l *pairListener) Accept() (net.Conn, error) {
	select {
	case socket := <-l.accepted:
		return socket, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pairListener) Close() error {
	l.closingOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *pairListener) Addr() net.Addr { return &net.UnixAddr{Net: "unix"} }

// lendSocket calls useSocket with the client's end of a new connection, and then closes that
// descriptor. isOpen reports whether the connection has outlived it, through another reference.
func (l *pairListener) lendSocket(useSocket func(*os.File) error) (isOpen bool, _ error) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false, fmt.Errorf("create a socket pair: %w", err)
	}
	clientEnd := os.NewFile(uintptr(descriptors[0]), "NBD client")
	serverEnd := os.NewFile(uintptr(descriptors[1]), "NBD server")
	defer serverEnd.Close()
	if err = l.passToServer(serverEnd); err == nil {
		err = useSocket(clientEnd)
	}
	if err := errors.Join(err, clientEnd.Close()); err != nil {
		return false, err
	}
	// Without requested events, poll reports only POLLHUP and POLLERR. EINTR implies that neither is set.
	readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptors[1])}}, 0)
	if errors.Is(err, unix.EINTR) {
		return true, nil
	}
	return readyCount == 0, err
}

func (l *pairListener) passToServer(serverEnd *os.File) error {
	socket, err := net.FileConn(serverEnd)
	if err != nil {
		return err
	}
	select {
	case l.accepted <- socket:
		return nil
	case <-l.closed:
		return errors.Join(net.ErrClosed, socket.Close())
	}
}

// kernelBackend is a backend whose only client is the kernel's driver.
type kernelBackend struct {
	nbd.Backend
	newestConnection *atomic.Pointer[kernelExport]
}

func (b kernelBackend) OpenExport(
	ctx context.Context, name string, info nbd.ClientInfo, disconnect func(),
) (nbd.Export, error) {
	opened, err := b.Backend.OpenExport(ctx, name, info, disconnect)
	if err != nil {
		return nil, err
	}
	connection := &kernelExport{export: opened.(*export)}
	b.newestConnection.Store(connection)
	return connection, nil
}

type kernelExport struct {
	*export
	gate replyGate
}

// GetInfo has the present size, because the kernel's device grows without a new handshake.
func (e *kernelExport) GetInfo() nbd.ExportInfo {
	info := e.export.GetInfo()
	info.SizeBytes = uint64(e.device.GetSize())
	return info
}

// SubmitRequest answers EIO where an export closes the connection. The kernel assumes nothing about
// the effect of a failed write, and a device.Device.SetSize in progress needs every reply.
func (e *kernelExport) SubmitRequest(request *nbd.Request) {
	sendReply := request.OnComplete
	request.OnComplete = func(request *nbd.Request) {
		if errors.Is(request.Err, nbd.ErrDisconnected) {
			request.Err = client.ErrIO
		}
		e.gate.passReply(request, sendReply)
	}
	e.export.SubmitRequest(request)
}
