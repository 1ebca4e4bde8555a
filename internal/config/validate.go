package config

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// RegionCount is the number of regions of every cluster.
const RegionCount = 3

const maxRegionControllerCount = 3

const defaultHost = "127.0.0.1"

// A size below these is a number whose unit is missing. minCapacity is that of the smallest store.
const (
	minCapacity = 2 * MiB
	minRate     = 4 * KiB
)

var (
	namePattern     = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)
	hostnamePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9._-]{0,252}$`)
	hostlessPattern = regexp.MustCompile(`^:?\d+$`)
)

// ValidateName checks the name of a volume, group, snapshot, tenant, region or process.
// kind appears in the error.
func ValidateName(kind, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("invalid %s name %q: expected 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit", kind, name)
	}
	return nil
}

// CompleteAddress gives the host 127.0.0.1 to an address of the form PORT or :PORT.
func CompleteAddress(address string) string {
	if hostlessPattern.MatchString(address) {
		return defaultHost + ":" + strings.TrimPrefix(address, ":")
	}
	return address
}

// ValidateAddress checks that address is a HOST:PORT to which another process can connect.
func ValidateAddress(address string) error {
	_, _, err := parseAddress(address)
	return err
}

// parseAddress returns the host in canonical form.
func parseAddress(address string) (host string, port uint64, err error) {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return "", 0, fmt.Errorf("invalid address %q: expected HOST:PORT", address)
	}
	if port, err = strconv.ParseUint(portText, 10, 16); err != nil || port == 0 {
		return "", 0, fmt.Errorf("invalid address %q: expected a port from 1 to 65535", address)
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		if ip.IsUnspecified() {
			return "", 0, fmt.Errorf("invalid address %q: other processes cannot connect to it; use listen_host to listen on every interface", address)
		}
		return ip.String(), port, nil
	}
	if !hostnamePattern.MatchString(host) {
		return "", 0, fmt.Errorf("invalid address %q: the host is neither an IP address nor a hostname", address)
	}
	if strings.EqualFold(host, "localhost") {
		return defaultHost, port, nil
	}
	return strings.ToLower(host), port, nil
}

func validateVersion(version int) error {
	if version > CurrentVersion {
		return fmt.Errorf("version %d is newer than this build of epochvol reads (version %d); upgrade epochvol", version, CurrentVersion)
	}
	if version < 1 {
		return fmt.Errorf("invalid version %d: expected %d", version, CurrentVersion)
	}
	return nil
}

// ValidateCluster returns the first error of the configuration.
func (c *Cluster) ValidateCluster() error {
	v := validator{cluster: c, users: map[string]string{}}
	if err := validateVersion(c.Version); err != nil {
		return err
	}
	if c.ClusterID == "" {
		return errors.New("cluster_id is missing")
	}
	if err := ValidateName("cluster", c.ClusterID); err != nil {
		return fmt.Errorf("cluster_id: %w", err)
	}
	for _, check := range []func() error{v.checkRegions, v.checkControllers, v.checkNodes, v.checkLimits, v.checkEmulation} {
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}

type validator struct {
	cluster *Cluster
	// users maps each name, address and data directory to the entry that uses it.
	users map[string]string
}

func (v validator) reserveValue(value, user string) error {
	if previousUser, isUsed := v.users[value]; isUsed {
		return fmt.Errorf("duplicate %s: used by %s and by %s", value, previousUser, user)
	}
	v.users[value] = user
	return nil
}

// reserveName ignores case, because the names of processes are also hostnames in certificates.
func (v validator) reserveName(kind, name string) error {
	if err := ValidateName(kind, name); err != nil {
		return err
	}
	return v.reserveValue(fmt.Sprintf("name %q", strings.ToLower(name)), "a "+kind)
}

func (v validator) reserveAddress(user, address string) (host string, err error) {
	if address == "" {
		return "", fmt.Errorf("%s is missing", user)
	}
	host, port, err := parseAddress(address)
	if err != nil {
		return "", fmt.Errorf("%s: %w", user, err)
	}
	return host, v.reserveValue("address "+net.JoinHostPort(host, strconv.FormatUint(port, 10)), user)
}

func (v validator) checkRegions() error {
	if regionCount := len(v.cluster.Regions); regionCount != RegionCount {
		return fmt.Errorf("regions: expected exactly three names, found %d", regionCount)
	}
	for _, region := range v.cluster.Regions {
		if err := v.reserveName("region", region); err != nil {
			return err
		}
	}
	return nil
}

// processEntry holds the fields that nodes and controllers have in common.
type processEntry struct {
	kind, name, region, listenHost, dataDirectory string
	addresses                                     []addressField
}

type addressField struct{ key, address string }

func (v validator) checkProcess(entry processEntry) error {
	if err := v.reserveName(entry.kind, entry.name); err != nil {
		return err
	}
	user := entry.kind + " " + entry.name
	if !slices.Contains(v.cluster.Regions, entry.region) {
		return fmt.Errorf("%s: region %q is not one of %s", user, entry.region, strings.Join(v.cluster.Regions, ", "))
	}
	var host string
	for _, field := range entry.addresses {
		var err error
		if host, err = v.reserveAddress(field.key+" of "+user, field.address); err != nil {
			return err
		}
	}
	if _, err := netip.ParseAddr(entry.listenHost); entry.listenHost != "" && err != nil {
		return fmt.Errorf("%s: listen_host %q is not an IP address", user, entry.listenHost)
	}
	if entry.dataDirectory == "" {
		return fmt.Errorf("data_directory of %s is missing", user)
	}
	return v.reserveValue(fmt.Sprintf("data_directory %s on host %s", filepath.Clean(entry.dataDirectory), host), user)
}

func (v validator) checkControllers() error {
	controllerCounts := map[string]int{}
	for _, controller := range v.cluster.Controllers {
		if err := v.checkProcess(processEntry{
			kind: "controller", name: controller.Name, region: controller.Region,
			listenHost: controller.ListenHost, dataDirectory: controller.DataDirectory,
			addresses: []addressField{{"api_address", controller.APIAddress}, {"quorum_address", controller.QuorumAddress}},
		}); err != nil {
			return err
		}
		controllerCounts[controller.Region]++
	}
	for _, region := range v.cluster.Regions {
		if count := controllerCounts[region]; count < 1 || count > maxRegionControllerCount {
			return fmt.Errorf("region %s has %d controllers: expected one to three", region, count)
		}
	}
	for _, region := range v.cluster.Regions {
		count := controllerCounts[region]
		if otherCount := len(v.cluster.Controllers) - count; otherCount <= count {
			return fmt.Errorf("region %s has %d controllers and the other regions have %d together: "+
				"expected more in the other regions, or the loss of %[1]s stops the quorum", region, count, otherCount)
		}
	}
	return nil
}

// checkNodes accepts a file without nodes, which is all that a client needs.
func (v validator) checkNodes() error {
	nodeCounts := map[string]int{}
	for _, node := range v.cluster.Nodes {
		if err := v.checkProcess(processEntry{
			kind: "node", name: node.Name, region: node.Region,
			listenHost: node.ListenHost, dataDirectory: node.DataDirectory,
			addresses: []addressField{{"nbd_address", node.NBDAddress}, {"peer_address", node.PeerAddress}, {"control_address", node.ControlAddress}},
		}); err != nil {
			return err
		}
		if node.Capacity == 0 {
			return fmt.Errorf("capacity of node %s is missing or zero: expected a size such as 2TiB", node.Name)
		}
		if err := checkMinSize("capacity of node "+node.Name, node.Capacity, minCapacity); err != nil {
			return err
		}
		if err := validateIndexMemory(node); err != nil {
			return err
		}
		if err := ValidateFailureDomain(node.FailureDomain); err != nil {
			return fmt.Errorf("node %s: %w", node.Name, err)
		}
		nodeCounts[node.Region]++
	}
	for _, region := range v.cluster.Regions {
		if len(v.cluster.Nodes) > 0 && nodeCounts[region] == 0 {
			return fmt.Errorf("region %s has no node: expected at least one", region)
		}
	}
	return nil
}

func (v validator) checkLimits() error {
	timeouts, replication := v.cluster.Timeouts, v.cluster.Replication
	for _, field := range []struct {
		key   string
		value time.Duration
	}{
		{"region_timeout", timeouts.RegionTimeout}, {"node_timeout", timeouts.NodeTimeout},
		{"rebuild_delay", timeouts.RebuildDelay}, {"scrub_period", replication.ScrubPeriod},
	} {
		if field.value < time.Second {
			return fmt.Errorf("%s is %s: expected at least 1s", field.key, field.value)
		}
	}
	if err := checkMinSize("backfill_rate", replication.BackfillRate, minRate); err != nil && replication.BackfillRate != 0 {
		return err
	}
	return checkMinSize("scrub_rate", replication.ScrubRate, minRate)
}

func checkMinSize(key string, size, minSize ByteSize) error {
	if size < minSize {
		return fmt.Errorf("%s is %d bytes: expected at least %s; add a unit, as in 256MiB or 2TiB", key, size, minSize)
	}
	return nil
}

func (v validator) checkEmulation() error {
	emulation := v.cluster.Emulation
	if emulation == nil {
		return nil
	}
	for _, region := range v.cluster.Regions {
		if _, err := v.reserveAddress("wan_proxies entry of region "+region, emulation.WANProxies[region]); err != nil {
			return err
		}
	}
	if len(emulation.WANProxies) != RegionCount {
		return fmt.Errorf("wan_proxies has %d entries: expected one for each region", len(emulation.WANProxies))
	}
	return nil
}

// IsAddressOnHost reports whether address is HOST:PORT with any spelling of host.
func IsAddressOnHost(address, host string) bool {
	addressHost, _, addressErr := parseAddress(address)
	normalizedHost, _, hostErr := parseAddress(net.JoinHostPort(host, "1"))
	return addressErr == nil && hostErr == nil && addressHost == normalizedHost
}
