package cli

import (
	"errors"
	"strconv"

	"github.com/spf13/cobra"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// addLocalCopiesFlag adds --local-copies. Without the flag, localCopies stays 0.
func addLocalCopiesFlag(command *cobra.Command, localCopies *uint32) {
	addCopyCountFlag(command, localCopies, "local-copies",
		"keep `N` full copies in the owner's region: 1, or 2 with the mirror's (default 2)")
}

// addRemoteCopiesFlag adds --remote-copies. Without the flag, remoteCopies stays 0.
func addRemoteCopiesFlag(command *cobra.Command, remoteCopies *uint32) {
	addCopyCountFlag(command, remoteCopies, "remote-copies",
		"keep `N` full copies in other regions: 1, or 2 with the witness's (--mode sync defaults to 2)")
}

func addCopyCountFlag(command *cobra.Command, copyCount *uint32, name, usage string) {
	command.Flags().Func(name, usage, func(text string) error {
		count, err := strconv.ParseUint(text, 10, 32)
		if err != nil || count < 1 || count > 2 {
			return errors.New("expected 1 or 2")
		}
		*copyCount = uint32(count)
		return nil
	})
}

// formatFullCopyCount returns one word, such as "3", or ">=1" if the count is unknown.
func formatFullCopyCount(volume *epochvolv1.Volume) string {
	if volume.FullCopyCount == nil && volume.GetMinFullCopyCount() > 0 {
		return ">=" + formatInteger(volume.GetMinFullCopyCount())
	}
	return formatOptionalInteger(volume.FullCopyCount)
}

func formatMirror(volume *epochvolv1.Volume) string {
	switch node := volume.GetMirrorNode(); {
	case node == "":
		return "none; losing the owner's disk can lose the writes in the loss window"
	case isOwnerStateUnknown(volume):
		return node + " (state unknown)"
	case !volume.GetIsMirrorSynchronized():
		return node + " (not yet synchronized)"
	case volume.GetIsMirrorComplete():
		return node + " (full copy)"
	default:
		return node + " (latest writes, no full copy)"
	}
}

func formatWitness(volume *epochvolv1.Volume) string {
	switch node := volume.GetWitnessNode(); {
	case node == "" || volume.GetRemoteCopies() < 2:
		return node
	case isOwnerStateUnknown(volume):
		return node + " (state unknown)"
	case volume.GetIsWitnessComplete():
		return node + " (full copy)"
	case volume.GetWitnessBackfill() != nil:
		return node + " (copying: " + formatBackfill(volume.GetWitnessBackfill()) + ")"
	default:
		return node + " (no current full copy)"
	}
}

// isOwnerStateUnknown reports whether the flags that the owner reports are false for lack of a report.
func isOwnerStateUnknown(volume *epochvolv1.Volume) bool {
	return volume.LagSeconds == nil && volume.GetProtection() == "unknown"
}
