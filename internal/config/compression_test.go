package config

import (
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"
)

func TestCompressionKey(t *testing.T) {
	for text, expected := range map[string]Compression{
		"auto": CompressionAuto, "off": CompressionOff, `"off"`: CompressionOff, "always": CompressionAlways,
	} {
		cluster, err := decodeCluster([]byte("replication:\n  compression: " + text))
		if err != nil || cluster.Replication.Compression != expected {
			t.Fatalf("text=%s: cluster=%+v err=%v, expected %s", text, cluster, err, expected)
		}
		// a2a23f95 must read a file with the default.
		content, err := yaml.Marshal(cluster)
		hasKey := strings.Contains(string(content), "compression:")
		if err != nil || hasKey != (expected != CompressionAuto) {
			t.Errorf("text=%s: the written file is %q, err=%v", text, content, err)
		}
	}
	for _, text := range []string{"on", "false", "1", "zstd"} {
		_, err := decodeCluster([]byte("replication:\n  compression: " + text))
		if err == nil || !strings.Contains(err.Error(), "expected auto, off or always") {
			t.Errorf("text=%s: err=%v, expected the list of modes", text, err)
		}
	}
}
