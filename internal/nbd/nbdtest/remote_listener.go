package nbdtest

import (
	"net"
	"testing"
)

// OpenRemoteListener returns a listener that reports a peer address for which this machine has no socket.
func OpenRemoteListener(t testing.TB) net.Listener { return OpenMixedListener(t, 0) }

// OpenMixedListener is OpenRemoteListener, except that its first localCount connections are local.
func OpenMixedListener(t testing.TB, localCount int) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	RequireSuccess(t, err)
	return &remoteListener{listener, localCount}
}

type remoteListener struct {
	net.Listener
	localCount int
}

type remoteSocket struct{ *net.TCPConn }

func (l *remoteListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if l.localCount > 0 {
		l.localCount--
		return socket, nil
	}
	return remoteSocket{socket.(*net.TCPConn)}, nil
}

func (s remoteSocket) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2), Port: s.TCPConn.RemoteAddr().(*net.TCPAddr).Port}
}
