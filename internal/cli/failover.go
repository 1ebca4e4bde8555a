package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
)

const failoverStateComplete = "complete"

func newFailoverCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "failover", Short: "Read failover reports and export lost writes"}
	command.AddCommand(newFailoverListCommand(app), newFailoverShowCommand(app), newFailoverExportCommand(app))
	return command
}

func newFailoverListCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "list [NAME]", Short: "List the failover reports of one volume or of all",
		Args: requireNames("volume", 0, 1), ValidArgsFunction: app.completeVolumeNames,
	}
	isJSON := addJSONFlag(command)
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
		request := &epochvolv1.ListFailoversRequest{}
		if len(arguments) > 0 {
			request.Name = arguments[0]
		}
		response, err := admin.ListFailovers(ctx, request)
		if err != nil {
			return fmt.Errorf("list failovers: %w", err)
		}
		if *isJSON {
			return app.printJSON(convertMessages(response.GetFailovers()))
		}
		return app.printTable(
			[]string{"VOLUME", "OLD EPOCH", "NEW EPOCH", "FROM", "TO", "REASON", "LAST SURVIVING", "STATE", "LOST WRITES", "DETECTED"},
			formatRows(response.GetFailovers(), func(report *epochvolv1.Failover) []string {
				lostWriteCount := unknownCell
				if !report.GetIsLossPossible() || isLossItemized(report) {
					lostWriteCount = formatInteger(report.GetLostWriteCount())
				}
				return []string{
					report.GetVolume(), formatInteger(report.GetOldEpoch()), formatInteger(report.GetNewEpoch()), report.GetOldRegion(), report.GetNewRegion(),
					report.GetReason(), formatInteger(report.GetLastSurvivingSequence()), report.GetState(), lostWriteCount, formatTimestamp(report.GetDetectedTime()),
				}
			}))
	})
	return command
}

// isLossItemized reports whether the report's lost writes are all of them.
func isLossItemized(report *epochvolv1.Failover) bool {
	return report.GetState() == failoverStateComplete && report.GetItemizationNote() == ""
}

func addEpochFlag(command *cobra.Command) *uint64 {
	return command.Flags().Uint64("epoch", 0, "select the report whose new epoch is `N` (default: the latest)")
}

// findFailover returns the report of the volume name whose new epoch is newEpoch, or the latest if newEpoch is 0.
func findFailover(ctx context.Context, admin *client.Client, name string, newEpoch uint64) (*epochvolv1.Failover, error) {
	response, err := admin.ListFailovers(ctx, &epochvolv1.ListFailoversRequest{Name: name})
	if err != nil {
		return nil, fmt.Errorf("list failovers of volume %s: %w", name, err)
	}
	var epochs []string
	for _, report := range slices.Backward(response.GetFailovers()) {
		if newEpoch == 0 || report.GetNewEpoch() == newEpoch {
			return report, nil
		}
		epochs = append(epochs, formatInteger(report.GetNewEpoch()))
	}
	if len(epochs) == 0 {
		return nil, fmt.Errorf("volume %s has no failover report; one is written when a failover commits, and `epochvol volume show %[1]s` prints the present state", name)
	}
	return nil, fmt.Errorf("volume %s has no failover report with new epoch %d; its reports have the new epochs %s", name, newEpoch, summarizeNames(epochs, len(epochs)))
}

// visitLostWrites calls visitWrite for each itemized write of report. An open or lossless report has none.
func visitLostWrites(ctx context.Context, admin *client.Client, report *epochvolv1.Failover, includeData bool, visitWrite func(*epochvolv1.LostWrite) error) error {
	if report.GetState() != failoverStateComplete || report.GetLostWriteCount() == 0 {
		return nil
	}
	for lostWrite, err := range admin.IterateLostWrites(ctx, report.GetVolume(), report.GetNewEpoch(), includeData) {
		if err != nil {
			return err
		}
		if err := visitWrite(lostWrite); err != nil {
			return err
		}
	}
	return nil
}

func newFailoverShowCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "show NAME", Short: "Show a volume's latest failover report, with each lost write",
		Args: requireNames("volume", 1, 1), ValidArgsFunction: app.completeVolumeNames,
	}
	newEpoch, isJSON := addEpochFlag(command), addJSONFlag(command)
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
		report, err := findFailover(ctx, admin, arguments[0], *newEpoch)
		if err != nil {
			return err
		}
		var lostWrites []*epochvolv1.LostWrite
		err = visitLostWrites(ctx, admin, report, false, func(lostWrite *epochvolv1.LostWrite) error {
			lostWrites = append(lostWrites, lostWrite)
			return nil
		})
		if err != nil {
			return err
		}
		if *isJSON {
			return app.printJSON(append(convertMessage(report), jsonMember{"lost_writes", convertMessages(lostWrites)}))
		}
		if err := app.printFailover(report); err != nil || len(lostWrites) == 0 {
			return err
		}
		app.printLine("")
		return app.printTable([]string{"SEQUENCE", "EPOCH", "KIND", "OFFSET", "LENGTH", "CRC32C", "TIME"},
			formatRows(lostWrites, func(lostWrite *epochvolv1.LostWrite) []string {
				return []string{
					formatInteger(lostWrite.GetSequence()), formatInteger(lostWrite.GetEpoch()), lostWrite.GetKind(), formatInteger(lostWrite.GetOffset()),
					formatInteger(lostWrite.GetLength()), fmt.Sprintf("%08x", lostWrite.GetChecksum()), formatTimestamp(lostWrite.GetTime()),
				}
			}))
	})
	return command
}

func (a *application) printFailover(report *epochvolv1.Failover) error {
	state := report.GetState()
	if state != failoverStateComplete {
		state += " (the lost writes are itemized when " + report.GetOldNode() + " returns)"
	}
	fields := [][2]string{
		{"Volume", report.GetVolume()},
		{"Reason", report.GetReason()},
		{"From", fmt.Sprintf("%s, epoch %d", formatPlacement(report.GetOldNode(), report.GetOldRegion()), report.GetOldEpoch())},
		{"To", fmt.Sprintf("%s, epoch %d", formatPlacement(report.GetNewNode(), report.GetNewRegion()), report.GetNewEpoch())},
		{"State", state},
		{"Last surviving sequence", formatInteger(report.GetLastSurvivingSequence())},
		{"Last surviving write", formatTimestamp(report.GetLastSurvivingWriteTime())},
		{"Lost", describeLoss(report)},
		{"Note", report.GetItemizationNote()},
		{"Last contact", formatTimestamp(report.GetLastContactTime())},
		{"Detected", formatTimestamp(report.GetDetectedTime())},
		{"Sealed", formatTimestamp(report.GetSealedTime())},
		{"Fetched", formatTimestamp(report.GetFetchedTime())},
	}
	for _, guarantee := range report.GetVoidGuarantees() {
		fields = append(fields, [2]string{"Void guarantee", guarantee})
	}
	return a.printFields(fields)
}

// describeLoss never states a count that the report does not establish.
func describeLoss(report *epochvolv1.Failover) string {
	if !report.GetIsLossPossible() {
		return "no acknowledged write"
	}
	if isLossItemized(report) && report.GetLostWriteCount() == 0 {
		return "no write"
	}
	if isLossItemized(report) {
		return fmt.Sprintf("%s (%s), including any other volume of its group", formatQuantity(report.GetLostWriteCount(), "write"), humanize.IBytes(report.GetLostBytes()))
	}
	text := fmt.Sprintf("any write after sequence %d", report.GetLastSurvivingSequence())
	if report.GetLastKnownSequence() > report.GetLastSurvivingSequence() {
		text += fmt.Sprintf("; sequences up to %d are known to have existed", report.GetLastKnownSequence())
	}
	return text
}
