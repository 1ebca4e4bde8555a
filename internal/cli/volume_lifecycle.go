package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/spf13/cobra"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/config"
)

const (
	maxVolumeSeriesCount                 = 100_000
	volumeSizeAlignment  config.ByteSize = 512
	maxVolumeSize        config.ByteSize = 64 << 40
)

func validateVolumeSize(size config.ByteSize) error {
	if size == 0 || size%volumeSizeAlignment != 0 || size > maxVolumeSize {
		return fmt.Errorf("invalid --size of %d bytes: expected a positive multiple of %d, at most %s", uint64(size), uint64(volumeSizeAlignment), maxVolumeSize)
	}
	return nil
}

// expandVolumeNames returns the distinct names, or with --count the series NAME-1 ... NAME-count.
func expandVolumeNames(command *cobra.Command, names []string, count int) ([]string, error) {
	if !command.Flags().Changed("count") {
		return slices.Compact(slices.Sorted(slices.Values(names))), nil
	}
	if count < 1 || count > maxVolumeSeriesCount {
		return nil, fmt.Errorf("invalid --count %d: expected 1 to %d", count, maxVolumeSeriesCount)
	}
	if len(names) != 1 {
		return nil, errors.New("--count takes exactly one NAME")
	}
	series := make([]string, count)
	for index := range series {
		series[index] = fmt.Sprintf("%s-%d", names[0], index+1)
	}
	// The last name is the longest.
	return series, config.ValidateName("volume", series[count-1])
}

// sendInBatches calls sendBatch with at most client.MaxNamesPerRequest names at a time. Its error says how many succeeded.
func (a *application) sendInBatches(operation string, names []string, sendBatch func([]string) error) error {
	reporter := a.startProgress(operation, int64(len(names)))
	defer reporter.Close()
	completedCount := 0
	for batch := range slices.Chunk(names, client.MaxNamesPerRequest) {
		if err := sendBatch(batch); err != nil {
			if completedCount > 0 {
				return fmt.Errorf("%s: succeeded for %d of %d, through %s: %w", operation, completedCount, len(names), names[completedCount-1], err)
			}
			return fmt.Errorf("%s: %w", operation, err)
		}
		completedCount += len(batch)
		reporter.setCompleted(int64(completedCount), "")
	}
	return nil
}

func newVolumeCreateCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "create NAME {--size SIZE --region REGION | --from SOURCE[+SNAPSHOT]}", Short: "Create volumes, and print their NBD URIs once they are served",
		Example: "  epochvol volume create db --size 200GiB --region east\n" +
			"  epochvol volume create db --size 200GiB --region east --standby west --mode sync --count 3 --group orders\n" +
			"  epochvol volume create staging --from db+nightly",
		Args: requireNames("volume", 1, 1), ValidArgsFunction: cobra.NoFileCompletions,
	}
	request := &epochvolv1.CreateVolumesRequest{}
	var size config.ByteSize
	flags := command.Flags()
	flags.Var(&size, "size", "size of each volume, such as 200GiB (required without --from)")
	app.addRegionFlag(command, &request.Region, "region", "home region (required without --from)")
	source := flags.String("from", "", "clone `SOURCE[+SNAPSHOT]`, a volume or a group, whose settings are the defaults")
	app.addRegionFlag(command, &request.StandbyRegion, "standby", "region of the full copy (default: spread over the other two)")
	flags.StringVar(&request.Mode, "mode", "async", "async, or sync for flushes that survive the loss of a region")
	flags.Var(nameFlag{"group", &request.Group}, "group", "consistency group, whose volumes fail over to one common point")
	flags.Var(nameFlag{"tenant", &request.Tenant}, "tenant", "tenant whose certificate may open the volume")
	addLocalCopiesFlag(command, &request.LocalCopies)
	addRemoteCopiesFlag(command, &request.RemoteCopies)
	limits := addLimitFlags(command, true)
	count := flags.Int("count", 0, "create `N` volumes, NAME-1 ... NAME-N")
	isJSON, wait := addJSONFlag(command), addWaitFlags(command)
	command.MarkFlagsMutuallyExclusive("json", "no-wait")
	command.PreRun = func(*cobra.Command, []string) {
		if !flags.Changed("from") { // These fail only for an unknown flag.
			_, _ = command.MarkFlagRequired("size"), command.MarkFlagRequired("region")
		}
	}

	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
		names, err := expandVolumeNames(command, arguments, *count)
		if err != nil {
			return err
		}
		if err := validateVolumeSize(size); err != nil && flags.Changed("size") {
			return err
		}
		if err := validateMode(request.Mode); err != nil {
			return err
		}
		request.SizeBytes = uint64(size)
		request.MaxIops, request.MaxBandwidthBytes = limits.iops.value, limits.bandwidth.value
		waitUntilServed := admin.WaitUntilServing
		if flags.Changed("from") {
			if request.Clone, err = parseCloneSource(*source, names); err != nil {
				return err
			}
			if !flags.Changed("mode") {
				request.Mode = ""
			}
			waitUntilServed = createCloneWaiter(admin)
			names, err = app.createClones(ctx, admin, request)
		} else {
			err = app.createEmptyVolumes(ctx, admin, request, names)
		}
		if err != nil || wait.isDisabled {
			return err
		}
		volumes, err := app.waitForVolumes(ctx, wait.timeout, "wait until served", names, waitUntilServed)
		if err != nil {
			return err
		}
		if *isJSON {
			return app.printJSON(convertMessages(volumes))
		}
		for _, volume := range volumes {
			app.printLine("%s", escapeText(volume.GetUri()))
		}
		return nil
	})
	return command
}

// createEmptyVolumes sends request for each batch of names.
func (a *application) createEmptyVolumes(ctx context.Context, admin *client.Client, request *epochvolv1.CreateVolumesRequest, names []string) error {
	if len(names) > client.MaxNamesPerRequest {
		if err := checkVolumeNamesUnused(ctx, admin, names); err != nil {
			return err
		}
		if err := checkQuota(ctx, admin, request.Tenant, config.ByteSize(request.SizeBytes)*config.ByteSize(len(names))); err != nil {
			return err
		}
	}
	var warnings []string // Those of the last batch include the earlier ones.
	err := a.sendInBatches("create volumes", names, func(batch []string) error {
		request.Names = batch
		response, err := admin.CreateVolumes(ctx, request)
		warnings = response.GetWarnings()
		return err
	})
	a.printWarnings(warnings)
	return err
}

// checkVolumeNamesUnused finds a duplicate before the first of several requests, since only each single request is atomic.
func checkVolumeNamesUnused(ctx context.Context, admin *client.Client, names []string) error {
	response, err := admin.ListVolumes(ctx, &epochvolv1.ListVolumesRequest{})
	if err != nil {
		return fmt.Errorf("list volumes: %w", err)
	}
	sortedNames := slices.Sorted(slices.Values(names))
	for _, volume := range response.GetVolumes() {
		if _, isDuplicate := slices.BinarySearch(sortedNames, volume.GetName()); isDuplicate {
			return fmt.Errorf("create volumes: volume %q already exists", volume.GetName())
		}
	}
	return nil
}

func newVolumeDeleteCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "delete NAME...", Short: "Delete volumes, with their data and snapshots",
		Args: requireNames("volume", 1, math.MaxInt), ValidArgsFunction: app.completeVolumeNames,
	}
	count := command.Flags().Int("count", 0, "delete `N` volumes, NAME-1 ... NAME-N")
	isForced := command.Flags().Bool("force", false, "delete attached volumes too")
	isPreconfirmed := addYesFlag(command)
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
		names, err := expandVolumeNames(command, arguments, *count)
		if err != nil {
			return err
		}
		// An unknown name fails before the prompt and before the first batch.
		idsByName := map[string]string{}
		for batch := range slices.Chunk(names, client.MaxNamesPerRequest) {
			listing, err := admin.ListVolumes(ctx, &epochvolv1.ListVolumesRequest{Names: batch})
			if err != nil {
				return fmt.Errorf("delete volumes: %w", err)
			}
			for _, volume := range listing.GetVolumes() {
				idsByName[volume.GetName()] = volume.GetId()
			}
		}
		summary := fmt.Sprintf("%s (%s)", formatQuantity(len(names), "volume"), summarizeNames(names, len(names)))
		snapshotNames, err := listSnapshotNames(ctx, admin, names)
		if err != nil {
			return fmt.Errorf("delete volumes: list their snapshots: %w", err)
		}
		if count := len(snapshotNames); count > 0 {
			summary += fmt.Sprintf(" and %s (%s)", formatQuantity(count, "snapshot"), summarizeNames(snapshotNames, count))
		}
		if err := app.requestConfirmation(ctx, *isPreconfirmed, "Permanently delete "+summary+" in every region?"); err != nil {
			return err
		}
		err = app.sendInBatches("delete volumes", names, func(batch []string) error {
			request := &epochvolv1.DeleteVolumesRequest{Names: batch, Ids: map[string]string{}, Force: *isForced}
			for _, name := range batch {
				request.Ids[name] = idsByName[name]
			}
			response, err := admin.DeleteVolumes(ctx, request)
			for _, name := range response.GetSkippedNames() {
				app.printWarnings([]string{"a new volume has taken the name " + name + " since this command began, and is kept"})
			}
			return err
		})
		if err != nil {
			return err
		}
		app.printLine("Deleted %s", summary)
		return nil
	})
	return command
}

// listSnapshotNames returns VOLUME+SNAPSHOT for each snapshot of the volumes called volumeNames.
func listSnapshotNames(ctx context.Context, admin *client.Client, volumeNames []string) (names []string, err error) {
	request := &epochvolv1.ListSnapshotsRequest{}
	if len(volumeNames) == 1 {
		request.Target = epochvolv1.VolumeTargetPrefix + volumeNames[0]
	}
	response, err := admin.ListSnapshots(ctx, request)
	sortedNames := slices.Sorted(slices.Values(volumeNames))
	for _, snapshot := range response.GetSnapshots() {
		if _, isNamed := slices.BinarySearch(sortedNames, snapshot.GetVolume()); isNamed {
			names = append(names, snapshot.GetVolume()+"+"+snapshot.GetName())
		}
	}
	return names, err
}

func newVolumeResizeCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "resize NAME --size SIZE", Short: "Grow a volume while it is in use",
		Long: "Grows a volume, and returns once the new size is served. An NBD client sees it when it next connects.\nShrinking is refused.",
		Args: requireNames("volume", 1, 1), ValidArgsFunction: app.completeVolumeNames,
	}
	var size config.ByteSize
	command.Flags().Var(&size, "size", "new size, such as 400GiB (required)")
	_ = command.MarkFlagRequired("size") // This fails only for an unknown flag.
	wait := addWaitFlags(command)
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, names []string) error {
		if err := validateVolumeSize(size); err != nil {
			return err
		}
		response, err := admin.ResizeVolume(ctx, &epochvolv1.ResizeVolumeRequest{Name: names[0], SizeBytes: uint64(size)})
		if err != nil {
			return fmt.Errorf("resize volume %s: %w", names[0], err)
		}
		app.printWarnings(response.GetWarnings())
		if wait.isDisabled {
			return nil
		}
		if _, err := app.waitForVolumes(ctx, wait.timeout, "wait until served", names, admin.WaitUntilServing); err != nil {
			return err
		}
		app.printLine("Resized %s to %s", names[0], size)
		return nil
	})
	return command
}
