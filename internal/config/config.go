// Package config defines the cluster's configuration file, which every process and command reads.
// The comments of its fields are the manual's reference: run scripts/generate-manual after a change.
package config

import (
	"fmt"
	"strings"
	"time"
)

// Cluster is the content of cluster.yaml.
type Cluster struct {
	// Version is the version of the file's format. A newer one is refused.
	Version int `yaml:"version"`
	// ClusterID distinguishes this cluster from every other. It is required, and must never change.
	ClusterID string `yaml:"cluster_id"`
	// Regions holds exactly three names.
	Regions []string `yaml:"regions"`
	// Controllers lists one to three in each region, and fewer than in the other two together.
	Controllers []Controller `yaml:"controllers"`
	// Nodes lists at least one in each region. It seeds the quorum's list at bootstrap; add later
	// nodes with `epochvol node add`. A file that only clients read may omit it.
	Nodes       []Node      `yaml:"nodes"`
	Timeouts    Timeouts    `yaml:"timeouts"`
	Replication Replication `yaml:"replication"`
	Security    Security    `yaml:"security,omitempty"`
	// Emulation is set by `epochvol local` only.
	Emulation *Emulation `yaml:"emulation,omitempty"`
}

// Controller configures one controller process and its etcd member.
type Controller struct {
	// Name identifies the controller.
	Name string `yaml:"name"`
	// Region is one of the cluster's regions.
	Region string `yaml:"region"`
	// APIAddress serves administration, metrics, health and the status page.
	APIAddress string `yaml:"api_address"`
	// QuorumAddress carries etcd's peer traffic.
	QuorumAddress string `yaml:"quorum_address"`
	// ListenHost replaces the host of each address when listening, for example 0.0.0.0.
	ListenHost string `yaml:"listen_host,omitempty"`
	// DataDirectory belongs to this process alone. Use a disk without volume data, because a slow
	// fsync causes elections.
	DataDirectory string `yaml:"data_directory"`
}

// Node configures one storage node.
type Node struct {
	// Name identifies the node.
	Name string `yaml:"name"`
	// Region is one of the cluster's regions.
	Region string `yaml:"region"`
	// NBDAddress serves the clients' block I/O, and appears in volume URIs.
	NBDAddress string `yaml:"nbd_address"`
	// PeerAddress carries leases, the log and backfill.
	PeerAddress string `yaml:"peer_address"`
	// ControlAddress serves the controllers' calls, metrics and health.
	ControlAddress string `yaml:"control_address"`
	// ListenHost replaces the host of each address when listening, for example 0.0.0.0.
	ListenHost string `yaml:"listen_host,omitempty"`
	// DataDirectory belongs to this process alone.
	DataDirectory string `yaml:"data_directory"`
	// MountPoint is where the node's disk is mounted. It is optional. `epochvol setup` refuses to
	// continue if no disk is mounted there.
	MountPoint string `yaml:"mount_point,omitempty"`
	// Capacity bounds the disk space of the node's store, apart from a temporary overdraft.
	Capacity ByteSize `yaml:"capacity"`
	// IndexMemory bounds the memory of the store's index. It is at least 1MiB, and should be 256MiB
	// for each stored TiB. By default the node divides the memory of the machine or cgroup among
	// the host's nodes, sets 1.75GiB of its share aside, and takes a third of the rest: at least
	// 1/16 of the share, and at most 1/32 of the capacity. A node refuses to start with a value
	// that cannot fit.
	IndexMemory *ByteSize `yaml:"index_memory,omitempty"`
	// FailureDomain names the nodes of a region that can fail together, such as rack-1. By default
	// it is the host of the peer address. It may have letters, digits and `._:%/-`, and case is
	// ignored.
	FailureDomain string `yaml:"failure_domain,omitempty"`
}

// Timeouts holds the failure detector's delays.
type Timeouts struct {
	// RegionTimeout is how long a region is unreachable from both others before its volumes fail
	// over.
	RegionTimeout time.Duration `yaml:"region_timeout"`
	// NodeTimeout is how long a node is unreachable before its volumes without a complete mirror
	// move to another region. They return once it has been healthy for as long.
	NodeTimeout time.Duration `yaml:"node_timeout"`
	// RebuildDelay is how long a node is away before its copies are rebuilt elsewhere. Keep it
	// above the time of a reboot.
	RebuildDelay time.Duration `yaml:"rebuild_delay"`
}

// Replication holds the settings of log shipping and background work.
type Replication struct {
	// Mirror gives each volume a mirror on a second node of its region, so that the loss of one
	// node loses no write.
	Mirror bool `yaml:"mirror"`
	// BackfillRate bounds the bytes per second that one node receives by backfill, separately for
	// mirrors and for remote copies. With 0, repair takes what clients leave.
	BackfillRate ByteSize `yaml:"backfill_rate,omitempty"`
	// ScrubRate is the bytes per second of a scrub, unless `scrub_period` requires more.
	ScrubRate ByteSize `yaml:"scrub_rate"`
	// ScrubPeriod is the time in which each node reads all its data once to find corruption.
	ScrubPeriod time.Duration `yaml:"scrub_period"`
	// GuaranteedBandwidth is the bytes per second that each region can always send to each other
	// region, or 0 if unknown. The loss window then depends on it. It is at least 500KB, and its
	// unit must end in B or B/s, since 400Mb and 10G can mean bits.
	GuaranteedBandwidth Bandwidth `yaml:"guaranteed_bandwidth,omitempty"`
	// Compression applies to the log and the repairs that a node sends to other regions: auto, off or always.
	// The default, auto, always compresses, except during an upgrade or beside a mirror that has off. It
	// then compresses the log only on a congested link. 0.5.0 refuses a file with this key.
	Compression Compression `yaml:"compression,omitempty"`
}

// Security selects mutual TLS or plaintext. A listener on a non-loopback address requires
// TLS unless plaintext is allowed here.
type Security struct {
	// CertificateDirectory enables TLS on every listener for which plaintext is not allowed.
	CertificateDirectory string `yaml:"certificate_directory,omitempty"`
	// AllowPlaintextCluster turns TLS and authentication off for nodes, the quorum and
	// administration, on any address.
	AllowPlaintextCluster bool `yaml:"allow_plaintext_cluster,omitempty"`
	// AllowPlaintextNBD turns TLS and authentication off for NBD, on any address. Anyone who
	// reaches the port can then open every volume.
	AllowPlaintextNBD bool `yaml:"allow_plaintext_nbd,omitempty"`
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
