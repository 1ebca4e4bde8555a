package wan

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/epochvol/epochvol/internal/config"
)

const (
	// connectTimeout is when Linux stops retransmitting a SYN.
	connectTimeout = 127 * time.Second
	// socketBufferBytes bounds what the kernel holds for each socket of the proxy, each way.
	socketBufferBytes = 256 << 10
)

// route is the destination of one CONNECT target.
type route struct{ region, address string }

// getRoutes returns the only targets that the proxies accept, in lower case.
func getRoutes(cluster *config.Cluster) map[string]route {
	routes := map[string]route{}
	addRoutes := func(region string, addresses ...string) {
		for _, address := range addresses {
			routes[strings.ToLower(address)] = route{region: region, address: address}
		}
	}
	for _, node := range cluster.Nodes {
		addRoutes(node.Region, node.NBDAddress, node.PeerAddress, node.ControlAddress)
	}
	for _, controller := range cluster.Controllers {
		addRoutes(controller.Region, controller.APIAddress, controller.QuorumAddress)
		// etcd's transport never uses a proxy for a loopback address, so its members advertise this alias.
		_, port, _ := net.SplitHostPort(controller.QuorumAddress)
		routes[strings.ToLower(controller.Name)+".invalid:"+port] = route{region: controller.Region, address: controller.QuorumAddress}
	}
	return routes
}

// connection is one established tunnel.
type connection struct {
	fromRegion, toRegion string
	streams              [2]*stream
}

// proxy is the HTTP handler through which one region reaches the others.
type proxy struct {
	server *Server
	region string
	// ctx ends every tunnel.
	ctx context.Context
}

func (p *proxy) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if request.Method != http.MethodConnect {
		http.Error(response, "the WAN proxy accepts only CONNECT", http.StatusMethodNotAllowed)
		return
	}
	destination, isKnown := (*p.server.routes.Load())[strings.ToLower(request.Host)]
	if !isKnown {
		slog.Warn("refused a CONNECT target", "region", p.region, "target", request.Host)
		http.Error(response, fmt.Sprintf("target %q is not an address of this cluster", request.Host), http.StatusForbidden)
		return
	}
	target, err := p.dialTarget(request.Context(), destination)
	if err != nil {
		http.Error(response, err.Error(), http.StatusBadGateway)
		return
	}
	defer target.Close()
	client, buffered, err := http.NewResponseController(response).Hijack()
	if err != nil {
		http.Error(response, err.Error(), http.StatusInternalServerError)
		return
	}
	defer client.Close()
	clientReader := io.MultiReader(io.LimitReader(buffered, int64(buffered.Reader.Buffered())), client)
	p.relayConnection(destination.region, clientReader, client.(*net.TCPConn), target)
}

// dialTarget takes one round trip, whether the target accepts or refuses.
func (p *proxy) dialTarget(ctx context.Context, destination route) (*net.TCPConn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if err := waitForHandshakePacket(ctx, p.server.getPath(p.region, destination.region)); err != nil {
		return nil, err
	}
	var dialer net.Dialer
	target, dialError := dialer.DialContext(ctx, "tcp", destination.address)
	err := waitForHandshakePacket(ctx, p.server.getPath(destination.region, p.region))
	if dialError != nil {
		return nil, dialError
	}
	if err != nil {
		target.Close()
		return nil, err
	}
	return target.(*net.TCPConn), nil
}

func waitForHandshakePacket(ctx context.Context, p *path) error {
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	link := p.getLink()
	return p.waitForArrival(ctx, timer, time.Now().Add(link.RoundTrip/2+drawHandshakeDelay(link, rand.Float64)))
}

func (p *proxy) relayConnection(toRegion string, clientReader io.Reader, client, target *net.TCPConn) {
	stop := context.AfterFunc(p.ctx, func() { client.Close(); target.Close() })
	defer stop()
	for _, socket := range []*net.TCPConn{client, target} {
		if errors.Join(socket.SetReadBuffer(socketBufferBytes), socket.SetWriteBuffer(socketBufferBytes)) != nil {
			return
		}
	}
	tunnel := &connection{fromRegion: p.region, toRegion: toRegion, streams: [2]*stream{
		startStream(p.ctx, p.server.getPath(p.region, toRegion), clientReader, client, target),
		startStream(p.ctx, p.server.getPath(toRegion, p.region), target, target, client),
	}}
	p.server.addConnection(tunnel)
	defer p.server.removeConnection(tunnel)

	// A failure of this write also ends both streams.
	_, _ = io.WriteString(client, "HTTP/1.1 200 Connection established\r\n\r\n")
	done := make(chan struct{})
	go func() {
		defer close(done)
		tunnel.streams[0].deliverAll(p.ctx)
	}()
	tunnel.streams[1].deliverAll(p.ctx)
	<-done
}
