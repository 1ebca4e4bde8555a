// Package localcluster runs a cluster of three regions on one machine, as detached and
// unprivileged processes joined by an emulated WAN, and injects faults into it.
//
// Everything about a cluster is in its directory, so any number of commands can operate on it:
//
//	cluster.yaml    the configuration of every process and client
//	state.json      the processes and the conditions of the links
//	clocks.json     the clock offset and rate of each process
//	launches.jsonl  every process ever started, for the WAN process to clean up
//	lock            held during each operation that changes the cluster
//	data/NAME       the data directory of each node and controller
//	logs/NAME.log   the output of each process
//	certificates    with TLS
package localcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/wan"
)

const (
	configFileName           = "cluster.yaml"
	stateFileName            = "state.json"
	clockFileName            = "clocks.json"
	launchFileName           = "launches.jsonl"
	lockFileName             = "lock"
	dataDirectoryName        = "data"
	logDirectoryName         = "logs"
	certificateDirectoryName = "certificates"
)

// The kinds of process. Each is also the subcommand that runs it.
const (
	KindNode       = "node"
	KindController = "controller"
	KindWAN        = "wan"
)

// Cluster is a handle of the cluster in one directory. It is safe for concurrent use.
//
// A target, in the methods that take some, is the name of a node, of a controller, or of a
// region, which stands for its nodes and its controller.
type Cluster struct {
	directory      string
	executablePath string
	config         *config.Cluster
}

// member is one process that the cluster is configured to have.
type member struct {
	name, kind, region, dataDirectory string
	// isBootstrapping gives a controller --bootstrap although the cluster has had a quorum.
	isBootstrapping bool
}

var wanMember = member{name: "wan", kind: KindWAN}

// OpenCluster returns the cluster that StartCluster has created in directory, whether it runs or not.
// executablePath is the epochvol binary that starts its processes; "" is the running executable.
func OpenCluster(directory, executablePath string) (*Cluster, error) {
	c, err := newCluster(directory, executablePath)
	if err != nil {
		return nil, err
	}
	if err := c.checkExists(); err != nil {
		return nil, err
	}
	if err := c.loadConfig(); err != nil {
		return nil, err
	}
	return c, nil
}

func newCluster(directory, executablePath string) (*Cluster, error) {
	if directory == "" {
		return nil, errors.New("the directory of the local cluster is not set")
	}
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, fmt.Errorf("resolve the cluster's directory: %w", err)
	}
	if executablePath == "" {
		executablePath, err = os.Executable()
	} else {
		executablePath, err = filepath.Abs(executablePath)
	}
	if err != nil {
		return nil, fmt.Errorf("find the epochvol executable: %w", err)
	}
	return &Cluster{directory: directory, executablePath: executablePath}, nil
}

func (c *Cluster) checkExists() error {
	_, err := c.loadState()
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("no local cluster in %s: create one with `epochvol local up --dir %s`", c.directory, c.directory)
	}
	return err
}

func (c *Cluster) loadConfig() error {
	cluster, err := config.LoadFile(c.GetConfigPath())
	if err != nil {
		return err
	}
	if cluster.Emulation == nil {
		return fmt.Errorf("%s has no emulation section, which a local cluster requires", c.GetConfigPath())
	}
	c.config = cluster
	return nil
}

// GetDirectory returns the absolute path of the cluster's directory.
func (c *Cluster) GetDirectory() string { return c.directory }

// GetConfigPath returns the path of cluster.yaml.
func (c *Cluster) GetConfigPath() string { return filepath.Join(c.directory, configFileName) }

// GetConfig returns the content of cluster.yaml. The caller must not modify it.
func (c *Cluster) GetConfig() *config.Cluster { return c.config }

// GetLogDirectory returns the directory that holds NAME.log for each process.
func (c *Cluster) GetLogDirectory() string { return filepath.Join(c.directory, logDirectoryName) }

func (c *Cluster) getLogPath(name string) string {
	return filepath.Join(c.GetLogDirectory(), name+".log")
}

// getMembers returns the controllers and the nodes.
func (c *Cluster) getMembers() []member {
	var members []member
	for _, controller := range c.config.Controllers {
		members = append(members, member{name: controller.Name, kind: KindController, region: controller.Region, dataDirectory: controller.DataDirectory})
	}
	for _, node := range c.config.Nodes {
		members = append(members, member{name: node.Name, kind: KindNode, region: node.Region, dataDirectory: node.DataDirectory})
	}
	return members
}

func (c *Cluster) resolveTargets(targets []string) ([]member, error) {
	members := c.getMembers()
	validTargets := slices.Clone(c.config.Regions)
	for _, m := range members {
		validTargets = append(validTargets, m.name)
	}
	for _, target := range targets {
		if !slices.Contains(validTargets, target) {
			return nil, fmt.Errorf("unknown region, node or controller %q: expected one of %s", target, strings.Join(validTargets, ", "))
		}
	}
	return slices.DeleteFunc(members, func(m member) bool {
		return !slices.Contains(targets, m.name) && !slices.Contains(targets, m.region)
	}), nil
}

func (c *Cluster) newWANClient(s *state) *wan.Client {
	return wan.NewClient(s.WANControlAddress, c.config.ClusterID)
}
