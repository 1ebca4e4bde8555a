package manual

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/epochvol/epochvol/internal/cli"
)

func generateCommandReference(*testing.T) string {
	root := cli.NewCommandTree()
	var page strings.Builder
	fmt.Fprintf(&page, "\n## Global flags\n\n```text\n%s```\n", root.PersistentFlags().FlagUsages())
	page.WriteString("\n## Commands\n" + formatTableHeader("Command", "Purpose"))
	for _, command := range listSubcommands(root) {
		link := fmt.Sprintf("[`%[1]s`](#%[1]s)", command.Name())
		page.WriteString(formatTableRow(link, command.Short))
	}
	for _, command := range listSubcommands(root) {
		writeCommand(&page, command, "###")
	}
	return page.String()
}

// listSubcommands omits hidden commands, and those that cobra adds.
func listSubcommands(parent *cobra.Command) (commands []*cobra.Command) {
	for _, command := range parent.Commands() {
		if command.IsAvailableCommand() && command.Name() != "completion" {
			commands = append(commands, command)
		}
	}
	return commands
}

func writeCommand(page *strings.Builder, command *cobra.Command, headingMarker string) {
	title := strings.TrimPrefix(command.CommandPath(), "epochvol ")
	fmt.Fprintf(page, "\n%s %s\n\n%s.\n", headingMarker, title, command.Short)
	if command.Long != "" {
		fmt.Fprintf(page, "\n%s\n", command.Long)
	}
	flags := command.LocalFlags().FlagUsages()
	if flags != "" || !command.HasSubCommands() {
		fmt.Fprintf(page, "\n```text\n%s\n%s```\n", command.UseLine(), flags)
	}
	if command.Example != "" {
		fmt.Fprintf(page, "\nFor example:\n\n```text\n%s\n```\n", command.Example)
	}
	for _, subcommand := range listSubcommands(command) {
		writeCommand(page, subcommand, headingMarker+"#")
	}
}
