package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
)

var protectionStates = []string{"protected", "degraded", "exposed", "unknown"}

func newStatusCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show regions, links, nodes, protection and lag", Args: requireArguments(0)}
	isJSON := addJSONFlag(command)
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, _ []string) error {
		status, err := admin.GetStatus(ctx, &epochvolv1.GetStatusRequest{})
		if err != nil {
			return fmt.Errorf("get status: %w", err)
		}
		protectionCounts := map[string]uint32{}
		for _, state := range protectionStates {
			protectionCounts[state] = status.GetProtectionCounts()[state]
		}
		status.ProtectionCounts = protectionCounts
		if *isJSON {
			return app.printJSON(convertMessage(status))
		}
		return app.printClusterStatus(status)
	})
	return command
}

func (a *application) printClusterStatus(status *epochvolv1.GetStatusResponse) error {
	if err := a.printFields(summarizeClusterStatus(status)); err != nil {
		return err
	}
	a.printLine("")
	if err := a.printRegions(status.GetRegions()); err != nil {
		return err
	}
	a.printLine("")
	err := a.printTable([]string{"LINK", "STATE", "ROUND TRIP"}, formatRows(status.GetLinks(), func(link *epochvolv1.Link) []string {
		state := "down"
		if link.GetIsUp() {
			state = "up"
		}
		return []string{link.GetFromRegion() + " -> " + link.GetToRegion(), state, formatOptionalSeconds(link.RoundTripSeconds)}
	}))
	if err != nil {
		return err
	}
	a.printLine("")
	if err := a.printNodes(status.GetNodes()); err != nil {
		return err
	}
	if err := a.printControllers(status.GetControllers()); err != nil {
		return err
	}
	if err := a.printLagBreaches(status.GetLagBreaches()); err != nil {
		return err
	}
	if err := a.printRanking("BUSIEST VOLUME", status.GetBusiestVolumes()); err != nil {
		return err
	}
	if err := a.printRanking("SLOWEST VOLUME", status.GetSlowestVolumes()); err != nil {
		return err
	}
	if len(status.GetWarnings())+len(status.GetAdvice()) > 0 {
		a.printLine("")
	}
	for _, warning := range status.GetWarnings() {
		a.printLine("Warning: %s", escapeText(warning))
	}
	for _, advice := range status.GetAdvice() {
		a.printLine("Advice: %s", escapeText(advice))
	}
	return nil
}

func (a *application) printControllers(controllers []*epochvolv1.Controller) error {
	if len(controllers) == 0 {
		return nil
	}
	a.printLine("")
	return a.printTable([]string{"CONTROLLER", "REGION", "STATE", "VERSION"}, formatRows(controllers, func(c *epochvolv1.Controller) []string {
		return []string{c.GetName(), c.GetRegion(), c.GetState(), formatVersion(c.GetVersion())}
	}))
}

func (a *application) printLagBreaches(breaches []*epochvolv1.LagBreach) error {
	if len(breaches) == 0 {
		return nil
	}
	a.printLine("")
	return a.printTable([]string{"LAG BREACH AT", "VOLUME", "NODE"}, formatRows(breaches, func(b *epochvolv1.LagBreach) []string {
		return []string{formatTimestamp(b.GetTime()), b.GetVolume(), b.GetNode()}
	}))
}

func formatVersion(version string) string { return cmp.Or(version, unknownCell) }

func summarizeClusterStatus(status *epochvolv1.GetStatusResponse) [][2]string {
	var protection []string
	for _, state := range protectionStates {
		protection = append(protection, fmt.Sprintf("%d %s", status.GetProtectionCounts()[state], state))
	}
	maxLag := formatOptionalSeconds(status.MaxLagSeconds)
	if unknownCount := status.GetProtectionCounts()["unknown"]; unknownCount > 0 && status.MaxLagSeconds != nil {
		maxLag += " (unknown for " + formatQuantity(unknownCount, "volume") + ")"
	}
	openFailovers := formatInteger(status.GetOpenFailoverCount())
	if permanentCount := status.GetPermanentlyOpenFailoverCount(); permanentCount > 0 {
		openFailovers += " (" + formatInteger(permanentCount) + " permanently)"
	}
	lagBreaches := formatOptionalInteger(status.LagBreachCount)
	if status.LagBreachCount == nil {
		lagBreaches = "unknown; at least " + formatInteger(status.GetMinLagBreachCount())
	}
	awayCount := 0
	for _, region := range status.GetRegions() {
		awayCount += int(region.GetAwayVolumeCount())
	}
	return [][2]string{
		{"Active controller", status.GetActiveController()},
		{"Volumes", fmt.Sprintf("%d (%s)", status.GetVolumeCount(), strings.Join(protection, ", "))},
		{"Not serving", formatOptionalInteger(status.UnservedVolumeCount)},
		{"Full copies", formatFullCopyCounts(status.GetFullCopyCounts(), status.GetUnknownCopiesVolumeCount())},
		{"Maximum lag", maxLag},
		{"Lag breaches", lagBreaches},
		{"Throttled volumes", formatInteger(status.GetThrottledVolumeCount())},
		{"Incomplete mirrors", formatInteger(status.GetIncompleteMirrorCount())},
		{"Open failovers", openFailovers},
		{"Away from home", summarizeNames(status.GetAwayVolumes(), awayCount)},
		{"Backfill", formatBackfill(status.GetBackfill())},
	}
}

// formatFullCopyCounts returns, for example, "1 volume with 2, 40 volumes with 3".
func formatFullCopyCounts(volumeCounts map[uint32]uint32, unknownCount uint32) string {
	var parts []string
	for _, copyCount := range slices.Sorted(maps.Keys(volumeCounts)) {
		if volumeCount := volumeCounts[copyCount]; volumeCount > 0 {
			parts = append(parts, fmt.Sprintf("%s with %d", formatQuantity(volumeCount, "volume"), copyCount))
		}
	}
	if unknownCount > 0 {
		parts = append(parts, "unknown for "+formatQuantity(unknownCount, "volume"))
	}
	return strings.Join(parts, ", ")
}
