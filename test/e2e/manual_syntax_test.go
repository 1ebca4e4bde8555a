package e2e_test

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/internal/cli"
)

var (
	// invocationPattern captures the arguments of epochvol, up to the next shell operator.
	// A `|` without a space before it separates the alternatives of a synopsis.
	invocationPattern = regexp.MustCompile(
		`(?:^|[;&|(] ?|\b(?:sudo|until|while|if|do|then) |\w=\S+ |(?:cmd|bin)/)epochvol((?: +[^ ;&|)>][^ ;&)]*)+)`)
	flagPattern = regexp.MustCompile(`(?:^|[ \[|])(--?[a-z][a-z0-9-]*)`)
	// These match the entries of a command's help.
	helpSubcommandPattern = regexp.MustCompile(`(?m)^  ([a-z-]+) `)
	helpFlagPattern       = regexp.MustCompile(`(?m)^  (?:(-\w),|   ) (--[a-z0-9-]+)`)
	subcommandPattern     = regexp.MustCompile(`^[a-z][a-z|-]*$`)
)

// loadCommandHelp returns the subcommands and the flags that the help of a command lists.
func loadCommandHelp(ctx context.Context, commandPath []string) (subcommands, flags []string) {
	var help strings.Builder
	cli.RunCommandLine(ctx, slices.Concat(commandPath, []string{"--help"}), nil, &help, &help)
	_, section, _ := strings.Cut(help.String(), "Available Commands:\n")
	section, _, _ = strings.Cut(section, "\n\n")
	for _, match := range helpSubcommandPattern.FindAllStringSubmatch(section, -1) {
		subcommands = append(subcommands, match[1])
	}
	for _, match := range helpFlagPattern.FindAllStringSubmatch(help.String(), -1) {
		flags = append(flags, match[1:]...)
	}
	return subcommands, flags
}

// checkCommandWords returns an error if words has a subcommand or a flag that the command at commandPath lacks.
func checkCommandWords(ctx context.Context, commandPath, words []string) error {
	subcommands, flags := loadCommandHelp(ctx, commandPath)
	if len(subcommands) > 0 && len(words) > 0 && subcommandPattern.MatchString(words[0]) {
		for name := range strings.SplitSeq(words[0], "|") {
			if !slices.Contains(subcommands, name) {
				return fmt.Errorf("command %v has no subcommand %s", commandPath, name)
			}
			if err := checkCommandWords(ctx, slices.Concat(commandPath, []string{name}), words[1:]); err != nil {
				return err
			}
		}
		return nil
	}
	for _, match := range flagPattern.FindAllStringSubmatch(strings.Join(words, " "), -1) {
		if !slices.Contains(flags, match[1]) {
			return fmt.Errorf("command %v has no flag %s", commandPath, match[1])
		}
	}
	return nil
}

// checkCommandSyntax checks each invocation of epochvol in commandLine, and runs none.
func checkCommandSyntax(ctx context.Context, commandLine string) error {
	commandLine = strings.ReplaceAll(commandLine, `\|`, "|") // The escape of a Markdown table.
	for _, match := range invocationPattern.FindAllStringSubmatch(commandLine, -1) {
		if err := checkCommandWords(ctx, nil, strings.Fields(match[1])); err != nil {
			return err
		}
	}
	return nil
}

func TestManualNamesOnlyExistingSubcommandsAndFlags(t *testing.T) {
	topLevelCommands, _ := loadCommandHelp(t.Context(), nil)
	for _, page := range loadManualPages(t) {
		commands := slices.Concat(page.runnable, page.excluded)
		for _, span := range page.codeSpans {
			// Running text omits the program's name, as in `volume promote NAME`.
			if firstWord, _, _ := strings.Cut(span.text, " "); slices.Contains(topLevelCommands, firstWord) {
				span.text = "epochvol " + span.text
			}
			commands = append(commands, span)
		}
		for _, command := range commands {
			if err := checkCommandSyntax(t.Context(), command.text); err != nil {
				t.Errorf("%s:%d: %s: %v", page.name, command.lineNumber, command.text, err)
			}
		}
	}
}

func TestManualSyntaxCheckRejectsUnknownSubcommandsAndFlags(t *testing.T) {
	for _, commandLine := range []string{
		"epochvol unknown",
		"go run ./cmd/epochvol unknown",
		"epochvol status && epochvol volume unknown db",
		`nbdinfo "$(epochvol volume uri db --unknown)"`,
		"EPOCHVOL_IDENTITY=tenant:acme epochvol volume list --unknown",
		`epochvol volume create NAME [--mode async\|sync] [--unknown N]`,
		"epochvol completion bash|unknown",
	} {
		if err := checkCommandSyntax(t.Context(), commandLine); err == nil || !strings.HasSuffix(err.Error(), "unknown") {
			t.Errorf("%s: error is %v, expected it to name the unknown word", commandLine, err)
		}
	}
}
