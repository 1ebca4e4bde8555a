package localcluster

import (
	"fmt"

	"github.com/epochvol/epochvol/internal/config"
)

// changeGuaranteedBandwidth sets guaranteed_bandwidth of an existing cluster, unless bandwidth is nil.
func (c *Cluster) changeGuaranteedBandwidth(s *state, bandwidth *config.Bandwidth) error {
	if bandwidth == nil || *bandwidth == c.config.Replication.GuaranteedBandwidth {
		return nil
	}
	for _, node := range c.config.Nodes {
		if !s.Processes[node.Name].isStopped() {
			return fmt.Errorf("node %s is running with another guaranteed bandwidth than %s: "+
				"run `epochvol local down` first", node.Name, bandwidth)
		}
	}
	err := config.UpdateFile(c.GetConfigPath(), func(cluster *config.Cluster) {
		cluster.Replication.GuaranteedBandwidth = *bandwidth
	})
	if err != nil {
		return err
	}
	return c.loadConfig()
}
