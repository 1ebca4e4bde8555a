package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/config"
)

const (
	defaultWaitTimeout = time.Minute
	completionTimeout  = 2 * time.Second
)

// createAdminRunner returns a RunE that calls runCommand with a client of the selected cluster.
func (a *application) createAdminRunner(runCommand func(ctx context.Context, admin *client.Client, arguments []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		admin, err := a.openClient()
		if err != nil {
			return err
		}
		defer admin.Close()
		return runCommand(command.Context(), admin, arguments)
	}
}

// requireNames accepts from minimumCount to maximumCount arguments, each a valid name. kind appears in the error.
func requireNames(kind string, minimumCount, maximumCount int) cobra.PositionalArgs {
	return cobra.MatchAll(requireArgumentRange(minimumCount, maximumCount), func(_ *cobra.Command, names []string) error {
		for _, name := range names {
			if err := config.ValidateName(kind, name); err != nil {
				return err
			}
		}
		return nil
	})
}

// requireTargetAndNames is requireNames for arguments of which the first is a target, which may have a prefix.
func requireTargetAndNames(kind string, minimumCount, maximumCount int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) > 0 {
			arguments = append([]string{epochvolv1.GetTargetName(arguments[0])}, arguments[1:]...)
		}
		return requireNames(kind, minimumCount, maximumCount)(command, arguments)
	}
}

// nameFlag is a pflag.Value that accepts only a valid name.
type nameFlag struct {
	kind string
	name *string
}

func (f nameFlag) String() string { return *f.name }
func (f nameFlag) Type() string   { return f.kind }
func (f nameFlag) Set(name string) error {
	*f.name = name
	return config.ValidateName(f.kind, name)
}

// addRegionFlag adds a flag whose value is the name of a region.
func (a *application) addRegionFlag(command *cobra.Command, region *string, flagName, usage string) {
	command.Flags().Var(nameFlag{"region", region}, flagName, usage)
	// This fails only for an unknown flag or a second registration.
	_ = command.RegisterFlagCompletionFunc(flagName, a.completeRegionNames)
}

func (a *application) completeRegionNames(*cobra.Command, []string, string) ([]cobra.Completion, cobra.ShellCompDirective) {
	cluster, err := a.loadConfig()
	if err != nil {
		return nil, cobra.ShellCompDirectiveError
	}
	return cluster.Regions, cobra.ShellCompDirectiveNoFileComp
}

func (a *application) completeVolumeNames(command *cobra.Command, _ []string, prefix string) ([]cobra.Completion, cobra.ShellCompDirective) {
	admin, err := a.openClient()
	if err != nil {
		return nil, cobra.ShellCompDirectiveError
	}
	defer admin.Close()
	ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
	defer cancel()
	response, err := admin.ListVolumes(ctx, &epochvolv1.ListVolumesRequest{})
	if err != nil {
		return nil, cobra.ShellCompDirectiveError
	}
	var names []cobra.Completion
	for _, volume := range response.GetVolumes() {
		if strings.HasPrefix(volume.GetName(), prefix) {
			names = append(names, escapeText(volume.GetName()))
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}

// waitFlags controls how a command waits for the effect of a change that the quorum has recorded.
type waitFlags struct {
	isDisabled bool
	timeout    time.Duration
}

func addWaitFlags(command *cobra.Command) *waitFlags {
	flags := &waitFlags{}
	command.Flags().BoolVar(&flags.isDisabled, "no-wait", false, "return once the change is recorded")
	command.Flags().DurationVar(&flags.timeout, "wait-timeout", defaultWaitTimeout, "stop waiting after this long without progress; 0 waits indefinitely")
	return flags
}

// waitWithProgress runs waitForResult while showing its progress, and cancels it after timeout without any.
func (a *application) waitWithProgress(ctx context.Context, timeout time.Duration, description string, waitForResult func(context.Context, client.ProgressFunc) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stallTimer := time.AfterFunc(time.Duration(1<<63-1), func() { cancel(errors.New("no progress for " + timeout.String())) })
	defer stallTimer.Stop()
	restartStallTimer := func() {
		if timeout > 0 {
			stallTimer.Reset(timeout)
		}
	}
	restartStallTimer()

	var reporter *progressReporter
	var previous client.Progress
	err := waitForResult(ctx, func(progress client.Progress) {
		if progress.CompletedCount != previous.CompletedCount || progress.TransferredBytes != previous.TransferredBytes {
			restartStallTimer()
		}
		previous = progress
		if reporter == nil {
			reporter = a.startProgress(description, int64(progress.TotalCount))
		}
		reporter.setCompleted(int64(progress.CompletedCount), progress.Detail)
	})
	if reporter != nil {
		reporter.Close()
	}
	if errors.Is(err, errCloneAbandoned) || connect.CodeOf(err) == connect.CodeAborted {
		return fmt.Errorf("%s: %w", description, err)
	} else if err != nil {
		return fmt.Errorf("%s: %w\nThe change is recorded and the cluster continues with it; see `epochvol status`", description, err)
	}
	return nil
}

// waitForVolumes is waitWithProgress for client.WaitUntilServing and client.WaitUntilMoved.
func (a *application) waitForVolumes(ctx context.Context, timeout time.Duration, description string, names []string,
	waitUntil func(context.Context, []string, client.ProgressFunc) ([]*epochvolv1.Volume, error),
) (volumes []*epochvolv1.Volume, err error) {
	err = a.waitWithProgress(ctx, timeout, description, func(ctx context.Context, reportProgress client.ProgressFunc) (err error) {
		volumes, err = waitUntil(ctx, names, reportProgress)
		return err
	})
	return volumes, err
}
