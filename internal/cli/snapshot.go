package cli

import (
	"context"
	"fmt"

	"connectrpc.com/connect"
	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
)

func newSnapshotCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "snapshot", Short: "Create, list, open and delete read-only snapshots",
		Long: "TARGET is a volume or a consistency group. A snapshot covers every volume of the group.",
	}
	command.AddCommand(newSnapshotCreateCommand(app), newSnapshotListCommand(app), newSnapshotURICommand(app), newSnapshotDeleteCommand(app))
	return command
}

func newSnapshotCreateCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "create TARGET NAME", Short: "Create a snapshot, and print its NBD URIs once another region holds it",
		Args: requireTargetAndNames("target or snapshot", 2, 2), ValidArgsFunction: app.completeVolumeNames,
	}
	isJSON, wait := addJSONFlag(command), addWaitFlags(command)
	command.MarkFlagsMutuallyExclusive("json", "no-wait")
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
		target, name := arguments[0], arguments[1]
		created, err := admin.CreateSnapshot(ctx, &epochvolv1.CreateSnapshotRequest{Target: target, Name: name})
		if err != nil {
			return fmt.Errorf("create snapshot %s of %s: %w", name, target, err)
		}
		if wait.isDisabled {
			return nil
		}
		var snapshots []*epochvolv1.Snapshot
		err = app.waitWithProgress(ctx, wait.timeout, "wait until replicated", func(ctx context.Context, reportProgress client.ProgressFunc) (err error) {
			snapshots, err = admin.WaitUntilSnapshotReady(ctx, target, name, reportProgress)
			return err
		})
		isReplaced := err == nil && snapshots[0].GetId() != created.GetId()
		if isReplaced || connect.CodeOf(err) == connect.CodeNotFound {
			return fmt.Errorf("snapshot %s of %s was removed before it was ready, by a deletion or by a failover "+
				"that may have lost writes; see `epochvol failover list`", name, target)
		}
		if err != nil {
			return err
		}
		if *isJSON {
			return app.printJSON(convertMessages(snapshots))
		}
		app.printSnapshotURIs(snapshots, target)
		return nil
	})
	return command
}

// printSnapshotURIs prints the URI of the volume target, or else, for a group, one line for each volume.
func (a *application) printSnapshotURIs(snapshots []*epochvolv1.Snapshot, target string) {
	for _, snapshot := range snapshots {
		if snapshot.GetVolume() == target {
			snapshots = []*epochvolv1.Snapshot{snapshot}
			break
		}
	}
	for _, snapshot := range snapshots {
		a.printLine("%s", escapeText(snapshot.GetUri()))
	}
}

func newSnapshotListCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "list [TARGET]", Short: "List the snapshots of one target or of all",
		Args: requireTargetAndNames("target", 0, 1), ValidArgsFunction: app.completeVolumeNames,
	}
	isJSON := addJSONFlag(command)
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
		request := &epochvolv1.ListSnapshotsRequest{}
		if len(arguments) > 0 {
			request.Target = arguments[0]
		}
		response, err := admin.ListSnapshots(ctx, request)
		if err != nil {
			return fmt.Errorf("list snapshots: %w", err)
		}
		if *isJSON {
			return app.printJSON(convertMessages(response.GetSnapshots()))
		}
		return app.printTable([]string{"VOLUME", "SNAPSHOT", "GROUP", "SEQUENCE", "SIZE", "STATE", "CREATED", "URI"},
			formatRows(response.GetSnapshots(), func(snapshot *epochvolv1.Snapshot) []string {
				state := "pending"
				if snapshot.GetIsReady() {
					state = "ready"
				}
				return []string{
					snapshot.GetVolume(), snapshot.GetName(), snapshot.GetGroup(), formatInteger(snapshot.GetSequence()),
					humanize.IBytes(snapshot.GetSizeBytes()), state, formatTimestamp(snapshot.GetCreateTime()), snapshot.GetUri(),
				}
			}))
	})
	return command
}

func newSnapshotURICommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use: "uri TARGET NAME", Short: "Print a snapshot's read-only NBD URI, one line for each volume of a group",
		Args: requireTargetAndNames("target or snapshot", 2, 2), ValidArgsFunction: app.completeVolumeNames,
		RunE: app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
			snapshots, err := admin.GetSnapshot(ctx, arguments[0], arguments[1])
			if err != nil {
				return fmt.Errorf("get snapshot: %w", err)
			}
			app.printSnapshotURIs(snapshots, arguments[0])
			return nil
		}),
	}
}

func newSnapshotDeleteCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "delete TARGET NAME", Short: "Delete a snapshot and free its space",
		Args: requireTargetAndNames("target or snapshot", 2, 2), ValidArgsFunction: app.completeVolumeNames,
	}
	isPreconfirmed := addYesFlag(command)
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
		target, name := arguments[0], arguments[1]
		snapshots, err := admin.GetSnapshot(ctx, target, name)
		if err != nil {
			return fmt.Errorf("delete snapshot: %w", err)
		}
		summary := fmt.Sprintf("snapshot %s of %s", name, target)
		if group := snapshots[0].GetGroup(); group != "" {
			summary = fmt.Sprintf("snapshot %s of every volume in group %s", name, group)
		}
		if err := app.requestConfirmation(ctx, *isPreconfirmed, "Permanently delete "+summary+"?"); err != nil {
			return err
		}
		request := &epochvolv1.DeleteSnapshotRequest{Target: target, Name: name, Id: snapshots[0].GetId()}
		if _, err := admin.DeleteSnapshot(ctx, request); err != nil {
			return fmt.Errorf("delete %s: %w", summary, err)
		}
		app.printLine("Deleted %s", summary)
		return nil
	})
	return command
}
