package controller

import (
	"context"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/wire"
)

// releaseProbeTimeout bounds the wait for a process. One that does not answer counts as stopped.
const releaseProbeTimeout = 2 * time.Second

// checkUpgradePath returns an error if records of formatVersion need a conversion, and a process still
// runs that would refuse its result. It precedes the member's start, and each term.
func (c *controller) checkUpgradePath(ctx context.Context, formatVersion uint32) error {
	if formatVersion == 0 || formatVersion >= wire.MinLiveFormatVersion {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, releaseProbeTimeout)
	defer cancel()
	probes, ctx := errgroup.WithContext(ctx)
	for _, peer := range c.Cluster.Controllers {
		probes.Go(func() error { return c.checkControllerRelease(ctx, peer) })
	}
	for _, node := range c.Cluster.Nodes {
		probes.Go(func() error { return c.checkNodeRelease(ctx, node) })
	}
	return probes.Wait()
}

func (c *controller) checkControllerRelease(ctx context.Context, peer config.Controller) error {
	client := c.newPeerClient(&wire.ControllerAddress{Name: peer.Name, Region: peer.Region, ApiAddress: peer.APIAddress})
	state, err := client.GetMemberState(ctx, &wire.GetMemberStateRequest{})
	if err == nil && state.ClusterId == c.Cluster.ClusterID && state.MaxRecordFormatVersion < wire.MinLiveFormatVersion {
		return wire.NewUpgradePathError(fmt.Sprintf("controller %s runs release 0.3.0 or earlier", peer.Name))
	}
	return nil
}

// checkNodeRelease sends a request of no kind, which has no effect in any release.
// Releases through 0.3.0 refuse its version, and state their own in the text of that refusal.
func (c *controller) checkNodeRelease(ctx context.Context, node config.Node) error {
	request := &wire.NodeRequest{FormatVersion: wire.MinLiveFormatVersion, ClusterId: c.Cluster.ClusterID, NodeName: node.Name}
	response, _ := c.nodeClient.callDirect(ctx, &wire.RelayRequest{ControlAddress: node.ControlAddress, Region: node.Region, Request: request})
	if strings.Contains(response.GetError(), fmt.Sprintf("node %s speaks version", node.Name)) {
		return wire.NewUpgradePathError(fmt.Sprintf("node %s runs release 0.3.0 or earlier", node.Name))
	}
	return nil
}
