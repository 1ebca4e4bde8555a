package cli

import "github.com/spf13/cobra"

// NewCommandTree returns every command with its help and flags, from which test/manual generates
// the reference. Use RunCommandLine to execute one.
func NewCommandTree() *cobra.Command {
	return newRootCommand(&application{})
}
