package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

func readSample(t *testing.T) string {
	t.Helper()
	content, err := os.ReadFile("testdata/cluster.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func loadText(t *testing.T, directory, text string) (*Cluster, error) {
	t.Helper()
	path := filepath.Join(directory, "cluster.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return LoadFile(path)
}

func TestLoadAppliesDefaultsAndResolvesPaths(t *testing.T) {
	directory := t.TempDir()
	cluster, err := loadText(t, directory, readSample(t))
	if err != nil {
		t.Fatal(err)
	}
	expectedNode := Node{
		Name: "east-1", Region: "east", NBDAddress: "127.0.0.1:10809", PeerAddress: "127.0.0.1:7402", ControlAddress: "localhost:7403",
		DataDirectory: filepath.Join(directory, "data/east-1"), Capacity: 200 << 30,
	}
	if node, err := cluster.FindNode("east-1"); err != nil || node != expectedNode {
		t.Errorf("node is %+v (error %v), expected %+v", node, err, expectedNode)
	}
	if expected := (Timeouts{10 * time.Second, 45 * time.Second, 10 * time.Minute}); cluster.Timeouts != expected {
		t.Errorf("timeouts are %+v, expected %+v", cluster.Timeouts, expected)
	}
	expected := Replication{true, 0, 8 << 20, 14 * 24 * time.Hour, 0, CompressionAuto}
	if cluster.Replication != expected {
		t.Errorf("replication is %+v, expected %+v", cluster.Replication, expected)
	}
	if expected := filepath.Join(directory, "certificates"); cluster.Security.CertificateDirectory != expected {
		t.Errorf("certificate directory is %s, expected %s", cluster.Security.CertificateDirectory, expected)
	}
	if _, err := cluster.FindController("east-1"); err == nil || !strings.Contains(err.Error(), "east-controller") {
		t.Errorf("error is %v, expected the list of controllers", err)
	}
}

func TestEquivalentFilesLoadEqually(t *testing.T) {
	directory, sample := t.TempDir(), readSample(t)
	expected, err := loadText(t, directory, sample)
	if err != nil {
		t.Fatal(err)
	}
	savedPath := filepath.Join(directory, "saved.yaml")
	if err := expected.SaveFile(savedPath); err != nil {
		t.Fatal(err)
	}
	saved, err := os.ReadFile(savedPath)
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"CRLF":             strings.ReplaceAll(sample, "\n", "\r\n"),
		"byte order mark":  "\ufeff" + sample,
		"document markers": "---\n" + sample + "---\n",
		"empty section":    sample + "replication:\n",
		"saved":            string(saved),
	} {
		if actual, err := loadText(t, directory, text); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: loaded %+v (error %v), expected %+v", name, actual, err, expected)
		}
	}
}

func TestLoadNamesTheCauseOfEachError(t *testing.T) {
	sample := readSample(t)
	extraController := func(index string) string {
		return "  - {name: c" + index + ", region: east, api_address: 800" + index + ", quorum_address: 900" + index + ", data_directory: c" + index + "}\n"
	}
	for _, test := range []struct{ original, replacement, expectedError string }{
		{sample, "", "the file is empty"},
		{"node_timeout", "node_timeuot", `line 32: unknown key "node_timeuot"`},
		{"version: 1", "version: 2\nnew_key: 1", "version 2 is newer"},
		{"version: 1", "version: 1\nversion: 1", "already defined"},
		{"cluster_id: example", "", "cluster_id"},
		{"west, north]", "west]", "exactly three names, found 2"},
		{"west, north]", "west, west]", `duplicate name "west"`},
		{"name: west-1", "name: East-1", `duplicate name "east-1"`},
		{"name: west-1", "name: west/1", `invalid node name "west/1"`},
		{"peer_address: 7402", "peer_address: 7403", "duplicate address 127.0.0.1:7403"},
		{"peer_address: 7402", "peer_address: 74020", "port from 1 to 65535"},
		{"peer_address: 7402", "peer_address: 0.0.0.0:7402", "use listen_host"},
		{"peer_address: 7402", "peer_address: http://a:7402", "expected HOST:PORT"},
		{"    peer_address: 7402\n", "", "peer_address of node east-1 is missing"},
		{"    region: west", "    region: south", `region "south" is not one of`},
		{"    region: west", "    region: east", "region west has no node"},
		{"nodes:\n", extraController("1") + "nodes:\n", "region east has 2 controllers"},
		{"nodes:\n", extraController("1") + extraController("2") + "nodes:\n", "the loss of east stops the quorum"},
		{"nodes:\n", extraController("1") + extraController("2") + extraController("3") + "nodes:\n", "one to three"},
		{"nodes:\n", "  - {name: c, region: east, api_address: 10.0.0.1:1, quorum_address: 10.0.0.1:2, data_directory: quorum}\nnodes:\n", "duplicate data_directory"},
		{"200G", "200X", `line 15: invalid size "200X"`},
		{"200G", "0", "capacity of node east-1"},
		{"200G", "200", "capacity of node east-1 is 200 bytes"},
		{"timeouts:", "replication: {backfill_rate: 256}\ntimeouts:", "backfill_rate is 256 bytes"},
		{"timeouts:", "replication: {scrub_rate: 0}\ntimeouts:", "scrub_rate is 0 bytes"},
		{"timeouts:", "replication: {scrub_period: 0s}\ntimeouts:", "scrub_period is 0s"},
		{"45s", "45", `line 32: invalid duration "45"`},
		{"45s", "1min", `line 32: invalid duration "1min"`},
		{"45s", "-1s", "node_timeout is -1s"},
		{"timeouts:", "---\ntimeouts:", "more than one YAML document"},
		{"timeouts:", "---\n---\ntimeouts:", "more than one YAML document"},
	} {
		_, err := loadText(t, t.TempDir(), strings.Replace(sample, test.original, test.replacement, 1))
		if err == nil || !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("with %q: error is %v, expected %q", test.replacement, err, test.expectedError)
		}
	}
}

func TestParseByteSize(t *testing.T) {
	for text, expected := range map[string]ByteSize{
		"0": 0, "512": 512, "010": 10, "513B": 513, "4k": 4096, "200G": 200 << 30, "200GiB": 200 << 30, "200 gib": 200 << 30,
		"100MB": 100e6, "1.5TiB": 3 << 39, "0.1GB": 1e8, "9223372036854775807": 1<<63 - 1,
	} {
		if actual, err := ParseByteSize(text); err != nil || actual != expected {
			t.Errorf("%q is %d (error %v), expected %d", text, actual, err, expected)
		}
		if actual, err := ParseByteSize(expected.String()); err != nil || actual != expected {
			t.Errorf("%q is %d (error %v), expected %d", expected.String(), actual, err, expected)
		}
	}
	for _, text := range []string{"", "G", "-1G", "1,5G", "1e3", "0x10", "1.5", "8192PiB", "10Gbit", "1 2"} {
		if actual, err := ParseByteSize(text); err == nil {
			t.Errorf("%q is %d, expected an error", text, actual)
		}
	}
}

func TestValidateName(t *testing.T) {
	for name, isValid := range map[string]bool{
		"a": true, "0.b_C-d": true, strings.Repeat("a", 63): true,
		"": false, strings.Repeat("a", 64): false, "-a": false, "..": false, "a@2": false, "a+b": false, "a\n": false, "é": false,
	} {
		if err := ValidateName("volume", name); (err == nil) != isValid {
			t.Errorf("name %q: error is %v, expected isValid=%t", name, err, isValid)
		}
	}
}
