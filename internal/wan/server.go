package wan

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochvol/epochvol/internal/config"
)

const readHeaderTimeout = 10 * time.Second

// Server is the emulated WAN of one cluster.
type Server struct {
	cluster *config.Cluster
	routes  atomic.Pointer[map[string]route]
	// paths is keyed by source and destination region. A path within a region has no conditions.
	paths map[[2]string]*path

	mutex       sync.Mutex
	connections map[*connection]struct{}
}

// SocketPorts identifies a loopback TCP socket from the view of the process that owns it.
type SocketPorts struct {
	LocalPort  int `json:"local_port"`
	RemotePort int `json:"remote_port"`
}

// NewServer returns a WAN for the cluster's addresses, with the given conditions.
func NewServer(cluster *config.Cluster, links []Link) (*Server, error) {
	s := &Server{cluster: cluster, paths: map[[2]string]*path{}, connections: map[*connection]struct{}{}}
	s.SetRoutes(cluster)
	for _, fromRegion := range cluster.Regions {
		for _, toRegion := range cluster.Regions {
			s.paths[[2]string{fromRegion, toRegion}] = newPath()
		}
	}
	if err := s.SetLinks(links); err != nil {
		return nil, err
	}
	return s, nil
}

// ServeConnections runs the proxy of each region and the control API until ctx is done. It closes the listeners.
func (s *Server) ServeConnections(ctx context.Context, proxyListeners map[string]net.Listener, controlListener net.Listener) error {
	group, groupContext := errgroup.WithContext(ctx)
	serveHandler := func(listener net.Listener, handler http.Handler) {
		server := &http.Server{Handler: handler, ReadHeaderTimeout: readHeaderTimeout}
		context.AfterFunc(groupContext, func() { server.Close() })
		group.Go(func() error { return server.Serve(listener) })
	}
	for region, listener := range proxyListeners {
		serveHandler(listener, &proxy{server: s, region: region, ctx: groupContext})
	}
	serveHandler(controlListener, s.newControlHandler())
	if err := group.Wait(); ctx.Err() == nil {
		return fmt.Errorf("serve the emulated WAN: %w", err)
	}
	return nil
}

// SetRoutes replaces the accepted targets with the addresses that cluster has in the server's regions.
func (s *Server) SetRoutes(cluster *config.Cluster) {
	routes := getRoutes(cluster)
	maps.DeleteFunc(routes, func(_ string, r route) bool { return !slices.Contains(s.cluster.Regions, r.region) })
	s.routes.Store(&routes)
}

// SetLinks applies the conditions to new and existing connections. On an error it changes nothing.
func (s *Server) SetLinks(links []Link) error {
	for _, link := range links {
		if link.Regions[0] == link.Regions[1] || s.paths[link.Regions] == nil {
			return fmt.Errorf("invalid link %q: expected two different regions of %q", link.Regions, s.cluster.Regions)
		}
		if err := link.ValidateLink(); err != nil {
			return err
		}
	}
	for _, link := range links {
		s.getPath(link.Regions[0], link.Regions[1]).setLink(link)
		s.getPath(link.Regions[1], link.Regions[0]).setLink(link)
	}
	return nil
}

// DiscardUnsent drops the bytes from the given sockets that have not yet been sent on a link.
// Without it, the kernel and the proxy would go on sending for a process that was killed.
func (s *Server) DiscardUnsent(sockets []SocketPorts) {
	isKilled := map[SocketPorts]bool{}
	for _, socket := range sockets {
		isKilled[socket] = true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for tunnel := range s.connections {
		for _, stream := range tunnel.streams {
			if isKilled[SocketPorts{
				LocalPort:  stream.source.RemoteAddr().(*net.TCPAddr).Port,
				RemotePort: stream.source.LocalAddr().(*net.TCPAddr).Port,
			}] {
				stream.discardUnsent()
			}
		}
	}
}

// GetCounters returns one counter for each ordered pair of different regions.
func (s *Server) GetCounters() []Counter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	connectionCounts := map[[2]string]int{}
	for tunnel := range s.connections {
		connectionCounts[[2]string{tunnel.fromRegion, tunnel.toRegion}]++
	}
	var counters []Counter
	for _, fromRegion := range s.cluster.Regions {
		for _, toRegion := range s.cluster.Regions {
			if fromRegion != toRegion {
				counters = append(counters, Counter{
					FromRegion: fromRegion, ToRegion: toRegion,
					DeliveredBytes:  s.getPath(fromRegion, toRegion).deliveredBytes.Load(),
					ConnectionCount: connectionCounts[[2]string{fromRegion, toRegion}],
				})
			}
		}
	}
	return counters
}

func (s *Server) getPath(fromRegion, toRegion string) *path {
	return s.paths[[2]string{fromRegion, toRegion}]
}

func (s *Server) addConnection(tunnel *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connections[tunnel] = struct{}{}
}

func (s *Server) removeConnection(tunnel *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, tunnel)
}
