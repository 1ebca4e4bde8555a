package config

import "testing"

func TestFailureDomainDefaults(t *testing.T) {
	deployed, local := &Cluster{}, &Cluster{Emulation: &Emulation{}}
	for _, test := range []struct {
		cluster                       *Cluster
		peerAddress, domain, expected string
	}{
		{deployed, "Host.Example:1", "", "host.example"},
		{deployed, "localhost:1", "", "127.0.0.1"},
		{deployed, "[0:0::1]:1", "", "::1"},
		{deployed, "127.0.0.1:1", "Rack-1", "rack-1"},
		{local, "127.0.0.1:1", "", "east-1"},
		{local, "127.0.0.1:1", "rack-1", "rack-1"},
	} {
		node := Node{Name: "east-1", PeerAddress: test.peerAddress, FailureDomain: test.domain}
		if actual := test.cluster.GetFailureDomain(node); actual != test.expected || ValidateFailureDomain(actual) != nil {
			t.Errorf("the failure domain of %+v is %q, expected %q to be valid", node, actual, test.expected)
		}
	}
}
