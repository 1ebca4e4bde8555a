package node

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/security"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/internal/wire/wireconnect"
	"github.com/epochvol/epochvol/test/loopback"
	"github.com/epochvol/epochvol/test/prerequisites"
)

const testTimeout = 30 * time.Second

var (
	controllerIdentity    = security.Identity{Role: security.RoleController, Name: "east-controller"}
	administratorIdentity = security.Identity{Role: security.RoleAdministrator, Name: security.DefaultAdministratorName}
	nodeIdentity          = security.Identity{Role: security.RoleNode, Name: "west-1"}
	tenantIdentity        = security.Identity{Role: security.RoleTenant, Name: "acme"}
	otherTenantIdentity   = security.Identity{Role: security.RoleTenant, Name: "other"}
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t *testing.T, attempt func() error) {
	t.Helper()
	deadline := time.Now().Add(testTimeout)
	for err := attempt(); err != nil; err = attempt() {
		if time.Now().After(deadline) {
			t.Fatalf("timeout of %s: %v", testTimeout, err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// testCluster is the configuration of the nodes east-1 and west-1, with TLS. The test acts as their controller.
type testCluster struct {
	*config.Cluster
	t *testing.T
}

// createCluster adds the nodes mirrorNames, which assignVolume makes mirrors.
func createCluster(t *testing.T, mirrorNames ...string) testCluster {
	t.Helper()
	cluster := config.NewCluster()
	cluster.ClusterID, cluster.Security.CertificateDirectory = "test", t.TempDir()
	// All nodes share host, so only the identity check distinguishes their certificates.
	host := loopback.ChooseHost()
	for _, name := range append([]string{"east-1", "west-1"}, mirrorNames...) {
		region, _, _ := strings.Cut(name, "-")
		var addresses [3]string
		for index := range addresses {
			listener, err := net.Listen("tcp", host+":0")
			requireSuccess(t, err)
			defer listener.Close()
			addresses[index] = listener.Addr().String()
		}
		cluster.Nodes = append(cluster.Nodes, config.Node{
			Name: name, Region: region, NBDAddress: addresses[0], PeerAddress: addresses[1], ControlAddress: addresses[2],
			DataDirectory: filepath.Join(t.TempDir(), "data"), Capacity: 256 * config.MiB,
		})
	}
	authority, err := security.CreateClusterCertificates(cluster)
	requireSuccess(t, err)
	for _, identity := range []security.Identity{controllerIdentity, tenantIdentity, otherTenantIdentity} {
		requireSuccess(t, authority.IssueCertificate(identity, nil, time.Hour))
	}
	return testCluster{cluster, t}
}

func (c testCluster) runNode(ctx context.Context, name string) error {
	return RunNode(ctx, Options{Cluster: c.Cluster, Name: name, Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", name)})
}

// startNode returns once the node is healthy. stop requires a clean shutdown.
func (c testCluster) startNode(node config.Node) (stop func()) {
	c.t.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- c.runNode(ctx, node.Name) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			c.t.Errorf("node %s: %v", node.Name, err)
		}
	})
	c.t.Cleanup(stop)
	waitUntil(c.t, func() error { return c.checkResponse(administratorIdentity, node, "/healthz", http.StatusOK, "ok") })
	return stop
}

func (c testCluster) createNetwork(identity security.Identity) *network.Network {
	clientNetwork, err := network.NewNetwork(c.Cluster, identity, "")
	requireSuccess(c.t, err)
	return clientNetwork
}

func (c testCluster) checkResponse(identity security.Identity, node config.Node, path string, expectedStatus int, expectedText string) error {
	client := c.createNetwork(identity).NewHTTPClient(security.GetNodeIdentity(node.Name), "")
	defer client.CloseIdleConnections()
	response, err := client.Get(c.createNetwork(identity).GetURL(node.ControlAddress) + path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && (response.StatusCode != expectedStatus || !strings.Contains(string(body), expectedText)) {
		err = fmt.Errorf("GET %s as %s: status=%d body=%q, expected %d and %q", path, identity, response.StatusCode, body, expectedStatus, expectedText)
	}
	return err
}

func (c testCluster) synchronizeNode(identity security.Identity, node config.Node, request *wire.SynchronizeRequest) (*wire.NodeStatus, error) {
	client := c.createNetwork(identity).NewHTTPClient(security.GetNodeIdentity(node.Name), "")
	defer client.CloseIdleConnections()
	response, err := wireconnect.NewNodeServiceClient(client, c.createNetwork(identity).GetURL(node.ControlAddress)).Call(c.t.Context(), &wire.NodeRequest{
		FormatVersion: wire.FormatVersion, ClusterId: c.ClusterID, NodeName: node.Name, Kind: &wire.NodeRequest_Synchronize{Synchronize: request},
	})
	if response.GetError() != "" {
		err = errors.New(response.Error)
	}
	return response.GetStatus(), err
}

func (c testCluster) registerNode(node config.Node, storeID uint64) *wire.NodeRecord {
	c.t.Helper()
	status, err := c.synchronizeNode(controllerIdentity, node, &wire.SynchronizeRequest{})
	requireSuccess(c.t, err)
	registration := &wire.Registration{ProcessId: status.ProcessId, StoreId: storeID, Incarnation: 1}
	_, err = c.synchronizeNode(controllerIdentity, node, &wire.SynchronizeRequest{Registration: registration})
	requireSuccess(c.t, err)
	return &wire.NodeRecord{Name: node.Name, Region: node.Region, PeerAddress: node.PeerAddress, StoreId: storeID, Incarnation: 1, ProcessId: status.ProcessId}
}

// startVolume starts both nodes, and returns the URI of a synchronous volume of tenantIdentity on east-1.
func (c testCluster) startVolume() string {
	c.t.Helper()
	for _, node := range c.Nodes {
		c.startNode(node)
	}
	return c.assignVolume()
}

// assignVolume is startVolume for nodes that are running.
func (c testCluster) assignVolume() string {
	c.t.Helper()
	c.sendAssignment(c.createAssignment(), c.Nodes...)
	return "nbds://" + c.Nodes[0].NBDAddress + "/data"
}

func (c testCluster) sendAssignment(assignment *wire.Assignment, nodes ...config.Node) {
	c.t.Helper()
	for _, node := range nodes {
		_, err := c.synchronizeNode(controllerIdentity, node, &wire.SynchronizeRequest{Assignment: assignment})
		requireSuccess(c.t, err)
	}
}

// createAssignment registers the nodes, and returns their first assignment, which has one volume.
func (c testCluster) createAssignment() *wire.Assignment {
	c.t.Helper()
	assignment := &wire.Assignment{QuorumId: 1, Revision: 1}
	var members []*wire.Member
	for index, node := range c.Nodes {
		record := c.registerNode(node, uint64(index+1))
		assignment.Nodes = append(assignment.Nodes, record)
		members = append(members, &wire.Member{Node: node.Name, Region: node.Region, StoreId: record.StoreId})
	}
	assignment.Groups = []*wire.GroupRecord{{
		Id: 1, Version: 1, Revision: 1, Tenant: tenantIdentity.Name, HomeRegion: "east", Epoch: 1, History: []*wire.EpochEntry{{Epoch: 1}},
		Owner: members[0], OwnerIncarnation: 1, Followers: []*wire.Follower{{Member: members[1], Number: 1}}, LastFollowerNumber: 1,
		Volumes: []*wire.VolumeRecord{{Id: 1, Name: "data", SizeBytes: 1 << 30, Generation: 1, IsSynchronous: true}}, LastVolumeId: 1,
		IsRemotePrefixWhole: true,
	}}
	for _, member := range members[2:] {
		group := assignment.Groups[0]
		group.LastFollowerNumber++
		group.Followers = append(group.Followers, &wire.Follower{
			Member: member, Number: group.LastFollowerNumber, Role: wire.Role_ROLE_MIRROR, HoldsCopy: true,
		})
	}
	return assignment
}

func TestVolumeIsReplicatedAndRestrictedToItsTenant(t *testing.T) {
	cluster := createCluster(t)
	uri := cluster.startVolume()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	dial := func(identity security.Identity) (*nbd.Client, error) {
		return nbd.DialExport(ctx, uri, nbd.DialOptions{TLSConfig: cluster.createNetwork(identity).GetNBDClientTLSConfig("east-1")})
	}
	expected, actual := make([]byte, 1<<20), make([]byte, 1<<20)
	_, _ = rand.Read(expected)
	tenant, err := dial(tenantIdentity)
	requireSuccess(t, err)
	defer tenant.Close()
	requireSuccess(t, tenant.WriteData(ctx, expected, 4096))
	requireSuccess(t, tenant.FlushWrites(ctx)) // It returns once west-1 has confirmed the write.

	administrator, err := dial(administratorIdentity)
	requireSuccess(t, err)
	defer administrator.Close()
	if err := administrator.ReadData(ctx, actual, 4096); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("the administrator read other data than the tenant wrote: err=%v", err)
	}
	for _, identity := range []security.Identity{otherTenantIdentity, nodeIdentity, controllerIdentity} {
		if client, err := dial(identity); err == nil {
			client.Close()
			t.Errorf("%s opened the volume of %s", identity, tenantIdentity)
		}
	}
	requireSuccess(t, cluster.checkResponse(nodeIdentity, cluster.Nodes[0], "/readyz", http.StatusOK, "ok"))
	requireSuccess(t, cluster.checkResponse(administratorIdentity, cluster.Nodes[0], "/metrics", http.StatusOK, "\nepochvol_written_blocks_total 256\n"))
}

func TestQEMUAndLibnbdConnectOverTLS(t *testing.T) {
	cluster := createCluster(t)
	uri := cluster.startVolume()
	host, port, err := net.SplitHostPort(cluster.Nodes[0].NBDAddress)
	requireSuccess(t, err)
	for program, buildArguments := range map[string]func(directory string) []string{
		"nbdinfo": func(directory string) []string { return []string{"--size", uri + "?tls-certificates=" + directory} },
		"qemu-img": func(directory string) []string {
			return []string{
				"info", "--object", "tls-creds-x509,id=tls,endpoint=client,dir=" + directory,
				"--image-opts", fmt.Sprintf("driver=nbd,host=%s,port=%s,export=data,tls-creds=tls", host, port),
			}
		},
	} {
		t.Run(program, func(t *testing.T) {
			prerequisites.RequirePrograms(t, program)
			for identity, isAdmitted := range map[security.Identity]bool{tenantIdentity: true, otherTenantIdentity: false} {
				arguments := buildArguments(security.GetFiles(cluster.Security.CertificateDirectory, identity).Directory)
				output, err := exec.CommandContext(t.Context(), program, arguments...).CombinedOutput()
				if (err == nil) != isAdmitted || strings.Contains(string(output), "1073741824") != isAdmitted {
					t.Errorf("%s: err=%v output=%q, expected isAdmitted=%t", identity, err, output, isAdmitted)
				}
			}
		})
	}
}

func TestControlAddressChecksRoles(t *testing.T) {
	cluster := createCluster(t)
	node := cluster.Nodes[0]
	cluster.startNode(node)
	for _, identity := range []security.Identity{administratorIdentity, nodeIdentity} {
		if _, err := cluster.synchronizeNode(identity, node, &wire.SynchronizeRequest{}); connect.CodeOf(err) != connect.CodePermissionDenied {
			t.Errorf("%s called NodeService: err=%v", identity, err)
		}
	}
	if cluster.checkResponse(tenantIdentity, node, "/metrics", http.StatusOK, "") == nil {
		t.Error("a tenant read the metrics")
	}
	requireSuccess(t, cluster.checkResponse(administratorIdentity, node, "/readyz", http.StatusServiceUnavailable, "no controller"))
	requireSuccess(t, cluster.checkResponse(administratorIdentity, node, "/debug/pprof/heap", http.StatusOK, ""))
	requireSuccess(t, cluster.checkResponse(controllerIdentity, node, "/debug/pprof/heap", http.StatusForbidden, "refused"))
}

func expectError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error is %v, expected %q", err, expectedText)
	}
}

func TestBadConfigurationHasNoSideEffect(t *testing.T) {
	cluster := createCluster(t)
	expectError(t, cluster.runNode(t.Context(), "east-9"), "east-9")
	cluster.Security.CertificateDirectory = t.TempDir()
	expectError(t, cluster.runNode(t.Context(), "east-1"), "load certificate of node:east-1")
	cluster.Security, cluster.Nodes[0].NBDAddress = config.Security{AllowPlaintextCluster: true}, "192.0.2.1:10809"
	expectError(t, cluster.runNode(t.Context(), "east-1"), "allow_plaintext_nbd")
	if _, err := os.Stat(cluster.Nodes[0].DataDirectory); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the data directory was created: err=%v", err)
	}
}

func TestDataDirectoryBelongsToOneNode(t *testing.T) {
	cluster := createCluster(t)
	cluster.Nodes[1].DataDirectory = cluster.Nodes[0].DataDirectory
	stop := cluster.startNode(cluster.Nodes[0])
	cluster.registerNode(cluster.Nodes[0], 7)
	expectError(t, cluster.runNode(t.Context(), "east-1"), "is in use by another process")
	stop()
	expectError(t, cluster.runNode(t.Context(), "west-1"), `belongs to node "east-1"`)

	cluster.startNode(cluster.Nodes[0])
	if status, err := cluster.synchronizeNode(controllerIdentity, cluster.Nodes[0], &wire.SynchronizeRequest{}); status.GetFound().GetStoreId() != 7 {
		t.Errorf("status=%v err=%v, expected the store ID from before the restart", status, err)
	}
}
