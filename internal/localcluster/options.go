package localcluster

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/wan"
)

// The defaults and limits of Options.
const (
	DefaultNodesPerRegion = 2
	DefaultCapacity       = 16 * config.GiB
	maxNodesPerRegion     = 100
)

// The regions of every local cluster.
const (
	RegionEast  = "east"
	RegionWest  = "west"
	RegionNorth = "north"
)

// Options configures StartCluster. A zero field selects the default for a new cluster, and the present
// value for an existing one. Only the links, the index memory, the guaranteed bandwidth and the owner
// can be changed later.
type Options struct {
	Directory string
	// ExecutablePath is the epochvol binary. The default is the running executable.
	ExecutablePath string
	// OwnerPID names a process, usually os.Getpid(), whose exit kills every process of the cluster.
	OwnerPID int

	NodesPerRegion int
	// Capacity is the capacity of each node.
	Capacity config.ByteSize
	// IndexMemory is the index memory of each node.
	IndexMemory *config.ByteSize
	// GuaranteedBandwidth is replication.guaranteed_bandwidth.
	GuaranteedBandwidth *config.Bandwidth
	// RoundTrips holds east-west, east-north and west-north. The default is 40, 60 and 80 ms.
	RoundTrips  []time.Duration
	LossPercent *float64
	// EnableTLS selects mutual TLS for the cluster's traffic, administration and NBD.
	EnableTLS     bool
	DisableMirror bool
	Timeouts      config.Timeouts
}

func getDefaultLinks() []wan.Link {
	return []wan.Link{
		{Regions: [2]string{RegionEast, RegionWest}, RoundTrip: 40 * time.Millisecond},
		{Regions: [2]string{RegionEast, RegionNorth}, RoundTrip: 60 * time.Millisecond},
		{Regions: [2]string{RegionWest, RegionNorth}, RoundTrip: 80 * time.Millisecond},
	}
}

// validateValues has no side effect.
func (o Options) validateValues() error {
	if o.NodesPerRegion < 0 || o.NodesPerRegion > maxNodesPerRegion {
		return fmt.Errorf("invalid number of nodes per region %d: expected 1 to %d", o.NodesPerRegion, maxNodesPerRegion)
	}
	if err := o.applyToLinks(getDefaultLinks()); err != nil {
		return err
	}
	placeholderAddresses := make([]string, o.getAddressCount())
	for index := range placeholderAddresses {
		placeholderAddresses[index] = "127.0.0.1:" + strconv.Itoa(firstPort+index)
	}
	return o.buildConfig(placeholderAddresses).ValidateCluster()
}

func (o Options) applyToLinks(links []wan.Link) error {
	if o.RoundTrips != nil && len(o.RoundTrips) != len(links) {
		return fmt.Errorf("found %d round trips: expected three, for east-west, east-north and west-north", len(o.RoundTrips))
	}
	for index := range links {
		change := LinkChange{LossPercent: o.LossPercent}
		if o.RoundTrips != nil {
			change.RoundTrip = &o.RoundTrips[index]
		}
		if err := change.applyToLink(&links[index]); err != nil {
			return err
		}
	}
	return nil
}

// getAddressCount returns the number of addresses that buildConfig takes.
func (o Options) getAddressCount() int {
	const proxyAddressCount, controllerAddressCount, nodeAddressCount = 1, 2, 3
	return config.RegionCount * (proxyAddressCount + controllerAddressCount + nodeAddressCount*cmp.Or(o.NodesPerRegion, DefaultNodesPerRegion))
}

// buildConfig uses relative paths, so that a stopped cluster can be moved or copied.
func (o Options) buildConfig(addresses []string) *config.Cluster {
	takeAddress := func() string {
		address := addresses[0]
		addresses = addresses[1:]
		return address
	}
	cluster := config.NewCluster()
	cluster.ClusterID = "local-" + strings.ToLower(rand.Text()[:12])
	cluster.Regions = []string{RegionEast, RegionWest, RegionNorth}
	cluster.Emulation = &config.Emulation{WANProxies: map[string]string{}, ClockFile: clockFileName}
	for _, region := range cluster.Regions {
		cluster.Emulation.WANProxies[region] = takeAddress()
		name := region + "-controller"
		cluster.Controllers = append(cluster.Controllers, config.Controller{
			Name: name, Region: region, APIAddress: takeAddress(), QuorumAddress: takeAddress(),
			DataDirectory: filepath.Join(dataDirectoryName, name),
		})
		for index := range cmp.Or(o.NodesPerRegion, DefaultNodesPerRegion) {
			name := region + "-" + strconv.Itoa(index+1)
			cluster.Nodes = append(cluster.Nodes, config.Node{
				Name: name, Region: region, NBDAddress: takeAddress(), PeerAddress: takeAddress(), ControlAddress: takeAddress(),
				DataDirectory: filepath.Join(dataDirectoryName, name), Capacity: cmp.Or(o.Capacity, DefaultCapacity),
				IndexMemory: o.IndexMemory,
			})
		}
	}
	cluster.Timeouts = config.Timeouts{
		RegionTimeout: cmp.Or(o.Timeouts.RegionTimeout, cluster.Timeouts.RegionTimeout),
		NodeTimeout:   cmp.Or(o.Timeouts.NodeTimeout, cluster.Timeouts.NodeTimeout),
		RebuildDelay:  cmp.Or(o.Timeouts.RebuildDelay, cluster.Timeouts.RebuildDelay),
	}
	cluster.Replication.Mirror = !o.DisableMirror
	if o.GuaranteedBandwidth != nil {
		cluster.Replication.GuaranteedBandwidth = *o.GuaranteedBandwidth
	}
	if o.EnableTLS {
		cluster.Security.CertificateDirectory = certificateDirectoryName
	}
	return cluster
}

// checkCompatibility returns an error if a field that is set differs from the existing cluster.
func (o Options) checkCompatibility(cluster *config.Cluster) error {
	errs := []error{
		checkSetting("nodes per region", o.NodesPerRegion, len(cluster.Nodes)/config.RegionCount),
		checkSetting("TLS", o.EnableTLS, cluster.Security.CertificateDirectory != ""),
		checkSetting("no mirror", o.DisableMirror, !cluster.Replication.Mirror),
		checkSetting("region timeout", o.Timeouts.RegionTimeout, cluster.Timeouts.RegionTimeout),
		checkSetting("node timeout", o.Timeouts.NodeTimeout, cluster.Timeouts.NodeTimeout),
		checkSetting("rebuild delay", o.Timeouts.RebuildDelay, cluster.Timeouts.RebuildDelay),
	}
	for _, node := range cluster.Nodes {
		errs = append(errs, checkSetting("capacity", o.Capacity, node.Capacity))
	}
	return cmp.Or(errs...)
}

func checkSetting[Value comparable](name string, requested, existing Value) error {
	var unset Value
	if requested != unset && requested != existing {
		return fmt.Errorf("%s is %v in the existing cluster, not %v: omit the option or use another directory", name, existing, requested)
	}
	return nil
}
