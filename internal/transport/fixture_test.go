package transport

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/reactor"
	"github.com/epochvol/epochvol/internal/security"
	"github.com/epochvol/epochvol/internal/wan"
)

const testTimeout = time.Minute

func requireSuccess(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func receiveValue[T any](tb testing.TB, channel <-chan T) T {
	tb.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(testTimeout):
		tb.Fatalf("no %T arrived within %s", *new(T), testTimeout)
		panic("unreachable")
	}
}

// endpoint is one side of a session. A second HandleClose panics.
type endpoint struct {
	*Session
	messages chan []byte
	causes   chan error
	// savedBytes is the sum over the received messages.
	savedBytes atomic.Uint64
	// reportedBytes is the sum over the sent messages of the saved bytes, each multiplied by its tag.
	reportedBytes atomic.Uint64
	// onMessage replaces messages if it is set.
	onMessage func(session *Session, data []byte)
}

func newEndpoint() *endpoint {
	return &endpoint{messages: make(chan []byte, 4096), causes: make(chan error, 1)}
}

func (e *endpoint) HandleMessage(message *pool.Buffer, savedBytes int) error {
	e.savedBytes.Add(uint64(savedBytes))
	defer message.ReleaseBuffer()
	if e.onMessage != nil {
		e.onMessage(e.Session, message.Data)
	} else {
		e.messages <- append([]byte{}, message.Data...)
	}
	return nil
}

func (e *endpoint) HandleCompression(tag uint64, savedBytes int) {
	e.reportedBytes.Add(tag * uint64(savedBytes))
}

// sendEncoded sends buffers with the tag 1, as one section in encoding.
func sendEncoded(session *Session, buffers [][]byte, encoding pool.Encoding) {
	vector := pool.AllocateVector()
	vector.Compression.Encoding, vector.Compression.Tag = encoding, 1
	for _, data := range buffers {
		vector.AppendSlice(data, nil)
		vector.Compression.AppendSection(0, len(data))
	}
	session.SendVector(vector)
}

func (e *endpoint) HandleClose(cause error) {
	e.causes <- cause
	close(e.causes)
}

type fixtureOptions struct {
	usesTLS, isCrossRegion bool
	// encoding applies to measureThroughput.
	encoding pool.Encoding
	// link puts the emulated WAN between the regions if its RoundTrip is set.
	link            wan.Link
	onServerMessage func(session *Session, data []byte)
}

// fixture is a client transport in the region east and a server transport on loopback.
type fixture struct {
	client, server *Transport
	destination    Destination
	accepted       chan *endpoint
}

func createFixture(tb testing.TB, options fixtureOptions) *fixture {
	tb.Helper()
	cluster := &config.Cluster{ClusterID: "test", Regions: []string{"east", "west", "north"}}
	identity := security.Identity{Role: security.RoleNode, Name: "test"}
	if options.usesTLS {
		cluster.Security.CertificateDirectory = tb.TempDir()
		authority, err := security.CreateAuthority(cluster.Security.CertificateDirectory, cluster.ClusterID)
		requireSuccess(tb, err)
		requireSuccess(tb, authority.IssueCertificate(identity, nil, time.Hour))
	}
	nodeNetwork, err := network.NewNetwork(cluster, identity, "east")
	requireSuccess(tb, err)
	nodeNetwork = nodeNetwork.WithPoller(reactor.AdoptConnection)
	listener, err := nodeNetwork.OpenListener("127.0.0.1:0", "", security.RoleNode)
	requireSuccess(tb, err)
	f := &fixture{destination: Destination{Server: identity, Region: "east", Address: listener.Addr().String()}, accepted: make(chan *endpoint, 16)}
	if options.isCrossRegion {
		f.destination.Region = "west"
	}
	if options.link.RoundTrip > 0 {
		cluster.Nodes = []config.Node{{Region: "west", PeerAddress: f.destination.Address}}
		startWAN(tb, cluster, options.link)
	}
	transportOptions := Options{
		Dial: nodeNetwork.DialAddress, Region: "east", Logger: slog.New(slog.DiscardHandler),
		IsAccepting: func() bool { return true },
		Accept: func(session *Session) Handler {
			accepted := newEndpoint()
			accepted.Session, accepted.onMessage = session, options.onServerMessage
			f.accepted <- accepted
			return accepted
		},
	}
	f.client, f.server = NewTransport(transportOptions), NewTransport(transportOptions)
	result := make(chan error, 1)
	go func() { result <- f.server.ServeConnections(listener) }()
	tb.Cleanup(func() {
		f.client.Close()
		f.server.Close()
		requireSuccess(tb, <-result)
		waitUntil(tb, "every session and stripe has ended", func() bool {
			client, server := f.client.GetStatistics(), f.server.GetStatistics()
			return client.SessionCount+client.StripeCount+server.SessionCount+server.StripeCount == 0
		})
	})
	return f
}

func startWAN(tb testing.TB, cluster *config.Cluster, link wan.Link) {
	tb.Helper()
	listeners := make([]net.Listener, len(cluster.Regions)+1)
	for index := range listeners {
		var err error
		listeners[index], err = net.Listen("tcp", "127.0.0.1:0")
		requireSuccess(tb, err)
	}
	cluster.Emulation = &config.Emulation{WANProxies: map[string]string{}}
	proxyListeners := map[string]net.Listener{}
	var links []wan.Link
	for index, region := range cluster.Regions {
		proxyListeners[region], cluster.Emulation.WANProxies[region] = listeners[index], listeners[index].Addr().String()
		link.Regions = [2]string{region, cluster.Regions[(index+1)%len(cluster.Regions)]}
		links = append(links, link)
	}
	server, err := wan.NewServer(cluster, links)
	requireSuccess(tb, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- server.ServeConnections(ctx, proxyListeners, listeners[len(cluster.Regions)]) }()
	tb.Cleanup(func() {
		cancel()
		requireSuccess(tb, <-result)
	})
}

func (f *fixture) openSession(maxStripeCount int) *endpoint {
	opened, destination := newEndpoint(), f.destination
	destination.MaxStripeCount = maxStripeCount
	opened.Session = f.client.OpenSession(destination, opened)
	return opened
}

func waitUntil(tb testing.TB, description string, isMet func() bool) {
	tb.Helper()
	for deadline := time.Now().Add(testTimeout); !isMet(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			tb.Fatalf("timeout of %s while waiting until %s", testTimeout, description)
		}
	}
}
