package quorum

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/epochvol/epochvol/internal/security"
)

// listControllerIdentities returns the common names of the configured controllers' certificates.
func (m *Member) listControllerIdentities() (commonNames []string) {
	for _, controller := range m.options.Cluster.Controllers {
		commonNames = append(commonNames, security.GetControllerIdentity(controller.Name).String())
	}
	return commonNames
}

// findPeerName returns the controller that is expected at peerURL. The membership still has the
// previous URL of a controller whose quorum_address has changed.
func (m *Member) findPeerName(server *etcdserver.EtcdServer, peerURL string) (string, error) {
	for _, controller := range m.options.Cluster.Controllers {
		if m.getPeerURL(controller) == peerURL {
			return controller.Name, nil
		}
	}
	for _, member := range server.Cluster().Members() {
		if member.Name != "" && slices.Contains(member.PeerURLs, peerURL) {
			return member.Name, nil
		}
	}
	return "", fmt.Errorf("no configured controller and no started member has the URL %s", peerURL)
}

// requirePeerNames makes one of server's transports accept, at each URL, only the certificate of
// the controller that is expected there. etcd itself has one TLS configuration for all peers.
func (m *Member) requirePeerNames(server *etcdserver.EtcdServer, transport *http.Transport) {
	if m.options.PeerTLS == nil {
		return
	}
	named := &namedPeerTransports{
		template:   transport.Clone(),
		findName:   func(peerURL string) (string, error) { return m.findPeerName(server, peerURL) },
		transports: map[string]*http.Transport{},
	}
	// A stopping server closes only the idle connections of its own transports.
	named.template.IdleConnTimeout = peerIdleTimeout / 2
	transport.RegisterProtocol("https", named)
}

// namedPeerTransports is an http.RoundTripper with one connection pool for each controller.
type namedPeerTransports struct {
	template *http.Transport
	findName func(peerURL string) (string, error)

	mutex      sync.Mutex
	transports map[string]*http.Transport // By controller name.
}

func (n *namedPeerTransports) RoundTrip(request *http.Request) (*http.Response, error) {
	name, err := n.findName("https://" + request.URL.Host)
	if err != nil {
		if request.Body != nil {
			_ = request.Body.Close()
		}
		return nil, err
	}
	return n.getTransport(name).RoundTrip(request)
}

func (n *namedPeerTransports) getTransport(name string) *http.Transport {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.transports[name] == nil {
		transport := n.template.Clone()
		transport.TLSClientConfig.VerifyPeerCertificate = nil // etcd's check of AllowedCNs.
		transport.TLSClientConfig.VerifyConnection = func(state tls.ConnectionState) error {
			return security.CheckIdentity(state.PeerCertificates[0], security.GetControllerIdentity(name))
		}
		n.transports[name] = transport
	}
	return n.transports[name]
}
