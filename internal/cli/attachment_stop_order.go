package cli

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochvol/epochvol/internal/blockformat"
)

const attachmentUnitName = "epochvol-attach.service"

// newStopOrderCommand returns the ExecStartPost of a node's and a controller's unit.
//
// Before=epochvol-attach.service in those units would be an ordering cycle if the data directory is
// on a mount with _netdev, which starts after that unit. So a transient unit between the two has the
// order, and exists only without such a mount.
func newStopOrderCommand() *cobra.Command {
	return &cobra.Command{
		Use: "stop-before UNIT", Short: "Make a shutdown stop the attachments before UNIT", Hidden: true, Args: requireArguments(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			unitName := arguments[0]
			orderUnitName := "stop-order-" + strings.Replace(unitName, "@", "-", 1)
			predecessors, err := listPredecessors(unitName)
			if err != nil {
				return err
			}
			if slices.ContainsFunc(predecessors, func(name string) bool {
				return name == attachmentUnitName || strings.HasPrefix(name, "remote-fs")
			}) {
				return nil
			}
			if _, err := blockformat.RunProgram("systemctl", "is-active", orderUnitName); err == nil {
				return nil
			}
			_, err = blockformat.RunProgram("systemd-run", "--no-block", "--remain-after-exit", "--unit", orderUnitName,
				"--property", "After="+unitName, "--property", "Before="+attachmentUnitName, "true")
			return err
		},
	}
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
