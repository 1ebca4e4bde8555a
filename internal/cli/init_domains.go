package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"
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
