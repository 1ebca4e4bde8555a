package quorum

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/epochvol/epochvol/internal/security"
)

// listControllerIdentities returns the common names of the configured controllers' certificates.
func (m *Member) listControllerIdentities() (commonNames []string) {
	for _, name := range m.listControllerNames() {
		commonNames = append(commonNames, security.GetControllerIdentity(name).String())
	}
	return commonNames
}

func (m *Member) listControllerNames() (names []string) {
	for _, controller := range m.options.Cluster.Controllers {
		names = append(names, controller.Name)
	}
	return names
}

// findPeerName returns the controller that etcd means by peerURL. A member that lags also
// dials peers which its membership does not list yet.
func (m *Member) findPeerName(server *etcdserver.EtcdServer, peerURL string) (string, error) {
	for _, member := range server.Cluster().Members() {
		if member.Name != "" && slices.Contains(member.PeerURLs, peerURL) {
			return member.Name, nil
		}
	}
	for _, controller := range m.options.Cluster.Controllers {
		if m.getPeerURL(controller) == peerURL {
			return controller.Name, nil
		}
	}
	return "", fmt.Errorf("no configured controller and no started member has the URL %s", peerURL)
}

// resolvePeer returns the name and the present URL of the controller that etcd means by listedURL.
// Only a quorum with a leader can change the membership, so an election must not depend on its URLs.
func (m *Member) resolvePeer(server *etcdserver.EtcdServer, listedURL string) (string, *url.URL, error) {
	name, err := m.findPeerName(server, listedURL)
	if err != nil {
		return "", nil, err
	}
	resolved, err := url.Parse(cmp.Or(m.getAnnouncedURL(name), listedURL))
	if err != nil {
		return "", nil, err
	}
	resolved.Scheme = server.Cfg.PeerURLs[0].Scheme // Only the local configuration decides on TLS.
	return name, resolved, nil
}

// dialPeersByName makes one of server's transports connect to each controller's present URL, and
// accept only that controller's certificate. etcd itself has one TLS configuration for all peers.
func (m *Member) dialPeersByName(server *etcdserver.EtcdServer, transport *http.Transport) {
	named := &namedPeerTransports{
		member: m, server: server, template: transport.Clone(), transports: map[string]*http.Transport{},
	}
	// A stopping server closes only the idle connections of its own transports.
	named.template.IdleConnTimeout = peerIdleTimeout / 2
	transport.RegisterProtocol("http", named)
	transport.RegisterProtocol("https", named)
}

// namedPeerTransports is an http.RoundTripper with one connection pool for each controller.
type namedPeerTransports struct {
	member   *Member
	server   *etcdserver.EtcdServer
	template *http.Transport

	mutex      sync.Mutex
	transports map[string]*http.Transport // By controller name.
}

func (n *namedPeerTransports) RoundTrip(request *http.Request) (*http.Response, error) {
	name, resolved, err := n.member.resolvePeer(n.server, request.URL.Scheme+"://"+request.URL.Host)
	if err != nil {
		if request.Body != nil {
			_ = request.Body.Close()
		}
		return nil, err
	}
	request = request.Clone(request.Context())
	request.URL.Scheme, request.URL.Host, request.Host = resolved.Scheme, resolved.Host, resolved.Host
	response, err := n.getTransport(name).RoundTrip(request)
	if err == nil && isAppendStream(request) {
		response.Body = countedBody{response.Body, &n.member.receivedAppendBytes}
	}
	return response, err
}

func (n *namedPeerTransports) getTransport(name string) *http.Transport {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.transports[name] == nil {
		transport := n.template.Clone()
		if peerTLS := n.member.options.PeerTLS; peerTLS != nil {
			transport.TLSClientConfig = peerTLS.Credentials.NewClientConfig(security.GetControllerIdentity(name))
		}
		n.transports[name] = transport
	}
	return n.transports[name]
}
