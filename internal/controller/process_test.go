package controller

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/api/epochvol/v1/epochvolv1connect"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/security"
	"github.com/epochvol/epochvol/internal/wan"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/internal/wire/wireconnect"
	"github.com/epochvol/epochvol/test/loopback"
)

const (
	testTimeout = time.Minute
	// childArgument makes the test binary run a controller, because quorum.RouteThroughProxy changes the whole process.
	childArgument = "run-controller"
)

func TestMain(m *testing.M) {
	if len(os.Args) != 5 || os.Args[1] != childArgument {
		os.Exit(m.Run())
	}
	logger := slog.New(slog.NewTextHandler(os.Stderr, newBlockingLogOptions(os.Args[3]))).With("controller", os.Args[3])
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	cluster, err := config.LoadFile(os.Args[2])
	if err == nil {
		err = RunController(ctx, Options{Cluster: cluster, Name: os.Args[3], Bootstrap: os.Args[4] == "true", Logger: logger})
	}
	stop()
	if err != nil {
		logger.Error("controller failed", "error", err)
		os.Exit(1)
	}
}

// countingNode counts the calls that it refuses. Its empty status shows that the cluster is new.
type countingNode struct {
	callCount atomic.Int64
	// errorText replaces the default refusal.
	errorText atomic.Pointer[string]
}

func (n *countingNode) Call(context.Context, *wire.NodeRequest) (*wire.NodeResponse, error) {
	n.callCount.Add(1)
	errorText := cmp.Or(n.errorText.Load(), new("this node only counts calls"))
	return &wire.NodeResponse{Error: *errorText, Status: &wire.NodeStatus{}}, nil
}

// testCluster is three controller processes and three counting nodes behind an emulated WAN. Indexes select a region.
type testCluster struct {
	*testing.T
	config        *config.Cluster
	configPath    string
	wan           *wan.Server
	links         []wan.Link
	network       *network.Network
	httpClients   [3]*http.Client
	processes     [3]*exec.Cmd
	nodes         [3]countingNode
	nodeListeners [3]net.Listener
}

func startTestCluster(t *testing.T, usesTLS bool) *testCluster {
	directory := t.TempDir()
	c := &testCluster{T: t, config: config.NewCluster(), configPath: filepath.Join(directory, "cluster.yaml")}
	// A loopback address of its own keeps the ports of a stopped process free.
	host := loopback.ChooseHost()
	listen := func() net.Listener {
		listener, err := net.Listen("tcp", host+":0")
		checkError(t, err)
		return listener
	}
	var reserved []net.Listener
	reserveAddress := func() string {
		reserved = append(reserved, listen())
		return reserved[len(reserved)-1].Addr().String()
	}
	c.config.ClusterID, c.config.Regions = "test", []string{"east", "west", "north"}
	c.config.Emulation = &config.Emulation{WANProxies: map[string]string{}, ClockFile: filepath.Join(directory, "clock.json")}
	proxyListeners, controlListener := map[string]net.Listener{}, listen()
	for index, region := range c.config.Regions {
		proxyListeners[region] = listen()
		c.config.Emulation.WANProxies[region] = proxyListeners[region].Addr().String()
		c.config.Controllers = append(c.config.Controllers, config.Controller{
			Name: region + "-controller", Region: region, APIAddress: reserveAddress(), QuorumAddress: reserveAddress(), DataDirectory: filepath.Join(directory, region),
		})
		c.config.Nodes = append(c.config.Nodes, config.Node{
			Name: region + "-1", Region: region, NBDAddress: reserveAddress(), PeerAddress: reserveAddress(), ControlAddress: reserveAddress(),
			DataDirectory: filepath.Join(directory, region+"-1"), Capacity: 4 << 30,
		})
		c.links = append(c.links, wan.Link{Regions: [2]string{region, c.config.Regions[(index+1)%3]}, RoundTrip: time.Duration([]int{40, 80, 60}[index]) * time.Millisecond})
	}
	for _, listener := range reserved {
		listener.Close()
	}
	var err error
	if usesTLS {
		c.config.Security.CertificateDirectory = filepath.Join(directory, "certificates")
		_, err = security.CreateClusterCertificates(c.config)
		checkError(t, err)
	}
	checkError(t, c.config.SaveFile(c.configPath))
	c.wan, err = wan.NewServer(c.config, c.links)
	checkError(t, err)
	go func() { _ = c.wan.ServeConnections(t.Context(), proxyListeners, controlListener) }()
	for index, node := range c.config.Nodes {
		nodeNetwork, err := network.NewNetwork(c.config, security.Identity{Role: security.RoleNode, Name: node.Name}, node.Region)
		checkError(t, err)
		listener, err := nodeNetwork.OpenListener(node.ControlAddress, "", security.RoleController)
		checkError(t, err)
		c.nodeListeners[index] = listener
		_, handler := wireconnect.NewNodeServiceHandler(&c.nodes[index])
		go func() { _ = nodeNetwork.ServeHTTP(t.Context(), listener, handler) }()
	}
	c.createHTTPClients()
	t.Cleanup(func() {
		for index, process := range c.processes {
			if process != nil {
				_ = c.stopController(index, syscall.SIGKILL)
			}
		}
	})
	for index := range c.processes {
		c.startController(index, true)
	}
	c.waitForActiveController("bootstrap", 0, 1, 2)
	return c
}

func (c *testCluster) createHTTPClients() {
	var err error
	c.network, err = network.NewNetwork(c.config, security.Identity{Role: security.RoleAdministrator, Name: security.DefaultAdministratorName}, "")
	checkError(c.T, err)
	for index, controller := range c.config.Controllers {
		c.httpClients[index] = c.network.NewHTTPClient(security.GetControllerIdentity(controller.Name), "")
		c.httpClients[index].Timeout = 5 * time.Second
	}
}

func (c *testCluster) startController(index int, bootstrap bool) {
	c.processes[index] = exec.Command(os.Args[0], childArgument, c.configPath, c.config.Controllers[index].Name, fmt.Sprint(bootstrap))
	c.processes[index].Stderr = c.Output()
	// In the test's own session, a paused child would get SIGHUP when the exit of a shell orphans the process group.
	c.processes[index].SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	checkError(c.T, c.processes[index].Start())
}

func (c *testCluster) stopController(index int, signal syscall.Signal) error {
	process := c.processes[index]
	c.processes[index] = nil
	checkError(c.T, process.Process.Signal(signal))
	return process.Wait()
}

// setPartitioned changes the links from region `index` to each of otherIndexes.
func (c *testCluster) setPartitioned(isPartitioned bool, index int, otherIndexes ...int) {
	for position, link := range c.links {
		if slices.ContainsFunc(otherIndexes, func(other int) bool { return link.IsBetween(c.config.Regions[index], c.config.Regions[other]) }) {
			c.links[position].IsPartitioned = isPartitioned
		}
	}
	checkError(c.T, c.wan.SetLinks(c.links))
}

// waitUntil logs the duration of the wait, from which journal/quorum.md takes its figures.
func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.Helper()
	startTime := time.Now()
	for ; !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Since(startTime) > testTimeout {
			c.Fatalf("timeout while waiting for: %s", description)
		}
	}
	c.Logf("waited %.1f s for: %s", time.Since(startTime).Seconds(), description)
}

func (c *testCluster) getURL(index int) string {
	return c.network.GetURL(c.config.Controllers[index].APIAddress)
}

// fetchText returns the body of a successful GET, or "".
func (c *testCluster) fetchText(index int, path string) string {
	response, err := c.httpClients[index].Get(c.getURL(index) + path)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return ""
	}
	return string(body)
}

func (c *testCluster) getStatus(index int) (*epochvolv1.GetStatusResponse, error) {
	return epochvolv1connect.NewAdminServiceClient(c.httpClients[index], c.getURL(index)).GetStatus(c.Context(), &epochvolv1.GetStatusRequest{})
}

func (c *testCluster) getMemberID(index int) uint64 {
	state, err := wireconnect.NewQuorumServiceClient(c.httpClients[index], c.getURL(index)).GetMemberState(c.Context(), &wire.GetMemberStateRequest{})
	checkError(c.T, err)
	return state.Raft.GetMemberId()
}

// waitForActiveController returns the active controller once each of indexes is ready and gets its answers from it.
func (c *testCluster) waitForActiveController(event string, indexes ...int) (activeIndex int) {
	c.Helper()
	c.waitUntil("an active controller after "+event, func() bool {
		for position, index := range indexes {
			status, err := c.getStatus(index)
			answeringIndex := slices.IndexFunc(c.config.Controllers, func(controller config.Controller) bool { return controller.Name == status.GetActiveController() })
			if err != nil || position > 0 && answeringIndex != activeIndex || c.fetchText(index, "/readyz") == "" {
				return false
			}
			activeIndex = answeringIndex
		}
		return slices.Contains(indexes, activeIndex)
	})
	return activeIndex
}
