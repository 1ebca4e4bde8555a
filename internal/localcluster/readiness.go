package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/security"
	"github.com/epochvol/epochvol/internal/wan"
)

const (
	// readyTimeout allows for a loaded machine and for the recovery of large stores.
	readyTimeout   = 90 * time.Second
	attemptTimeout = 2 * time.Second
	attemptDelay   = 50 * time.Millisecond
)

// waitUntilReady fails as soon as a process exits.
func (c *Cluster) waitUntilReady(ctx context.Context, s *state) error {
	if !slices.ContainsFunc(s.Links, func(link wan.Link) bool { return !link.IsPartitioned }) {
		return nil // No quorum can form before the partitions are healed.
	}
	adminClient, err := client.NewClient(c.config)
	if err != nil {
		return err
	}
	defer adminClient.Close()
	clientNetwork, err := network.NewNetwork(c.config, security.Identity{Role: security.RoleAdministrator}, "")
	if err != nil {
		return err
	}
	var obstacle error
	if err := waitUntil(ctx, readyTimeout, func() (bool, error) {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		if obstacle = c.checkReady(attemptContext, s, adminClient, clientNetwork); obstacle != nil {
			time.Sleep(attemptDelay)
		}
		return obstacle == nil, c.checkRunning(s, append(c.getMembers(), wanMember))
	}); err != nil {
		return fmt.Errorf("wait until the cluster is ready (logs in %s): %w", c.GetLogDirectory(), errors.Join(err, obstacle))
	}
	return nil
}

func (c *Cluster) checkReady(ctx context.Context, s *state, adminClient *client.Client, clientNetwork *network.Network) error {
	status, err := adminClient.GetStatus(ctx, &epochvolv1.GetStatusRequest{})
	if err != nil {
		return fmt.Errorf("get the status: %w", err)
	}
	if len(status.GetNodes()) == 0 {
		return errors.New("the status lists no node")
	}
	activeController, err := c.config.FindController(status.GetActiveController())
	if err != nil {
		return fmt.Errorf("find the active controller: %w", err)
	}
	for _, node := range status.GetNodes() {
		if slices.ContainsFunc(s.Links, func(link wan.Link) bool {
			return link.IsPartitioned && link.IsBetween(activeController.Region, node.GetRegion())
		}) {
			continue
		}
		if node.GetState() != "up" && node.GetState() != "draining" {
			return fmt.Errorf("node %s is %s", node.GetName(), node.GetState())
		}
		// The status can still describe the previous process of a node that has just been restarted.
		if err := checkNodeReady(ctx, clientNetwork, node); err != nil {
			return fmt.Errorf("node %s is not ready: %w", node.GetName(), err)
		}
	}
	return nil
}

func checkNodeReady(ctx context.Context, clientNetwork *network.Network, node *epochvolv1.Node) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, clientNetwork.GetURL(node.GetControlAddress())+"/readyz", nil)
	if err != nil {
		return err
	}
	request.Close = true
	response, err := clientNetwork.NewHTTPClient(security.GetNodeIdentity(node.GetName()), node.GetRegion()).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 256))
		return fmt.Errorf("GET /readyz: %s: %q", response.Status, reason)
	}
	return nil
}
