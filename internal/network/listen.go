package network

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"

	"github.com/epochvol/epochvol/internal/security"
	"github.com/epochvol/epochvol/internal/socketio"
)

// OpenListener accepts cluster traffic at address, whose host listenHost replaces unless it is empty. With TLS,
// a client must have one of roles (any role if none is given), and its handshake runs on the first read.
func (n *Network) OpenListener(address, listenHost string, roles ...security.Role) (net.Listener, error) {
	listenAddress, err := n.ResolveListenAddress(address, listenHost)
	if err != nil {
		return nil, err
	}
	listener, err := n.listenTCP(listenAddress, net.ListenConfig{})
	if err != nil || !n.UsesClusterTLS() {
		return listener, err
	}
	return tls.NewListener(batchingListener{listener}, n.credentials.NewServerConfig(tls.VersionTLS13, roles...)), nil
}

// ListenNBD returns a TCP listener, and the configuration for NBD_OPT_STARTTLS or nil for plaintext.
func (n *Network) ListenNBD(address, listenHost string) (net.Listener, *tls.Config, error) {
	listenAddress, err := n.ResolveNBDListenAddress(address, listenHost)
	if err != nil {
		return nil, nil, err
	}
	listener, err := n.listenTCP(listenAddress, net.ListenConfig{Control: configureNBDListener})
	if err != nil || !n.UsesNBDTLS() {
		return listener, nil, err
	}
	return listener, n.credentials.NewServerConfig(tls.VersionTLS12, security.RoleTenant, security.RoleAdministrator), nil
}

// ResolveListenAddress returns the IP:PORT that OpenListener binds, or the error with which it refuses plaintext.
func (n *Network) ResolveListenAddress(address, listenHost string) (string, error) {
	return n.resolveListenAddress(address, listenHost, n.cluster.Security.AllowPlaintextCluster, "allow_plaintext_cluster")
}

// ResolveNBDListenAddress is ResolveListenAddress for ListenNBD.
func (n *Network) ResolveNBDListenAddress(address, listenHost string) (string, error) {
	return n.resolveListenAddress(address, listenHost, n.cluster.Security.AllowPlaintextNBD, "allow_plaintext_nbd")
}

func (n *Network) resolveListenAddress(address, listenHost string, allowsPlaintext bool, settingName string) (string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", fmt.Errorf("listen: %w", err)
	}
	if listenHost != "" {
		host = listenHost
	}
	resolved, err := net.ResolveTCPAddr("tcp", net.JoinHostPort(host, port))
	if err != nil {
		return "", fmt.Errorf("listen on %s: %w", address, err)
	}
	if n.cluster.Security.CertificateDirectory == "" && !allowsPlaintext && !resolved.IP.IsLoopback() {
		return "", fmt.Errorf("listen on %s: plaintext is refused on a non-loopback address: set security.certificate_directory, or security.%s", resolved, settingName)
	}
	return resolved.String(), nil
}

// ListenNBDProxy returns a TCP listener whose connections have the same timeouts as those of ListenNBD.
func ListenNBDProxy(address string) (net.Listener, error) {
	return listenWithKeepAlive(address, net.ListenConfig{Control: setNBDTimeouts})
}

func listenWithKeepAlive(address string, listenConfig net.ListenConfig) (net.Listener, error) {
	listenConfig.KeepAliveConfig = keepAlive
	// Go listens with Multipath TCP by default, which lacks some TCP socket options.
	listenConfig.SetMultipathTCP(false)
	return listenConfig.Listen(context.Background(), "tcp", address)
}

func (n *Network) listenTCP(address string, listenConfig net.ListenConfig) (net.Listener, error) {
	listener, err := listenWithKeepAlive(address, listenConfig)
	if err == nil && n.adoptConnection != nil {
		listener = socketio.Listener{Listener: listener, AdoptConnection: n.adoptConnection}
	}
	return listener, err
}
