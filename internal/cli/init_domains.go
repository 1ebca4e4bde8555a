package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/epochvol/epochvol/internal/config"
)

// parseFailureDomains returns the domain of each host that the values of --failure-domain name.
func parseFailureDomains(values []string, hostsByRegion map[string][]string) (map[string]string, error) {
	nodeHosts := slices.Concat(slices.Collect(maps.Values(hostsByRegion))...)
	domainsByHost := map[string]string{}
	for _, value := range values {
		domain, hostList, _ := strings.Cut(value, "=")
		if domain == "" || hostList == "" {
			return nil, fmt.Errorf("--failure-domain %q: expected DOMAIN=HOST,... such as rack-1=a,b", value)
		}
		for host := range strings.SplitSeq(hostList, ",") {
			if !slices.Contains(nodeHosts, host) {
				return nil, fmt.Errorf("--failure-domain names host %q, which --nodes does not name", host)
			}
			if previous := domainsByHost[host]; previous != "" && previous != domain {
				return nil, fmt.Errorf("--failure-domain puts host %s in both %s and %s", host, previous, domain)
			}
			domainsByHost[host] = domain
		}
	}
	return domainsByHost, nil
}

// printFailureDomains lists the domains of each region, and says what depends on them.
func (a *application) printFailureDomains(cluster *config.Cluster) {
	a.printLine("A failure domain is what can fail at once: by default, a host. A volume's mirror is in another\n" +
		"domain than its owner, and takes over without loss. If both fail, the volume waits for one of them,\n" +
		"or for `epochvol volume promote --blocked`. So if hosts share a rack, a switch or a power supply,\n" +
		"name it with --failure-domain, or as failure_domain in " + initConfigFileName + ".")
	for _, region := range cluster.Regions {
		var domains []string
		for _, node := range cluster.Nodes {
			if domain := cluster.GetFailureDomain(node); node.Region == region && !slices.Contains(domains, domain) {
				domains = append(domains, domain)
			}
		}
		text := formatQuantity(len(domains), "failure domain") + ": " + summarizeNames(domains, len(domains))
		if len(domains) == 1 {
			text += ". Its loss is the loss of the region, and can cost the last 5 s of writes"
		}
		a.printLine("   %s has %s", region, text)
	}
	a.printLine("")
}
