package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/security"
)

// expectSetupOutput runs a command line, and checks its exit status and a substring of its output.
func expectSetupOutput(t *testing.T, commandLine string, expectedStatus int, expectedText string) {
	t.Helper()
	var output bytes.Buffer
	status := RunCommandLine(t.Context(), strings.Fields(commandLine), strings.NewReader(""), &output, &output)
	if status != expectedStatus || !strings.Contains(output.String(), expectedText) {
		t.Fatalf("%s: status=%d output=%q, expected status=%d and %q", commandLine, status, output.String(), expectedStatus, expectedText)
	}
}

const testInitHosts = " --capacity 1GiB --nodes east=127.0.0.1,127.0.0.2 --nodes west=127.0.0.1 --nodes north=north.example"

func TestInitWritesUsableCluster(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	commandLine := "init --nodes-per-host 2 --dir " + directory + testInitHosts
	expectSetupOutput(t, commandLine, 0, "--name east-controller --bootstrap")
	cluster, err := config.LoadFile(filepath.Join(directory, "cluster.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	if len(cluster.Nodes) != 8 || len(cluster.Controllers) != 3 {
		t.Fatalf("nodeCount=%d controllerCount=%d, expected 8 and 3", len(cluster.Nodes), len(cluster.Controllers))
	}
	for _, node := range cluster.Nodes {
		if _, err := security.LoadCredentials(cluster.Security.CertificateDirectory, security.Identity{Role: security.RoleNode, Name: node.Name}); err != nil {
			t.Error(err)
		}
		if (node.ListenHost != "") != (node.Region == "north") {
			t.Errorf("node %s has ListenHost=%q, expected one only for a host name", node.Name, node.ListenHost)
		}
	}
	expectSetupOutput(t, commandLine, 1, "already exists")
}

func TestInitAdvisesOrWritesAGuaranteedBandwidth(t *testing.T) {
	directory := t.TempDir()
	expectSetupOutput(t, "init --dir "+directory+"/default"+testInitHosts, 0, "set replication.guaranteed_bandwidth")
	commandLine := "init --dir " + directory + testInitHosts + " --guaranteed-bandwidth "
	expectSetupOutput(t, commandLine+"400Mb", 1, "expected bytes per second")
	expectSetupOutput(t, commandLine+"50MB", 0, "Wrote")
	cluster, err := config.LoadFile(filepath.Join(directory, "cluster.yaml"))
	if err != nil || cluster.Replication.GuaranteedBandwidth != 50e6 {
		t.Fatalf("cluster=%+v err=%v, expected a guaranteed bandwidth of 50MB", cluster, err)
	}
}

func TestInitRejectsBadInputWithoutWriting(t *testing.T) {
	for arguments, expectedText := range map[string]string{
		"--capacity 1GiB --nodes east=a --nodes west=b":    "exactly three",
		testInitHosts + " --nodes east":                    "invalid host",
		testInitHosts + " --nodes east=host:80":            "no ports",
		testInitHosts + " --controllers south=a":           "south",
		testInitHosts + " --controllers east=a,b":          "the loss of east stops the quorum",
		testInitHosts + " --nodes-per-host 0":              "expected 1 to",
		testInitHosts + " --disks=":                        "--disks is empty",
		testInitHosts + " --peer-port 65535":               "1 to 65535",
		testInitHosts + " --data-dir data":                 "absolute",
		testInitHosts + " --nodes west=controller.invalid": "reserved domain",
	} {
		directory := t.TempDir()
		expectSetupOutput(t, "init --dir "+directory+" "+arguments, 1, expectedText)
		if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
			t.Errorf("%s: entries=%v err=%v, expected an empty directory", arguments, entries, err)
		}
	}
}

func TestCertificateCommands(t *testing.T) {
	directory := t.TempDir()
	expectSetupOutput(t, "init --dir "+directory+testInitHosts, 0, "Wrote")
	prefix := "certificate --config " + filepath.Join(directory, "cluster.yaml") + " "
	for _, step := range []struct {
		arguments string
		status    int
		text      string
	}{
		{"issue tenant acme", 0, "tenants/acme"},
		{"issue tenant acme", 1, "already has"},
		{"issue tenant ../nodes/east-1", 1, "invalid tenant name"},
		{"issue owner acme", 1, "unknown"},
		{"issue node east-9", 1, "east-9"},
		{"issue tenant other --days 0", 1, "not positive"},
		{"renew tenant other", 1, "has no certificate"},
		{"renew tenant acme", 0, "tenants/acme"},
		{"list --json", 0, `"name": "acme"`},
		{"rotate-authority start", 0, "Updated"},
		{"rotate-authority finish", 1, "renew it"},
		{"renew --all", 0, "nodes/north-1"},
		{"rotate-authority finish", 0, "Updated"},
	} {
		expectSetupOutput(t, prefix+step.arguments, step.status, step.text)
	}
}
