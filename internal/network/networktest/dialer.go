// Package networktest checks which certificates a dialer accepts.
package networktest

import (
	"crypto/tls"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/security"
)

const (
	dialTimeout = 30 * time.Second
	// handshakeCount covers the several dialers that a process can have for one address.
	handshakeCount = 6
)

// LoadServerConfig returns the TLS configuration of a server with the certificate of identity.
func LoadServerConfig(t testing.TB, cluster *config.Cluster, identity security.Identity) *tls.Config {
	t.Helper()
	credentials, err := security.LoadCredentials(cluster.Security.CertificateDirectory, identity)
	if err != nil {
		t.Fatal(err)
	}
	return credentials.NewServerConfig(tls.VersionTLS13)
}

// RequireRefusal listens on address with the certificate of other, as a process does that was
// given the address of another one. It fails unless every dialer refuses that certificate.
func RequireRefusal(t testing.TB, cluster *config.Cluster, address string, other security.Identity) {
	t.Helper()
	serverConfig := LoadServerConfig(t, cluster, other)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	defer time.AfterFunc(dialTimeout, func() { _ = listener.Close() }).Stop()
	for refusalCount := 0; refusalCount < handshakeCount; {
		connection, err := listener.Accept()
		if err != nil {
			t.Fatalf("accept on %s after refusalCount=%d: %v", address, refusalCount, err)
		}
		err = tls.Server(connection, serverConfig).HandshakeContext(t.Context())
		_ = connection.Close()
		if err == nil {
			t.Fatalf("a dialer of %s accepted the certificate of %s", address, other)
		}
		// Any other error is that of a dialer whose call was cancelled.
		if strings.Contains(err.Error(), "bad certificate") {
			refusalCount++
		}
	}
}
