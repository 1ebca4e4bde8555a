package cli

import (
	"cmp"
	"context"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/epochvol/epochvol/internal/attach"
	"github.com/epochvol/epochvol/internal/device"
)

const (
	attachmentDirectoryVariable = "EPOCHVOL_ATTACHMENT_DIR"
	defaultAttachmentDirectory  = "/var/lib/epochvol-attach"
)

// newAttachmentCommand is separate from `attach`, where a subcommand would shadow a volume's name.
func newAttachmentCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "attachment", Short: "Serve all of a host's volumes from one process"}
	directory := command.PersistentFlags().String("dir",
		cmp.Or(os.Getenv(attachmentDirectoryVariable), defaultAttachmentDirectory),
		"`directory` of the state and the control socket; $"+attachmentDirectoryVariable+" sets the default")
	command.AddCommand(
		newAttachmentServeCommand(app, directory), newAttachmentAddCommand(app, directory),
		newAttachmentListCommand(app, directory), newAttachmentRemoveCommand(app, directory),
		newAttachmentDisconnectCommand(app, directory))
	command.AddCommand(newAttachmentShutdownCommands()...)
	return command
}

func newAttachmentServeCommand(app *application, directory *string) *cobra.Command {
	command := &cobra.Command{
		Use: "serve", Short: "Run the process that serves this host's attachments",
		Long: "Serves the attachments of the previous run and those that are added, until it is interrupted.\n" +
			"The volumes stay attached to this host while the process is stopped.",
		Args:    requireArguments(0),
		PreRunE: func(*cobra.Command, []string) error { return device.RestartAsIOFlusher() },
	}
	command.RunE = app.createProxyRunner(command, func(ctx context.Context, opener *attach.Opener, _ []string) error {
		return attach.RunHost(ctx, opener, *directory, func() {
			app.printLine("Serving the attachments of %s", *directory)
		})
	})
	return command
}

func newAttachmentAddCommand(app *application, directory *string) *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME[+SNAPSHOT] --device | --listen ADDRESS",
		Short: "Attach a volume or a snapshot, and print its block device or its local URI",
		Example: "  epochvol attachment add db-1 --device\n" +
			"  epochvol attachment add db-2 --listen /run/epochvol/db-2.sock",
	}
	isDevice := command.Flags().Bool("device", false, "serve a block device of the kernel, /dev/nbdN")
	keyPath := command.Flags().String("key-file", "",
		"open the device with LUKS and the key in `file`, or - for standard input; a blank volume is encrypted first")
	address, options, isJSON := addListenFlag(command), addAttachFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, names []string) (err error) {
		request := attach.AddRequest{
			Target:   attach.Target{Name: names[0], Address: *address, IsDevice: *isDevice},
			IsShared: options.IsShared, IsTakeover: options.IsTakeover, Host: options.Host,
		}
		var status attach.Status
		if command.Flags().Changed("key-file") {
			status, err = app.addEncryptedDevice(command.Context(), *directory, request, *keyPath)
		} else {
			status, err = addAttachment(command.Context(), *directory, request)
		}
		if err != nil {
			return err
		}
		if *isJSON {
			return app.printJSONWithIndent(status, "")
		}
		app.printLine("%s", cmp.Or(status.Device, status.URI))
		return nil
	}
	return command
}

func newAttachmentListCommand(app *application, directory *string) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List this host's attachments", Args: requireArguments(0)}
	isJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		statuses, err := attach.ListAttachments(command.Context(), *directory)
		if err != nil {
			return err
		}
		if *isJSON {
			return app.printJSON(statuses)
		}
		rows := make([][]string, len(statuses))
		for index, s := range statuses {
			rows[index] = []string{s.Name, s.State, strconv.Itoa(s.ConnectionCount), cmp.Or(s.Device, s.URI), s.Error}
		}
		return app.printTable([]string{"NAME", "STATE", "CONNECTIONS", "URI/DEVICE", "ERROR"}, rows)
	}
	return command
}

func newAttachmentDisconnectCommand(app *application, directory *string) *cobra.Command {
	return &cobra.Command{
		Use: "disconnect NAME", Short: "Close a volume's NBD connections, and keep it attached",
		Long: "A client that reconnects sees the volume's present size. A device grows by itself, and stays connected.",
		Args: requireArguments(1),
		RunE: func(command *cobra.Command, names []string) error {
			status, err := attach.DisconnectClients(command.Context(), *directory, names[0])
			if err != nil {
				return err
			}
			app.printLine("Disconnected the clients of %s", status.Name)
			return nil
		},
	}
}

func newAttachmentRemoveCommand(app *application, directory *string) *cobra.Command {
	command := &cobra.Command{
		Use: "remove NAME[+SNAPSHOT]", Short: "Stop serving a volume or a snapshot, and release it",
		Args: requireArguments(1),
	}
	isForced := command.Flags().Bool("force", false, "disconnect the clients that use it or wait for it")
	command.RunE = func(command *cobra.Command, names []string) error {
		request := attach.RemoveRequest{Name: names[0], IsForced: *isForced}
		status, err := removeAttachment(command.Context(), *directory, request)
		if err != nil {
			return err
		}
		app.printLine("Removed %s", status.Name)
		return nil
	}
	return command
}
