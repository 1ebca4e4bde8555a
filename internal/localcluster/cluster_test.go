package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/api/epochvol/v1/epochvolv1connect"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/wan"
)

// failingProcessVariable names the fake process that exits at once.
const failingProcessVariable = "LOCALCLUSTER_TEST_FAILING_PROCESS"

// TestMain lets the test binary stand in for epochvol: with the real WAN, and fake nodes and controllers.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && slices.Contains([]string{KindWAN, KindNode, KindController}, os.Args[1]) {
		fmt.Println(strings.Join(os.Args[1:], " "))
		fmt.Println(runFakeProcess(os.Args[1], os.Args[2:]))
		os.Exit(1)
	}
	os.Exit(m.Run())
}

func runFakeProcess(kind string, arguments []string) error {
	cluster, err := OpenCluster(".", "")
	if err != nil {
		return err
	}
	if kind == KindWAN {
		return cluster.ServeWAN(context.Background())
	}
	name := arguments[3]
	if name == os.Getenv(failingProcessVariable) {
		return errors.New("injected failure")
	}
	node, _ := cluster.config.FindNode(name)
	controller, _ := cluster.config.FindController(name)
	if err := os.MkdirAll(filepath.Join(node.DataDirectory+controller.DataDirectory, "content"), 0o755); err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/readyz", func(http.ResponseWriter, *http.Request) {})
	mux.Handle(epochvolv1connect.AdminServiceGetStatusProcedure, connect.NewUnaryHandlerSimple(epochvolv1connect.AdminServiceGetStatusProcedure,
		func(context.Context, *epochvolv1.GetStatusRequest) (*epochvolv1.GetStatusResponse, error) {
			status := &epochvolv1.GetStatusResponse{ActiveController: name}
			for _, node := range cluster.config.Nodes {
				status.Nodes = append(status.Nodes, &epochvolv1.Node{Name: node.Name, Region: node.Region, ControlAddress: node.ControlAddress, State: "up"})
			}
			return status, nil
		}))
	return http.ListenAndServe(node.ControlAddress+controller.APIAddress, mux)
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startCluster(t *testing.T, options Options) *Cluster {
	t.Helper()
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	if options.OwnerPID == 0 {
		options.OwnerPID = os.Getpid()
	}
	cluster, err := StartCluster(t.Context(), options)
	requireSuccess(t, err)
	t.Cleanup(func() {
		if cluster.checkExists() == nil {
			requireSuccess(t, cluster.StopCluster(context.Background()))
		}
	})
	return cluster
}

// expectProcesses checks which processes have the state.
func expectProcesses(t *testing.T, cluster *Cluster, state string, expectedNames ...string) {
	t.Helper()
	status, err := cluster.GetStatus(t.Context())
	requireSuccess(t, err)
	var names []string
	for _, entry := range status.Processes {
		if entry.State == state {
			names = append(names, entry.Name)
		}
	}
	if !slices.Equal(names, expectedNames) {
		t.Fatalf("the %s processes are %v, expected %v", state, names, expectedNames)
	}
}

func getAllProcesses(t *testing.T, cluster *Cluster) []process {
	t.Helper()
	s, err := cluster.loadState()
	requireSuccess(t, err)
	return s.getProcesses(append(cluster.getMembers(), wanMember))
}

func TestFaultsAffectOnlyTheirTargets(t *testing.T) {
	cluster, ctx := startCluster(t, Options{}), t.Context()
	requireSuccess(t, cluster.PauseTargets(ctx, "east", "west-2"))
	expectProcesses(t, cluster, StatePaused, "east-controller", "east-1", "east-2", "west-2")
	requireSuccess(t, cluster.KillTargets(ctx, "east"))
	requireSuccess(t, cluster.ResumeTargets(ctx, "west"))
	requireSuccess(t, cluster.WipeTargets(ctx, "north-controller"))
	expectProcesses(t, cluster, StatePaused)
	expectProcesses(t, cluster, StateStopped, "east-controller", "north-controller", "east-1", "east-2")
	for _, controller := range cluster.GetConfig().Controllers {
		if isEmpty := isEmptyDirectory(controller.DataDirectory); isEmpty != (controller.Region == RegionNorth) {
			t.Errorf("%s: isEmpty=%t after wiping north-controller", controller.Name, isEmpty)
		}
	}
	requireSuccess(t, cluster.StartTargets(ctx, "east-1"))
	expectProcesses(t, cluster, StateStopped, "east-controller", "north-controller", "east-2")
}

func TestSecondUpKeepsTheClusterAndNeverBootstraps(t *testing.T) {
	cluster, ctx := startCluster(t, Options{NodesPerRegion: 1}), t.Context()
	bandwidth := 100 * config.MiB
	requireSuccess(t, cluster.SetLink(ctx, "north", "west", LinkChange{Bandwidth: &bandwidth}))
	requireSuccess(t, cluster.PartitionRegion(ctx, "east"))
	requireSuccess(t, cluster.WipeTargets(ctx, "west"))
	requireSuccess(t, cluster.StopCluster(ctx))
	expectProcesses(t, cluster, StateRunning)

	if _, err := StartCluster(ctx, Options{Directory: cluster.GetDirectory(), NodesPerRegion: 2}); err == nil || !strings.Contains(err.Error(), "nodes per region is 1") {
		t.Errorf("error is %v, expected a mismatch of the node count", err)
	}
	reopened := startCluster(t, Options{Directory: cluster.GetDirectory()})
	expectProcesses(t, reopened, StateStopped)
	if !slices.Equal(reopened.GetConfig().Nodes, cluster.GetConfig().Nodes) {
		t.Errorf("nodes are %v, expected %v", reopened.GetConfig().Nodes, cluster.GetConfig().Nodes)
	}
	expectedLinks := getDefaultLinks()
	expectedLinks[0].IsPartitioned, expectedLinks[1].IsPartitioned, expectedLinks[2].Bandwidth = true, true, bandwidth
	if status, err := reopened.GetStatus(ctx); err != nil || !slices.Equal(status.Links, expectedLinks) {
		t.Errorf("status is %+v (error %v), expected the links %+v", status, err, expectedLinks)
	}
	log, err := os.ReadFile(cluster.getLogPath("west-controller"))
	if err != nil || strings.Count(string(log), "--bootstrap") != 1 {
		t.Errorf("the log is %q (error %v), expected one start with --bootstrap", log, err)
	}
}

func TestFailedUpLeavesOnlyLogs(t *testing.T) {
	directory := t.TempDir()
	t.Setenv(failingProcessVariable, "north-2")
	if _, err := StartCluster(t.Context(), Options{Directory: directory, OwnerPID: os.Getpid()}); err == nil || !strings.Contains(err.Error(), "injected failure") {
		t.Fatalf("error is %v, expected the end of the failed process's log", err)
	}
	workingDirectories, _ := filepath.Glob("/proc/[0-9]*/cwd")
	for _, link := range workingDirectories {
		if target, _ := os.Readlink(link); target == directory {
			t.Errorf("%s still runs in the cluster's directory", link)
		}
	}
	t.Setenv(failingProcessVariable, "")
	startCluster(t, Options{Directory: directory, NodesPerRegion: 1})
}

func TestUpRefusesAForeignDataDirectory(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, dataDirectoryName, "precious")
	requireSuccess(t, os.MkdirAll(path, 0o755))
	if _, err := StartCluster(t.Context(), Options{Directory: directory}); err == nil || !strings.Contains(err.Error(), "already contains data") {
		t.Errorf("error is %v, expected a refusal", err)
	}
	_, err := os.Stat(path)
	requireSuccess(t, err)
}

func startSleeper(t *testing.T) *exec.Cmd {
	t.Helper()
	command := exec.Command("sleep", "600")
	requireSuccess(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	return command
}

func TestClusterEndsWithItsOwnerOrItsDirectory(t *testing.T) {
	owner := startSleeper(t)
	owned, deleted := startCluster(t, Options{NodesPerRegion: 1, OwnerPID: owner.Process.Pid}), startCluster(t, Options{NodesPerRegion: 1})
	requireSuccess(t, owned.PauseTargets(t.Context(), "east"))
	processes := append(getAllProcesses(t, owned), getAllProcesses(t, deleted)...)
	requireSuccess(t, owner.Process.Kill())
	requireSuccess(t, os.RemoveAll(deleted.GetDirectory()))
	requireSuccess(t, waitForState(t.Context(), processes, StateStopped, time.Minute))
}

func TestReusedPIDIsNotSignalled(t *testing.T) {
	current, _, err := inspectProcess(startSleeper(t).Process.Pid)
	requireSuccess(t, err)
	earlierProcess, earlierBoot := current, current
	earlierProcess.StartTime, earlierBoot.BootID = "1", "another"
	requireSuccess(t, killProcesses(t.Context(), []process{earlierProcess, earlierBoot, {}}))
	requireSuccess(t, current.sendSignal(syscall.SIGSTOP))
	requireSuccess(t, waitForState(t.Context(), []process{current}, StatePaused, time.Minute))
	if state := current.getState(); state != StatePaused {
		t.Errorf("the unrelated process is %s", state)
	}
}

func TestConcurrentAllocationsNeverOverlap(t *testing.T) {
	var workers sync.WaitGroup
	var users sync.Map
	for range 40 {
		ports := &reservation{}
		t.Cleanup(ports.releaseAll)
		workers.Go(func() {
			addresses, err := ports.allocateAddresses(40)
			if err != nil {
				t.Error(err)
			}
			for _, address := range addresses {
				if _, isUsed := users.LoadOrStore(address, true); isUsed {
					t.Errorf("%s was allocated twice", address)
				}
			}
		})
	}
	workers.Wait()
}

func TestListSocketsFindsAConnection(t *testing.T) {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	requireSuccess(t, err)
	defer listener.Close()
	connection, err := net.Dial("tcp4", listener.Addr().String())
	requireSuccess(t, err)
	defer connection.Close()
	self, _, err := inspectProcess(os.Getpid())
	requireSuccess(t, err)
	expected := wan.SocketPorts{LocalPort: connection.LocalAddr().(*net.TCPAddr).Port, RemotePort: listener.Addr().(*net.TCPAddr).Port}
	if sockets, err := listSockets([]process{self}); err != nil || !slices.Contains(sockets, expected) {
		t.Errorf("sockets are %v (error %v), expected %v among them", sockets, err, expected)
	}
}
