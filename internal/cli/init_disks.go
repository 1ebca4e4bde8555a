package cli

import (
	"fmt"
	"path/filepath"
	"slices"
)

// nodeLocation is the host of a node, the parent of its data directory, and its disk's mount point if it has one.
type nodeLocation struct{ host, parentDirectory, mountPoint string }

func validateDisks(mountPoints []string) error {
	if len(mountPoints) > maxInitNodesPerHost {
		return fmt.Errorf("--disks names %d disks: expected at most %d", len(mountPoints), maxInitNodesPerHost)
	}
	isListed := map[string]bool{}
	for _, path := range mountPoints {
		switch cleanPath := filepath.Clean(path); {
		case !filepath.IsAbs(path) || filepath.Dir(cleanPath) == "/dev":
			return fmt.Errorf("--disks names %q: expected the absolute path at which a disk is mounted", path)
		case isListed[cleanPath]:
			return fmt.Errorf("--disks names %s twice", cleanPath)
		default:
			isListed[cleanPath] = true
		}
	}
	return nil
}

// listNodeLocations returns the nodes of a region's hosts, in the order of their names.
func (o *initOptions) listNodeLocations(hosts []string) (locations []nodeLocation) {
	if len(o.diskMountPoints) == 0 {
		for _, host := range slices.Repeat(hosts, o.nodesPerHost) {
			locations = append(locations, nodeLocation{host, o.dataDirectory, ""})
		}
		return locations
	}
	for _, host := range hosts {
		for _, mountPoint := range o.diskMountPoints {
			locations = append(locations, nodeLocation{host, mountPoint, filepath.Clean(mountPoint)})
		}
	}
	return locations
}
