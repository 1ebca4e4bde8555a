package wire

import (
	"fmt"
	"slices"
	"testing"
)

func TestPartnersSpanOtherFailureDomainsEvenly(t *testing.T) {
	for _, layout := range []struct{ hostCount, nodesPerHost int }{{2, 2}, {2, 16}, {3, 4}, {8, 8}, {100, 1}} {
		nodeCount := layout.hostCount * layout.nodesPerHost
		var directory []*NodeRecord
		domains := map[string]string{}
		for index := range nodeCount {
			name := fmt.Sprintf("east-%03d", index)
			domains[name] = fmt.Sprint("host-", index/layout.nodesPerHost)
			directory = append(directory, &NodeRecord{Name: name, Region: "east", FailureDomain: domains[name]})
		}
		ownerCounts := map[string]int{}
		for _, own := range directory {
			partnerDomains := map[string]bool{}
			for _, name := range ListPartners(directory, own, "east") {
				partnerDomains[domains[name]] = true
				ownerCounts[name]++
			}
			expected := min(localPartnerCount, layout.hostCount-1)
			if partnerDomains[own.FailureDomain] || len(partnerDomains) != expected {
				t.Fatalf("%+v: node %s has partners in %v, expected %d other domains", layout, own.Name, partnerDomains, expected)
			}
		}
		for name := range domains {
			if expected := min(localPartnerCount, nodeCount-layout.nodesPerHost); ownerCounts[name] != expected {
				t.Errorf("%+v: node %s is the partner of %d nodes, expected %d", layout, name, ownerCounts[name], expected)
			}
		}
	}
}

func TestPartnersShareTheOnlyFailureDomain(t *testing.T) {
	var directory []*NodeRecord
	for _, name := range []string{"east-1", "east-2", "east-3"} {
		directory = append(directory, &NodeRecord{Name: name, Region: "east", FailureDomain: "host"})
	}
	expected := []string{"east-3", "east-1"}
	if actual := ListPartners(directory, directory[1], "east"); !slices.Equal(actual, expected) {
		t.Errorf("the partners of east-2 are %v, expected %v", actual, expected)
	}
}
