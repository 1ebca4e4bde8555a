package config

import (
	"fmt"
	"regexp"
	"strings"
)

// failureDomainPattern accepts every host, since that is the default.
var failureDomainPattern = regexp.MustCompile(`^[A-Za-z0-9._:%/-]{0,253}$`)

// ValidateFailureDomain accepts the empty string, which selects the default.
func ValidateFailureDomain(domain string) error {
	if !failureDomainPattern.MatchString(domain) {
		return fmt.Errorf("invalid failure_domain %q: expected at most 253 letters, digits "+
			"or characters of ._:%%/-, such as rack-1", domain)
	}
	return nil
}

// GetFailureDomain returns the failure domain of node, in lower case. The default is the host of
// its PeerAddress. The nodes of a local cluster emulate separate hosts, so there it is its Name.
func (c *Cluster) GetFailureDomain(node Node) string {
	switch {
	case node.FailureDomain != "":
		return strings.ToLower(node.FailureDomain)
	case c.Emulation != nil:
		return strings.ToLower(node.Name)
	}
	host, _, _ := parseAddress(node.PeerAddress) // An invalid address has no domain.
	return host
}
