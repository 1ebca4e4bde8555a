package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/attach"
	"github.com/epochvol/epochvol/internal/node"
	"github.com/epochvol/epochvol/internal/reactor"
)

const regionVariable = "EPOCHVOL_REGION"

// attachLossReport is the last line of `attach --json` after a change of generation.
type attachLossReport struct {
	Volume     string             `json:"volume"`
	Generation uint64             `json:"generation"`
	IsComplete bool               `json:"is_complete"`
	LostWrites []client.LostWrite `json:"lost_writes"`
}

func newAttachCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "attach NAME[+SNAPSHOT] --listen ADDRESS",
		Short: "Serve a volume on a local NBD address that follows its owner",
		Long: "attach prints a local NBD URI and serves the volume there until it is interrupted. A move, a restart or a\n" +
			"lossless failover only pauses I/O. After a failover that may have lost writes, attach disconnects its\n" +
			"clients, lists the lost writes that it had acknowledged, adds them to the failover's report, and exits with an error.\n" +
			"The volume refuses every other client meanwhile, unless --shared is given.\n" +
			"`epochvol attachment` serves many volumes from one process.",
		Example: "  epochvol attach db-1 --listen 127.0.0.1:10809\n  epochvol attach db-1 --listen /run/epochvol/db-1.sock",
	}
	address, options, isJSON := addListenFlag(command), addAttachFlags(command), addJSONFlag(command)
	command.RunE = app.createProxyRunner(command, func(ctx context.Context, opener *attach.Opener, names []string) error {
		proxy, err := opener.OpenProxy(ctx, attach.Target{Name: names[0], Address: *address}, *options)
		if err != nil {
			return err
		}
		return app.serveProxy(ctx, proxy, *isJSON)
	})
	return command
}

// addListenFlag makes command require one name and --listen, and returns the flag's value. If command
// has --device, that replaces --listen.
func addListenFlag(command *cobra.Command) *string {
	address := command.Flags().String("listen", "", "local `address`: HOST:PORT, unix:PATH or an absolute path")
	command.Args = cobra.MatchAll(requireArguments(1), func(command *cobra.Command, _ []string) error {
		switch isDevice, flagError := command.Flags().GetBool("device"); {
		case isDevice && *address != "":
			return fmt.Errorf("--device and --listen exclude each other; usage: %s", command.UseLine())
		case !isDevice && *address == "" && flagError == nil:
			return fmt.Errorf("missing --listen or --device; usage: %s", command.UseLine())
		case !isDevice && *address == "":
			return fmt.Errorf("missing --listen; usage: %s", command.UseLine())
		}
		return nil
	})
	return address
}

// createProxyRunner is createAdminRunner for a command that serves I/O. It adds --region to command.
func (a *application) createProxyRunner(
	command *cobra.Command, runCommand func(ctx context.Context, opener *attach.Opener, arguments []string) error,
) func(*cobra.Command, []string) error {
	region := command.Flags().String("region", os.Getenv(regionVariable),
		"`name` of this host's region, for a warning before a move; $"+regionVariable+" sets the default")
	return func(command *cobra.Command, arguments []string) error {
		// A script may close the output once it has the URI. A later log line must not end the process.
		signal.Ignore(syscall.SIGPIPE)
		node.ConfigureRuntime(0)
		cluster, err := a.loadConfig()
		if err != nil {
			return err
		}
		clusterClient, err := a.openClient(client.WithConnectionWrapper(reactor.AdoptConnection))
		if err != nil {
			return err
		}
		defer clusterClient.Close()
		opener, err := attach.NewOpener(cluster, clusterClient, startLogger(a, slog.NewTextHandler))
		if err != nil {
			return err
		}
		if *region != "" && !slices.Contains(cluster.Regions, *region) {
			return fmt.Errorf("invalid --region %q: expected one of %s", *region, strings.Join(cluster.Regions, ", "))
		}
		opener.Region = *region
		go attach.ReleaseIdleMemory(command.Context())
		return runCommand(command.Context(), opener, arguments)
	}
}

func (a *application) printAttachmentURI(uri string, isJSON bool) error {
	if isJSON {
		return a.printJSONWithIndent(map[string]string{"uri": uri}, "")
	}
	a.printLine("%s", uri)
	return nil
}

func (a *application) serveProxy(ctx context.Context, proxy *attach.Proxy, isJSON bool) error {
	if err := a.printAttachmentURI(proxy.URI, isJSON); err != nil {
		return errors.Join(err, proxy.Close())
	}
	// The release precedes the loss report, after which a script may use the volume.
	err := errors.Join(proxy.ServeClients(ctx), proxy.Close())
	if errors.Is(err, client.ErrGenerationChanged) {
		err = fmt.Errorf("%w; discard the caches of its clients (reboot or remount) before attaching it again", err)
		printError := a.printAttachLossReport(proxy.Device, isJSON)
		return errors.Join(err, printError, proxy.Device.WaitUntilLossReported(ctx))
	}
	if proxy.Device == nil || errors.Is(proxy.Device.GetError(), client.ErrDeviceClosed) {
		return err
	}
	// A failover that follows the end of the device can still lose its writes.
	err = errors.Join(err, proxy.Device.WaitUntilLossReported(ctx))
	if lostWrites, isComplete := proxy.Device.GetLostWrites(); len(lostWrites) > 0 || !isComplete {
		return errors.Join(err, a.printAttachLossReport(proxy.Device, isJSON))
	}
	return err
}

func (a *application) printAttachLossReport(device *client.Device, isJSON bool) error {
	lostWrites, isComplete := device.GetLostWrites()
	if !isComplete {
		a.printNotice("Other writes may be lost too, and are not listed here; see `epochvol failover show %s`.", device.GetName())
	}
	if isJSON {
		return json.NewEncoder(a.stdout).Encode(attachLossReport{
			Volume:     device.GetName(),
			Generation: device.GetGeneration(),
			IsComplete: isComplete,
			LostWrites: append([]client.LostWrite{}, lostWrites...),
		})
	}
	a.printLine("Lost writes of this attachment: %d", len(lostWrites))
	if len(lostWrites) == 0 {
		return nil
	}
	rows := make([][]string, len(lostWrites))
	for index, write := range lostWrites {
		rows[index] = []string{fmt.Sprint(write.Sequence), fmt.Sprint(write.Epoch), fmt.Sprint(write.Offset), fmt.Sprint(write.Length), write.Time.Format(time.RFC3339Nano)}
	}
	return a.printTable([]string{"SEQUENCE", "EPOCH", "OFFSET", "LENGTH", "TIME"}, rows)
}
