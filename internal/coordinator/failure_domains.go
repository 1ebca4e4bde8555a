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

// listFailureDomainWarnings names each region that has several nodes in one failure domain,
// and counts the volumes of other regions whose mirror shares its owner's domain.
func (c *Coordinator) listFailureDomainWarnings() (warnings []string) {
	if count := c.countVolumesInOneDomain(); count > 0 {
		warnings = append(warnings, fmt.Sprintf("volumes whose owner and mirror share a failure domain: %d. "+
			"Each mirror moves once a node of another domain is up and has room", count))
	}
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

func (c *Coordinator) countVolumesInOneDomain() (volumeCount int) {
	for _, r := range c.regionList {
		if !c.fleet.HasSeveralDomains(r.name) {
			continue
		}
		for _, owner := range r.nodes {
			for _, g := range owner.ownedGroups {
				mirror := c.findStore(g.record.FindCountedFollower(wire.Role_ROLE_MIRROR).GetMember())
				if mirror != nil && mirror.record.SharesFailureDomain(owner.record) {
					volumeCount += len(g.record.Volumes)
				}
			}
		}
	}
	return volumeCount
}
