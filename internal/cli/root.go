// Package cli implements the epochvol command line.
//
// A command uses RunE, takes its context from command.Context(), writes its result to
// application.stdout, and writes prompts and progress to application.stderr.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/buildinfo"
	"github.com/epochvol/epochvol/internal/logqueue"
)

const configEnvironmentVariable = "EPOCHVOL_CONFIG"

// application holds the standard streams and the global flags of one invocation.
type application struct {
	stdin  io.Reader
	stdout io.Writer
	stderr io.Writer
	// logQueue is stderr once startLogger has run, and nil before.
	logQueue *logqueue.Writer

	configPath string
	// retryTimeout bounds the retries of one administration call.
	retryTimeout time.Duration
}

// RunCommandLine executes one command line, without the program name, and returns its exit status.
func RunCommandLine(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	app := &application{stdin: stdin, stdout: stdout, stderr: stderr}
	return app.executeCommand(ctx, arguments)
}

func (a *application) executeCommand(ctx context.Context, arguments []string) int {
	defer a.flushLog()
	output := &errorRecordingWriter{writer: a.stdout}
	a.stdout = output
	root := newRootCommand(a)
	// cobra substitutes os.Args for a nil slice.
	root.SetArgs(append([]string{}, arguments...))
	if err := cmp.Or(root.ExecuteContext(ctx), output.getError()); err != nil {
		_, _ = fmt.Fprintf(a.stderr, "epochvol: %s\n", escapeLines(err.Error()))
		return 1
	}
	return 0
}

func newRootCommand(app *application) *cobra.Command {
	root := &cobra.Command{
		Use:   "epochvol",
		Short: "Block storage whose volumes survive the loss of a region",
		Long: "epochvol serves block volumes over NBD and replicates each to a second region.\n" +
			"Start with `epochvol demo`, or with `epochvol local up --dir DIRECTORY` for a cluster on this machine.",
		Version:       buildinfo.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetIn(app.stdin)
	root.SetOut(app.stdout)
	root.SetErr(app.stderr)
	root.PersistentFlags().StringVar(&app.configPath, "config", "", "cluster configuration `file` (default $"+configEnvironmentVariable+")")
	root.PersistentFlags().DurationVar(&app.retryTimeout, "retry-timeout", client.DefaultRetryTimeout, "how long to retry while no controller answers")
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, command.CommandPath())
	})
	root.AddCommand(
		newDemoCommand(app), newLocalCommand(app), newWANCommand(app), newVersionCommand(app),
		newInitCommand(app), newSetupCommand(app),
		newCertificateCommand(app), newNodeCommand(app), newControllerCommand(app), newQuorumCommand(app),
		newStatusCommand(app), newVolumeCommand(app), newSnapshotCommand(app), newDrillCommand(app), newFailoverCommand(app), newRegionCommand(app),
		newBackupCommand(app), newEventsCommand(app), newIncidentCommand(app),
		newTenantCommand(app), newAttachCommand(app), newAttachmentCommand(app), newBenchCommand(app), newCheckCommand(app))
	root.InitDefaultCompletionCmd()
	rejectUnknownSubcommands(root)
	return root
}

// rejectUnknownSubcommands makes each command that only groups subcommands fail on any
// other argument. By default cobra prints the help and exits with status 0.
func rejectUnknownSubcommands(parent *cobra.Command) {
	for _, command := range parent.Commands() {
		rejectUnknownSubcommands(command)
	}
	if !parent.HasSubCommands() {
		return
	}
	parent.SuggestionsMinimumDistance = 2
	if parent.Args == nil || !parent.Runnable() {
		parent.Args = func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return nil
			}
			message := fmt.Sprintf("unknown command %q for %q", arguments[0], command.CommandPath())
			if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
				message += "; did you mean " + strings.Join(suggestions, " or ") + "?"
			}
			return errors.New(message)
		}
	}
	if !parent.Runnable() {
		parent.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	}
}

// requireArguments accepts exactly count positional arguments, and otherwise reports the command's usage line.
func requireArguments(count int) cobra.PositionalArgs {
	return requireArgumentRange(count, count)
}

// requireArgumentRange accepts from minimumCount to maximumCount positional arguments.
func requireArgumentRange(minimumCount, maximumCount int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		switch {
		case len(arguments) < minimumCount:
			return fmt.Errorf("missing argument; usage: %s", command.UseLine())
		case len(arguments) > maximumCount:
			return fmt.Errorf("unexpected argument %q; usage: %s", arguments[maximumCount], command.UseLine())
		}
		return nil
	}
}

// getConfigPath returns the value of --config, or else of EPOCHVOL_CONFIG.
func (a *application) getConfigPath() (string, error) {
	if a.configPath != "" {
		return a.configPath, nil
	}
	if path := os.Getenv(configEnvironmentVariable); path != "" {
		return path, nil
	}
	return "", errors.New("no cluster is selected: pass --config FILE or set " + configEnvironmentVariable)
}
