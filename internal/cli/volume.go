package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
)

func newVolumeCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "volume", Short: "Create, inspect, move and delete volumes"}
	command.AddCommand(
		newVolumeCreateCommand(app), newVolumeListCommand(app), newVolumeURICommand(app), newVolumeShowCommand(app),
		newVolumeDeleteCommand(app), newVolumeResizeCommand(app), newVolumeVerifyCommand(app),
		newVolumeUpdateCommand(app), newVolumeSwitchoverCommand(app), newVolumePromoteCommand(app),
		newVolumeReleaseCommand(app), newVolumeStatsCommand(app))
	return command
}

func newVolumeListCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List volumes", Args: requireArguments(0)}
	isJSON := addJSONFlag(command)
	var region, tenant string
	app.addRegionFlag(command, &region, "region", "list only the volumes that this region owns")
	command.Flags().Var(nameFlag{"tenant", &tenant}, "tenant", "list only this tenant's volumes")
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, _ []string) error {
		if region != "" {
			if err := app.checkRegionExists(region); err != nil {
				return err
			}
		}
		response, err := admin.ListVolumes(ctx, &epochvolv1.ListVolumesRequest{})
		if err != nil {
			return fmt.Errorf("list volumes: %w", err)
		}
		volumes := slices.DeleteFunc(response.GetVolumes(), func(volume *epochvolv1.Volume) bool {
			return (region != "" && volume.GetRegion() != region) || (tenant != "" && volume.GetTenant() != tenant)
		})
		if *isJSON {
			return app.printJSON(convertMessages(volumes))
		}
		return app.printTable(
			[]string{"NAME", "SIZE", "MODE", "REGION", "NODE", "STANDBY", "EPOCH", "PROTECTION", "LAG", "STATE", "MAX IOPS", "MAX BANDWIDTH",
				"FULL COPIES", "URI"},
			formatRows(volumes, func(volume *epochvolv1.Volume) []string {
				return []string{
					volume.GetName(), humanize.IBytes(volume.GetSizeBytes()), volume.GetMode(), volume.GetRegion(), volume.GetNode(),
					volume.GetStandbyRegion(), formatInteger(volume.GetEpoch()), volume.GetProtection(),
					formatOptionalSeconds(volume.LagSeconds), formatVolumeState(volume),
					formatIOPSLimit(volume.GetMaxIops()), formatSizeLimit(volume.GetMaxBandwidthBytes(), "/s"),
					formatFullCopyCount(volume), volume.GetUri(),
				}
			}))
	})
	return command
}

func formatVolumeState(volume *epochvolv1.Volume) string {
	switch {
	case volume.GetBlockedReason() != "":
		return "blocked"
	case volume.GetIsCloning():
		return "cloning"
	case volume.GetTargetRegion() != "":
		return "moving"
	case !volume.GetIsServing():
		return "unavailable"
	case volume.GetRestoreSource() != "":
		return "restoring"
	case volume.GetIsThrottled():
		return "throttled"
	}
	return "serving"
}

func newVolumeURICommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use: "uri NAME", Short: "Print a volume's current NBD URI",
		Args: requireNames("volume", 1, 1), ValidArgsFunction: app.completeVolumeNames,
		RunE: app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
			volume, err := admin.GetVolume(ctx, arguments[0])
			if err != nil {
				return fmt.Errorf("get volume %s: %w", arguments[0], err)
			}
			app.printLine("%s", escapeText(volume.GetUri()))
			return nil
		}),
	}
}

func newVolumeShowCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "show NAME", Short: "Show a volume's placement and replication state",
		Args: requireNames("volume", 1, 1), ValidArgsFunction: app.completeVolumeNames,
	}
	isJSON := addJSONFlag(command)
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
		volume, err := admin.GetVolume(ctx, arguments[0])
		if err != nil {
			return fmt.Errorf("get volume %s: %w", arguments[0], err)
		}
		if *isJSON {
			return app.printJSON(convertMessage(volume))
		}
		return app.printFields(append([][2]string{
			{"Name", volume.GetName()},
			{"URI", volume.GetUri()},
			{"Size", fmt.Sprintf("%s (%d bytes)", humanize.IBytes(volume.GetSizeBytes()), volume.GetSizeBytes())},
			{"Used", formatOptionalBytes(volume.UsedBytes)},
			{"Mode", volume.GetMode()},
			{"Group", volume.GetGroup()},
			{"Tenant", volume.GetTenant()},
			{"Max IOPS", describeVolumeLimit(formatIOPSLimit(volume.GetMaxIops()), volume.GetHasOwnMaxIops())},
			{"Max bandwidth", describeVolumeLimit(formatSizeLimit(volume.GetMaxBandwidthBytes(), "/s"), volume.GetHasOwnMaxBandwidth())},
			{"State", formatVolumeState(volume)},
			{"Blocked", volume.GetBlockedReason()},
			{"Moving to", volume.GetTargetRegion()},
			{"Home region", volume.GetHomeRegion()},
			{"Chosen standby region", volume.GetChosenStandbyRegion()},
			{"Owner", formatPlacement(volume.GetNode(), volume.GetRegion())},
			{"Standby", formatPlacement(volume.GetStandbyNode(), volume.GetStandbyRegion())},
			{"Witness", formatWitness(volume)},
			{"Mirror", formatMirror(volume)},
			{"Local copies", formatInteger(volume.GetLocalCopies())},
			{"Remote copies", formatInteger(max(volume.GetRemoteCopies(), 1))},
			{"Full copies", formatFullCopyCount(volume)},
			{"Protection", volume.GetProtection()},
			{"Corrupt blocks", formatOptionalInteger(volume.CorruptBlockCount)},
			{"Lag", formatOptionalSeconds(volume.LagSeconds)},
			{"Estimated recovery", formatOptionalSeconds(volume.EstimatedRecoverySeconds)},
			{"Backfill", formatBackfill(volume.GetBackfill())},
			{"Epoch", formatInteger(volume.GetEpoch())},
			{"Generation", formatInteger(volume.GetGeneration())},
			{"Last sequence", formatInteger(volume.GetLastSequence())},
			{"Confirmed sequence", formatInteger(volume.GetConfirmedSequence())},
		}, listAttachmentFields(volume)...))
	})
	return command
}

func formatPlacement(node, region string) string {
	if node == "" {
		return region
	}
	return node + " in " + region
}

func newVolumeVerifyCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "verify NAME", Short: "Compare the copies of a volume and of its snapshots",
		Long: "Reads every block of the volume and of its snapshots, while writes continue: on the owner,\n" +
			"on the standby, and on the mirror if its copy is complete.\n" +
			"The exit status is non-zero if the copies differ.",
		Args: requireNames("volume", 1, 1), ValidArgsFunction: app.completeVolumeNames,
	}
	isJSON := addJSONFlag(command)
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
		name := arguments[0]
		result, err := admin.VerifyVolume(ctx, &epochvolv1.VerifyVolumeRequest{Name: name})
		if err != nil {
			return fmt.Errorf("verify volume %s: %w", name, err)
		}
		if *isJSON {
			if err := app.printJSON(convertMessage(result)); err != nil {
				return err
			}
		}
		if !result.GetIsIdentical() {
			return fmt.Errorf("the copies of volume %s differ at sequence %d: %s",
				name, result.GetSequence(), describeDifferences(result))
		}
		if !*isJSON {
			nodes := result.GetOwnerNode()
			for _, node := range []string{result.GetMirrorNode(), result.GetWitnessNode()} {
				if node != "" {
					nodes += ", " + node
				}
			}
			app.printLine("%s is identical on %s and %s at sequence %d (%s, %s, digest %016x)", name, nodes,
				result.GetStandbyNode(), result.GetSequence(), formatQuantity(result.GetBlockCount(), "block"),
				formatQuantity(uint64(result.GetSnapshotCount()), "snapshot"), result.GetOwnerDigest())
		}
		return nil
	})
	return command
}

// checkRegionExists returns an error unless the selected cluster has the region.
func (a *application) checkRegionExists(region string) error {
	cluster, err := a.loadConfig()
	if err != nil {
		return err
	}
	if !slices.Contains(cluster.Regions, region) {
		return fmt.Errorf("unknown region %s; the regions are %s", strconv.Quote(region), summarizeNames(cluster.Regions, len(cluster.Regions)))
	}
	return nil
}

func describeDifferences(result *epochvolv1.VerifyVolumeResponse) string {
	parts := []string{fmt.Sprintf("digest %016x on owner %s, %016x on standby %s",
		result.GetOwnerDigest(), result.GetOwnerNode(), result.GetStandbyDigest(), result.GetStandbyNode())}
	for _, difference := range result.GetDifferences() {
		state := "the volume"
		if difference.GetSnapshot() != "" {
			state = "snapshot " + difference.GetSnapshot()
		}
		parts = append(parts, fmt.Sprintf("%s on %s differs from the owner's", state, difference.GetNode()))
	}
	return strings.Join(parts, "; ")
}
