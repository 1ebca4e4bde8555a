package e2e_test

import "testing"

func TestIndexMemoryIsAppliedAndCanBeChanged(t *testing.T) {
	c := startCluster(t, "--nodes-per-region", "1", "--index-memory", "1MiB")
	expectLimit := func(expectedBytes float64) {
		t.Helper()
		actualBytes := c.readMetric("east-1", "epochvol_store_index_memory_limit_bytes")
		if actualBytes != expectedBytes {
			t.Fatalf("the limit is %.0f bytes, expected %.0f", actualBytes, expectedBytes)
		}
	}
	runLoad := func(flags ...string) {
		c.runCommand(append([]string{"bench", "--keep", "--volumes", "2", "--region", "east",
			"--working-set", "64MiB", "--rate", "500", "--warmup", "0s", "--duration", "1s"}, flags...)...)
	}
	expectLimit(1 << 20)
	runLoad("--prefill")
	c.tryLocal("up", "--index-memory", "2MiB").expectError(t, "run `epochvol local down` first")
	c.runLocal("down")
	for _, size := range []string{"0", "512", "1023KiB"} {
		c.tryLocal("up", "--index-memory", size).expectError(t, "expected at least 1MiB")
	}
	c.bringUp("--index-memory", "2MiB")
	expectLimit(2 << 20)
	previousCount := c.readMetric("east-1", "epochvol_disk_reads_total")
	runLoad("--workload", "random-read")
	if c.readMetric("east-1", "epochvol_disk_reads_total") == previousCount {
		t.Error("epochvol_disk_reads_total did not count the client's reads")
	}
}
