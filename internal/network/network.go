// Package network makes every socket of a process, and applies the cluster's TLS and WAN emulation settings to it.
package network

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/security"
	"github.com/epochvol/epochvol/internal/socketio"
)

const (
	// dialTimeout bounds the TCP, proxy and TLS handshakes together.
	dialTimeout           = 5 * time.Second
	maxProxyResponseBytes = 4096
)

// keepAlive closes an idle connection about 20 s after its peer became unreachable.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: 3 * time.Second, Count: 5}

// Network is one process's access to the cluster. It is safe for concurrent use.
type Network struct {
	cluster  *config.Cluster
	identity security.Identity
	region   string
	// credentials is nil if neither cluster traffic nor NBD uses TLS.
	credentials *security.Credentials
	// adoptConnection is nil unless a loop polls the connections.
	adoptConnection socketio.AdoptFunc
}

// NewNetwork loads the certificate of identity if the cluster uses TLS. The region is "" for a client outside
// the emulated WAN. A client leaves identity.Name empty to use the administrator's or tenant's
// certificate that its machine holds (see security.FindClientIdentity).
func NewNetwork(cluster *config.Cluster, identity security.Identity, region string) (*Network, error) {
	network := &Network{cluster: cluster, identity: identity, region: region}
	if !network.UsesClusterTLS() && !network.UsesNBDTLS() {
		return network, nil
	}
	var err error
	if identity.Name == "" {
		if network.identity, err = security.FindClientIdentity(cluster.Security.CertificateDirectory); err != nil {
			return nil, err
		}
	}
	if network.credentials, err = security.LoadCredentials(cluster.Security.CertificateDirectory, network.identity); err != nil {
		return nil, err
	}
	return network, nil
}

// UsesClusterTLS reports whether nodes, the quorum and administration use TLS.
func (n *Network) UsesClusterTLS() bool {
	return n.cluster.Security.CertificateDirectory != "" && !n.cluster.Security.AllowPlaintextCluster
}

// UsesNBDTLS reports whether NBD uses TLS.
func (n *Network) UsesNBDTLS() bool {
	return n.cluster.Security.CertificateDirectory != "" && !n.cluster.Security.AllowPlaintextNBD
}

// GetCredentials returns the credentials of this process, or nil without TLS.
func (n *Network) GetCredentials() *security.Credentials { return n.credentials }

// GetQuorumTLSFiles returns the files for etcd's peer TLS, or false if the quorum uses plaintext.
func (n *Network) GetQuorumTLSFiles() (security.Files, bool) {
	return security.GetFiles(n.cluster.Security.CertificateDirectory, n.identity), n.UsesClusterTLS()
}

// GetNBDClientTLSConfig returns the configuration for NBD_OPT_STARTTLS with nodeName, or nil for plaintext.
func (n *Network) GetNBDClientTLSConfig(nodeName string) *tls.Config {
	if !n.UsesNBDTLS() {
		return nil
	}
	return n.credentials.NewClientConfig(security.GetNodeIdentity(nodeName))
}

// DialAddress connects to server at address in region: through the WAN proxy if the WAN is
// emulated and region is not this process's, and then with TLS if configured. It refuses any other
// certificate than that of server.
func (n *Network) DialAddress(ctx context.Context, server security.Identity, region, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	connection, err := n.dialTCP(ctx, region, address)
	if err == nil && n.adoptConnection != nil {
		connection, err = n.adoptConnection(connection)
	}
	if err != nil {
		return nil, err
	}
	if n.isOtherRegion(region) {
		TuneForPacketLoss(connection)
	}
	if !n.UsesClusterTLS() {
		return connection, nil
	}
	client := tls.Client(&socketio.BatchingConnection{Conn: connection}, n.credentials.NewClientConfig(server))
	if err := client.HandshakeContext(ctx); err != nil {
		AbortConnection(connection)
		return nil, &net.OpError{Op: "dial", Net: "tls", Err: fmt.Errorf("handshake with %s: %w", address, err)}
	}
	return client, nil
}

func (n *Network) isOtherRegion(region string) bool {
	return n.region != "" && region != "" && region != n.region
}

func (n *Network) dialTCP(ctx context.Context, region, address string) (net.Conn, error) {
	dialer := NewDialer()
	if n.cluster.Emulation == nil || !n.isOtherRegion(region) {
		return dialer.DialContext(ctx, "tcp", address)
	}
	proxyAddress, exists := n.cluster.Emulation.WANProxies[n.region]
	if !exists {
		return nil, fmt.Errorf("dial %s: emulation.wan_proxies has no entry for region %q", address, n.region)
	}
	connection, err := dialer.DialContext(ctx, "tcp", proxyAddress)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { AbortConnection(connection) })
	err = requestTunnel(connection, address)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		AbortConnection(connection)
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: fmt.Errorf("connect to %s through WAN proxy %s: %w", address, proxyAddress, err)}
	}
	return connection, nil
}

// requestTunnel sends HTTP CONNECT. It reads the response byte by byte, to consume nothing of the tunnel.
func requestTunnel(connection net.Conn, address string) error {
	if _, err := fmt.Fprintf(connection, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", address); err != nil {
		return err
	}
	var header bytes.Buffer
	for !bytes.HasSuffix(header.Bytes(), []byte("\r\n\r\n")) {
		if header.Len() == maxProxyResponseBytes {
			return fmt.Errorf("the response header exceeds %d bytes", maxProxyResponseBytes)
		}
		if _, err := io.CopyN(&header, connection, 1); err != nil {
			return err
		}
	}
	response, err := http.ReadResponse(bufio.NewReader(&header), &http.Request{Method: http.MethodConnect})
	if err != nil {
		return err
	}
	_ = response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	return nil
}
