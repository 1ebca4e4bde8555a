package localcluster

import (
	"fmt"

	"github.com/epochvol/epochvol/internal/config"
)

// changeIndexMemory sets index_memory of every node of an existing cluster, unless size is nil.
func (c *Cluster) changeIndexMemory(s *state, size *config.ByteSize) error {
	isChanged := false
	for _, node := range c.config.Nodes {
		if size == nil || node.IndexMemory != nil && *node.IndexMemory == *size {
			continue
		}
		if !s.Processes[node.Name].isStopped() {
			return fmt.Errorf("node %s is running with another index memory than %s: "+
				"run `epochvol local down` first", node.Name, size)
		}
		isChanged = true
	}
	if !isChanged {
		return nil
	}
	err := config.UpdateFile(c.GetConfigPath(), func(cluster *config.Cluster) {
		for index := range cluster.Nodes {
			cluster.Nodes[index].IndexMemory = size
		}
	})
	if err != nil {
		return err
	}
	return c.loadConfig()
}
