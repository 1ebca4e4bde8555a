// Package config defines the cluster's configuration file, which every process and command reads.
package config

import (
	"fmt"
	"strings"
	"time"
)

// Cluster is the content of cluster.yaml.
type Cluster struct {
	// Version is the version of the file's format.
	Version   int    `yaml:"version"`
	ClusterID string `yaml:"cluster_id"`
	// Regions holds exactly three names.
	Regions     []string     `yaml:"regions"`
	Controllers []Controller `yaml:"controllers"`
	// Nodes seeds the quorum's list of nodes at bootstrap, and configures each node's process.
	Nodes       []Node      `yaml:"nodes"`
	Timeouts    Timeouts    `yaml:"timeouts"`
	Replication Replication `yaml:"replication"`
	Security    Security    `yaml:"security,omitempty"`
	// Emulation is set by `epochvol local` only.
	Emulation *Emulation `yaml:"emulation,omitempty"`
}

// Controller configures one controller process and its etcd member.
type Controller struct {
	Name   string `yaml:"name"`
	Region string `yaml:"region"`
	// APIAddress serves administration, metrics, health and the status page.
	APIAddress string `yaml:"api_address"`
	// QuorumAddress carries etcd's peer traffic.
	QuorumAddress string `yaml:"quorum_address"`
	// ListenHost replaces the host of each address when listening, for example 0.0.0.0.
	ListenHost    string `yaml:"listen_host,omitempty"`
	DataDirectory string `yaml:"data_directory"`
}

// Node configures one storage node.
type Node struct {
	Name       string `yaml:"name"`
	Region     string `yaml:"region"`
	NBDAddress string `yaml:"nbd_address"`
	// PeerAddress carries leases, the log and backfill.
	PeerAddress string `yaml:"peer_address"`
	// ControlAddress serves the controllers' calls, metrics and health.
	ControlAddress string `yaml:"control_address"`
	// ListenHost replaces the host of each address when listening, for example 0.0.0.0.
	ListenHost    string `yaml:"listen_host,omitempty"`
	DataDirectory string `yaml:"data_directory"`
	// MountPoint is where the node's disk is mounted, or empty. Only `epochvol setup` reads it.
	MountPoint string `yaml:"mount_point,omitempty"`
	// Capacity bounds the disk space of the node's store.
	Capacity ByteSize `yaml:"capacity"`
	// IndexMemory bounds the memory of the store's index. If it is nil, it follows the machine's memory.
	IndexMemory *ByteSize `yaml:"index_memory,omitempty"`
	// FailureDomain names the nodes of a region that can fail together. See Cluster.GetFailureDomain.
	FailureDomain string `yaml:"failure_domain,omitempty"`
}

// Timeouts holds the failure detector's delays.
type Timeouts struct {
	RegionTimeout time.Duration `yaml:"region_timeout"`
	NodeTimeout   time.Duration `yaml:"node_timeout"`
	RebuildDelay  time.Duration `yaml:"rebuild_delay"`
}

// Replication holds the settings of log shipping and background work.
type Replication struct {
	// Mirror names a mirror for each group whose owner's region has another node.
	Mirror bool `yaml:"mirror"`
	// BackfillRate bounds the bytes per second that one node receives by backfill. 0 is no limit.
	BackfillRate ByteSize `yaml:"backfill_rate,omitempty"`
	// ScrubRate is the bytes per second of a scrub, unless ScrubPeriod requires more.
	ScrubRate ByteSize `yaml:"scrub_rate"`
	// ScrubPeriod is the time in which each node reads all its data once to find corruption.
	ScrubPeriod time.Duration `yaml:"scrub_period"`
	// GuaranteedBandwidth is what each region can always send to each other region, or 0 if unknown.
	GuaranteedBandwidth Bandwidth `yaml:"guaranteed_bandwidth,omitempty"`
}

// Security selects mutual TLS or plaintext. A listener on a non-loopback address requires
// TLS unless plaintext is allowed here.
type Security struct {
	// CertificateDirectory enables TLS on every listener for which plaintext is not allowed.
	CertificateDirectory string `yaml:"certificate_directory,omitempty"`
	// AllowPlaintextCluster covers nodes, the quorum and administration.
	AllowPlaintextCluster bool `yaml:"allow_plaintext_cluster,omitempty"`
	AllowPlaintextNBD     bool `yaml:"allow_plaintext_nbd,omitempty"`
}

// Emulation connects the processes of a local cluster to its emulated WAN and clocks.
type Emulation struct {
	// WANProxies maps each region to the HTTP CONNECT proxy through which it reaches the others.
	WANProxies map[string]string `yaml:"wan_proxies"`
	// ClockFile holds the clock offset and rate of each process.
	ClockFile string `yaml:"clock_file"`
}

// CurrentVersion is the newest version of the file's format that this build reads.
const CurrentVersion = 1

// NewCluster returns a configuration that holds only the defaults.
func NewCluster() *Cluster {
	return &Cluster{
		Version: CurrentVersion,
		Timeouts: Timeouts{
			RegionTimeout: 10 * time.Second,
			NodeTimeout:   30 * time.Second,
			RebuildDelay:  10 * time.Minute,
		},
		Replication: Replication{Mirror: true, ScrubRate: 8 * MiB, ScrubPeriod: 14 * 24 * time.Hour},
	}
}

// FindNode returns the node with the given name.
func (c *Cluster) FindNode(name string) (Node, error) {
	names := make([]string, 0, len(c.Nodes))
	for _, node := range c.Nodes {
		if node.Name == name {
			return node, nil
		}
		names = append(names, node.Name)
	}
	return Node{}, fmt.Errorf("node %q is not in the configuration; its nodes are: %s", name, strings.Join(names, ", "))
}

// FindController returns the controller with the given name.
func (c *Cluster) FindController(name string) (Controller, error) {
	names := make([]string, 0, len(c.Controllers))
	for _, controller := range c.Controllers {
		if controller.Name == name {
			return controller, nil
		}
		names = append(names, controller.Name)
	}
	return Controller{}, fmt.Errorf("controller %q is not in the configuration; its controllers are: %s", name, strings.Join(names, ", "))
}
