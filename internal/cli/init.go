package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/hostsetup"
	"github.com/epochvol/epochvol/internal/security"
)

const (
	initConfigFileName           = "cluster.yaml"
	initCertificateDirectoryName = "certificates"
	maxInitNodesPerHost          = 100

	indexMemoryUsage = "memory for the index of each node, at least 1MiB; allow 256MiB for each TiB " +
		"stored (default: from the machine's memory)"
	guaranteedBandwidthUsage = "bytes per second that each region can always send to each other region, such as 50MB; " +
		"the loss window then depends on it (default: none)"
	guaranteedBandwidthAdvice = "Advice: when load starts or rises suddenly, some writes will wait for another region. " +
		"If your links guarantee a bandwidth, set replication.guaranteed_bandwidth to it. " +
		"1/6 of a region's write load is enough, and at least 1MB for each of its nodes."
)

type initOptions struct {
	outputDirectory                string
	nodeHosts, controllerHosts     []string
	diskMountPoints                []string
	failureDomains                 []string
	nodesPerHost                   int
	capacity                       config.ByteSize
	indexMemory                    *config.ByteSize
	guaranteedBandwidth            config.Bandwidth
	dataDirectory, listenHost      string
	nbdPort, peerPort, controlPort uint16
	apiPort, quorumPort            uint16
	security                       config.Security
}

func newInitCommand(app *application) *cobra.Command {
	var options initOptions
	var indexMemory config.ByteSize
	command := &cobra.Command{
		Use:   "init --dir DIRECTORY --capacity SIZE --nodes REGION=HOST,... (once per region)",
		Short: "Write the configuration and certificates of a new cluster",
		Long: "Write cluster.yaml and every certificate of a new cluster, and print what to copy and start on each host.\n" +
			"It contacts no host and overwrites nothing. Further processes on one host use the following ports.",
		Example: "  epochvol init --dir production --capacity 10TiB \\\n" +
			"    --nodes east=10.0.1.1,10.0.1.2 --nodes west=10.0.2.1,10.0.2.2 --nodes north=10.0.3.1,10.0.3.2",
		Args: requireArguments(0),
		RunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("disks") && len(options.diskMountPoints) == 0 {
				return errors.New("--disks is empty: expected the mount point of at least one disk")
			}
			options.indexMemory = getIfChanged(command, "index-memory", &indexMemory)
			cluster, err := options.buildCluster()
			if err != nil {
				return err
			}
			if err := writeNewCluster(cluster, options.outputDirectory); err != nil {
				return err
			}
			return app.printDeploymentSteps(cluster, options.outputDirectory)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.outputDirectory, "dir", "", "`directory` for cluster.yaml and the certificates")
	flags.StringArrayVar(&options.nodeHosts, "nodes", nil, "the storage hosts of one region, as `REGION=HOST,...`")
	flags.StringArrayVar(&options.controllerHosts, "controllers", nil, "one to three controller hosts of one region, as `REGION=HOST,...` (default: its first storage host)")
	flags.IntVar(&options.nodesPerHost, "nodes-per-host", 1, "`count` of node processes on each storage host")
	flags.StringSliceVar(&options.diskMountPoints, "disks", nil,
		"the mount points of each storage host's disks, as `PATH,...`; each disk gets one node")
	command.MarkFlagsMutuallyExclusive("disks", "nodes-per-host")
	flags.StringArrayVar(&options.failureDomains, "failure-domain", nil,
		"storage hosts that can fail together, as `DOMAIN=HOST,...` (default: each host is its own domain)")
	flags.Var(&options.capacity, "capacity", "disk space of each node, such as 2TiB")
	flags.Var(&indexMemory, "index-memory", indexMemoryUsage)
	flags.Var(&options.guaranteedBandwidth, "guaranteed-bandwidth", guaranteedBandwidthUsage)
	flags.StringVar(&options.dataDirectory, "data-dir", "/var/lib/epochvol", "`directory` on each host under which each process keeps its data")
	flags.StringVar(&options.listenHost, "listen-host", "", "IP `address` to listen on (default: a host's IP address, or 0.0.0.0 for a host given by name)")
	flags.Uint16Var(&options.nbdPort, "nbd-port", 10809, "first NBD `port` of each host")
	flags.Uint16Var(&options.peerPort, "peer-port", 11000, "first `port` of each host for replication")
	flags.Uint16Var(&options.controlPort, "control-port", 11200, "first `port` of each host for a node's control calls and metrics")
	flags.Uint16Var(&options.apiPort, "api-port", 11400, "first `port` of each host for administration")
	flags.Uint16Var(&options.quorumPort, "quorum-port", 11410, "first `port` of each host for the quorum")
	flags.BoolVar(&options.security.AllowPlaintextCluster, "allow-plaintext-cluster", false, "use no TLS and no authentication for nodes, the quorum and administration")
	flags.BoolVar(&options.security.AllowPlaintextNBD, "allow-plaintext-nbd", false, "use no TLS and no authentication for NBD")
	for _, name := range []string{"dir", "nodes", "capacity"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

// parseRegionHosts parses the values of one REGION=HOST,... flag. The regions keep their order.
func parseRegionHosts(flagName string, values []string) (regions []string, hostsByRegion map[string][]string, err error) {
	hostsByRegion = map[string][]string{}
	for _, value := range values {
		region, hostList, _ := strings.Cut(value, "=")
		hosts := strings.Split(hostList, ",")
		for _, host := range hosts {
			if config.ValidateAddress(net.JoinHostPort(host, "1")) != nil {
				return nil, nil, fmt.Errorf("--%s %q: invalid host %q: expected REGION=HOST,... with host names or IP addresses, and no ports", flagName, value, host)
			}
		}
		if hostsByRegion[region] == nil {
			regions = append(regions, region)
		}
		hostsByRegion[region] = append(hostsByRegion[region], hosts...)
	}
	return regions, hostsByRegion, nil
}

func (o *initOptions) buildCluster() (*config.Cluster, error) {
	regions, nodeHosts, err := parseRegionHosts("nodes", o.nodeHosts)
	if err != nil {
		return nil, err
	}
	controllerRegions, controllerHosts, err := parseRegionHosts("controllers", o.controllerHosts)
	if err != nil {
		return nil, err
	}
	for _, region := range controllerRegions {
		if nodeHosts[region] == nil {
			return nil, fmt.Errorf("--controllers names region %q, which --nodes does not name", region)
		}
	}
	domainsByHost, err := parseFailureDomains(o.failureDomains, nodeHosts)
	if err != nil {
		return nil, err
	}
	if o.nodesPerHost < 1 || o.nodesPerHost > maxInitNodesPerHost {
		return nil, fmt.Errorf("--nodes-per-host is %d: expected 1 to %d", o.nodesPerHost, maxInitNodesPerHost)
	}
	if err := validateDisks(o.diskMountPoints); err != nil {
		return nil, err
	}
	if !filepath.IsAbs(o.dataDirectory) {
		return nil, fmt.Errorf("--data-dir %q is not an absolute path", o.dataDirectory)
	}

	cluster := config.NewCluster()
	cluster.ClusterID, cluster.Regions, cluster.Security = strings.ToLower(rand.Text()), regions, o.security
	cluster.Replication.GuaranteedBandwidth = o.guaranteedBandwidth
	if !o.security.AllowPlaintextCluster || !o.security.AllowPlaintextNBD {
		cluster.Security.CertificateDirectory = initCertificateDirectoryName
	}
	usedPortCounts := map[string]int{}
	allocateAddress := func(host string, firstPort uint16) string {
		key := net.JoinHostPort(host, strconv.Itoa(int(firstPort)))
		usedPortCounts[key]++
		return net.JoinHostPort(host, strconv.Itoa(int(firstPort)+usedPortCounts[key]-1))
	}
	for _, region := range regions {
		hosts := controllerHosts[region]
		if hosts == nil {
			hosts = nodeHosts[region][:1]
		}
		for index, host := range hosts {
			name := region + "-controller"
			if len(hosts) > 1 {
				name = fmt.Sprintf("%s-%d", name, index+1)
			}
			cluster.Controllers = append(cluster.Controllers, config.Controller{
				Name: name, Region: region, ListenHost: o.chooseListenHost(host), DataDirectory: filepath.Join(o.dataDirectory, name),
				APIAddress: allocateAddress(host, o.apiPort), QuorumAddress: allocateAddress(host, o.quorumPort),
			})
		}
		for index, location := range o.listNodeLocations(nodeHosts[region]) {
			name, host := fmt.Sprintf("%s-%d", region, index+1), location.host
			cluster.Nodes = append(cluster.Nodes, config.Node{
				Name: name, Region: region, ListenHost: o.chooseListenHost(host),
				DataDirectory: filepath.Join(location.parentDirectory, name), MountPoint: location.mountPoint, Capacity: o.capacity,
				NBDAddress: allocateAddress(host, o.nbdPort), PeerAddress: allocateAddress(host, o.peerPort), ControlAddress: allocateAddress(host, o.controlPort),
				FailureDomain: domainsByHost[host], IndexMemory: o.indexMemory,
			})
		}
	}
	return cluster, cluster.ValidateCluster()
}

// chooseListenHost does not listen on a host's name, which the host itself often resolves to a loopback address.
func (o *initOptions) chooseListenHost(host string) string {
	if o.listenHost == "" && net.ParseIP(host) == nil && !strings.EqualFold(host, "localhost") {
		return net.IPv4zero.String()
	}
	return o.listenHost
}

// writeNewCluster leaves no certificate behind if it fails, so that it can be run again.
func writeNewCluster(cluster *config.Cluster, outputDirectory string) error {
	configPath := filepath.Join(outputDirectory, initConfigFileName)
	certificateDirectory := filepath.Join(outputDirectory, initCertificateDirectoryName)
	for _, path := range []string{configPath, certificateDirectory} {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s already exists: init overwrites nothing, so choose another --dir", path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("check --dir: %w", err)
		}
	}
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return fmt.Errorf("create --dir: %w", err)
	}
	if cluster.Security.CertificateDirectory == "" {
		return cluster.SaveFile(configPath)
	}
	if err := os.Mkdir(certificateDirectory, 0o750); err != nil {
		return fmt.Errorf("create certificate directory: %w", err)
	}
	resolvedCluster := *cluster
	resolvedCluster.Security.CertificateDirectory = certificateDirectory
	_, err := security.CreateClusterCertificates(&resolvedCluster)
	if err == nil {
		err = cluster.SaveFile(configPath)
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(certificateDirectory))
	}
	return nil
}

func (a *application) printDeploymentSteps(cluster *config.Cluster, outputDirectory string) error {
	identitiesByHost := map[string][]security.Identity{}
	addProcess := func(address string, identity security.Identity) {
		host, _, _ := net.SplitHostPort(address) // The cluster is validated.
		identitiesByHost[host] = append(identitiesByHost[host], identity)
	}
	for _, controller := range cluster.Controllers {
		addProcess(controller.APIAddress, security.Identity{Role: security.RoleController, Name: controller.Name})
	}
	for _, node := range cluster.Nodes {
		addProcess(node.ControlAddress, security.Identity{Role: security.RoleNode, Name: node.Name})
	}
	var copyRows, setupRows, startRows [][]string
	for _, host := range slices.Sorted(maps.Keys(identitiesByHost)) {
		paths := []string{initConfigFileName}
		for _, identity := range identitiesByHost[host] {
			if cluster.Security.CertificateDirectory != "" {
				paths = append(paths, security.GetFiles(initCertificateDirectoryName, identity).Directory)
			}
			commandLine := fmt.Sprintf("epochvol %s --config %s --name %s", identity.Role, hostsetup.ConfigPath, identity.Name)
			if identity.Role == security.RoleController {
				commandLine += " --bootstrap"
			}
			startRows = append(startRows, []string{"   " + host, commandLine})
		}
		setupRows = append(setupRows, []string{"   " + host, "sudo epochvol setup " + host + " --bootstrap"})
		copyRows = append(copyRows, []string{"   " + host, strings.Join(paths, " ")})
	}

	configPath := filepath.Join(outputDirectory, initConfigFileName)
	a.printLine("Wrote %s: %d controllers and %d nodes.\n", configPath, len(cluster.Controllers), len(cluster.Nodes))
	a.printFailureDomains(cluster)
	a.printLine("1. Copy from %s to /etc/epochvol on each host, keeping these paths:", outputDirectory)
	if err := a.printTable(nil, copyRows); err != nil {
		return err
	}
	a.printLine("\n2. Start the processes. Pass --bootstrap at this first start only. With the package:")
	if err := a.printTable(nil, setupRows); err != nil {
		return err
	}
	a.printLine("\n   Or without systemd:")
	if err := a.printTable(nil, startRows); err != nil {
		return err
	}
	a.printLine("\n3. Check the cluster:\n   epochvol status --config %s", configPath)
	if cluster.Replication.GuaranteedBandwidth == 0 {
		a.printLine("\n%s", guaranteedBandwidthAdvice)
	}
	if cluster.Security.CertificateDirectory != "" {
		a.printLine("\nCopy %s to no host, and back it up: its key issues every certificate.", security.GetAuthorityDirectory(filepath.Join(outputDirectory, initCertificateDirectoryName)))
	}
	return nil
}
