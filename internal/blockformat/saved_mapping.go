package blockformat

import (
	"path/filepath"
	"strings"
)

// SavedMapping can open a mapping again without the key file. It has the volume's master key.
type SavedMapping struct {
	devicePath, uuid, table string
	isReadOnly              bool
}

// SaveMapping requires that devicePath has a mapping of OpenLUKS.
func SaveMapping(devicePath string) (SavedMapping, error) {
	name := filepath.Base(GetMappingPath(devicePath))
	information, err := RunProgram("dmsetup", "info", "--columns", "--noheadings", "--separator", " ", "-o", "attr,uuid", name)
	if err != nil {
		return SavedMapping{}, err
	}
	attributes, uuid, _ := strings.Cut(information, " ")
	table, err := RunProgram("dmsetup", "table", "--showkeys", name)
	return SavedMapping{devicePath, uuid, table, strings.HasSuffix(attributes, "r")}, err
}

// RestoreMapping does nothing if the device has a mapping.
func (m SavedMapping) RestoreMapping() error {
	if hasMapping, err := HasMapping(m.devicePath); err != nil || hasMapping {
		return err
	}
	command := []string{"dmsetup", "create", filepath.Base(GetMappingPath(m.devicePath)), "--uuid", m.uuid}
	if m.isReadOnly {
		command = append(command, "--readonly")
	}
	_, err := runWithInput([]byte(m.table+"\n"), command...)
	return err
}
