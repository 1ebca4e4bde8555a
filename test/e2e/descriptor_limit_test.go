package e2e_test

import (
	"crypto/rand"
	"testing"

	"github.com/epochvol/epochvol/internal/nbd"
)

func TestIdleConnectionsLeaveDescriptorsToTheStore(t *testing.T) {
	// The writes fill about 280 segments.
	const connectionCount, writeCount, writeBytes = 780, 140, 1 << 20
	requirePrograms(t, "prlimit")
	c := startCluster(t, "--tls", "--nodes-per-region", "1", "--capacity", "250MiB")
	options := nbd.DialOptions{TLSConfig: loadClientTLSConfig(t, c.createTenant("shop"))}
	node := c.config.Nodes[0]
	c.terminateProcess(node.Name)
	executeProgram(nil, "prlimit", "--nofile=1024", binaryPath, "local", "start", "--dir", c.directory, node.Name).requireOutput(t)
	c.waitForVolumes("a second epoch", func(v *volume) bool { return v.GetEpoch() == 2 && v.GetIsServing() })

	uri := c.getURI("shop-db")
	var writer *nbd.Client
	for range connectionCount {
		connection, err := nbd.DialExport(t.Context(), uri, options)
		requireSuccess(t, err)
		defer connection.Close()
		writer = connection
	}
	data := make([]byte, writeBytes)
	_, _ = rand.Read(data)
	for index := range uint64(writeCount) {
		requireSuccess(t, writer.WriteData(t.Context(), data, index*writeBytes))
	}
}
