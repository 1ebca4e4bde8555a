package cli

import (
	"errors"
	"strconv"

	"github.com/spf13/cobra"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// addLocalCopiesFlag adds --local-copies. Without the flag, localCopies stays 0.
func addLocalCopiesFlag(command *cobra.Command, localCopies *uint32) {
	const usage = "keep `N` full copies in the home region: 1, or 2 with the mirror's (default 2)"
	command.Flags().Func("local-copies", usage, func(text string) error {
		count, err := strconv.ParseUint(text, 10, 32)
		if err != nil || count < 1 || count > 2 {
			return errors.New("expected 1 or 2")
		}
		*localCopies = uint32(count)
		return nil
	})
}

func formatMirror(volume *epochvolv1.Volume) string {
	switch node := volume.GetMirrorNode(); {
	case node == "":
		return "none; losing the owner's disk can lose the writes in the loss window"
	case !volume.GetIsMirrorSynchronized():
		return node + " (not yet synchronized)"
	case volume.GetIsMirrorComplete():
		return node + " (full copy)"
	default:
		return node + " (latest writes, no full copy)"
	}
}
