package quorum

import (
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.uber.org/zap"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/security"
)

// bodyStallTimeout is longer than the timeout of a stream, since a snapshot restarts from its first byte.
const bodyStallTimeout = 15 * time.Second

const peerIdleTimeout = 5 * time.Minute

// PeerTLS configures the connections that etcd opens.
type PeerTLS struct {
	// Credentials serve every connection of a started server.
	Credentials *security.Credentials
	// Files serve only a starting learner's request for the membership, for which etcd takes no dialer.
	Files security.Files
}

// peerTransport serves etcd's peer traffic for the lifetime of the process.
type peerTransport struct {
	server     *http.Server
	learnerTLS transport.TLSInfo
	// clientTLS names no file, so that an incomplete copy of the certificates cannot fail a start.
	clientTLS transport.TLSInfo
}

// getPeerURL returns the URL by which the other members reach controller.
func (m *Member) getPeerURL(controller config.Controller) string {
	switch {
	case m.options.Cluster.Emulation != nil:
		// net/http uses CONNECT only for https, and no proxy for loopback addresses.
		_, port, _ := net.SplitHostPort(controller.QuorumAddress) // Validated with the configuration.
		return "https://" + net.JoinHostPort(controller.Name+".invalid", port)
	case m.options.PeerTLS != nil:
		return "https://" + controller.QuorumAddress
	}
	return "http://" + controller.QuorumAddress
}

func (m *Member) startPeerTransport() (*peerTransport, error) {
	result := &peerTransport{}
	var listener net.Listener = stallTimeoutListener{m.options.Listener}
	if m.options.PeerTLS != nil {
		files := m.options.PeerTLS.Files
		result.learnerTLS = transport.TLSInfo{
			TrustedCAFile: files.BundleFile, CertFile: files.CertificateFile, KeyFile: files.KeyFile,
			ServerName: security.ControllerHostName, MinVersion: tls.VersionTLS13, Logger: zap.NewNop(),
			// A starting learner asks any controller for the membership. Then dialPeersByName applies.
			AllowedCNs: m.listControllerIdentities(),
		}
	} else if m.options.Cluster.Emulation != nil {
		// This TLS authenticates nothing. It only makes net/http tunnel through the WAN proxy.
		certificate, err := createEmulationCertificate()
		if err != nil {
			return nil, fmt.Errorf("create the emulation certificate: %w", err)
		}
		listener = tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{certificate}})
		result.clientTLS = transport.TLSInfo{InsecureSkipVerify: true}
		result.learnerTLS = result.clientTLS
	}
	result.server = &http.Server{
		Handler:           limitBodyStalls(m.servePeer, bodyStallTimeout),
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       peerIdleTimeout, // A ReadTimeout would restart a snapshot that takes longer.
		ErrorLog:          slog.NewLogLogger(m.logger.Handler(), slog.LevelDebug),
	}
	go func() { _ = result.server.Serve(listener) }() // Returns when the server is closed.
	return result, nil
}

func (t *peerTransport) closeTransport() { _ = t.server.Close() }

func (m *Member) servePeer(writer http.ResponseWriter, request *http.Request) {
	// Browsers add one of these headers to every POST, and etcd never does.
	if request.Header.Get("Origin") != "" || request.Header.Get("Sec-Fetch-Mode") != "" {
		http.Error(writer, "this address serves only etcd peers", http.StatusForbidden)
	} else if server := m.server.Load(); server != nil {
		server.peerHandler.ServeHTTP(writer, request)
	} else {
		http.Error(writer, ErrNotRunning.Error(), http.StatusServiceUnavailable)
	}
}

// stallTimeoutListener makes a Raft stream to a peer that stopped reading fail instead of block.
// A write deadline would also end one that is merely slow, since etcd writes a whole entry at once.
type stallTimeoutListener struct{ net.Listener }

func (l stallTimeoutListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err == nil {
		network.TuneForPacketLoss(connection)
		_ = network.SetStallTimeout(connection, rafthttp.ConnWriteTimeout) // Fails only on a closed socket.
	}
	return connection, err
}

// limitBodyStalls fails each read of a request's body that waits for timeout. The sender of a snapshot has no timeout.
func limitBodyStalls(handler http.HandlerFunc, timeout time.Duration) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		limited, controller := *request, http.NewResponseController(writer)
		if request.ContentLength != 0 {
			// net/http itself reads a body that the handler ignores. This fails only on a closed socket.
			_ = controller.SetReadDeadline(time.Now().Add(timeout))
			limited.Body = stallTimeoutBody{request.Body, controller, timeout}
		}
		handler(writer, &limited)
	}
}

type stallTimeoutBody struct {
	io.ReadCloser
	controller *http.ResponseController
	timeout    time.Duration
}

func (b stallTimeoutBody) Read(buffer []byte) (int, error) {
	if err := b.controller.SetReadDeadline(time.Now().Add(b.timeout)); err != nil {
		return 0, err
	}
	return b.ReadCloser.Read(buffer)
}
