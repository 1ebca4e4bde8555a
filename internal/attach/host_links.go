package attach

import (
	"fmt"
	"regexp"

	"github.com/epochvol/epochvol/internal/device"
)

// packaging/udev links a device as NAME, and its partitions as NAME-partN. That is a valid name too.
var partitionLinkPattern = regexp.MustCompile(`^(.+)-part[1-9][0-9]*$`)

func isPartitionLink(linkName, deviceName string) bool {
	match := partitionLinkPattern.FindStringSubmatch(linkName)
	return match != nil && match[1] == deviceName
}

// checkLinkName refuses a device for name if one link could then lead to either of two volumes. A failed
// attachment keeps its links' names. The caller must have reserved name.
func (h *Host) checkLinkName(name string) error {
	devices, err := device.ListDevices() // The machine can have other hosts.
	if err != nil {
		return err
	}
	var otherNames []string
	for _, listed := range devices {
		otherNames = append(otherNames, listed.Identity.Name)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for otherName := range h.reservedNames {
		otherNames = append(otherNames, otherName)
	}
	for _, e := range h.entries {
		if e.IsDevice {
			otherNames = append(otherNames, e.Name)
		}
	}
	for _, otherName := range otherNames {
		if isPartitionLink(name, otherName) || isPartitionLink(otherName, name) {
			return fmt.Errorf("%s and %s cannot both be devices of one machine: /dev/disk/by-id/epochvol-%s would also "+
				"be the link of a partition; remove %[2]s, or clone one under another name", name, otherName, max(name, otherName))
		}
	}
	return nil
}
