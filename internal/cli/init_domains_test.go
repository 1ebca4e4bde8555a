package cli

import (
	"path/filepath"
	"testing"

	"github.com/epochvol/epochvol/internal/config"
)

func TestInitAssignsFailureDomains(t *testing.T) {
	directory := t.TempDir()
	commandLine := "init --nodes-per-host 2 --dir " + directory + testInitHosts + " --failure-domain "
	for value, expectedText := range map[string]string{
		"rack-1":           "expected DOMAIN=HOST",
		"rack-1=127.0.0.9": "which --nodes does not name",
		"rack#1=127.0.0.2": "invalid failure_domain",
		"a=127.0.0.2 --failure-domain b=127.0.0.2": "in both a and b",
	} {
		expectSetupOutput(t, commandLine+value, 1, expectedText)
	}
	expectSetupOutput(t, commandLine+"rack-1=127.0.0.2", 0, "east has 2 failure domains: 127.0.0.1, rack-1")
	cluster, err := config.LoadFile(filepath.Join(directory, "cluster.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	for index, expected := range []string{"127.0.0.1", "rack-1", "127.0.0.1", "rack-1"} {
		if actual := cluster.GetFailureDomain(cluster.Nodes[index]); actual != expected {
			t.Errorf("node %s has failure domain %q, expected %q", cluster.Nodes[index].Name, actual, expected)
		}
	}
}
