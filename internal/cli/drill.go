package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
)

const (
	// drillLifetimeSeconds is how long a drill outlives its last renewal. It exceeds an election.
	drillLifetimeSeconds = 30
	drillRenewalInterval = 2 * time.Second
	drillCloseTimeout    = 5 * time.Second
)

func newDrillCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "drill TARGET", Short: "Rehearse recovery on a read-only copy at the standby",
		Long: "Opens a consistent read-only copy of a volume or consistency group at its standby, and reports the loss that a\n" +
			"failover would have had at that moment. Replication continues and the owner is not affected.\n" +
			"The copy stays open until this command is interrupted, --duration has elapsed, or its node needs the space.",
		Args: requireTargetAndNames("target", 1, 1), ValidArgsFunction: app.completeVolumeNames,
	}
	duration := command.Flags().Duration("duration", 0, "close the copy after this long (default: when interrupted)")
	isJSON := addJSONFlag(command)
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
		if *duration < 0 {
			return fmt.Errorf("invalid --duration %s: expected a positive duration", *duration)
		}
		target, drillID := arguments[0], client.GenerateID()
		drill, err := admin.UpdateDrill(ctx, &epochvolv1.UpdateDrillRequest{Target: target, DrillId: drillID, LifetimeSeconds: drillLifetimeSeconds})
		if err != nil {
			return fmt.Errorf("open drill of %s: %w", target, err)
		}
		closeTarget := target
		if drill.GetGroup() != "" {
			closeTarget = epochvolv1.GroupTargetPrefix + drill.GetGroup() // The volume can be deleted first.
		}
		defer app.closeDrill(ctx, admin, closeTarget, drill.GetNode(), drillID)
		if *isJSON {
			err = app.printJSON(convertMessage(drill))
		} else {
			err = app.printDrill(drill)
		}
		if err != nil {
			return err
		}
		if *duration > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithCancel(ctx)
			defer cancel()
			// A deadline on ctx would replace the client's retry timeout.
			defer time.AfterFunc(*duration, cancel).Stop()
			app.printNotice("The copy stays open for %s.", *duration)
		} else {
			app.printNotice("The copy stays open until this command is interrupted (Ctrl-C).")
		}
		return renewDrillUntilDone(ctx, admin, target, drill.GetNode(), drillID)
	})
	return command
}

// renewDrillUntilDone returns nil when ctx ends, or an error if a renewal fails.
func renewDrillUntilDone(ctx context.Context, admin *client.Client, target, nodeName string, drillID uint64) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(drillRenewalInterval):
		}
		_, err := admin.UpdateDrill(ctx, &epochvolv1.UpdateDrillRequest{
			Target: target, Node: nodeName, DrillId: drillID, LifetimeSeconds: drillLifetimeSeconds, IsRenewal: true,
		})
		if err != nil && ctx.Err() == nil {
			return fmt.Errorf("renew drill of %s: %w", target, err)
		}
	}
}

// closeDrill runs although ctx has ended. A failure is only a warning, since the drill also expires.
func (a *application) closeDrill(ctx context.Context, admin *client.Client, target, nodeName string, drillID uint64) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), drillCloseTimeout)
	defer cancel()
	_, err := admin.UpdateDrill(ctx, &epochvolv1.UpdateDrillRequest{Target: target, Node: nodeName, DrillId: drillID})
	if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
		a.printNotice("warning: the drill of %s expires within %d s, since closing it failed: %v", target, drillLifetimeSeconds, err)
	}
}

func (a *application) printDrill(drill *epochvolv1.UpdateDrillResponse) error {
	loss := "unknown, because the owner did not answer"
	if drill.LostWriteCount != nil {
		loss = fmt.Sprintf("%s (lag %s)", formatQuantity(drill.GetLostWriteCount(), "acknowledged write"), formatOptionalSeconds(drill.LagSeconds))
	}
	fields := [][2]string{
		{"Node", formatPlacement(drill.GetNode(), drill.GetRegion())},
		{"Last surviving sequence", formatInteger(drill.GetSequence())},
		{"Last surviving write", formatTimestamp(drill.GetLastSurvivingWriteTime())},
		{"A failover would lose", loss},
	}
	names := slices.Sorted(maps.Keys(drill.GetUris()))
	for _, name := range names {
		fields = append(fields, [2]string{"URI of " + name, drill.GetUris()[name]})
	}
	if err := a.printFields(fields); err != nil {
		return err
	}
	return a.printOverlayCommands(drill.GetUris())
}

func quoteShellArgument(argument string) string {
	return "'" + strings.ReplaceAll(escapeText(argument), "'", `'\''`) + "'"
}
