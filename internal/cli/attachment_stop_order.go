package cli

import (
	"errors"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochvol/epochvol/internal/blockformat"
)

const (
	attachmentUnitName  = "epochvol-attach.service"
	stopOrderUnitPrefix = "stop-order-"
)

// newStopOrderCommand returns the ExecStartPost of a node's and a controller's unit. The watchdog's
// unit runs it without arguments, for the processes that have started before it.
func newStopOrderCommand() *cobra.Command {
	return &cobra.Command{
		Use: "stop-before [UNIT...]", Short: "Make a shutdown stop the attachments before each UNIT", Hidden: true,
		RunE: func(_ *cobra.Command, unitNames []string) (err error) {
			if len(unitNames) == 0 {
				unitNames, err = listServerUnits()
			}
			for _, unitName := range unitNames {
				err = errors.Join(err, startOrderUnit(unitName))
			}
			return err
		},
	}
}

func listServerUnits() (unitNames []string, _ error) {
	listing, err := blockformat.RunProgram("systemctl", "list-units", "--plain", "--no-legend", "--full",
		"--state", "active,activating", "epochvol-node@*", "epochvol-controller@*")
	for line := range strings.Lines(listing) {
		if fields := strings.Fields(line); len(fields) > 0 {
			unitNames = append(unitNames, fields[0])
		}
	}
	return unitNames, err
}

// startOrderUnit starts a transient unit, which a shutdown stops before unitName and after the attachments.
//
// That order would be a cycle if the data directory is on a mount with _netdev, which starts after the
// attachments. The transient unit then unmounts the devices itself, once the guests have stopped.
func startOrderUnit(unitName string) error {
	orderUnitName := stopOrderUnitPrefix + strings.Replace(unitName, "@", "-", 1)
	if _, err := blockformat.RunProgram("systemctl", "is-active", orderUnitName); err == nil {
		return nil
	}
	predecessors, err := listPredecessors(unitName)
	if err != nil {
		return err
	}
	properties := []string{"Before=" + attachmentUnitName + " " + watchdogUnitName}
	if slices.ContainsFunc(predecessors, func(name string) bool {
		return name == attachmentUnitName || strings.HasPrefix(name, "remote-fs")
	}) {
		properties = []string{
			"Before=libvirtd.service libvirt-guests.service", "ExecStop=-/usr/bin/epochvol attachment unmount-at-shutdown",
			"KillMode=process", "TimeoutStopSec=5min", // These are as in the attachments' unit.
		}
	}
	arguments := []string{"systemd-run", "--no-block", "--remain-after-exit", "--unit", orderUnitName, "--property", "After=" + unitName}
	for _, property := range properties {
		arguments = append(arguments, "--property", property)
	}
	_, err = blockformat.RunProgram(append(arguments, "true")...)
	return err
}

// listPredecessors returns the units in After= of unitName and of its mounts.
func listPredecessors(unitName string) ([]string, error) {
	showCommand := []string{"systemctl", "show", "--value", "--property", "After", "--", unitName}
	output, err := blockformat.RunProgram(showCommand...)
	if err != nil {
		return nil, err
	}
	for name := range strings.FieldsSeq(output) {
		// systemctl quotes a name with a backslash, and doubles that backslash.
		if name = strings.ReplaceAll(strings.Trim(name, `"`), `\\`, `\`); strings.HasSuffix(name, ".mount") {
			showCommand = append(showCommand, name)
		}
	}
	output, err = blockformat.RunProgram(showCommand...)
	return strings.Fields(output), err
}
