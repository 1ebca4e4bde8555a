package e2e_test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/epochvol/epochvol/test/prerequisites"
)

const (
	routerAddress = "10.0.0.1"
	// hostMTU is below extentBytes, so each write of an appendWriter fills a packet.
	hostMTU = 6000
)

// namespaceCluster is a cluster from `epochvol init`, with TLS and the default timeouts. Each process has its own
// network namespace. One more namespace routes between them and runs the clients. None has a route to the machine.
type namespaceCluster struct {
	*testCluster
	routerPID int
	// addresses holds the IP address of each node and controller, and the subnet of each region, by name.
	addresses map[string]string
	processes map[string]*os.Process
}

// startNamespaceCluster starts two nodes and a controller in each of east, west and north.
func startNamespaceCluster(t *testing.T) *namespaceCluster {
	t.Helper()
	requirePrograms(t, "unshare", "nsenter", "ip", "nft")
	prerequisites.RequireSuccess(t, executeProgram(nil, "unshare", "--net", "true").err)
	acquireClusterSlot(t)
	c := &namespaceCluster{
		testCluster: &testCluster{t: t, directory: createSocketDirectory(t)},
		addresses:   map[string]string{}, processes: map[string]*os.Process{},
	}
	c.configPath, c.wrapperPath = filepath.Join(c.directory, "config", "cluster.yaml"), filepath.Join(c.directory, "epochvol")
	requireSuccess(t, os.Mkdir(filepath.Join(c.directory, "logs"), 0o700))
	t.Cleanup(c.checkLogs)
	c.createRouter()

	arguments := []string{
		"init", "--dir", filepath.Dir(c.configPath), "--capacity", "1GiB", "--index-memory", "32MiB", "--data-dir", filepath.Join(c.directory, "data"),
	}
	var names []string
	for index, region := range []string{"east", "west", "north"} {
		prefix := fmt.Sprintf("10.0.%d.", index+1)
		c.addresses[region] = prefix + "0/24"
		for hostIndex, name := range []string{region + "-1", region + "-2", region + "-controller"} {
			c.addresses[name], names = prefix+strconv.Itoa(hostIndex+1), append(names, name)
		}
		arguments = append(arguments, "--nodes", region+"="+prefix+"1,"+prefix+"2", "--controllers", region+"="+prefix+"3")
	}
	c.runCommand(arguments...)
	for _, name := range names {
		c.startHostProcess(name)
	}
	waitUntil(t, "every node is up", func() error {
		for _, node := range runJSON[[]struct{ Name, State string }](c.testCluster, "node", "list", "--retry-timeout", "100s") {
			if node.State != "up" {
				return fmt.Errorf("node %s is %s", node.Name, node.State)
			}
		}
		return nil
	})
	return c
}

// createNamespace returns the ID of a process that keeps a new network namespace until the test ends.
func (c *namespaceCluster) createNamespace() int {
	holder := exec.CommandContext(c.t.Context(), "unshare", "--net", "sh", "-c", "echo; exec sleep infinity")
	stdout, err := holder.StdoutPipe()
	requireSuccess(c.t, err)
	c.startChild(holder)
	_, err = io.ReadFull(stdout, make([]byte, 1))
	requireSuccess(c.t, err)
	return holder.Process.Pid
}

func (c *namespaceCluster) startChild(command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	requireSuccess(c.t, command.Start())
	c.t.Cleanup(func() { _ = command.Wait() }) // It reports the kill.
}

func (c *namespaceCluster) runInNamespace(pid int, format string, arguments ...any) {
	c.t.Helper()
	executeProgram(nil, "nsenter", "--net", "--target", strconv.Itoa(pid), "sh", "-ec", fmt.Sprintf(format, arguments...)).requireOutput(c.t)
}

func (c *namespaceCluster) createRouter() {
	c.routerPID = c.createNamespace()
	// A child process writes the wrapper: a descriptor of this process could be inherited, and cause ETXTBSY.
	c.runInNamespace(c.routerPID, `
		ip link set lo up
		ip address add %s/32 dev lo
		echo 1 >/proc/sys/net/ipv4/ip_forward
		nft 'add table inet faults; add chain inet faults forward { type filter hook forward priority 0; }'
		printf '#!/bin/sh\nexec nsenter --net --target %d "%%s" "$@"\n' %q >%q
		chmod +x %[4]q`, routerAddress, c.routerPID, binaryPath, c.wrapperPath)
}

func (c *namespaceCluster) startHostProcess(name string) {
	pid, address := c.createNamespace(), c.addresses[name]
	c.runInNamespace(c.routerPID, `
		ip link add name host%[1]d mtu %[2]d type veth peer name eth0 mtu %[2]d netns %[1]d
		ip link set host%[1]d up
		ip route add %[3]s/32 dev host%[1]d src %[4]s`, pid, hostMTU, address, routerAddress)
	c.runInNamespace(pid, `
		ip link set lo up
		ip address add %s/32 dev eth0
		ip link set eth0 up
		ip route add default via %s dev eth0 onlink`, address, routerAddress)

	arguments := []string{"node", "--name", name}
	if strings.HasSuffix(name, "-controller") {
		arguments = []string{"controller", "--name", name, "--bootstrap"}
	}
	logFile, err := os.Create(filepath.Join(c.directory, "logs", name+".log"))
	requireSuccess(c.t, err)
	defer logFile.Close()
	command := exec.CommandContext(c.t.Context(), "nsenter", "--net", "--target", strconv.Itoa(pid), binaryPath, "--config", c.configPath)
	command.Args = append(command.Args, arguments...)
	command.Env = append(command.Environ(), "GOMAXPROCS="+strconv.Itoa(coresPerCluster))
	command.Stdout, command.Stderr = logFile, logFile
	c.startChild(command)
	c.processes[name] = command.Process
}

// dropPackets drops the packets between hosts that match an nftables expression. Clients are not affected.
func (c *namespaceCluster) dropPackets(format string, arguments ...any) {
	c.t.Helper()
	c.runInNamespace(c.routerPID, "nft 'add rule inet faults forward %s drop'", fmt.Sprintf(format, arguments...))
}

// cutRoute drops every packet between two hosts or regions.
func (c *namespaceCluster) cutRoute(firstName, secondName string) {
	c.t.Helper()
	c.dropPackets("ip saddr %s ip daddr %s", c.addresses[firstName], c.addresses[secondName])
	c.dropPackets("ip saddr %s ip daddr %s", c.addresses[secondName], c.addresses[firstName])
}

// dropFullSizePackets puts a host behind an MTU black hole.
func (c *namespaceCluster) dropFullSizePackets(name string) {
	c.t.Helper()
	for _, field := range []string{"saddr", "daddr"} {
		c.dropPackets("ip %s %s meta length > %d", field, c.addresses[name], hostMTU-50)
	}
}

// startSocketAttachment attaches through a Unix socket, which the test reaches from outside the namespaces.
func (c *namespaceCluster) startSocketAttachment(name string, flags ...string) *attachment {
	c.t.Helper()
	return c.startAttachment(name, append(flags, "--listen", filepath.Join(createSocketDirectory(c.t), "nbd.sock"))...)
}
