package hostsetup

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/security"
)

// Unit is the systemd unit of one node or controller.
type Unit struct {
	Identity      security.Identity
	DataDirectory string
	// mountPoint is empty unless the configuration names the node's disk.
	mountPoint string
	// capacityBytes is 0 for a controller.
	capacityBytes uint64
	// cpus is empty if the process may use every CPU.
	cpus []int
}

// GetName returns the unit's name in systemd.
func (u Unit) GetName() string {
	return fmt.Sprintf("epochvol-%s@%s.service", u.Identity.Role, u.Identity.Name)
}

// FormatCPUs returns the value of CPUAffinity, or "" if the process may use every CPU.
func (u Unit) FormatCPUs() string {
	numbers := make([]string, len(u.cpus))
	for index, cpu := range u.cpus {
		numbers[index] = strconv.Itoa(cpu)
	}
	return strings.Join(numbers, ",")
}

// planUnits returns the controllers of host and then its nodes, among which it divides cores.
func planUnits(cluster *config.Cluster, host string, cores []core) ([]Unit, error) {
	var units []Unit
	for _, controller := range cluster.Controllers {
		if config.IsAddressOnHost(controller.QuorumAddress, host) {
			identity := security.GetControllerIdentity(controller.Name)
			units = append(units, Unit{Identity: identity, DataDirectory: controller.DataDirectory})
		}
	}
	nodes := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node config.Node) bool {
		return !config.IsAddressOnHost(node.PeerAddress, host)
	})
	for index, cpus := range divideCores(cores, len(nodes)) {
		node := nodes[index]
		units = append(units, Unit{
			Identity: security.GetNodeIdentity(node.Name), DataDirectory: node.DataDirectory,
			mountPoint: node.MountPoint, capacityBytes: uint64(node.Capacity), cpus: cpus,
		})
	}
	if len(units) == 0 {
		return nil, fmt.Errorf("no peer_address or quorum_address in the configuration has host %q", host)
	}
	for index := range units {
		unit := &units[index]
		unit.DataDirectory = filepath.Clean(unit.DataDirectory)
		if !filepath.IsAbs(unit.DataDirectory) || strings.ContainsFunc(unit.DataDirectory, needsUnitEscape) {
			return nil, fmt.Errorf("data_directory of %s is %q: expected a path without quotes, backslashes "+
				"or control characters", unit.Identity, unit.DataDirectory)
		}
	}
	return units, nil
}

// needsUnitEscape selects the characters whose escapes differ between the settings of a unit.
func needsUnitEscape(character rune) bool {
	return strings.ContainsRune(`"'\`, character) || unicode.IsControl(character)
}

// formatDropIn permits writes to the data directory alone. If its disk is not mounted, the directory
// is absent and the unit does not start, so that a node never creates a store on the root filesystem.
func (u Unit) formatDropIn() string {
	path := `"` + strings.ReplaceAll(u.DataDirectory, "%", "%%") + `"`
	text := "# `epochvol setup` rewrites this file. Put your own settings in another one.\n" +
		"[Unit]\nRequiresMountsFor=" + path + "\n\n[Service]\nReadWritePaths=" + path + "\n"
	if len(u.cpus) > 0 {
		text += "CPUAffinity=" + u.FormatCPUs() + "\n"
	}
	return text
}
