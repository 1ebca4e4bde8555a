package localcluster

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/wan"
)

// ServeWAN is the body of the WAN process. It returns when ctx is done, or after killing the
// other processes because the cluster's owner has exited or its directory has been deleted.
func (c *Cluster) ServeWAN(ctx context.Context) error {
	s, err := c.loadState()
	if err != nil {
		return err
	}
	launchFile, err := c.openLaunchFile()
	if err != nil {
		return err
	}
	defer launchFile.Close()
	server, err := wan.NewServer(c.config, s.Links)
	if err != nil {
		return err
	}
	proxyListeners := map[string]net.Listener{}
	for region, address := range c.config.Emulation.WANProxies {
		if proxyListeners[region], err = listenOnLoopback(address); err != nil {
			return err
		}
		defer proxyListeners[region].Close()
	}
	controlListener, err := listenOnLoopback(s.WANControlAddress)
	if err != nil {
		return err
	}
	slog.Info("serving the emulated WAN", "control_address", s.WANControlAddress)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return server.ServeConnections(groupContext, proxyListeners, controlListener) })
	group.Go(func() error { return c.watchOwner(groupContext, s, launchFile) })
	group.Go(func() error {
		c.followConfig(groupContext, server)
		return nil
	})
	group.Go(func() error {
		c.limitCPUs(groupContext)
		return nil
	})
	return group.Wait()
}

// followConfig lets a node that has been added to cluster.yaml be reached without a restart of the WAN.
func (c *Cluster) followConfig(ctx context.Context, server *wan.Server) {
	ticker := time.NewTicker(watchInterval)
	defer ticker.Stop()
	var loadedTime time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		info, err := os.Stat(c.GetConfigPath())
		if err != nil || info.ModTime().Equal(loadedTime) {
			continue
		}
		// A file that is being edited is tried again on the next tick.
		if cluster, err := config.LoadFile(c.GetConfigPath()); err == nil {
			server.SetRoutes(cluster)
			loadedTime = info.ModTime()
		}
	}
}

// listenOnLoopback refuses any other address, because the proxies authenticate nobody.
func listenOnLoopback(address string) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp4", address)
	if err != nil || !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("the emulated WAN cannot listen on %s: expected an IPv4 loopback address", address)
	}
	return net.Listen("tcp4", resolved.String())
}
