package coordinator

import (
	"fmt"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/wire"
)

// resolveFailureDomain returns the domain of record. If record has none, that is the one in the
// configuration file, or else the default for the record's address.
func (c *Coordinator) resolveFailureDomain(record *wire.NodeRecord) string {
	settings := config.Node{Name: record.Name, PeerAddress: record.PeerAddress, FailureDomain: record.FailureDomain}
	if configured, err := c.options.Cluster.FindNode(record.Name); err == nil && record.FailureDomain == "" {
		settings.FailureDomain = configured.FailureDomain
	}
	return c.options.Cluster.GetFailureDomain(settings)
}

// listFailureDomainWarnings names each region that has several nodes in one failure domain.
func (c *Coordinator) listFailureDomainWarnings() (warnings []string) {
	for _, r := range c.regionList {
		if len(r.nodes) > 1 && !c.fleet.HasSeveralDomains(r.name) {
			warnings = append(warnings, fmt.Sprintf(
				"region %s has one failure domain, %s, so an owner and its mirror can fail together. "+
					"Add a node in another domain, or set failure_domain and repeat `epochvol node add`",
				r.name, r.nodes[0].record.FailureDomain))
		}
	}
	return warnings
}
