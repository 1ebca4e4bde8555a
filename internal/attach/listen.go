package attach

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"github.com/epochvol/epochvol/internal/network"
)

// OpenListener listens on HOST:PORT, unix:PATH or an absolute path. The proxy has no TLS, so a
// non-loopback address requires allowsPlaintext.
func OpenListener(address string, allowsPlaintext bool) (net.Listener, error) {
	if path, isUnix := getSocketPath(address); isUnix {
		return listenUnix(path)
	}
	if _, _, err := net.SplitHostPort(address); err != nil {
		return nil, fmt.Errorf("listen on %q: expected HOST:PORT, unix:PATH or an absolute path", address)
	}
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen on %q: %w", address, err)
	}
	if !resolved.IP.IsLoopback() && !allowsPlaintext {
		return nil, fmt.Errorf("listen on %q: plaintext is refused on a non-loopback address: use a loopback address or a Unix socket, or set security.allow_plaintext_nbd", address)
	}
	return network.ListenNBDProxy(resolved.String())
}

func getSocketPath(address string) (path string, isUnix bool) {
	path, hasPrefix := strings.CutPrefix(address, "unix:")
	return path, hasPrefix || filepath.IsAbs(address)
}

func listenUnix(path string) (net.Listener, error) {
	if path == "" {
		return nil, errors.New(`listen on "unix:": the path is missing`)
	}
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, fmt.Errorf("resolve socket path: %w", err)
	}
	if isStaleSocket(path) {
		if err := os.Remove(path); err != nil {
			return nil, fmt.Errorf("remove stale socket: %w", err)
		}
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	if err != nil {
		return nil, err
	}
	bound, err := os.Lstat(path)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	listener.SetUnlinkOnClose(false)
	removeOwnFile := sync.OnceFunc(func() {
		if present, err := os.Lstat(path); err == nil && os.SameFile(present, bound) {
			_ = os.Remove(path) // The next listener removes a stale socket.
		}
	})
	return &unixListener{listener, removeOwnFile}, nil
}

// unixListener leaves its path alone if another process has bound that since.
type unixListener struct {
	*net.UnixListener
	removeOwnFile func()
}

// Close removes the file first, since only the open socket keeps its inode number from being reused.
func (l *unixListener) Close() error {
	l.removeOwnFile()
	return l.UnixListener.Close()
}

// isStaleSocket reports whether path is a socket without a listener, as a killed proxy leaves it.
func isStaleSocket(path string) bool {
	if info, err := os.Lstat(path); err != nil || info.Mode().Type() != fs.ModeSocket {
		return false
	}
	socket, err := net.Dial("unix", path)
	if err == nil {
		_ = socket.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}
