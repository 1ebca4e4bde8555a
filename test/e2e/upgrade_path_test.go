package e2e_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/internal/wire/wireconnect"
)

// earlierProcess answers as a node or a controller of release 0.3.0 or earlier.
type earlierProcess struct {
	wireconnect.UnimplementedQuorumServiceHandler
	clusterID     string
	formatVersion uint32
}

func (p earlierProcess) Call(_ context.Context, request *wire.NodeRequest) (*wire.NodeResponse, error) {
	return &wire.NodeResponse{Error: fmt.Sprintf("the request has format version %d, and node %s speaks version %d",
		request.FormatVersion, request.NodeName, p.formatVersion)}, nil
}

func (p earlierProcess) GetMemberState(context.Context, *wire.GetMemberStateRequest) (*wire.MemberState, error) {
	return &wire.MemberState{FormatVersion: 1, ClusterId: p.clusterID, MaxRecordFormatVersion: p.formatVersion}, nil
}

// checkRefusalBesideEarlierRelease requires a stopped cluster whose data has formatVersion.
func (c *testCluster) checkRefusalBesideEarlierRelease(dataDirectory string, formatVersion uint32) {
	t := c.t
	expectedChecksums := c.computeFileChecksums(dataDirectory)
	earlier := earlierProcess{clusterID: c.config.ClusterID, formatVersion: formatVersion}
	router := http.NewServeMux()
	router.Handle(wireconnect.NewNodeServiceHandler(earlier))
	router.Handle(wireconnect.NewQuorumServiceHandler(earlier))
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)

	// The emulated WAN is stopped too, so the processes must connect directly.
	direct, configPath := *c.config, filepath.Join(t.TempDir(), "cluster.yaml")
	direct.Emulation = nil
	requireSuccess(t, direct.SaveFile(configPath))
	node, controller := c.config.Nodes[1], c.config.Controllers[1]
	for name, address := range map[string]string{node.Name: node.ControlAddress, controller.Name: controller.APIAddress} {
		listener, err := net.Listen("tcp", address)
		requireSuccess(t, err)
		server := &http.Server{Handler: router, Protocols: &protocols, ReadHeaderTimeout: time.Minute}
		go func() { _ = server.Serve(listener) }()
		c.tryCommand("controller", "--config", configPath, "--name", c.config.Controllers[0].Name).
			expectError(t, name+" runs release 0.3.0 or earlier")
		requireSuccess(t, server.Close())
	}

	ctx, stopPolling := context.WithCancel(t.Context())
	defer stopPolling()
	go func() {
		client := wireconnect.NewNodeServiceClient(http.DefaultClient, "http://"+node.ControlAddress)
		for clock.SleepFor(ctx, 100*time.Millisecond) {
			_, _ = client.Call(ctx, &wire.NodeRequest{
				FormatVersion: formatVersion, ClusterId: earlier.clusterID, NodeName: node.Name,
				Kind: &wire.NodeRequest_Synchronize{Synchronize: &wire.SynchronizeRequest{}},
			})
		}
	}()
	c.tryCommand("node", "--config", configPath, "--name", node.Name).expectError(t, "rolling upgrade to 0.5.0")
	if !maps.Equal(c.computeFileChecksums(dataDirectory), expectedChecksums) {
		t.Errorf("a refused start has changed the files in %s", dataDirectory)
	}
}

func (c *testCluster) computeFileChecksums(directory string) map[string][sha256.Size]byte {
	checksums := map[string][sha256.Size]byte{}
	requireSuccess(c.t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		checksums[path] = sha256.Sum256(content)
		return err
	}))
	return checksums
}
