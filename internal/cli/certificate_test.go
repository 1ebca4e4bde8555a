package cli

import (
	"path/filepath"
	"testing"

	"github.com/epochvol/epochvol/internal/config"
)

func TestRenewalOfAllCertificatesSkipsRemovedNode(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	expectSetupOutput(t, "init --dir "+directory+testInitHosts, 0, "")
	configPath := filepath.Join(directory, "cluster.yaml")
	cluster, err := config.LoadFile(configPath)
	if err != nil {
		t.Fatal(err)
	}
	cluster.Nodes = cluster.Nodes[1:]
	if err := cluster.SaveFile(configPath); err != nil {
		t.Fatal(err)
	}
	expectSetupOutput(t, "certificate renew --all --config "+configPath, 0, "nodes/north-1")
}
