package network

import (
	"net"
	"path/filepath"
	"testing"
	"time"
)

func TestPeersCloseIsSeenBehindUnsentData(t *testing.T) {
	for protocol, address := range map[string]string{"tcp": "127.0.0.1:0", "unix": filepath.Join(t.TempDir(), "s")} {
		listener, err := net.Listen(protocol, address)
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		peer, err := net.Dial(protocol, listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		connection, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		_ = peer.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
		_, _ = peer.Write(make([]byte, 32<<20)) // This fills both buffers, and times out.
		_ = peer.(interface{ CloseWrite() error }).CloseWrite()
		if isLocal, err := CheckLocalPeerOpen(connection); !isLocal || err != nil {
			t.Errorf("protocol=%s: a half-closed peer has isLocal=%t and the error %v", protocol, isLocal, err)
		}
		_ = peer.Close()
		if _, err := CheckLocalPeerOpen(connection); err == nil {
			t.Errorf("protocol=%s: a closed peer counts as open", protocol)
		}
	}
}
