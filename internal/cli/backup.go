package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/backup"
)

func newBackupCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "backup", Short: "Back volumes up to S3 or a directory, and restore them",
		Long: "A URL is s3://BUCKET/PREFIX or file:///DIRECTORY. Only create and restore need a cluster.\n" +
			"S3 credentials come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or from --credentials-file.\n" +
			"An interrupted create, restore, export or delete continues when it is repeated.",
	}
	command.AddCommand(
		newBackupCreateCommand(app), newBackupListCommand(app), newBackupVerifyCommand(app),
		newBackupDeleteCommand(app),
		newBackupRestoreCommand(app), newBackupExportCommand(app), newBackupCreateKeyCommand(app))
	return command
}

func formatByteCount(sizeBytes int64) string { return humanize.IBytes(uint64(max(sizeBytes, 0))) }

// createdBackup is the JSON of `backup create`.
type createdBackup struct {
	*backup.Summary
	// UploadedBytes counts every object that the command has written.
	UploadedBytes int64 `json:"uploaded_bytes"`
}

func newBackupCreateCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "create NAME --to URL",
		Short: "Store what has changed in a volume's whole group since its last backup there",
		Args:  requireTargetAndNames("volume or group", 1, 1), ValidArgsFunction: app.completeVolumeNames,
	}
	var options backup.CreateOptions
	flags, isJSON := addBackupTargetFlags(command, "to"), addJSONFlag(command)
	command.Flags().BoolVar(&options.IsFull, "full", false, "upload all data, and reuse nothing of earlier backups")
	command.Flags().DurationVar(&options.WaitTimeout, "wait-timeout", client.DefaultOwnerTimeout,
		"stop if no other region holds the snapshot after this long; 0 waits indefinitely")
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
		var created createdBackup
		options.Name = arguments[0]
		err := app.runOnBackupTarget(flags, "back up "+options.Name, func(target *backup.Target) (err error) {
			created.Summary, err = target.CreateBackup(ctx, admin, options)
			created.UploadedBytes = target.Progress.UploadedBytes.Load()
			return err
		})
		if err != nil {
			return err
		}
		if *isJSON {
			return app.printJSON(created)
		}
		app.printNotice("Backed up %s, and uploaded %s",
			strings.Join(created.ListVolumeNames(), ", "), formatByteCount(created.UploadedBytes))
		app.printLine("%s", created.ID)
		return nil
	})
	return command
}

func newBackupListCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "list --from URL", Short: "List the backups at a URL, oldest first", Args: requireArguments(0),
	}
	flags, isJSON := addBackupTargetFlags(command, "from"), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		var summaries []backup.Summary
		listError := app.runOnBackupTarget(flags, "list backups", func(target *backup.Target) (err error) {
			summaries, err = target.ListBackups(command.Context())
			return err
		})
		if listError != nil && len(summaries) == 0 {
			return listError
		}
		if err := app.printBackups(summaries, *isJSON); err != nil {
			return err
		}
		return listError
	}
	return command
}

func (a *application) printBackups(summaries []backup.Summary, isJSON bool) error {
	if isJSON {
		return a.printJSON(summaries)
	}
	header := []string{"ID", "VOLUMES", "GROUP", "TENANT", "CLUSTER", "CREATED", "STORED", "ADDED"}
	return a.printTable(header, formatRows(summaries, func(summary backup.Summary) []string {
		return []string{
			summary.ID, strings.Join(summary.ListVolumeNames(), ","), summary.Group, summary.Tenant, summary.ClusterID,
			formatTimestamp(timestamppb.New(summary.CreateTime)), formatByteCount(summary.StoredBytes),
			formatByteCount(summary.AddedBytes),
		}
	}))
}

func newBackupVerifyCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "verify ID --from URL", Short: "Read and check all data of a backup", Args: requireArguments(1),
	}
	flags := addBackupTargetFlags(command, "from")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var summary *backup.Summary
		err := app.runOnBackupTarget(flags, "verify backup", func(target *backup.Target) (err error) {
			summary, err = target.VerifyBackup(command.Context(), arguments[0])
			return err
		})
		if err == nil {
			app.printLine("Backup %s is intact: read %s", summary.ID, formatByteCount(summary.StoredBytes))
		}
		return err
	}
	return command
}

func newBackupDeleteCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "delete ID --from URL", Short: "Delete a backup, and the data that no other backup needs",
		Args: requireArguments(1),
	}
	flags, isPreconfirmed := addBackupTargetFlags(command, "from"), addYesFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx, id := command.Context(), arguments[0]
		if err := app.requestConfirmation(ctx, *isPreconfirmed, "Permanently delete backup "+id+"?"); err != nil {
			return err
		}
		var deletedBytes int64
		err := app.runOnBackupTarget(flags, "delete backup", func(target *backup.Target) (err error) {
			deletedBytes, err = target.DeleteBackup(ctx, id)
			return err
		})
		if err == nil {
			app.printLine("Deleted backup %s, which freed %s", id, formatByteCount(deletedBytes))
		}
		return err
	}
	return command
}

func newBackupCreateKeyCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use: "create-key FILE", Short: "Write a new encryption key for --key-file", Args: requireArguments(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			if err := backup.CreateKeyFile(arguments[0]); err != nil {
				return fmt.Errorf("create key: %w", err)
			}
			app.printLine("Wrote %s. Keep a copy outside the cluster: its backups are unreadable without it",
				arguments[0])
			return nil
		},
	}
}
